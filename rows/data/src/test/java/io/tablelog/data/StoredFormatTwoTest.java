package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Opens a table that the command line of commit 9b1592aa wrote. It appended the ids 1 to 40, purged
 * id 40, merged the ids 2 and 41, wrote a checkpoint, deleted and restored id 3, renamed a column,
 * and deleted id 5.
 */
final class StoredFormatTwoTest extends WarehouseTest {
  private Table table;

  @BeforeEach
  void extractFixture() throws IOException {
    StoredFormatTest.extractTable(
        "format-2.zip", directory.resolve("warehouse").resolve(FormatFixture.TABLE));
    table = catalog.loadTable(FormatFixture.TABLE);
  }

  private void assertRowsWithout(Long... deletedIds) {
    assertThat(table.verifyTable().problems()).isEmpty();
    assertThat(queryRows("SELECT concat_ws(' ', id, tag, remark) FROM fixture ORDER BY id"))
        .extracting(row -> row.get(0))
        .containsExactlyElementsOf(
            LongStream.rangeClosed(1, 41)
                .filter(id -> !List.of(deletedIds).contains(id))
                .mapToObj(
                    id ->
                        "%d t%d %s"
                            .formatted(
                                id,
                                id % 2,
                                Map.of(2L, "merged", 41L, "new").getOrDefault(id, "n" + id)))
                .toList());
  }

  @Test
  void readsRowsVersionsAndBatches() {
    assertRowsWithout(5L, 40L);
    assertThat(table.getSnapshotAt(8).getRowCount()).isEqualTo(39);
    assertThat(table.getSnapshotAt(9).getRowCount()).isEqualTo(40);
    assertThat(table.findDuplicate(BatchId.of("stream", 7), "append").orElseThrow().version())
        .isEqualTo(2);
  }

  @Test
  void acceptsNewCommitsAndCheckpoints() {
    engine.deleteRows(table, "id = 7").commitBatch(BatchId.of("erase", 4));

    assertThat(table.writeCheckpoint()).isTrue();
    assertRowsWithout(5L, 7L, 40L);
  }
}
