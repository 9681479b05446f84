package io.tablelog.enginebench.workload;

import java.io.Serializable;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A job that changes rows in numbered batches. Its rows depend only on the settings.
 *
 * @param index the job's position in {@link Settings#listJobs}
 */
public record Job(Settings settings, Kind kind, int index) implements Serializable {
  private static final Duration STREAM_MERGE_INTERVAL = Duration.ofSeconds(10);
  private static final Duration STATEMENT_INTERVAL = Duration.ofSeconds(20);
  private static final int ROWS_PER_SMALL_STATEMENT = 1000;

  private static final int MAX_MERGE_KEY_COUNT = 1_000_000;

  /** If the key omits the partition, this share of the upserts draws another day. */
  private static final double MOVE_SHARE = 0.1;

  /** With a sequence column, this share of the changes is late by up to three intervals. */
  private static final double LATE_SHARE = 0.1;

  /** Makes the sequence values of different streams equal now and then. */
  private static final int SEQUENCE_RESOLUTION_MS = 100;

  /** A prime, so that a writer's keys spread over its day. */
  private static final int APPEND_STRIDE = 7919;

  /** What a job does. */
  public enum Kind {
    JAVA_WRITER,
    SPARK_STREAM,
    FLINK_STREAM,
    /** Replaces the rows of skewed keys through the Java API. */
    UPSERT,
    /** Upserts 1% of the table's keys, and at most a million; see {@link MergeOverlap}. */
    MERGE,
    /** Upserts 1,000 keys of the hot day, in {@code foreachBatch}. */
    STREAM_MERGE,
    /** Upserts 1,000 keys, spread over all days. */
    SCATTERED_MERGE,
    /** Upserts 2.5% of the keys of every day, once. */
    LONG_MERGE,
    /** Deletes one user that the first writer has appended, without naming the day. */
    DELETE,
    /**
     * For 1,000 keys of the hot day, closes each current row and inserts its successor. A closed
     * row has a negative revision.
     */
    TYPE_2_MERGE,
    /** Upserts those of 1,000 keys whose event time is above the hot day's highest revision. */
    INCREMENTAL_MERGE,
    /** Inserts those of 1,000 keys that the hot day lacks. */
    INSERT_MISSING;

    public boolean isAppend() {
      return this == JAVA_WRITER || this == SPARK_STREAM || this == FLINK_STREAM;
    }

    public boolean isStatement() {
      return !isAppend() && this != UPSERT;
    }

    boolean readsTarget() {
      return this == TYPE_2_MERGE || this == INCREMENTAL_MERGE || this == INSERT_MISSING;
    }

    /** Returns whether the engine, and not {@link Job#getDueOffset}, decides when batches start. */
    public boolean isTriggeredByEngine() {
      return this == SPARK_STREAM || this == FLINK_STREAM || this == STREAM_MERGE;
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
      case JAVA_WRITER, SPARK_STREAM, FLINK_STREAM, UPSERT -> settings.streams().interval();
      case MERGE -> settings.mergeInterval();
      case LONG_MERGE -> settings.duration();
      case STREAM_MERGE, SCATTERED_MERGE -> STREAM_MERGE_INTERVAL;
      case DELETE, TYPE_2_MERGE, INCREMENTAL_MERGE, INSERT_MISSING -> STATEMENT_INTERVAL;
    };
  }

  public long getBatchCount() {
    return Math.max(1, settings.duration().toMillis() / getInterval().toMillis());
  }

  /**
   * Returns when the first batch is due. Streams spread evenly, and the large merges start together
   * after the warm-up.
   */
  public Duration getPhase() {
    long periodMs = settings.streams().interval().toMillis();
    return kind == Kind.MERGE
        ? settings.getWarmUpTime()
        : Duration.ofMillis(new SplittableRandom(~index).nextLong(periodMs));
  }

  /** Returns when a batch is due, from the start of the run. */
  public Duration getDueOffset(long batchNumber) {
    return getPhase().plus(getInterval().multipliedBy(batchNumber));
  }

