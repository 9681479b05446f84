package io.tablelog.enginebench.workload;

import java.io.Serializable;
import java.time.Duration;
import java.util.Locale;
import java.util.SplittableRandom;

/**
 * A job that changes rows in numbered batches. Its rows depend only on the settings.
 *
 * @param index the job's position in {@link Settings#listJobs}
 */
public record Job(Settings settings, Kind kind, int index) implements Serializable {
  public static final int ROWS_PER_APPEND = 200;

  private static final Duration STREAM_INTERVAL = Duration.ofSeconds(10);
  private static final Duration DELETE_INTERVAL = Duration.ofSeconds(20);
  private static final int ROWS_PER_UPSERT = 1000;
  private static final int STREAMED_DAY_COUNT = 8;

  /** A prime, so that a writer's keys spread over its day. */
  private static final int APPEND_STRIDE = 7919;

  /** What a job does. */
  public enum Kind {
    JAVA_WRITER,
    SPARK_STREAM,
    FLINK_STREAM,
    /** Upserts 1% of the keys of every day. */
    MERGE,
    /** Upserts 1,000 keys of the busiest day, in {@code foreachBatch}. */
    STREAM_MERGE,
    /** Upserts 1,000 keys, spread over all days. */
    SCATTERED_MERGE,
    /** Upserts 2.5% of the keys of every day, once. */
    LONG_MERGE,
    /** Deletes one user that the first writer has appended, without naming the day. */
    DELETE;

    public boolean isAppend() {
      return this == JAVA_WRITER || this == SPARK_STREAM || this == FLINK_STREAM;
    }

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** Returns the writer id under which the job appears in a table's history. */
  public String getName() {
    return kind.getLabel() + "_" + index;
  }

  /** Returns the time between batches. A batch that is due early waits for its predecessor. */
  public Duration getInterval() {
    return switch (kind) {
      case MERGE -> settings.mergeInterval();
      case LONG_MERGE -> settings.duration();
      case DELETE -> DELETE_INTERVAL;
      default -> STREAM_INTERVAL;
    };
  }

  public long getBatchCount() {
    return Math.max(1, settings.duration().dividedBy(getInterval()));
  }

  /** Returns when the first batch is due. Appends spread evenly, and the merges overlap. */
  public Duration getPhase() {
    long periodMs = STREAM_INTERVAL.toMillis();
    return Duration.ofMillis(
        kind == Kind.MERGE ? periodMs : new SplittableRandom(~index).nextLong(periodMs));
  }

  /** Returns when a batch is due, from the start of the run. */
  public Duration getDueOffset(long batchNumber) {
    return getPhase().plus(getInterval().multipliedBy(batchNumber));
  }

  /** Returns rows {@code start} to {@code end}, exclusive, of all that this writer appends. */
  public RowRange getAppendedRows(long start, long end) {
    SplittableRandom random = new SplittableRandom(index);
    // Half of the writers use day 0.
    int dayCount = Math.min(STREAMED_DAY_COUNT, settings.dayCount());
    int day = (int) (dayCount * Math.pow(random.nextDouble(), 3));
    int offset = random.nextInt(settings.getKeysPerDay());
    return new RowRange(settings, day, 1, offset, APPEND_STRIDE, index + 1L, start, end);
  }

  /** Returns the rows that a batch appends or upserts, or whose key it deletes. */
  public RowRange getBatchRows(long batchNumber) {
    return switch (kind) {
      case JAVA_WRITER, SPARK_STREAM, FLINK_STREAM ->
          getAppendedRows(batchNumber * ROWS_PER_APPEND, (batchNumber + 1) * ROWS_PER_APPEND);
      case MERGE -> sampleKeys(batchNumber, settings.dayCount(), settings.rowCount() / 100);
      case LONG_MERGE -> sampleKeys(batchNumber, settings.dayCount(), settings.rowCount() / 40);
      case STREAM_MERGE -> sampleKeys(batchNumber, 1, ROWS_PER_UPSERT);
      case SCATTERED_MERGE -> sampleKeys(batchNumber, settings.dayCount(), ROWS_PER_UPSERT);
      case DELETE ->
          new Job(settings, Kind.JAVA_WRITER, 0).getAppendedRows(batchNumber, batchNumber + 1);
    };
  }

  /** Returns distinct, evenly spaced keys. Two batches have the same keys one time in four. */
  private RowRange sampleKeys(long batchNumber, int dayCount, long rowCount) {
    long salt = (batchNumber + 1) * 10_000 + index;
    int stride = (int) (settings.getKeysPerDay() / (rowCount / dayCount + 1));
    int offset = new SplittableRandom(salt).nextInt(4);
    return new RowRange(settings, 0, dayCount, offset, stride, salt, 0, rowCount);
  }
}
