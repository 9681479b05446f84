package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.functions;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.sql.types.DataTypes;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class StreamRecoveryTest extends StreamFixture {
  private static final Map<String, String> LOADER = Map.of("writer-id", "loader");
  private static final String REUSE_ERROR = "this query's checkpoint does not record it";

  private void addFile(int firstId) throws IOException {
    Path files = Files.createDirectories(directory.resolve("files"));
    Files.writeString(files.resolve(firstId + ".csv"), firstId + ",a\n" + (firstId + 1) + ",a\n");
  }

  private void loadFiles(Map<String, String> options) throws Exception {
    runStream(
        spark.readStream().schema("id BIGINT, p STRING").csv(directory.resolve("files").toString()),
        "output",
        "checkpoint",
        options);
  }

  private void appendEachBatch(Dataset<Row> input) throws Exception {
    runFunction(input, StreamRecoveryTest::appendRows);
  }

  private static void appendRows(Dataset<Row> rows, long epoch) throws Exception {
    rows.writeTo("output").option("txnAppId", "loader").option("txnVersion", epoch).append();
  }

  private void runFunction(Dataset<Row> input, VoidFunction2<Dataset<Row>, Long> function)
      throws Exception {
    createWriter(input)
        .foreachBatch(function)
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void switchesBetweenAppendsAndUpsertsAfterAnUnrecordedCommit(boolean beginsWithUpserts)
      throws Exception {
    runSql("ALTER TABLE output SET TBLPROPERTIES ('primary-key' = 'id')");
    runStream(readInput(), "output", "checkpoint", Map.of("upsert", "" + beginsWithUpserts));
    deleteFromCheckpoint("commits/0");
    runSql("INSERT INTO input VALUES (4, 'a')");

    runStream(readInput(), "output", "checkpoint", Map.of("upsert", "" + !beginsWithUpserts));

    assertOutput("1", "2", "3", "4");
  }

  @Test
  void reportsReplayedMicroBatchAsDuplicate() throws Exception {
    copyStream(Map.of());
    // The state after a driver is killed between the table's commit and Spark's.
    deleteFromCheckpoint("commits/0");
    runSql("INSERT INTO input VALUES (4, 'a')");
    StreamingQuery query =
        createWriter(readInput()).trigger(Trigger.AvailableNow()).toTable("output");
    query.awaitTermination();
    assertOutput("1", "2", "3", "4");
    assertThat(query.recentProgress())
        .extracting(progress -> progress.sink().metrics())
        .containsExactly(
            Map.of("version", "2", "duplicate", "true", "undone", "false", "ignoredRowCount", "0"),
            Map.of(
                "version", "3", "duplicate", "false", "undone", "false", "ignoredRowCount", "0"));
  }

  @Test
  void recognizesReplayAfterWriterIdChanged() throws Exception {
    runStream(readInput(), "output", "checkpoint", LOADER);
    deleteFromCheckpoint("commits/0");
    runSql("INSERT INTO input VALUES (4, 'a')");
    runStream(readInput(), "output", "checkpoint", Map.of("writerId", "renamed"));
    assertOutput("1", "2", "3", "4");
  }

  @Test
  void refusesNewCheckpointWithUsedWriterId() throws Exception {
    addFile(1);
    loadFiles(LOADER);
    addFile(3);
    deleteCheckpoint();
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> loadFiles(LOADER)).hasMessageContainingAll(REUSE_ERROR, "version 2");
    }
    assertOutput("1", "2");
  }

  @Test
  void refusesRolledBackCheckpoint() throws Exception {
    addFile(1);
    loadFiles(Map.of());
    deleteFromCheckpoint("commits/0", "offsets/0", "sources/0/0");
    addFile(3);
    assertThatThrownBy(() -> loadFiles(Map.of())).hasMessageContaining(REUSE_ERROR);
    assertOutput("1", "2");
  }

  @Test
  void refusesSameQueryFromNewCheckpointUntilTableIsDropped() throws Exception {
    addFile(1);
    loadFiles(Map.of());
    deleteCheckpoint();
    assertThatThrownBy(() -> loadFiles(Map.of())).hasMessageContaining("from another checkpoint");
    runSql("DROP TABLE output");
    loadFiles(Map.of());
    assertOutput("1", "2");
  }

  @Test
  void distinguishesCopiedQueries() throws Exception {
    runStream(readInput().where("id = 1"), "output", "first", LOADER);
    assertThatThrownBy(() -> runStream(readInput().where("id = 2"), "output", "second", LOADER))
        .hasMessageContaining(REUSE_ERROR);
    runStream(readInput().where("id = 2"), "output", "second", Map.of());
    assertThatThrownBy(() -> runStream(readInput().where("id = 3"), "output", "third", Map.of()))
        .hasMessageContaining("from another checkpoint");
    runStream(readInput().where("id = 3"), "output", "third", Map.of("writer-id", "third"));
    assertOutput("1", "2", "3");
  }

  @Test
  void refusesReplayThatRestoreUndid() throws Exception {
    copyStream(Map.of());
    deleteFromCheckpoint("commits/0");
    catalog.loadTable("output").restoreVersion(1);
    assertThatThrownBy(() -> copyStream(Map.of()))
        .hasMessageContaining("restore in version 3 undid");
    runStream(readInput(), "output", "checkpoint", LOADER);
    assertOutput("1", "2", "3");
  }

  @Test
  void refusesTableRestoredFurtherThanCheckpoint() throws Exception {
    copyStream(Map.of("maxFilesPerTrigger", "2"));
    deleteFromCheckpoint("commits/1", "offsets/1");
    catalog.loadTable("output").restoreVersion(1);
    assertThatThrownBy(() -> runStream(readInput(), "output", "checkpoint", LOADER))
        .hasMessageContaining("Restore version 2");
    catalog.loadTable("output").restoreVersion(2);
    runStream(readInput(), "output", "checkpoint", LOADER);
    assertOutput("1", "2", "3");
  }

  @Test
  void refusesCheckpointOfAnotherSink() throws Exception {
    runStream(readInput(), "output", "checkpoint", LOADER);
    runSql("INSERT INTO input VALUES (4, 'a')", "DROP TABLE output");
    for (String table : List.of("output", "other")) {
      assertThatThrownBy(() -> runStream(readInput(), table, "checkpoint", LOADER))
          .hasMessageContaining("lacks the micro-batches 0 to 0");
    }
  }

  @Test
  void tiesForeachBatchToItsCheckpoint() throws Exception {
    appendEachBatch(readInput());
    deleteFromCheckpoint("commits/0");
    appendEachBatch(readInput());
    deleteCheckpoint();
    runSql("INSERT INTO input VALUES (4, 'a')");
    assertThatThrownBy(() -> appendEachBatch(readInput())).hasStackTraceContaining(REUSE_ERROR);
    assertOutput("1", "2", "3");
  }

  @Test
  void rebuildsStateWhenForeachBatchSkipsDuplicate() throws Exception {
    appendEachBatch(readInput().dropDuplicates());
    deleteFromCheckpoint("commits/0", "state/0/0/1.delta", "state/0/1/1.delta");
    runSql("INSERT INTO input VALUES (1, 'a'), (4, 'a')");
    appendEachBatch(readInput().dropDuplicates());
    assertOutput("1", "2", "3", "4");
  }

  @Test
  void keepsStateOfTheAttemptThatCommitted() throws Exception {
    deduplicateShiftedIds(100);
    deleteFromCheckpoint("commits/0");
    deduplicateShiftedIds(200);
    runSql("INSERT INTO input VALUES (1, 'a')");
    deduplicateShiftedIds(100);
    assertOutput("101", "102", "103");
  }

  @Test
  void emitsKeyThatOnlyAReplayWouldHaveJoined() throws Exception {
    runSql("CREATE TABLE users AS SELECT 1L AS id");
    deduplicateKnownUsers();
    deleteFromCheckpoint("commits/0");
    runSql("INSERT INTO users VALUES (2)", "INSERT INTO input VALUES (2, 'b')");
    deduplicateKnownUsers();
    assertOutput("1", "2");
  }

  private void deduplicateKnownUsers() throws Exception {
    runStream(
        readInput().join(spark.table("users"), "id").dropDuplicates(),
        "output",
        "checkpoint",
        Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void advancesWatermarkInReplay(boolean lacksStateFile) throws Exception {
    Dataset<Row> windows =
        readInput()
            .selectExpr("id", "timestamp_seconds(id * 60) AS seen")
            .withWatermark("seen", "1 second")
            .groupBy(functions.expr("window(seen, '1 second')"))
            .agg(functions.expr("sum(id) AS id"))
            .select("id");
    spark.conf().set("spark.sql.streaming.noDataMicroBatches.enabled", false);
    runStream(windows, "output", "checkpoint", Map.of());
    assertOutput();
    deleteFromCheckpoint("commits/0");
    if (lacksStateFile) {
      deleteFromCheckpoint("state/0/1/1.delta");
    }
    spark.conf().set("spark.sql.streaming.noDataMicroBatches.enabled", true);
    runStream(windows, "output", "checkpoint", Map.of());
    assertOutput("1", "2");
  }

  @Test
  void keepsStateOfTheForeachBatchAttemptThatCommitted() throws Exception {
    appendEachBatch(readDistinctShiftedIds(100));
    deleteFromCheckpoint("commits/0");
    appendEachBatch(readDistinctShiftedIds(200));
    runSql("INSERT INTO input VALUES (1, 'a')");
    appendEachBatch(readDistinctShiftedIds(100));
    assertOutput("101", "102", "103");
  }

  @ParameterizedTest
  @CsvSource({
    "'JOIN parquet_users USING (id)', true, true",
    "'JOIN parquet_users USING (id)', false, true",
    "'JOIN users USING (id)', true, false",
    "'WHERE rand() < id', true, true",
    "'JOIN range(9) USING (id)', true, false",
    "'WHERE id > 0', false, false"
  })
  void refusesToEvaluateACommittedReplayIfItsStateCanDiffer(
      String clause, boolean countsFirst, boolean isRefused) throws Exception {
    runSql("CREATE TABLE users AS SELECT id FROM range(9)");
    String parquetDirectory = directory.resolve("parquet").toString();
    spark.range(9).write().parquet(parquetDirectory);
    spark.read().parquet(parquetDirectory).createOrReplaceTempView("parquet_users");
    readInput().createOrReplaceTempView("events");
    Dataset<Row> input = spark.sql("SELECT * FROM events " + clause).dropDuplicates();
    VoidFunction2<Dataset<Row>, Long> countAndAppend =
        (rows, epoch) -> {
          if (countsFirst) {
            rows.count();
          }
          appendRows(rows, epoch);
          if (!countsFirst) {
            rows.count();
          }
        };
    runFunction(input, countAndAppend);
    deleteFromCheckpoint("commits/0");
    runSql("INSERT INTO users VALUES (9)", "INSERT INTO input VALUES (1, 'a'), (4, 'a')");
    if (isRefused) {
      for (int run = 0; run < 2; run++) {
        assertThatThrownBy(() -> runFunction(input, countAndAppend))
            .hasStackTraceContaining(INEXACT_REPLAY_ERROR);
      }
      acceptInexactReplay(0);
    }
    runFunction(input, countAndAppend);
    assertOutput("1", "2", "3", "4");
  }

  @Test
  void refusesAReplayOfTheSinkThatCannotKeepItsState() throws Exception {
    runSql("CREATE TABLE users AS SELECT 1L AS id");
    deduplicateKnownUsers();
    deleteFromCheckpoint("commits/0", "state/0/1/1.delta");
    runSql("INSERT INTO users VALUES (2), (4)", "INSERT INTO input VALUES (4, 'b')");
    assertThatThrownBy(this::deduplicateKnownUsers).hasStackTraceContaining(INEXACT_REPLAY_ERROR);
    acceptInexactReplay(0);
    deduplicateKnownUsers();
    assertOutput("1", "4");
  }

  @Test
  void advancesWatermarkInAReplayOfForeachBatch() throws Exception {
    Dataset<Row> windows =
        readInput()
            .selectExpr("id", "timestamp_seconds(id * 60) AS seen")
            .withWatermark("seen", "1 second")
            .groupBy(functions.expr("window(seen, '1 second')"))
            .agg(functions.expr("sum(id) AS id"))
            .select("id");
    spark.conf().set("spark.sql.streaming.noDataMicroBatches.enabled", false);
    appendEachBatch(windows);
    deleteFromCheckpoint("commits/0");
    spark.conf().set("spark.sql.streaming.noDataMicroBatches.enabled", true);
    appendEachBatch(windows);
    assertOutput("1", "2");
  }

  @Test
  void refusesReplayThatRestoreUndidBeforeAReplacement() throws Exception {
    copyStream(Map.of());
    deleteFromCheckpoint("commits/0");
    catalog.loadTable("output").restoreVersion(1);
    runSql("REPLACE TABLE output AS SELECT *, 'a' AS tag FROM output");
    assertThatThrownBy(() -> copyStream(Map.of()))
        .hasMessageContaining("restore in version 3 undid");
    runStream(readInput(), "output", "checkpoint", LOADER);
    assertOutput("1", "2", "3");
  }

  /** Runs a query whose key depends on the run. */
  private void deduplicateShiftedIds(long offset) throws Exception {
    runStream(readDistinctShiftedIds(offset), "output", "checkpoint", Map.of());
  }

  private Dataset<Row> readDistinctShiftedIds(long offset) {
    spark.udf().register("shift_id", (UDF1<Long, Long>) id -> id + offset, DataTypes.LongType);
    return readInput().selectExpr("shift_id(id) AS id").dropDuplicates();
  }

  @Test
  void refusesForeachBatchWhoseNumberHasNoSourceId() {
    catalog.loadTable("output").commitFiles(List.of(), BatchId.of("loader", 0));
    assertThatThrownBy(() -> appendEachBatch(readInput())).hasStackTraceContaining(REUSE_ERROR);
  }

  private Dataset<Row> readNewIdsDuringInsert() {
    registerHook(runConcurrently("INSERT INTO output VALUES (2, 'b')"));
    return readInput()
        .selectExpr("run_hook(id) AS id", "p")
        .join(spark.table("output"), "id", "left_anti");
  }

  @Test
  void serializesAntiJoinOfItsOwnSink() throws Exception {
    Dataset<Row> newRows = readNewIdsDuringInsert();
    assertThatThrownBy(() -> runStream(newRows, "output", "checkpoint", Map.of()))
        .hasRootCauseInstanceOf(CommitConflictException.class);
    runStream(newRows, "output", "checkpoint", Map.of());
    assertOutput("1", "2", "3");
  }

  private void mergeEachBatch(Dataset<Row> input) throws Exception {
    allowWritesWithoutBatchId();
    VoidFunction2<Dataset<Row>, Long> merge =
        (rows, epoch) ->
            rows.as("s")
                .mergeInto("output", functions.expr("output.id = s.id"))
                .whenMatched()
                .updateAll()
                .whenNotMatched()
                .insertAll()
                .merge();
    createWriter(input)
        .foreachBatch(merge)
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
  }

  @Test
  void mergesInForeachBatchBesideAnAppend() throws Exception {
    registerHook(runConcurrently("INSERT INTO output VALUES (2, 'late')"));
    mergeEachBatch(readInput().selectExpr("run_hook(id) AS id", "p"));
    assertThat(queryRows("TABLE output")).containsExactlyInAnyOrder("1,a", "2,b", "3,c");
  }

  @Test
  void failsAMergeWhoseMicroBatchReadChangedRows() throws Exception {
    Dataset<Row> newRows = readNewIdsDuringInsert();
    assertThatThrownBy(() -> mergeEachBatch(newRows))
        .hasRootCauseInstanceOf(CommitConflictException.class);
    mergeEachBatch(newRows);
    assertOutput("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO output SELECT 9, 'a' WHERE false",
        "UPDATE output SET id = 8 WHERE id = 9"
      })
  void validatesAntiJoinAfterAWriteThatCommittedNothing(String statement) {
    Runnable insert = runConcurrently("INSERT INTO output VALUES (2, 'b')");
    registerHook(insert);
    allowWritesWithoutBatchId();
    VoidFunction2<Dataset<Row>, Long> append =
        (rows, epoch) -> {
          rows.sparkSession().sql(statement);
          rows.selectExpr("run_hook(id) AS id", "p").writeTo("output").append();
        };
    var writer = createWriter(readInput().join(spark.table("output"), "id", "left_anti"));
    assertThatThrownBy(
            () ->
                writer
                    .foreachBatch(append)
                    .trigger(Trigger.AvailableNow())
                    .start()
                    .awaitTermination())
        .hasRootCauseInstanceOf(CommitConflictException.class);
    assertOutput("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void validatesAntiJoinAfterItsTableWasReplaced(boolean isOwnReplacement) {
    runSql("INSERT INTO output VALUES (9, 'a')");
    registerHook(
        isOwnReplacement
            ? () -> {}
            : runConcurrently("REPLACE TABLE output AS SELECT 2L AS id, 'b' AS p"));
    allowWritesWithoutBatchId();
    VoidFunction2<Dataset<Row>, Long> append =
        (rows, epoch) -> {
          rows.selectExpr("run_hook(id)").collectAsList();
          if (isOwnReplacement) {
            rows.where("id = 2").writeTo("output").replace();
          }
          rows.where("id <> 2").writeTo("output").append();
        };
    Throwable failure =
        catchThrowable(
            () ->
                createWriter(readInput().join(spark.table("output"), "id", "left_anti"))
                    .foreachBatch(append)
                    .trigger(Trigger.AvailableNow())
                    .start()
                    .awaitTermination());
    if (isOwnReplacement) {
      assertThat(failure).isNull();
      assertOutput("1", "2", "3");
    } else {
      assertThat(failure).hasRootCauseInstanceOf(CommitConflictException.class);
      assertOutput("2");
    }
  }

  @Test
  void serializesAntiJoinBeforeForeachBatch() throws Exception {
    Dataset<Row> newRows = readNewIdsDuringInsert();
    assertThatThrownBy(() -> appendEachBatch(newRows))
        .hasRootCauseInstanceOf(CommitConflictException.class);
    allowWritesWithoutBatchId();
    VoidFunction2<Dataset<Row>, Long> appendInTwoSteps =
        (rows, epoch) -> {
          rows.where("id < 3").writeTo("output").append();
          rows.where("id >= 3").writeTo("output").append();
        };
    createWriter(newRows)
        .foreachBatch(appendInTwoSteps)
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
    assertOutput("1", "2", "3");
  }
}