  /** Returns the number of rows in this writer's first {@code batchCount} batches. */
  public long countAppendedRows(long batchCount) {
    StreamLoad streams = settings.streams();
    long peakStart = getBatchCount() / 3;
    long peakEnd = kind == Kind.JAVA_WRITER ? getBatchCount() * 2 / 3 : peakStart;
    long peakBatchCount = Math.max(0, Math.min(batchCount, peakEnd) - peakStart);
    return (batchCount + peakBatchCount * (streams.peakFactor() - 1)) * streams.rowsPerAppend();
  }

  /** Returns rows {@code start} to {@code end}, exclusive, of all that this writer appends. */
  public RowRange getAppendedRows(long start, long end) {
    // A partial upsert keeps the values of the duplicate with the highest row id, and the history
    // does not give row ids. Beside partial upserts, appends therefore have keys of their own.
    int firstIndex = settings.keyShape().hasPartialUpserts() ? settings.getKeysPerDay() : 0;
    int keyCount =
        Math.max(settings.getKeysPerDay(), settings.streams().appendKeyCount() - firstIndex);
    return getAppendedRows(firstIndex, keyCount, start, end);
  }

  private RowRange getAppendedRows(int firstIndex, int keyCount, long start, long end) {
    SplittableRandom random = new SplittableRandom(index);
    int day = index == 0 ? StreamLoad.HOT_DAY : settings.streams().drawDay(random);
    RowRange.Keys keys =
        new RowRange.Keys(firstIndex, random.nextInt(keyCount), APPEND_STRIDE, keyCount);
    return new RowRange(settings, day, 1, keys, /* revisionStep= */ 1, index + 1L, start, end);
  }

  /**
   * Returns the difference between the event times of two successive source rows of an incremental
   * merge. By the end of the run, the writers' revisions exceed those of half of the rows.
   */
  public long getEventTimeStep() {
    Job writer = new Job(settings, Kind.JAVA_WRITER, 0);
    return 1 + 2 * writer.countAppendedRows(writer.getBatchCount()) / ROWS_PER_SMALL_STATEMENT;
  }

  /** Returns the rows that a batch appends or upserts, or whose key it deletes. */
  public List<SourceRow> listBatchRows(long batchNumber) {
    return kind == Kind.UPSERT ? drawRows(batchNumber) : getBatchRows(batchNumber).listRows();
  }

  /** Like {@link #listBatchRows}, for every kind but {@link Kind#UPSERT}. */
  public RowRange getBatchRows(long batchNumber) {
    return switch (kind) {
      case JAVA_WRITER, SPARK_STREAM, FLINK_STREAM ->
          getAppendedRows(countAppendedRows(batchNumber), countAppendedRows(batchNumber + 1));
      case MERGE -> sampleMergeKeys(batchNumber);
      case LONG_MERGE -> sampleKeys(batchNumber, settings.dayCount(), settings.rowCount() / 40);
      case STREAM_MERGE, TYPE_2_MERGE, INCREMENTAL_MERGE, INSERT_MISSING ->
          sampleKeys(batchNumber, 1, ROWS_PER_SMALL_STATEMENT);
      case SCATTERED_MERGE ->
          sampleKeys(batchNumber, settings.dayCount(), ROWS_PER_SMALL_STATEMENT);
      case DELETE ->
          new Job(settings, Kind.JAVA_WRITER, 0)
              .getAppendedRows(0, settings.getKeysPerDay(), batchNumber, batchNumber + 1);
      case UPSERT -> throw new IllegalStateException("The keys of kind=UPSERT are not a range");
    };
  }

