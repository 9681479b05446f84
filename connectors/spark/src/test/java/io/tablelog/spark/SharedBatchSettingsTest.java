package io.tablelog.spark;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.testing.KnownBugs;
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
    first.awaitTermination();

    var output = catalog.loadTable("output");
    KnownBugs.expectFailure(
        "spark-connect-streams-share-batch-settings",
        () -> assertThat(output.findLastBatch("second")).isEmpty());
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
