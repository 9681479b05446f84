package io.tablelog.enginebench.spark;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.tablelog.enginebench.worker.Assignment;
import io.tablelog.enginebench.worker.Recorder;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.apache.logging.log4j.Level;
import org.apache.logging.log4j.core.config.Configurator;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.api.java.UDF1;
import org.apache.spark.sql.types.DataTypes;

/**
 * A Spark application with two executor processes, which runs batch 0 of a merge. Its files are too
 * small to keep it busy, so each matched row is delayed until {@code throttleEnd}.
 */
public record LongMergeDriver(
    Deployment deployment, String masterUrl, Job job, Instant throttleEnd, String name)
    implements Assignment {
  private static final int EXECUTOR_COUNT = 2;

  /** What the statement reported, and when. */
  public record Outcome(long version, boolean duplicate, long startTimeMs, long endTimeMs) {}

  @Override
  public List<Consumer<Recorder>> prepareTasks() {
    return List.of(recorder -> recorder.runBatches(job, this::runMerge));
  }

  /** Returns the outcome after the process has ended, or empty if the statement failed. */
  public Optional<Outcome> readOutcome() throws IOException {
    return getOutcomeFile().exists()
        ? Optional.of(new ObjectMapper().readValue(getOutcomeFile(), Outcome.class))
        : Optional.empty();
  }

  private void runMerge(long batchNumber) throws IOException {
    TableFormat format = new TablelogFormat();
    int threadCount = job.settings().threadCount();
    try (SparkSession spark =
        SparkTable.configureSpark(deployment, List.of(format), threadCount)
            .master(masterUrl)
            .config("spark.cores.max", threadCount)
            .config("spark.executor.cores", Math.max(1, threadCount / EXECUTOR_COUNT))
            .config("spark.executor.memory", "2g")
            // One task may be running at every fault.
            .config("spark.task.maxFailures", 10)
            .getOrCreate()) {
      Configurator.setLevel("io.tablelog.planner", Level.DEBUG);
      spark.udf().register("throttle", createThrottle(), DataTypes.BooleanType);
      long startTimeMs = System.currentTimeMillis();
      String statement =
          new SparkTable(spark, format, Deployment.TABLE)
              .formatMerge(job.getBatchRows(batchNumber), "MATCHED AND throttle(t.seed)");
      format.runStatement(spark, statement, job.getName(), batchNumber);
      Outcome outcome =
          new Outcome(
              Long.parseLong(spark.conf().get("spark.tablelog.lastCommit.version")),
              Boolean.parseBoolean(spark.conf().get("spark.tablelog.lastCommit.duplicate")),
              startTimeMs,
              System.currentTimeMillis());
      new ObjectMapper().writeValue(getOutcomeFile(), outcome);
    }
  }

  /** Spreads the source's rows over the whole run, which outlasts {@link #throttleEnd}. */
  private UDF1<Long, Boolean> createThrottle() {
    Duration delay =
        job.settings()
            .duration()
            .multipliedBy(job.settings().threadCount())
            .dividedBy(job.getBatchRows(0).end());
    Instant end = throttleEnd;
    return unused -> {
      if (Instant.now().isBefore(end)) {
        LockSupport.parkNanos(delay.toNanos());
      }
      return true;
    };
  }

  private File getOutcomeFile() {
    return new File(deployment.directory(), name + ".json");
  }
}
