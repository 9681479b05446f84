package io.tablelog.enginebench.workload;

import java.io.Serializable;
import java.time.Duration;
import java.util.SplittableRandom;

/**
 * The size and skew of the streams.
 *
 * @param writerCount the number of appending jobs, in all engines together
 * @param appendKeyCount the keys of each day that appends use, if more than the other jobs use
 * @param interval the time between the batches of one stream
 * @param activeDayCount the number of days that streams write to
 * @param hotShare the share of the writers, and of the upserted rows, in {@link #HOT_DAY}
 * @param zipfExponent the skew of the upserted keys within a day; 0 is uniform
 * @param peakFactor multiplies the rows of a Java writer's batches in the middle third of the run
 */
public record StreamLoad(
    int writerCount,
    int rowsPerAppend,
    int appendKeyCount,
    int upserterCount,
    int rowsPerUpsert,
    UpsertApi upsertApi,
    Duration interval,
    int activeDayCount,
    double hotShare,
    double zipfExponent,
    int peakFactor)
    implements Serializable {
  public static final int HOT_DAY = 0;

  /** The call that upserts a batch. The two differ for a key that has several rows. */
  public enum UpsertApi {
    /** {@code KeyedTable.commitBatch}, which leaves one row. */
    CHANGE_BATCH,
    /** {@code DataEngine.mergeRows}, which updates every row. */
    MERGE_ROWS
  }

  public StreamLoad {
    if (writerCount < 0 || upserterCount < 0 || writerCount + upserterCount == 0) {
      throw new IllegalArgumentException(
          "writerCount=%d and upserterCount=%d must not be negative, or both be 0"
              .formatted(writerCount, upserterCount));
    }
    if (rowsPerAppend < 1
        || rowsPerUpsert < 1
        || interval.toSeconds() < 1
        || activeDayCount < 1
        || peakFactor < 1) {
      throw new IllegalArgumentException(
          "rowsPerAppend, rowsPerUpsert, interval, activeDayCount and peakFactor must be positive");
    }
    if (!(hotShare >= 0 && hotShare <= 1 && zipfExponent >= 0 && zipfExponent < 1)) {
      throw new IllegalArgumentException(
          "hotShare=%s must be in [0, 1], and zipfExponent=%s in [0, 1)"
              .formatted(hotShare, zipfExponent));
    }
  }

  public int drawDay(SplittableRandom random) {
    return activeDayCount == 1 || random.nextDouble() < hotShare
        ? HOT_DAY
        : random.nextInt(1, activeDayCount);
  }

  /** Inverts the distribution function of the continuous approximation of Zipf's law. */
  public int drawKeyIndex(SplittableRandom random, int keyCount) {
    double power = 1 - zipfExponent;
    double range = Math.pow(keyCount + 1, power) - 1;
    return Math.min(keyCount, (int) Math.pow(1 + random.nextDouble() * range, 1 / power)) - 1;
  }
}
