package io.tablelog.enginebench.workload;

import com.google.common.collect.Comparators;
import java.io.Serializable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The table, and the jobs that change it.
 *
 * @param gracePeriod how long calls may still finish after {@code duration}
 * @param threadCount the number of task threads of each Spark application
 * @param mergeInterval the time between the batches of a large merge job
 * @param statementKinds one element for each job that runs SQL statements
 */
public record Settings(
    long rowCount,
    int dayCount,
    TableLayout layout,
    KeyShape keyShape,
    StreamLoad streams,
    Duration duration,
    Duration gracePeriod,
    int threadCount,
    Duration mergeInterval,
    MergeOverlap mergeOverlap,
    List<Job.Kind> statementKinds)
    implements Serializable {
  private static final int WRITERS_PER_SPARK_STREAM = 50;
  private static final int WRITERS_PER_FLINK_STREAM = 100;

  /** Each engine's streams share one process, so further writers use the Java API. */
  private static final int MAX_MIXED_WRITER_COUNT = 300;

  private static final int MIN_MIXED_WRITER_COUNT = 3;

  private static final Duration WARM_UP_TIME = Duration.ofSeconds(30);

  /** More merges of 1% of the rows cannot all have their own days or keys. */
  private static final int MAX_DISJOINT_MERGE_COUNT = 50;

  public Settings {
    if (dayCount < 1 || rowCount % dayCount != 0 || rowCount / dayCount < 1000) {
      throw new IllegalArgumentException(
          "rowCount=%d must be a multiple of dayCount=%d, with at least 1000 rows in each day"
              .formatted(rowCount, dayCount));
    }
    if (duration.toSeconds() < 1 || threadCount < 1 || mergeInterval.toSeconds() < 1) {
      throw new IllegalArgumentException(
          "duration, threadCount and mergeInterval must be positive");
    }
    if (streams.upserterCount() > 0 && streams.rowsPerUpsert() > rowCount / dayCount) {
      throw new IllegalArgumentException(
          "rowsPerUpsert=%d exceeds the rows of a day".formatted(streams.rowsPerUpsert()));
    }
    long keyCount =
        Math.max(
            (rowCount + rowCount / 10) * (keyShape.hasPartialUpserts() ? 2 : 1),
            (long) streams.appendKeyCount() * dayCount);
    if (keyCount > RowRange.MAX_KEY_COUNT) {
      throw new IllegalArgumentException(
          "keyCount=%d exceeds %d".formatted(keyCount, RowRange.MAX_KEY_COUNT));
    }
    if (!statementKinds.stream().allMatch(Job.Kind::isStatement)) {
      throw new IllegalArgumentException("statementKinds=" + statementKinds + " names a stream");
    }
    checkKeyShape(keyShape, streams, statementKinds);
    int mergeCount = Collections.frequency(statementKinds, Job.Kind.MERGE);
    int maxMergeCount =
        switch (mergeOverlap) {
          case NONE -> Math.min(dayCount, MAX_DISJOINT_MERGE_COUNT);
          case FILES -> MAX_DISJOINT_MERGE_COUNT;
          case KEYS -> Integer.MAX_VALUE;
        };
    if (mergeCount > maxMergeCount) {
      throw new IllegalArgumentException(
          "mergeCount=%d exceeds %d, the limit of mergeOverlap=%s with dayCount=%d"
              .formatted(mergeCount, maxMergeCount, mergeOverlap, dayCount));
    }
  }

  private static void checkKeyShape(KeyShape shape, StreamLoad streams, List<Job.Kind> kinds) {
    if (shape.needsChangeBatches()
        && (streams.upserterCount() == 0
            || streams.upsertApi() != StreamLoad.UpsertApi.CHANGE_BATCH)) {
      throw new IllegalArgumentException(shape + " needs upserters that commit change batches");
    }
    if ((shape.omitsPartition() || shape.hasPartialUpserts())
        && kinds.stream().anyMatch(Job.Kind::readsTarget)) {
      throw new IllegalArgumentException(
          "%s excludes the statementKinds=%s that read their target".formatted(shape, kinds));
    }
  }

  /** Returns the first part of the run, whose calls are checked like all others and timed apart. */
  public Duration getWarmUpTime() {
    return Comparators.min(WARM_UP_TIME, duration.dividedBy(2));
  }

  /** Returns how many rows each day has before the jobs start. */
  public int getLoadedRowsPerDay() {
    return Math.toIntExact(rowCount / dayCount);
  }

  /** Returns how many keys of each day are updated or deleted. One in eleven has no loaded row. */
  public int getKeysPerDay() {
    return getLoadedRowsPerDay() + getLoadedRowsPerDay() / 10;
  }

  /** Returns all jobs that change rows. */
  public List<Job> listJobs() {
    int sparkCount = countEngineStreams(WRITERS_PER_SPARK_STREAM);
    int flinkCount = countEngineStreams(WRITERS_PER_FLINK_STREAM);
    List<Job> jobs = new ArrayList<>();
    addJobs(jobs, Job.Kind.JAVA_WRITER, streams.writerCount() - sparkCount - flinkCount);
    addJobs(jobs, Job.Kind.SPARK_STREAM, sparkCount);
    addJobs(jobs, Job.Kind.FLINK_STREAM, flinkCount);
    addJobs(jobs, Job.Kind.UPSERT, streams.upserterCount());
    statementKinds.forEach(kind -> addJobs(jobs, kind, 1));
    return jobs;
  }

  private int countEngineStreams(int writersPerStream) {
    int writerCount = Math.min(streams.writerCount(), MAX_MIXED_WRITER_COUNT);
    return writerCount < MIN_MIXED_WRITER_COUNT ? 0 : Math.max(1, writerCount / writersPerStream);
  }

  private void addJobs(List<Job> jobs, Job.Kind kind, int count) {
    for (int index = 0; index < count; index++) {
      jobs.add(new Job(this, kind, jobs.size()));
    }
  }
}
