package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Backup;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.ReplicaPromotion;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.data.input.RowSource;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BackupUpsertTest extends WarehouseTest {
  @Test
  void copiesUpsertsAndTheRevertOfACommitBeforeTheFirstCopy() {
    Table table = createTable("id int not null, value int");
    table.alterTable(SchemaChange.setProperty("deletion-vectors", "true"));
    engine.appendRows(table, createRows(0, 100, 0)).commitWithoutBatchId();
    long deletion = engine.deleteRows(table, "id < 100").commitWithoutBatchId().version();
    Catalog target = Catalog.openWarehouse(directory.resolve("replica").toString());
    copyTable(target);
    engine.revertVersion(table, deletion);
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id")));
    for (int batch = 0; batch < 4; batch++) {
      upsertBatch(table, batch);
      if (batch == 1) {
        table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withErasesNow(true));
      }
      copyTable(target);
    }
    upsertBatch(table, 4);
    List<String> expectedRows = readTable();
    catalog.close();
    catalog = target;

    ReplicaPromotion.findReplica(target, "t").promoteWithoutFence();

    Table promoted = target.loadTable("t");
    assertThat(upsertBatch(promoted, 3)).isTrue();
    assertThat(upsertBatch(promoted, 4)).isFalse();
    assertThat(readTable()).hasSize(100).isEqualTo(expectedRows);
    assertThat(promoted.verifyTable().problems()).isEmpty();
  }

  /** Returns whether the batch is a duplicate. */
  @CanIgnoreReturnValue
  private boolean upsertBatch(Table table, int batchNumber) {
    return engine
        .upsertRows(table, createRows(2 * batchNumber, 3, batchNumber + 1))
        .commitBatch(BatchId.of("stream", batchNumber))
        .duplicate();
  }

  private static RowSource createRows(int firstId, int rowCount, int value) {
    return RowSource.ofRows(
        List.of("id", "value"),
        IntStream.range(firstId, firstId + rowCount).mapToObj(id -> List.of(id, value)).toList());
  }

  private void copyTable(Catalog target) {
    try (Backup backup = Backup.openBackup(catalog, "t", target)) {
      backup.copyChanges();
    }
  }
}