  private RowRange sampleMergeKeys(long batchNumber) {
    long rowCount = Math.min(settings.rowCount() / 100, MAX_MERGE_KEY_COUNT);
    return switch (settings.mergeOverlap()) {
      case KEYS -> sampleKeys(batchNumber, settings.dayCount(), rowCount);
      case FILES -> spaceKeys(batchNumber, 0, settings.dayCount(), getMergeIndex(), rowCount);
      case NONE -> {
        int dayCount =
            settings.dayCount() / Collections.frequency(settings.statementKinds(), Kind.MERGE);
        yield spaceKeys(batchNumber, getMergeIndex() * dayCount, dayCount, 0, rowCount);
      }
    };
  }

  /** Returns this job's index among those of {@link Kind#MERGE}. */
  private int getMergeIndex() {
    int streamCount = settings.streams().writerCount() + settings.streams().upserterCount();
    return Collections.frequency(
        settings.statementKinds().subList(0, index - streamCount), Kind.MERGE);
  }

  /** Two merges have the same keys one time in four. */
  private RowRange sampleKeys(long batchNumber, int dayCount, long rowCount) {
    int offsetCount = kind == Kind.INSERT_MISSING ? settings.getKeysPerDay() : 4;
    int offset = new SplittableRandom(getSalt(batchNumber)).nextInt(offsetCount);
    return spaceKeys(batchNumber, 0, dayCount, offset, rowCount);
  }

  /** Returns distinct, evenly spaced keys. */
  private RowRange spaceKeys(
      long batchNumber, int firstDay, int dayCount, int offset, long rowCount) {
    int keyCount = settings.getKeysPerDay();
    int stride = (int) (keyCount / (rowCount / dayCount + 1));
    RowRange.Keys keys = new RowRange.Keys(0, offset, stride, keyCount);
    return new RowRange(
        settings,
        firstDay,
        dayCount,
        keys,
        /* revisionStep= */ 0,
        getSalt(batchNumber),
        0,
        rowCount);
  }

  /** Returns rows with distinct keys, drawn from the distribution that all upsert streams share. */
  private List<SourceRow> drawRows(long batchNumber) {
    StreamLoad streams = settings.streams();
    KeyShape shape = settings.keyShape();
    SplittableRandom random = new SplittableRandom(getSalt(batchNumber));
    long dueOffsetMs = getDueOffset(batchNumber).toMillis();
    Map<Long, SourceRow> rows = new LinkedHashMap<>();
    while (rows.size() < streams.rowsPerUpsert()) {
      int keyDay = streams.drawDay(random);
      int keyIndex = streams.drawKeyIndex(random, settings.getKeysPerDay());
      long userId = RowRange.computeUserId(settings, keyDay, keyIndex);
      long seed = random.nextLong(Columns.SEED_COUNT);
      boolean isMoved = shape.omitsPartition() && random.nextDouble() < MOVE_SHARE;
      int day = isMoved ? streams.drawDay(random) : keyDay;
      long revision = shape.hasSequenceColumn() ? drawEventTime(random, dueOffsetMs) : 0;
      rows.put(
          userId, new SourceRow(keyDay, keyIndex, userId, day, revision, seed, drawChange(random)));
    }
    return List.copyOf(rows.values());
  }

  private long drawEventTime(SplittableRandom random, long dueOffsetMs) {
    long maxDelayMs = 3 * getInterval().toMillis();
    long delayMs = random.nextDouble() < LATE_SHARE ? random.nextLong(maxDelayMs) : 0;
    return (maxDelayMs + dueOffsetMs - delayMs) / SEQUENCE_RESOLUTION_MS * SEQUENCE_RESOLUTION_MS;
  }

  private SourceRow.Change drawChange(SplittableRandom random) {
    KeyShape shape = settings.keyShape();
    if (shape.deleteShare() > 0 && random.nextDouble() < shape.deleteShare()) {
      return SourceRow.Change.DELETE;
    }
    if (!shape.hasPartialUpserts()) {
      return SourceRow.Change.WHOLE_ROW;
    }
    return index % 2 == 0 ? SourceRow.Change.FIRST_HALF : SourceRow.Change.SECOND_HALF;
  }

  private long getSalt(long batchNumber) {
    return (batchNumber + 1) * 10_000 + index;
  }
}
