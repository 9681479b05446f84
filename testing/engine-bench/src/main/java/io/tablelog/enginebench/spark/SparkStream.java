package io.tablelog.enginebench.spark;

import io.tablelog.enginebench.worker.Recorder;
import io.tablelog.enginebench.workload.Job;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.TimeoutException;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.StreamingQueryException;
import org.apache.spark.sql.streaming.StreamingQueryProgress;
import org.apache.spark.sql.streaming.Trigger;

/**
 * A streaming query. A micro-batch's latency is Spark's {@code addBatch}, which is its write and
 * commit, plus the time by which earlier batches have delayed its trigger.
 */
record SparkStream(SparkTable table, Job job, String checkpointLocation) {
  private static final long POLL_INTERVAL_MS = 200;

  /** Runs one batch without timing it, which loads the classes of the streaming path. */
  void runFirstBatch() {
    try {
      StreamingQuery query = startQuery();
      while (query.lastProgress() == null) {
        query.awaitTermination(POLL_INTERVAL_MS);
      }
      query.stop();
    } catch (StreamingQueryException | TimeoutException failure) {
      throw new IllegalStateException("The warm-up of job=" + job.getName() + " failed", failure);
    }
  }

  void runStream(Recorder recorder) {
    recorder.declareBatches(job);
    recorder.waitUntil(job.getPhase());
    long finishedCount = 0;
    // recentProgress keeps only the last 100 batches.
    StreamingQueryProgress firstProgress = null;
    try {
      StreamingQuery query = startQuery();
      while (finishedCount < job.getBatchCount() && !query.awaitTermination(POLL_INTERVAL_MS)) {
        for (StreamingQueryProgress progress : query.recentProgress()) {
          Long latencyMs = progress.durationMs().get("addBatch");
          if (latencyMs != null && progress.batchId() == finishedCount) {
            firstProgress = Objects.requireNonNullElse(firstProgress, progress);
            long delayMs = computeDelayMs(firstProgress, progress);
            recorder.recordBatch(job, finishedCount++, (double) (delayMs + latencyMs), null);
          }
        }
      }
      query.stop();
    } catch (StreamingQueryException | TimeoutException failure) {
      recorder.recordBatch(job, finishedCount, Double.POSITIVE_INFINITY, failure.getMessage());
    }
  }

  private long computeDelayMs(StreamingQueryProgress first, StreamingQueryProgress current) {
    Instant dueTime =
        Instant.parse(first.timestamp()).plus(job.getInterval().multipliedBy(current.batchId()));
    return Math.max(0, Duration.between(dueTime, Instant.parse(current.timestamp())).toMillis());
  }

  private StreamingQuery startQuery() throws TimeoutException {
    Dataset<Row> rowNumbers =
        table
            .session()
            .readStream()
            .format("rate-micro-batch")
            .option("rowsPerBatch", job.settings().streams().rowsPerAppend())
            .option("numPartitions", 1)
            .load()
            .selectExpr("value AS id");
    if (job.kind() == Job.Kind.STREAM_MERGE) {
      VoidFunction2<Dataset<Row>, Long> mergeBatch =
          (batch, batchNumber) ->
              new SparkTable(batch.sparkSession(), table.format(), table.name())
                  .runBatch(job, batchNumber);
      return configureWriter(rowNumbers).foreachBatch(mergeBatch).start();
    }
    rowNumbers.createOrReplaceTempView("row_numbers");
    Dataset<Row> rows = table.session().sql(job.getBatchRows(0).formatQuery("row_numbers"));
    return table.format().startSink(configureWriter(rows), table.name(), job.getName());
  }

  private DataStreamWriter<Row> configureWriter(Dataset<Row> rows) {
    return rows.writeStream()
        .option("checkpointLocation", checkpointLocation)
        .trigger(Trigger.ProcessingTime(job.getInterval().toMillis()));
  }
}
