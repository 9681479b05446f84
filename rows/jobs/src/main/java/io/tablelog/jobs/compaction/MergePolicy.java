package io.tablelog.jobs.compaction;

import com.google.common.math.LongMath;
import io.tablelog.core.file.DataFile;
import java.util.Comparator;
import java.util.List;

/**
 * Selects the small files of one partition that are combined. journal/decisions/compaction-tiers.md
 * compares the alternatives.
 */
final class MergePolicy {
  /** The bounds of the number of small files that a merge may leave. */
  private static final int MIN_REMAINING_COUNT = 6;

  private static final int MAX_REMAINING_COUNT = 10;

  /** Amortizes the commits of a merge. */
  private static final int MIN_SAVED_COUNT = 5;

  /** No merge is due in a partition that is being written and has fewer small files. */
  static final int MIN_DUE_COUNT = MIN_REMAINING_COUNT + MIN_SAVED_COUNT;

  /** The intended number of rewrites of a byte until its file has the target size. */
  private static final int REWRITE_COUNT = 6;

  /** Below this size, a request costs more than its bytes. */
  static final long TINY_BYTE_COUNT = 1 << 20;

  private MergePolicy() {}

  /** Returns the files whose merge keeps a stream's partition small, which may be none. */
  static List<DataFile> selectStreamedFiles(List<DataFile> files, long targetByteCount) {
    if (files.size() < MIN_DUE_COUNT) {
      return List.of();
    }
    List<DataFile> ascending =
        files.stream().sorted(Comparator.comparingLong(FileGroup::estimateLiveByteCount)).toList();
    long[] sizes = ascending.stream().mapToLong(FileGroup::estimateLiveByteCount).toArray();
    long firstMergeByteCount = sizes[0] * (sizes.length - MIN_REMAINING_COUNT);
    int remainingCount = computeRemainingCount(targetByteCount / 2 / (1 + firstMergeByteCount));
    return files.size() < remainingCount + MIN_SAVED_COUNT
        ? List.of()
        : ascending.subList(0, selectPrefixLength(sizes, files.size() - remainingCount + 1));
  }

  /** Omits each file that is not tiny and is over twice as large as all smaller ones together. */
  static List<DataFile> selectSimilarFiles(List<DataFile> files) {
    List<DataFile> ascending =
        files.stream().sorted(Comparator.comparingLong(DataFile::getByteCount)).toList();
    int selectedCount = 0;
    long smallerByteCount = 0;
    for (int index = 0; index < ascending.size(); index++) {
      long byteCount = ascending.get(index).getByteCount();
      if (byteCount <= Math.max(TINY_BYTE_COUNT, 2 * smallerByteCount)) {
        selectedCount = index + 1;
      }
      smallerByteCount += byteCount;
    }
    return ascending.subList(0, selectedCount);
  }

  /**
   * Returns the length, of at least {@code minLength}, of the prefix whose sizes have the highest
   * entropy. That is the mean logarithm of the factor by which a merge enlarges a byte's file, so
   * such merges reach a given size with the fewest rewrites.
   */
  static int selectPrefixLength(long[] ascendingSizes, int minLength) {
    int bestLength = minLength;
    double bestEntropy = 0;
    double sum = 0;
    double weightedLogarithmSum = 0;
    for (int length = 1; length <= ascendingSizes.length; length++) {
      double size = (double) Math.max(1, ascendingSizes[length - 1]);
      sum += size;
      weightedLogarithmSum += size * Math.log(size);
      double entropy = Math.log(sum) - weightedLogarithmSum / sum;
      if (length >= minLength && entropy > bestEntropy) {
        bestLength = length;
        bestEntropy = entropy;
      }
    }
    return bestLength;
  }

  /** With k files and w further rewrites, a schedule absorbs at most (k + w) choose w merges. */
  private static int computeRemainingCount(long firstMergeCount) {
    int count = MIN_REMAINING_COUNT;
    while (count < MAX_REMAINING_COUNT
        && LongMath.binomial(count + REWRITE_COUNT - 1, count) < firstMergeCount) {
      count++;
    }
    return count;
  }
}
