package io.tablelog.enginebench.workload;

import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The size of a run.
 *
 * @param writerCount the number of appending jobs, in all engines together
 * @param threadCount the number of task threads of each Spark application
 * @param mergeInterval the time between the batches of a large merge job
 * @param runsStatements whether any merge or delete job runs
 */
public record Settings(
    long rowCount,
    int dayCount,
    int writerCount,
    int plansPerSecond,
    Duration duration,
    int threadCount,
    Duration mergeInterval,
    boolean runsStatements)
    implements Serializable {
  private static final int MERGE_COUNT = 3;
  private static final int WRITERS_PER_SPARK_STREAM = 50;
  private static final int WRITERS_PER_FLINK_STREAM = 100;

  public Settings {
    if (dayCount < 1 || rowCount % dayCount != 0 || rowCount / dayCount < 1000) {
      throw new IllegalArgumentException(
          "rowCount=%d must be a multiple of dayCount=%d, with at least 1000 rows in each day"
              .formatted(rowCount, dayCount));
    }
    if (writerCount < 3
        || plansPerSecond < 1
        || duration.toSeconds() < 1
        || threadCount < 1
        || mergeInterval.toSeconds() < 1) {
      throw new IllegalArgumentException(
          "A run needs at least 3 writers, 1 plan a second and 1 thread, and times of at least 1 second");
    }
  }

  /** Returns how many rows each day has before the jobs start. */
  public int getLoadedRowsPerDay() {
    return Math.toIntExact(rowCount / dayCount);
  }

  /** Returns how many keys the jobs use in each day. One in eleven has no loaded row. */
  public int getKeysPerDay() {
    return getLoadedRowsPerDay() + getLoadedRowsPerDay() / 10;
  }

  /** Returns all jobs that change rows. */
  public List<Job> listJobs() {
    int sparkCount = Math.max(1, writerCount / WRITERS_PER_SPARK_STREAM);
    int flinkCount = Math.max(1, writerCount / WRITERS_PER_FLINK_STREAM);
    List<Job> jobs = new ArrayList<>();
    addJobs(jobs, Job.Kind.JAVA_WRITER, writerCount - sparkCount - flinkCount);
    addJobs(jobs, Job.Kind.SPARK_STREAM, sparkCount);
    addJobs(jobs, Job.Kind.FLINK_STREAM, flinkCount);
    if (runsStatements) {
      addJobs(jobs, Job.Kind.MERGE, MERGE_COUNT);
      addJobs(jobs, Job.Kind.STREAM_MERGE, 1);
      addJobs(jobs, Job.Kind.DELETE, 1);
    }
    return jobs;
  }

  private void addJobs(List<Job> jobs, Job.Kind kind, int count) {
    for (int index = 0; index < count; index++) {
      jobs.add(new Job(this, kind, jobs.size()));
    }
  }
}
