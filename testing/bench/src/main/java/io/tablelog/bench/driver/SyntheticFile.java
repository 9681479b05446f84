package io.tablelog.bench.driver;

import io.tablelog.bench.workload.KeyRange;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Instant;
import java.util.SplittableRandom;

/**
 * The metadata of a data file that has no content. A table has the partition column {@code part}
 * (int), and statistics on {@code key} (double), {@code id} (bigint), {@code seen} (timestamp) and
 * {@code tag} (string).
 *
 * @param seenMaximumMicros the creation time, by which merges select the newest files
 */
public record SyntheticFile(
    int partition,
    long rowCount,
    long byteCount,
    double keyMinimum,
    long idMinimum,
    long idMaximum,
    long seenMinimumMicros,
    long seenMaximumMicros,
    String tagMinimum,
    String tagMaximum) {

  /** The creation time of the first preloaded file, which precedes every run. */
  private static final long PRELOAD_EPOCH_MICROS =
      Instant.parse("2020-01-01T00:00:00Z").toEpochMilli() * 1000;

  /** Draws a file that is created now. */
  public static SyntheticFile drawFile(SplittableRandom random, int partition, KeyRange keys) {
    return drawFile(
        random, partition, keys, System.currentTimeMillis() * 1000 + random.nextInt(1000));
  }

  /**
   * Returns a preloaded file. Consecutive files are in different partitions, as those of streams
   * are.
   */
  public static SyntheticFile createPreloadedFile(long seed, int fileIndex, int partitionCount) {
    SplittableRandom random = new SplittableRandom(HashCommon.murmurHash3(seed) + fileIndex);
    return drawFile(
        random,
        fileIndex % partitionCount,
        KeyRange.DEFAULT,
        PRELOAD_EPOCH_MICROS + fileIndex * 6_007L);
  }

  private static SyntheticFile drawFile(
      SplittableRandom random, int partition, KeyRange keys, long createdMicros) {
    long rowCount = random.nextLong(100_000, 5_000_000);
    long idMinimum = random.nextLong(1L << 32);
    return new SyntheticFile(
        partition,
        rowCount,
        rowCount * 100 + random.nextInt(1_000_000),
        keys.drawFileMinimum(random),
        idMinimum,
        idMinimum + random.nextLong(1L << 24),
        createdMicros - random.nextLong(10_000_000),
        createdMicros,
        "tag" + random.nextInt(1000, 5000),
        "tag" + random.nextInt(5000, 10_000));
  }

  /** Returns a file with independent statistics for four more columns, or this file for index 0. */
  public SyntheticFile deriveColumnGroup(int groupIndex) {
    return groupIndex == 0
        ? this
        : drawFile(
            new SplittableRandom(HashCommon.murmurHash3(idMinimum) + groupIndex),
            partition,
            KeyRange.DEFAULT,
            seenMaximumMicros - groupIndex * idMinimum);
  }

  public double getKeyMaximum() {
    return keyMinimum + KeyRange.FILE_WIDTH;
  }

  public SyntheticFile withRowCount(long newRowCount) {
    return new SyntheticFile(
        partition,
        newRowCount,
        byteCount,
        keyMinimum,
        idMinimum,
        idMaximum,
        seenMinimumMicros,
        seenMaximumMicros,
        tagMinimum,
        tagMaximum);
  }
}
