package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tablelog.client.BatchId;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.RowFactory;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.util.LongAccumulator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The batch ids of foreachBatch, on other threads and beside batch jobs with the same ids. */
@Tag("slow")
class ForeachBatchTest extends StreamFixture {
  /** How a write on another thread gets the rows of its micro-batch. */
  enum RowSource {
    MICRO_BATCH,
    VIEW_IN_OUTER_SESSION,
    COLLECTED_ROWS
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO output TABLE changes",
        "MERGE INTO output t USING changes s ON t.id = s.id WHEN NOT MATCHED THEN INSERT *",
        "CALL lake.system.merge('output', 'changes', 'id')",
        "REPLACE TABLE output AS SELECT id FROM changes"
      })
  void refusesAStatementWithoutABatchIdUnlessTheSessionOptsOut(String statement) throws Exception {
    VoidFunction2<Dataset<Row>, Long> write =
        (rows, epoch) -> {
          rows.createOrReplaceTempView("changes");
          rows.sparkSession().sql("CREATE TABLE IF NOT EXISTS other (id BIGINT)");
          rows.sparkSession().sql(statement);
        };
    assertThatThrownBy(() -> runQuery(readInput(), write))
        .hasStackTraceContaining("requires a batch id");
    assertThat(queryRows("TABLE other")).isEmpty();
    assertThat(getVersion("output")).isEqualTo(1);
    allowWritesWithoutBatchId();
    runQuery(readInput(), write);
    assertOutput("1", "2", "3");
  }

  @Test
  void refusesAWriteOnAnotherThreadWithoutABatchIdUnlessItOptsOut() throws Exception {
    assertThatThrownBy(() -> appendWithOptions(Map.of()))
        .hasStackTraceContaining("requires a batch id");
    appendWithOptions(Map.of("no-batch-id", "true"));
    assertOutput("1", "2", "3");
  }

  private void appendWithOptions(Map<String, String> options) throws Exception {
    runQuery(
        readInput(),
        (rows, epoch) ->
            runOnAnotherThread(
                () -> {
                  rows.writeTo("output").options(options).append();
                  return true;
                }));
  }

  @ParameterizedTest
  @EnumSource
  void tiesWriteOnAnotherThreadToItsCheckpoint(RowSource source) throws Exception {
    runQuery(readInput(), appendOnAnotherThread(source));
    deleteFromCheckpoint("commits/0");
    runQuery(readInput(), appendOnAnotherThread(source));
    deleteCheckpoint();
    runSql("INSERT INTO input VALUES (4, 'a')");
    assertEveryRunRefused(readInput(), appendOnAnotherThread(source));
    assertOutput("1", "2", "3");
  }

  @ParameterizedTest
  @EnumSource(names = {"MICRO_BATCH", "VIEW_IN_OUTER_SESSION"})
  void rebuildsStateWhenAnotherThreadSkipsDuplicate(RowSource source) throws Exception {
    runQuery(readInput().dropDuplicates(), appendOnAnotherThread(source));
    deleteFromCheckpoint("commits/0", "state/0/0/1.delta", "state/0/1/1.delta");
    runSql("INSERT INTO input VALUES (1, 'a'), (4, 'a')");
    runQuery(readInput().dropDuplicates(), appendOnAnotherThread(source));
    assertOutput("1", "2", "3", "4");
  }

  @Test
  void tiesCollectedRowsToTheirCheckpointIfTheBatchNumberIsNotTheEpoch() throws Exception {
    VoidFunction2<Dataset<Row>, Long> append =
        (rows, epoch) -> appendOnAnotherThread(RowSource.COLLECTED_ROWS).call(rows, epoch + 100);
    runQuery(readInput(), append);
    deleteFromCheckpoint("commits/0");
    runQuery(readInput().selectExpr("id", "uuid() AS p"), append);
    assertNewCheckpointRefused(append);
    assertOutput("1", "2", "3");
  }

  /** The root of PySpark's {@code parallelize(range(...))} does not have the rows either. */
  @Test
  void refusesNewCheckpointIfAnRddGeneratesTheRows() throws Exception {
    LongAccumulator callCount = spark.sparkContext().longAccumulator();
    VoidFunction2<Dataset<Row>, Long> append =
        (rows, epoch) -> {
          long rowCount = rows.count();
          var generatedRows =
              JavaSparkContext.fromSparkContext(spark.sparkContext())
                  .parallelize(List.of(0), 1)
                  .map(
                      unused -> {
                        callCount.add(1);
                        return RowFactory.create(rowCount, "a");
                      });
          appendOnAnotherThread(RowSource.MICRO_BATCH)
              .call(spark.createDataFrame(generatedRows, rows.schema()), epoch + 100);
        };
    runQuery(readInput(), append);
    assertNewCheckpointRefused(append);
    assertThat(callCount.sum()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = %s", "EXISTS (SELECT 1 FROM VALUES (%s) ids(n) WHERE n = id)"})
  void refusesNewCheckpointIfCollectedValuesAreInACondition(String condition) throws Exception {
    VoidFunction2<Dataset<Row>, Long> delete =
        (rows, epoch) -> {
          long id = rows.count();
          runOnAnotherThread(
              Executors.callable(
                  () ->
                      runSql(
                          "SET spark.tablelog.writerId=erasure",
                          "SET spark.tablelog.batchNumber=100",
                          "DELETE FROM output WHERE " + condition.formatted(id))));
        };
    runQuery(readInput(), delete);
    runSql("RESET spark.tablelog.writerId");
    assertNewCheckpointRefused(delete);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesNewCheckpointIfCollectedRowsReplaceATable(boolean recreatesTable) throws Exception {
    VoidFunction2<Dataset<Row>, Long> replace =
        (rows, epoch) -> {
          Dataset<Row> copy = spark.createDataFrame(rows.collectAsList(), rows.schema());
          runOnAnotherThread(Executors.callable(() -> replaceTable(copy, epoch)));
        };
    runQuery(readInput(), replace);
    deleteFromCheckpoint("commits/0");
    runQuery(readInput(), replace);
    if (recreatesTable) {
      runSql("DROP TABLE latest", "CREATE TABLE latest (id BIGINT)");
    }
    assertNewCheckpointRefused(replace);
  }

  @Test
  void refusesReplacementWithTheBatchIdOfAnEarlierJob() {
    replaceTable(spark.table("input"), 0);
    assertEveryRunRefused(readInput(), ForeachBatchTest::replaceTable);
  }

  @Test
  void acceptsReplayOfAReplacement() throws Exception {
    runQuery(readInput(), ForeachBatchTest::replaceTable);
    deleteFromCheckpoint("commits/0");
    long expectedVersion = getVersion("latest");
    runQuery(readInput(), ForeachBatchTest::replaceTable);
    assertThat(getVersion("latest")).isEqualTo(expectedVersion);
  }

  @Test
  void keepsCommittedStateInTheReplayOfAReplacement() throws Exception {
    runSql("CREATE TABLE users AS SELECT 1L AS id");
    Supplier<Dataset<Row>> defineQuery =
        () -> readInput().join(spark.table("users"), "id").dropDuplicates();
    runQuery(defineQuery.get(), ForeachBatchTest::replaceTable);
    deleteFromCheckpoint("commits/0");
    runSql("INSERT INTO users VALUES (2)", "INSERT INTO input VALUES (2, 'b')");
    runQuery(defineQuery.get(), ForeachBatchTest::replaceTable);
    assertThat(queryRows("SELECT id FROM latest")).containsExactly("2");
  }

  private static void replaceTable(Dataset<Row> rows, long epoch) {
    rows.writeTo("latest")
        .option("writer-id", "loader")
        .option("batch-number", epoch)
        .createOrReplace();
  }

  private void assertNewCheckpointRefused(VoidFunction2<Dataset<Row>, Long> function)
      throws Exception {
    deleteCheckpoint();
    runSql("INSERT INTO input VALUES (4, 'a')");
    assertEveryRunRefused(readInput(), function);
  }

  @Test
  void acceptsRerunOfABatchJobOnceTheRunningFunctionHasReturned() throws Exception {
    Callable<Boolean> job =
        () -> {
          appendRows(spark.table("input"), 100);
          return true;
        };
    job.call();
    var rerun = new FutureTask<>(job);
    var thread = new Thread(null, rerun, "job", 0, /* inheritInheritableThreadLocals= */ false);
    runQuery(
        readInput(),
        (rows, epoch) -> {
          thread.start();
          while (thread.isAlive()
              && Stream.of(thread.getStackTrace())
                  .noneMatch(frame -> frame.getMethodName().equals("awaitFunctionReturn"))) {
            thread.join(10);
          }
        });
    assertThat(rerun.get()).isTrue();
    assertOutput("1", "2", "3");
  }

  @Test
  void acceptsRerunWithASourceIdWhileAFunctionRuns() throws Exception {
    appendRows(spark.table("input"), 100);
    runQuery(
        readInput(),
        (rows, epoch) ->
            runOnAnotherThread(
                Executors.callable(
                    () ->
                        runSql(
                            "INSERT INTO output WITH (writerId 'loader', batchNumber '100', sourceId 'job') TABLE input"))));
    assertOutput("1", "2", "3");
  }

  @Test
  void comparesCheckpointWithACommitThatPrecedesAReplacement() throws Exception {
    var append = appendOnAnotherThread(RowSource.COLLECTED_ROWS);
    runQuery(readInput(), append);
    deleteFromCheckpoint("commits/0");
    runSql("REPLACE TABLE output AS SELECT id, p, 'a' AS tag FROM output");
    runQuery(readInput(), append);
    deleteCheckpoint();
    assertEveryRunRefused(readInput(), append);
    assertOutput("1", "2", "3");
  }

  @Test
  void recognizesRerunsThatDoNotFitTheSchema() throws Exception {
    VoidFunction2<Dataset<Row>, Long> write =
        (rows, epoch) -> {
          rows.createOrReplaceTempView("changes");
          var session = rows.sparkSession();
          session.sql("INSERT INTO output WITH (txnAppId 'insert', txnVersion '0') TABLE changes");
          session.conf().set("spark.tablelog.writerId", "merge");
          session.conf().set("spark.tablelog.batchNumber", epoch);
          session.sql(
              "MERGE INTO output t USING changes s ON t.id = s.id WHEN MATCHED THEN UPDATE SET *");
        };
    runQuery(readInput(), write);
    deleteFromCheckpoint("commits/0");
    runSql("ALTER TABLE output ADD COLUMN tag STRING");
    long expectedVersion = getVersion("output");
    runQuery(readInput(), write);
    assertThat(getVersion("output")).isEqualTo(expectedVersion);
    deleteCheckpoint();
    assertEveryRunRefused(readInput(), write);
  }

  @Test
  void refusesBatchIdOfEarlierJobAfterFailedFirstAttempt() {
    commitBatchJob();
    assertThatThrownBy(() -> runQuery(readInput(), (rows, epoch) -> rows.col("absent")))
        .hasStackTraceContaining("absent");
    assertEveryRunRefused(readInput(), ForeachBatchTest::appendRows);
  }

  @Test
  void refusesBatchIdThatAJobCommitsDuringTheWrite() {
    registerHook(this::commitBatchJob);
    assertEveryRunRefused(
        readInput().selectExpr("run_hook(id) AS id", "p"), ForeachBatchTest::appendRows);
  }

  @Test
  void requiresASourceIdToReplayACommitOfAnUnsupportedDowngrade() throws Exception {
    runQuery(readInput(), ForeachBatchTest::appendRows);
    runSql("INSERT INTO input VALUES (4, 'a')");
    // The first release commits without a source id.
    runQuery(
        readInput(),
        (rows, epoch) ->
            catalog.loadTable("output").commitFiles(List.of(), BatchId.of("loader", epoch)));
    deleteFromCheckpoint("commits/1");
    long expectedVersion = getVersion("output");
    assertThatThrownBy(() -> runQuery(readInput(), ForeachBatchTest::appendRows))
        .hasStackTraceContaining("set source-id to accept it");
    runQuery(
        readInput(),
        (rows, epoch) ->
            rows.writeTo("output")
                .option("writer-id", "loader")
                .option("batch-number", epoch)
                .option("source-id", "replay")
                .append());
    assertThat(getVersion("output")).isEqualTo(expectedVersion);
  }

  @Test
  void tiesTheMergeProcedureToTheMicroBatchOfItsSource() throws Exception {
    runQuery(readInput().dropDuplicates(), this::callMergeOnAnotherThread);
    deleteFromCheckpoint("commits/0", "state/0/0/1.delta", "state/0/1/1.delta");
    runSql("INSERT INTO input VALUES (4, 'a')");
    runQuery(readInput().dropDuplicates(), this::callMergeOnAnotherThread);
    assertOutput("1", "2", "3", "4");
  }

  @Test
  void validatesTheReadsOfAMicroBatchInTheMergeProcedure() {
    assertThat(runBesideConcurrentUpdate(this::callMergeOnAnotherThread))
        .hasStackTraceContaining("CommitConflictException");
    assertThat(queryRows("TABLE output")).containsExactly("1,concurrent");
  }

  @Test
  void validatesTheReadsBehindALocalCheckpointInTheOuterSession() throws Exception {
    Throwable error =
        runBesideConcurrentUpdate(
            (rows, epoch) -> callMergeOnAnotherThread(rows.localCheckpoint(), epoch));
    assertThat(error).hasStackTraceContaining("CommitConflictException");
    assertThat(queryRows("SELECT p FROM output")).containsExactly("concurrent");
  }

  /**
   * Returns the error of a stream whose read of {@code output} is stale when {@code write} runs.
   */
  private Throwable runBesideConcurrentUpdate(VoidFunction2<Dataset<Row>, Long> write) {
    runSql("INSERT INTO output VALUES (1, 'old')");
    Runnable update = runConcurrently("UPDATE output SET p = 'concurrent'");
    return catchThrowable(
        () ->
            runQuery(
                readInput().select("id").join(spark.table("output"), "id"),
                (rows, epoch) -> {
                  runOnAnotherThread(Executors.callable(update));
                  write.call(rows, epoch);
                }));
  }

  private void callMergeOnAnotherThread(Dataset<Row> rows, long epoch) throws Exception {
    rows.createOrReplaceGlobalTempView("micro_batch");
    runOnAnotherThread(
        () ->
            queryRows(
                "CALL lake.system.merge('output', 'global_temp.micro_batch', 'id', writer_id => 'loader', batch_number => %s)"
                    .formatted(epoch)));
  }

  @Test
  void rerunsTheMergeProcedureWithoutItsSourceBesideAMicroBatch() throws Exception {
    String call =
        "CALL lake.system.merge('output', 'v', 'id', writer_id => 'job', batch_number => 1, source_id => 's')";
    runSql("CREATE TEMPORARY VIEW v AS TABLE input", call, "DROP VIEW v");
    runQuery(readInput(), (rows, epoch) -> runOnAnotherThread(() -> queryRows(call)));
    assertOutput("1", "2", "3");
  }

  private void commitBatchJob() {
    catalog.loadTable("output").commitFiles(List.of(), BatchId.of("loader", 0));
  }

  private void assertEveryRunRefused(
      Dataset<Row> input, VoidFunction2<Dataset<Row>, Long> function) {
    spark.conf().set("spark.tablelog.foreachBatchTimeout", "0s");
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> runQuery(input, function))
          .hasStackTraceContaining("Cannot write micro-batch 0");
    }
  }

  private VoidFunction2<Dataset<Row>, Long> appendOnAnotherThread(RowSource source) {
    return (rows, epoch) -> {
      Dataset<Row> input =
          switch (source) {
            case MICRO_BATCH -> rows;
            case VIEW_IN_OUTER_SESSION -> {
              rows.createOrReplaceGlobalTempView("micro_batch");
              yield spark.table("global_temp.micro_batch");
            }
            case COLLECTED_ROWS -> spark.createDataFrame(rows.collectAsList(), rows.schema());
          };
      runOnAnotherThread(
          () -> {
            appendRows(input, epoch);
            return true;
          });
    };
  }

  private static void runOnAnotherThread(Callable<?> action) throws Exception {
    FutureTask<?> write = new FutureTask<>(action);
    new Thread(null, write, "writer", 0, /* inheritInheritableThreadLocals= */ false).start();
    write.get();
  }

  private static void appendRows(Dataset<Row> rows, long epoch) throws Exception {
    rows.writeTo("output").option("writer-id", "loader").option("batch-number", epoch).append();
  }

  private void runQuery(Dataset<Row> input, VoidFunction2<Dataset<Row>, Long> function)
      throws Exception {
    createWriter(input)
        .foreachBatch(function)
        .trigger(Trigger.AvailableNow())
        .start()
        .awaitTermination();
  }
}
