package io.tablelog.data;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.common.collect.Iterators;
import com.google.common.primitives.Bytes;
import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.Job;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Input of which a job can read only a part. */
class IncompleteInputTest extends WarehouseTest {
  private static final BatchId BATCH = BatchId.of("loader", 1);

  @Test
  void refusesEveryTruncationInsideZstandardFrame() throws IOException {
    Table table = createTable("id int");
    byte[] firstFrame = Zstd.compress("id\n1\n".getBytes(UTF_8));
    byte[] content = Bytes.concat(firstFrame, Zstd.compress("2\n".repeat(100_000).getBytes(UTF_8)));
    Path path = directory.resolve("a.csv.zst");
    for (int length = 1; length < content.length; length++) {
      if (length != firstFrame.length) {
        Files.write(path, Arrays.copyOf(content, length));
        assertThatThrownBy(() -> appendFile(table, path), "length=%s", length)
            .hasMessageContaining("is truncated");
      }
    }
    appendFile(table, Files.write(path, content));
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(100_001);
  }

  @ParameterizedTest
  @CsvSource({"append, false", "append, true", "merge, true", "overwrite, true"})
  void refusesRetryOnPartlyReadCursor(String operation, boolean wrapsCursor) {
    Table table = createTable("id int");
    Iterator<List<Long>> cursor =
        List.of(List.of(1L), List.of(1L << 40), List.of(3L), List.of(4L), List.of(5L)).iterator();
    Iterable<List<Long>> rows =
        () -> wrapsCursor ? Iterators.transform(cursor, List::copyOf) : cursor;
    RowSource source = RowSource.ofRows(rows);
    Job job =
        switch (operation) {
          case "append" -> engine.appendRows(table, source);
          case "merge" -> engine.mergeRows(table, source, List.of("id"));
          default -> engine.overwriteRows(table, source, "true");
        };
    failAndWidenColumn(table, job);
    for (int retry = 0; retry < 3; retry++) {
      assertThatThrownBy(() -> job.commitBatch(BATCH)).hasMessageContaining("must be read again");
    }
    assertThat(table.findBatch(BATCH)).isEmpty();
  }

  @Test
  void retriesOnIterableThatStartsAgain() {
    Table table = createTable("id int, payload list<binary>");
    Iterable<List<Object>> rows =
        () ->
            Stream.of(1L, 1L << 40, 3L)
                .map(id -> createRow(id, List.of(new byte[] {1})))
                .iterator();
    Job job = engine.appendRows(table, RowSource.ofRows(rows));
    failAndWidenColumn(table, job);
    assertThat(job.commitBatch(BATCH).added().rowCount()).isEqualTo(3);
  }

  @Test
  void readsOtherRowsForBatchAfterCommit() {
    Table table = createTable("id int");
    AtomicInteger lastId = new AtomicInteger();
    Iterable<List<Integer>> rows = () -> List.of(List.of(lastId.incrementAndGet())).iterator();
    Job job = engine.appendRows(table, RowSource.ofRows(rows));
    job.commitBatch(BATCH);
    job.commitWithoutBatchId();
    assertThat(readTable()).containsExactly("1", "2");
  }

  private static void failAndWidenColumn(Table table, Job job) {
    assertThatThrownBy(() -> job.commitBatch(BATCH)).hasMessageContaining("row 2");
    table.alterTable(SchemaChange.widenColumn("id", PrimitiveType.BIGINT));
  }
}
