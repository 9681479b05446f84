package io.tablelog.spark;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.TimeoutException;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.Trigger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Two foreachBatch functions use one session, as all functions of a Spark Connect client do. */
@Tag("slow")
class SharedBatchSettingsTest extends StreamFixture {
  @Test
  void commitsNoMicroBatchUnderTheWriterIdOfAnotherQuery() throws Exception {
    CyclicBarrier barrier = new CyclicBarrier(2);
    StreamingQuery first =
        startQuery(
            "first",
            (rows, epoch) -> {
              spark.createDataFrame(rows.collectAsList(), rows.schema()).createTempView("changes");
              setBatchId("first", epoch);
              barrier.await(2, MINUTES);
              // The second function sets its batch id here.
              barrier.await(2, MINUTES);
              try {
                runSql("INSERT INTO output TABLE changes");
              } finally {
                barrier.await(2, MINUTES);
              }
            });
    StreamingQuery second =
        startQuery(
            "second",
            (rows, epoch) -> {
              barrier.await(2, MINUTES);
              setBatchId("second", epoch);
              barrier.await(2, MINUTES);
              // The first function writes here.
              barrier.await(2, MINUTES);
            });
    second.awaitTermination();

    assertThatThrownBy(first::awaitTermination).hasStackTraceContaining("a session of its own");
    assertOutput();
  }

  @Test
  void acceptsOptionsAndTheSettingsOfAnUnsharedSession() throws Exception {
    CyclicBarrier barrier = new CyclicBarrier(2);
    StreamingQuery withOptions =
        startQuery(
            "options",
            (rows, epoch) -> {
              barrier.await(2, MINUTES);
              spark
                  .range(1)
                  .selectExpr("id", "'a' p")
                  .writeTo("output")
                  .option("writer-id", "options")
                  .option("batch-number", epoch)
                  .append();
              barrier.await(2, MINUTES);
            });
    StreamingQuery withClone =
        startQuery(
            "clone",
            (rows, epoch) -> {
              barrier.await(2, MINUTES);
              rows.sparkSession().conf().set("spark.tablelog.writerId", "clone");
              rows.sparkSession().conf().set("spark.tablelog.batchNumber", epoch);
              rows.writeTo("output").append();
              barrier.await(2, MINUTES);
            });
    withOptions.awaitTermination();
    withClone.awaitTermination();
    startQuery(
            "single",
            (rows, epoch) -> {
              setBatchId("single", epoch);
              runSql("INSERT INTO output VALUES (4, 'a')");
            })
        .awaitTermination();

    assertOutput("0", "1", "2", "3", "4");
  }

  private void setBatchId(String writerId, long batchNumber) {
    spark.conf().set("spark.tablelog.writerId", writerId);
    spark.conf().set("spark.tablelog.batchNumber", batchNumber);
  }

  private StreamingQuery startQuery(String name, VoidFunction2<Dataset<Row>, Long> function)
      throws TimeoutException {
    return readInput()
        .writeStream()
        .option("checkpointLocation", directory.resolve(name).toString())
        .trigger(Trigger.AvailableNow())
        .foreachBatch(function)
        .start();
  }
}
