package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import io.tablelog.testing.KnownBugs;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.Trigger;
import org.apache.spark.util.LongAccumulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The batch ids of foreachBatch, on other threads and beside batch jobs with the same ids. */
class ForeachBatchTest extends StreamFixture {
  /** How a write on another thread gets the rows of its micro-batch. */
  enum RowSource {
    MICRO_BATCH,
    VIEW_IN_OUTER_SESSION,
    COLLECTED_ROWS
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
  void identifiesCollectedRowsWhoseBatchNumberIsNotTheEpoch() throws Exception {
    VoidFunction2<Dataset<Row>, Long> append =
        (rows, epoch) -> appendOnAnotherThread(RowSource.COLLECTED_ROWS).call(rows, epoch + 100);
    runQuery(readInput(), append);
    deleteFromCheckpoint("commits/0");
    runQuery(readInput().selectExpr("id", "uuid() AS p"), append);
    deleteCheckpoint();
    runQuery(readInput(), append);
    deleteCheckpoint();
    runSql("INSERT INTO input VALUES (4, 'a')");
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> runQuery(readInput(), append))
          .hasStackTraceContaining("with other rows");
    }
    assertOutput("1", "2", "3");
  }

  @Test
  void identifiesParallelizedCollectionWithoutEvaluatingIt() throws Exception {
    LongAccumulator callCount = spark.sparkContext().longAccumulator();
    VoidFunction2<Dataset<Row>, Long> append =
        (rows, epoch) -> {
          var copies =
              JavaSparkContext.fromSparkContext(spark.sparkContext())
                  .parallelize(rows.sort("id").collectAsList())
                  .map(
                      row -> {
                        callCount.add(1);
                        return row;
                      });
          appendOnAnotherThread(RowSource.MICRO_BATCH)
              .call(spark.createDataFrame(copies, rows.schema()), epoch + 100);
        };
    for (int run = 0; run < 2; run++) {
      runQuery(readInput(), append);
      deleteCheckpoint();
    }
    runSql("INSERT INTO input VALUES (4, 'a')");
    assertThatThrownBy(() -> runQuery(readInput(), append))
        .hasStackTraceContaining("with other rows");
    assertThat(callCount.sum()).isEqualTo(3);
  }

  @Test
  void identifiesCollectedRowsInASubquery() throws Exception {
    VoidFunction2<Dataset<Row>, Long> delete =
        (rows, epoch) -> {
          spark.createDataFrame(rows.collectAsList(), rows.schema()).createOrReplaceTempView("ids");
          runOnAnotherThread(
              Executors.callable(
                  () ->
                      runSql(
                          "SET spark.tablelog.writerId=erasure",
                          "SET spark.tablelog.batchNumber=100",
                          "DELETE FROM output WHERE EXISTS (SELECT 1 FROM ids WHERE ids.id = output.id)")));
        };
    for (int run = 0; run < 2; run++) {
      runQuery(readInput(), delete);
      deleteCheckpoint();
    }
    runSql("RESET spark.tablelog.writerId", "INSERT INTO input VALUES (4, 'a')");
    assertThatThrownBy(() -> runQuery(readInput(), delete))
        .hasStackTraceContaining("with other rows");
  }

  @Test
  void identifiesCollectedValuesInACondition() throws Exception {
    VoidFunction2<Dataset<Row>, Long> delete =
        (rows, epoch) -> {
          long id = rows.count();
          runOnAnotherThread(
              Executors.callable(
                  () ->
                      runSql(
                          "SET spark.tablelog.writerId=erasure",
                          "SET spark.tablelog.batchNumber=100",
                          "DELETE FROM output WHERE id = " + id)));
        };
    runQuery(readInput(), delete);
    deleteCheckpoint();
    runSql("RESET spark.tablelog.writerId", "INSERT INTO input VALUES (4, 'a')");
    KnownBugs.expectFailure(
        "spark-foreachbatch-collected-rows-dropped",
        () ->
            assertThatThrownBy(() -> runQuery(readInput(), delete))
                .hasStackTraceContaining("with other rows"));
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

  private void commitBatchJob() {
    catalog.loadTable("output").commitFiles(List.of(), BatchId.of("loader", 0));
  }

  private void assertEveryRunRefused(
      Dataset<Row> input, VoidFunction2<Dataset<Row>, Long> function) {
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
