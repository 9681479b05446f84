package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.jobs.rewrite.RedoPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RowChangeTest extends WarehouseTest {
  private static final List<String> KEY = List.of("id");

  private Table createFilledTable() {
    Table table = createTable("id int, tag string, v int", "tag");
    appendRows(
        table,
        createRow(1, "a", 0),
        createRow(2, "a", 0),
        createRow(3, "b", 0),
        createRow(null, "b", null));
    appendRows(table, createRow(100, "a", 0));
    return table;
  }

  /** Runs one of {@code actions} at the end of each round of the job on this thread. */
  private void interleaveActions(Runnable... actions) {
    Iterator<Runnable> remaining = List.of(actions).iterator();
    Thread jobThread = Thread.currentThread();
    progress =
        (phase, completedCount, totalCount) -> {
          if (Thread.currentThread() == jobThread
              && phase.equals("Finishing rounds")
              && remaining.hasNext()) {
            CompletableFuture.runAsync(remaining.next()).join();
          }
        };
  }

  @Test
  void overwritesByAColumnWithoutStatistics() {
    Table table = createTable("id int, score int");
    table.alterTable(SchemaChange.setProperty("statistics.column-count", "1"));
    appendRows(table, List.of(1, 10), List.of(2, 20));

    engine
        .overwriteRows(
            table, RowSource.ofRows(List.of("id", "score"), List.of(List.of(3, 20))), "score = 20")
        .commitWithoutBatchId();

    assertThat(engine.runQuery(catalog, "SELECT id FROM " + table.getName()).readAllRows())
        .containsExactlyInAnyOrder(List.of(1), List.of(3));
    assertThat(
            table
                .getSnapshot()
                .withStatistics(StatisticsSelection.ALL)
                .scanFiles(Predicates.alwaysTrue()))
        .flatMap(DataFile::getStatistics)
        .map(ColumnStatistics::fieldId)
        .containsOnly(1);
  }

  @Test
  void updatesMovesAndInsertsRows() {
    Table table = createFilledTable();
    RowSource source =
        createSource(
            createRow(1, "a", 1),
            createRow(2, "c", 2),
            createRow(4, null, 4),
            createRow(null, "b", 5));
    JobResult result = engine.mergeRows(table, source, KEY).commitBatch(BatchId.of("merge", 1));

    assertThat(readTable())
        .containsExactly(
            "100|a|0", "1|a|1", "2|c|2", "3|b|0", "4|NULL|4", "NULL|b|5", "NULL|b|NULL");
    assertThat(result.removed().fileCount()).isEqualTo(1);
    assertThat(engine.mergeRows(table, source, KEY).commitBatch(BatchId.of("merge", 1)).duplicate())
        .isTrue();
  }

  @Test
  void keepsColumnsThatSourceLacks() {
    Table table = createFilledTable();
    engine
        .mergeRows(
            table, RowSource.ofRows(List.of("v", "id"), List.of(List.of(7, 3), List.of(8, 4))), KEY)
        .commitWithoutBatchId();
    assertThat(readTable()).contains("3|b|7", "4|NULL|8").hasSize(6);
  }

  @Test
  void mergesColumnsNamedLikePseudoColumns() {
    Table table = createTable("rowid int, file_index int, source_row int, s int, t int, k int");
    appendRows(table, List.of(5, 5, 5, 5, 5, 5), List.of(6, 6, 6, 6, 6, 6));
    engine
        .mergeRows(
            table,
            createSource(List.of(5, 9, 9, 9, 9, 5), List.of(0, 0, 0, 0, 0, 0)),
            List.of("rowid", "k"))
        .commitWithoutBatchId();
    engine.deleteRows(table, "file_index + 0 = 6").commitWithoutBatchId();
    assertThat(readTable()).containsExactly("0|0|0|0|0|0", "5|9|9|9|9|5");
  }

  @Test
  void updatesFromTheOldValuesOfLiveRows() {
    Table table = createTable("id int not null, tag string, v int, xs list<int>", "tag");
    appendRows(
        table,
        createRow(1, "a", 10, null),
        createRow(2, "a", 20, List.of(2)),
        createRow(3, "a", 30, null),
        createRow(4, "a", Integer.MAX_VALUE, null));
    engine.deleteRows(table, "id = 4").commitWithoutBatchId();
    engine
        .updateRows(
            table, Map.of("id", "v + 1", "V", "id", "tag", "tag || id -- comment"), "id > 1")
        .commitWithoutBatchId();
    assertThat(readTable()).containsExactly("1|a|10|NULL", "21|a2|2|[2]", "31|a3|3|NULL");
    engine.updateRows(table, Map.of("xs", "[v, NULL]"), "true").commitWithoutBatchId();
    assertThatThrownBy(engine.updateRows(table, Map.of("id", "NULL"), "true")::commitWithoutBatchId)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("id");
    assertThat(readTable())
        .containsExactly("1|a|10|[10, NULL]", "21|a2|2|[2, NULL]", "31|a3|3|[3, NULL]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "missing",
        "1) + (2",
        "1, 2",
        "sum(v)",
        "row_number() OVER ()",
        "unnest([1, 2])",
        "random()",
        "'x'"
      })
  void rejectsInvalidAssignment(String expression) {
    Job job = engine.updateRows(createFilledTable(), Map.of("v", expression), "true");
    assertThatThrownBy(job::commitWithoutBatchId).isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void mergesNestedValues() {
    Table table = createTable("id int, s struct<a double, m map<string, list<int>>>");
    appendRows(table, createRow(1, null));
    Map<String, Object> value = Map.of("a", -0.0, "m", Map.of("k", createRow(1, null)));
    engine
        .mergeRows(
            table, createSource(createRow(1, value), createRow(2, Map.of("m", Map.of()))), KEY)
        .commitWithoutBatchId();
    assertThat(readTable())
        .containsExactly("1|{'a': -0.0, 'm': {k=[1, NULL]}}", "2|{'a': NULL, 'm': {}}");
  }

  @Test
  void rejectsTwoSourceRowsForOneKey() {
    Job job =
        engine.mergeRows(
            createFilledTable(), createSource(createRow(1, "a", 1), createRow(1, "b", 2)), KEY);
    assertThatThrownBy(job::commitWithoutBatchId)
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("{'id': 1}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "i",
        "i::DOUBLE",
        "DATE '2000-01-01' + i::INT",
        "repeat('é', 30) || i",
        "i::DECIMAL(20, 2)"
      })
  void matchesManyKeysOfAnyType(String key) throws Exception {
    writeParquet("old/a.parquet", "SELECT " + key + " AS id, 0 AS v FROM range(6000) r(i)");
    Table table =
        catalog.createTable("t", engine.inferDefinition(directory.resolve("old").toString()));
    appendFile(table, directory.resolve("old/a.parquet"));
    Path updates =
        writeParquet("new.parquet", "SELECT " + key + " AS id, 1 AS v FROM range(0, 9000, 3) r(i)");
    engine.mergeRows(table, RowSource.ofFiles(List.of(updates)), KEY).commitWithoutBatchId();
    assertThat(queryRows("SELECT count(*), count_if(v = 1)::BIGINT FROM t"))
        .containsExactly(List.of(7000L, 3000L));
  }

  @Test
  void mergesMoreDataThanMemoryLimit() throws Exception {
    engine.close();
    engine = configureEngine().setThreadCount(2).setMemoryLimit(200 << 20).build();
    Table table = createTable("id bigint, payload string");
    String rows = "SELECT i AS id, repeat('%s', 100) || i AS payload FROM range(%s) r(i)";
    appendFile(table, writeParquet("old.parquet", rows.formatted("a", "2000000")));
    Path updates = writeParquet("new.parquet", rows.formatted("b", "500000, 2500000"));
    engine.mergeRows(table, RowSource.ofFiles(List.of(updates)), KEY).commitWithoutBatchId();
    assertThat(
            queryRows("SELECT count(*), count(*) FILTER (payload = repeat('b', 100) || id) FROM t"))
        .containsExactly(List.of(2_500_000L, 2_000_000L));
  }

  @Test
  void changesLargeFilesOfSeveralPartitions() throws Exception {
    Table table = createTable("id bigint, tag bigint, payload string", "tag");
    appendFile(
        table,
        writeParquet(
            "a.parquet",
            "SELECT i AS id, i % 2 AS tag, sha256(i::VARCHAR) AS payload FROM range(1200000) r(i)"));
    assertThat(listFiles(table)).hasSize(2).allMatch(file -> file.getByteCount() > 16 << 20);
    engine
        .mergeRows(table, createSource(List.of(0, 0, "kept"), List.of(1, 2, "moved")), KEY)
        .commitWithoutBatchId();
    engine.deleteRows(table, "id IN (2, 3)").commitWithoutBatchId();

    assertThat(
            queryRows("SELECT id, payload FROM t WHERE (tag = 0 OR tag = 2) AND id < 4 ORDER BY 1"))
        .containsExactly(List.of(0L, "kept"), List.of(1L, "moved"));
    assertThat(listFiles(table))
        .extracting(DataFile::getLiveRowCount)
        .containsExactlyInAnyOrder(599_998L, 599_998L, 1L, 1L);
  }

  @Test
  void deletesWholeFilesWithoutReadingThem() throws IOException {
    Table table = createFilledTable();
    for (DataFile file : table.getSnapshot().scanFiles(Predicates.equal("tag", "a"))) {
      Files.delete(Path.of(table.getLocation(file)));
    }
    engine.deleteRows(table, "tag = 'a' OR v < 5 -- comment").commitWithoutBatchId();
    assertThat(readTable()).containsExactly("NULL|b|NULL");
  }

  @Test
  void recordsBatchOfDeleteThatMatchesNothing() {
    Table table = createFilledTable();
    engine.deleteRows(table, "id = 50").commitBatch(BatchId.of("delete", 1));
    appendRows(table, createRow(50, "a", 0));
    engine.deleteRows(table, "id = 50").commitBatch(BatchId.of("delete", 1));
    assertThat(readTable()).contains("50|a|0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "id",
        "missing = 1",
        "id = 1) OR (true",
        "true; SELECT 1",
        "true LIMIT 1",
        "true UNION SELECT 1",
        "count(*) > 0",
        "concat(*COLUMNS(*)) LIKE '%0'",
        "random() < 0.5",
        "id = 'x'"
      })
  void rejectsInvalidCondition(String condition) {
    Job job = engine.deleteRows(createFilledTable(), condition);
    assertThatThrownBy(job::commitWithoutBatchId).isInstanceOf(IllegalArgumentException.class);
    assertThat(readTable()).hasSize(5);
  }

  @Test
  void overwritesOnlyWithRowsThatSatisfyCondition() {
    Table table = createFilledTable();
    Job invalid =
        engine.overwriteRows(
            table, createSource(createRow(7, "a", 1), createRow(8, "b", 1)), "tag = 'a'");
    assertThatThrownBy(invalid::commitWithoutBatchId)
        .hasMessageContaining("row 2 does not satisfy (tag = 'a')");
    engine
        .overwriteRows(table, createSource(createRow(7, "a", 1)), "tag = 'a' AND id % 2 = 1")
        .commitWithoutBatchId();
    assertThat(readTable()).containsExactly("100|a|0", "2|a|0", "3|b|0", "7|a|1", "NULL|b|NULL");
  }

  @Test
  void overwritesMatchingRowThatIsAppendedWhileJobRuns() {
    Table table = createFilledTable();
    interleaveActions(() -> appendRows(table, createRow(5, "a", 0)));
    engine
        .overwriteRows(table, createSource(createRow(7, "a", 1)), "id % 2 = 1")
        .commitWithoutBatchId();
    assertThat(readTable()).containsExactly("100|a|0", "2|a|0", "7|a|1", "NULL|b|NULL");
  }

  @Test
  void turnsInsertsIntoUpdatesAndBackAsOtherJobsCommit() {
    Table table = createFilledTable();
    interleaveActions(
        () -> appendRows(table, createRow(4, "x", 0), createRow(5, "x", 0)),
        () -> engine.deleteRows(table, "id IN (1, 5)").commitWithoutBatchId());
    RowSource source =
        RowSource.ofRows(
            List.of("id", "v"),
            List.of(List.of(1, 9), List.of(3, 9), List.of(4, 9), List.of(5, 9)));
    JobResult result = engine.mergeRows(table, source, KEY).commitWithoutBatchId();

    assertThat(result.roundCount()).isEqualTo(3);
    assertThat(readTable())
        .containsExactly(
            "100|a|0", "1|NULL|9", "2|a|0", "3|b|9", "4|x|9", "5|NULL|9", "NULL|b|NULL");
  }

  @Test
  void readsOnlyNewFilesInLaterRounds() {
    Table table = createFilledTable();
    List<String> oldPaths = listFiles(table).stream().map(DataFile::getPath).toList();
    interleaveActions(
        () -> {
          appendRows(table, createRow(1, "z", 0));
          table.getObjectStore().deleteObjects(oldPaths).join();
        });
    engine.deleteRows(table, "id % 2 = 1").commitWithoutBatchId();
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(3);
  }

  @Test
  void throwsConflictAfterLastRound() {
    Table table = createFilledTable();
    Runnable append = () -> appendRows(table, createRow(1, "a", 0));
    interleaveActions(append, append);
    Job job =
        engine.mergeRows(
            table,
            createSource(createRow(1, "a", 9)),
            KEY,
            RedoPolicy.DEFAULT.withMaxRoundCount(2));
    assertThatThrownBy(job::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
    assertThat(readTable()).doesNotContain("1|a|9");
  }

  @Test
  void delaysConflictingAppendDuringReservation() {
    Table table = createFilledTable();
    CompletableFuture<JobResult> delayed = new CompletableFuture<>();
    interleaveActions(
        () -> appendRows(table, createRow(1, "b", 0)),
        () -> {
          delayed.completeAsync(
              () -> appendRows(table, createRow(1, "c", 0)), task -> new Thread(task).start());
          assertThatThrownBy(() -> delayed.get(1, TimeUnit.SECONDS))
              .isInstanceOf(TimeoutException.class);
        });
    RowSource source = RowSource.ofRows(List.of("id", "v"), List.of(List.of(1, 9)));
    JobResult merge =
        engine
            .mergeRows(table, source, KEY, new RedoPolicy(Duration.ofSeconds(30), 2))
            .commitWithoutBatchId();

    assertThat(delayed.join().version()).isGreaterThan(merge.version());
    assertThat(readTable()).contains("1|a|9", "1|b|9", "1|c|0");
  }

  @Test
  void keepsValuesOfColumnAddedWhileJobRuns() {
    Table table = createFilledTable();
    interleaveActions(
        () -> {
          table.alterTable(SchemaChange.addColumn("note", PrimitiveType.STRING));
          appendRows(table, createRow(1, "a", 0, "x"), createRow(2, "a", 0, "kept"));
        });
    engine.deleteRows(table, "id = 1").commitWithoutBatchId();
    assertThat(readTable()).contains("2|a|0|kept").noneMatch(row -> row.startsWith("1|"));
  }

  @Test
  void finishesBesideCompactionOfTheSameFiles() {
    Table table = createFilledTable();
    Compactor compactor = engine.createCompactor(table, CompactionOptions.DEFAULT);
    interleaveActions(() -> assertThat(compactor.runPass().removed().rowCount()).isEqualTo(3));
    engine.mergeRows(table, createSource(createRow(1, "a", 9)), KEY).commitWithoutBatchId();
    assertThat(readTable()).containsExactly("100|a|0", "1|a|9", "2|a|0", "3|b|0", "NULL|b|NULL");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          labels IS NULL | 2
          labels IS NOT NULL | 1
          amount BETWEEN 3 AND 999999999999 | 1
          amount BETWEEN -999999999999 AND 3 | 2
          id IN (1, 9223372036854775808) | 2
          id NOT IN (-9223372036854775809, 1) | 1
          id = 1 OR id > 9223372036854775808 | 2
          """)
  void deletesByNestedNullOrConstantOutOfRange(String condition, long expectedId) {
    Table table = createTable("id bigint, labels list<string>, amount decimal(18, 8)");
    appendRows(table, createRow(1, null, 1), createRow(2, List.of("a"), 5));
    engine.deleteRows(table, condition).commitWithoutBatchId();
    assertThat(queryRows("SELECT id FROM t")).containsExactly(List.of(expectedId));
  }
}
