package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionResult;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.jobs.compaction.IncompleteCompactionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionTest extends WarehouseTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sortsRowsIntoFilesWithDisjointRanges(boolean usesProperty) throws Exception {
    Table table = createTable("id bigint, payload string");
    table.alterTable(
        SchemaChange.setProperty("statistics.column-count", "0"),
        SchemaChange.setProperty("sort-by", usesProperty ? "id" : "payload"));
    appendFile(
        table,
        writeParquet(
            "a.parquet",
            "SELECT i * 7919 % 400000 AS id, md5(i::VARCHAR) AS payload FROM range(400000) r(i)"));
    CompactionOptions options =
        CompactionOptions.DEFAULT
            .withSortColumns(usesProperty ? List.of() : List.of("id"))
            .withTargetByteCount(1 << 20)
            .withRewriteAll(true);
    engine.createCompactor(table, options).runPass();

    assertThat(listFiles(table)).hasSizeGreaterThan(1);
    for (int id = 0; id < 400_000; id += 33_333) {
      assertThat(table.getSnapshot().scanFiles(Predicates.equal("id", id))).hasSize(1);
    }
    assertThat(queryRows("SELECT count(DISTINCT id) FROM t")).containsExactly(List.of(400_000L));
  }

  @Test
  void keepsEveryFileSortedThroughMerge() throws Exception {
    Table table = createTable("id int, rank int");
    table.alterTable(SchemaChange.setProperty("sort-by", "rank"));
    appendFile(
        table,
        writeParquet("a.parquet", "SELECT i::INT AS id, i::INT AS rank FROM range(9000) r(i)"));
    Path source =
        writeParquet(
            "b.parquet",
            "SELECT i::INT AS id, (i * 7919 % 9000)::INT AS rank FROM range(3000, 15000) r(i)");
    engine
        .mergeRows(table, RowSource.ofFiles(List.of(source)), List.of("id"))
        .commitWithoutBatchId();

    assertThat(table.getSnapshot().getRowCount()).isEqualTo(15_000);
    for (DataFile file : listFiles(table)) {
      assertThat(queryReference("SELECT rank FROM '" + table.getPhysicalLocation(file) + "'"))
          .map(Integer::parseInt)
          .isSorted();
    }
  }

  @Test
  void commitsRemainingGroupsWhenAnotherJobReplacesInput() {
    Table table = createTable("id int, tag string", "tag");
    appendRows(table, List.of(1, "a"), List.of(2, "b"));
    appendRows(table, List.of(3, "a"), List.of(4, "b"));
    AtomicBoolean deleted = new AtomicBoolean();
    progress =
        (phase, completedCount, totalCount) -> {
          if (phase.equals("Copying groups") && !deleted.getAndSet(true)) {
            engine.deleteRows(table, "id = 1").commitWithoutBatchId();
          }
        };
    CompactionResult result = engine.createCompactor(table, CompactionOptions.DEFAULT).runPass();

    assertThat(result.removed().fileCount()).isEqualTo(2);
    assertThat(readTable()).containsExactly("2|b", "3|a", "4|b");
  }

  @Test
  void returnsToDeferredPartitionThatHasNotChanged() {
    Table table = createTable("id int, tag string", "tag");
    appendRows(table, List.of(1, "a"));
    appendRows(table, List.of(2, "a"));
    Compactor compactor = engine.createCompactor(table, CompactionOptions.DEFAULT);
    try (Transaction job = table.beginTransaction()) {
      job.declareRewrite(Predicates.equal("tag", "a"));
      assertThat(compactor.runPass().deferredPartitionCount()).isEqualTo(1);
      job.commitWithoutBatchId();
    }
    assertThat(compactor.runPass().removed().fileCount()).isEqualTo(2);
  }

  @Test
  void computesTheFilterInEachPass() {
    Table table = createTable("day int", "day");
    appendRows(table, List.of(1), List.of(2));
    appendRows(table, List.of(1), List.of(2));
    AtomicInteger today = new AtomicInteger(2);
    Compactor compactor = engine.createCompactor(table, CompactionOptions.DEFAULT);
    compactor.setFilterFactory(schema -> Predicates.lessThan("day", today.get()));

    assertThat(compactor.runPass().removed().fileCount()).isEqualTo(2);
    today.set(3);
    assertThat(compactor.runPass().removed().fileCount()).isEqualTo(2);
  }

  @Test
  void compactsOtherPartitionsBesideUnreadableFile() throws IOException {
    Table table = createTable("tag string", "tag");
    appendRows(table, List.of("a"), List.of("b"), List.of("c"));
    appendRows(table, List.of("a"), List.of("b"), List.of("c"));
    DataFile damaged = table.getSnapshot().scanFiles(Predicates.equal("tag", "b")).get(0);
    Path path = Path.of(table.getLocation(damaged));
    byte[] original = Files.readAllBytes(path);
    Files.writeString(path, "damaged");
    Compactor compactor = engine.createCompactor(table, CompactionOptions.DEFAULT);

    assertThatThrownBy(compactor::runPass)
        .isInstanceOf(IncompleteCompactionException.class)
        .hasMessageContaining(damaged.getPath());
    assertThat(listFiles(table)).hasSize(4).contains(damaged);
    Files.write(path, original);
    assertThat(compactor.runPass().removed().fileCount()).isEqualTo(2);
    assertThat(readTable()).containsExactly("a", "a", "b", "b", "c", "c");
  }

  @Test
  @Timeout(120)
  void compactsContinuouslyUntilInterrupted() throws Exception {
    Table table = createTable("id int, tag int", "tag");
    Compactor compactor = engine.createCompactor(table, CompactionOptions.DEFAULT);
    FutureTask<Void> task =
        new FutureTask<>(
            () -> {
              compactor.runContinuously(Duration.ofMillis(20), result -> {});
              return null;
            });
    Thread thread = new Thread(task);
    thread.start();
    IntStream.range(0, 30).parallel().forEach(id -> appendRows(table, List.of(id, id % 3)));
    while (listFiles(table).size() > 3 && !task.isDone()) {
      Thread.sleep(20);
    }
    thread.interrupt();

    assertThatThrownBy(task::get).hasCauseInstanceOf(InterruptedException.class);
    assertThat(queryRows("SELECT count(*), count(DISTINCT id) FROM t"))
        .containsExactly(List.of(30L, 30L));
  }
}
