package io.tablelog.core.index;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.part.Cacheable;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An interval tree over one column's bounds in one part, of about 8 bytes per file. Files are
 * ordered by lower bound in groups, and a tree holds the highest upper bound below each node.
 * Bounds are rounded, so a search returns a superset of the matching files.
 */
final class BoundsIndex implements Cacheable {
  private static final int GROUP_SIZE = 8;
  private static final int FAN_OUT = 16;

  // All bounds start with this prefix, so rounding keeps the 8 bytes that follow it.
  private final byte[] commonPrefix;
  private final int[] fileIndexes;
  private final long[] groupLowerBounds;
  // Each file's lower and upper bound, scaled to its group's range. They avoid the cache misses of
  // reading files that share a group with a match.
  private final byte[] scaledBounds;
  // Level 0 has one value per group.
  private final List<long[]> upperBoundLevels = new ArrayList<>();

  /** {@code isFloatingPoint} says whether a file's NaN count removes its upper bound. */
  BoundsIndex(SortedFiles files, int fieldId, boolean isFloatingPoint) {
    int count = files.getFileCount();
    byte[] @Nullable [] bounds = new byte[2 * count][];
    int position = 0;
    for (DataFile file : Iterables.concat(files.getBlocks())) {
      ColumnStatistics statistics = file.findStatistics(fieldId);
      if (statistics != null) {
        bounds[position] = toBytes(statistics.lowerBound());
        boolean mayHaveNan = isFloatingPoint && statistics.nanCount() != 0;
        bounds[position + 1] = mayHaveNan ? null : toBytes(statistics.upperBound());
      }
      position += 2;
    }
    commonPrefix = findCommonPrefix(bounds);

    // The low bits of each sort key hold the file's index, which only rounds its bound down.
    long indexMask = (Long.highestOneBit(count) << 1) - 1;
    long[] sortKeys = new long[count];
    for (int index = 0; index < count; index++) {
      sortKeys[index] = (roundBound(bounds[2 * index], Long.MIN_VALUE) & ~indexMask) | index;
    }
    Arrays.sort(sortKeys);
    fileIndexes = new int[count];
    long[] upperBounds = new long[count];
    groupLowerBounds = new long[(count + GROUP_SIZE - 1) / GROUP_SIZE];
    for (int rank = 0; rank < count; rank++) {
      fileIndexes[rank] = (int) (sortKeys[rank] & indexMask);
      upperBounds[rank] = roundBound(bounds[2 * fileIndexes[rank] + 1], Long.MAX_VALUE);
    }
    Arrays.setAll(groupLowerBounds, group -> sortKeys[group * GROUP_SIZE] & ~indexMask);
    long[] level = computeMaxima(upperBounds, GROUP_SIZE);
    upperBoundLevels.add(level);
    scaledBounds = new byte[2 * count];
    for (int rank = 0; rank < count; rank++) {
      scaledBounds[2 * rank] = (byte) scaleBound(sortKeys[rank] & ~indexMask, rank / GROUP_SIZE);
      scaledBounds[2 * rank + 1] = (byte) scaleBound(upperBounds[rank], rank / GROUP_SIZE);
    }
    while (level.length > FAN_OUT) {
      level = computeMaxima(level, FAN_OUT);
      upperBoundLevels.add(level);
    }
  }

  /** Returns the indexes of at least all files that satisfy one of {@code ranges}. */
  BitSet findCandidates(List<ValueRange> ranges) {
    BitSet candidates = new BitSet(fileIndexes.length);
    for (ValueRange range : ranges) {
      long lower = roundBound(toBytes(range.lower()), Long.MIN_VALUE);
      long upper = roundBound(toBytes(range.upper()), Long.MAX_VALUE);
      int groupCount =
          Search.findFirst(0, groupLowerBounds.length, group -> groupLowerBounds[group] > upper);
      if (groupCount > 0) {
        collectCandidates(upperBoundLevels.size() - 1, 0, groupCount - 1, lower, upper, candidates);
      }
    }
    return candidates;
  }

  @Override
  public long getMemoryByteCount() {
    long valueCount = upperBoundLevels.stream().mapToLong(level -> level.length).sum();
    return (long) commonPrefix.length
        + scaledBounds.length
        + (long) Integer.BYTES * fileIndexes.length
        + Long.BYTES * (groupLowerBounds.length + valueCount);
  }

  private void collectCandidates(
      int level, int firstNode, int lastGroup, long lower, long upper, BitSet candidates) {
    long[] upperBounds = upperBoundLevels.get(level);
    int lastNode = lastGroup >> (level * Integer.numberOfTrailingZeros(FAN_OUT));
    for (int node = firstNode; node <= Math.min(firstNode + FAN_OUT - 1, lastNode); node++) {
      if (upperBounds[node] < lower) {
        continue;
      }
      if (level > 0) {
        collectCandidates(level - 1, node * FAN_OUT, lastGroup, lower, upper, candidates);
      } else {
        collectGroup(node, scaleBound(lower, node), scaleBound(upper, node), candidates);
      }
    }
  }

  private void collectGroup(int group, int scaledLower, int scaledUpper, BitSet candidates) {
    int end = Math.min((group + 1) * GROUP_SIZE, fileIndexes.length);
    for (int rank = group * GROUP_SIZE; rank < end; rank++) {
      if (Byte.toUnsignedInt(scaledBounds[2 * rank]) <= scaledUpper
          && Byte.toUnsignedInt(scaledBounds[2 * rank + 1]) >= scaledLower) {
        candidates.set(fileIndexes[rank]);
      }
    }
  }

  /** Maps a rounded bound to 0 to 255 within a group's range, preserving the order. */
  private int scaleBound(long bound, int group) {
    long lowest = groupLowerBounds[group];
    long highest = upperBoundLevels.get(0)[group];
    int shift = Math.max(0, Long.SIZE - Byte.SIZE - Long.numberOfLeadingZeros(highest - lowest));
    return (int) ((Math.min(Math.max(bound, lowest), highest) - lowest) >>> shift);
  }

  /** Maps a value to a signed number, preserving the order but not the strict order. */
  private long roundBound(byte @Nullable [] bound, long valueIfAbsent) {
    if (bound == null) {
      return valueIfAbsent;
    }
    int start = commonPrefix.length;
    int comparison =
        Arrays.compareUnsigned(bound, 0, Math.min(start, bound.length), commonPrefix, 0, start);
    if (comparison != 0) {
      return comparison < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
    long rounded = 0;
    for (int offset = start; offset < start + Long.BYTES; offset++) {
      rounded = (rounded << Byte.SIZE) | (offset < bound.length ? bound[offset] & 0xFF : 0);
    }
    return rounded ^ Long.MIN_VALUE;
  }

  private static byte @Nullable [] toBytes(@Nullable Value value) {
    return value == null ? null : value.toBytes();
  }

  private static byte[] findCommonPrefix(byte[] @Nullable [] bounds) {
    byte[] prefix = null;
    for (byte[] bound : bounds) {
      if (prefix == null) {
        prefix = bound;
      } else if (bound != null) {
        int length = Arrays.mismatch(prefix, bound);
        if (length >= 0 && length < prefix.length) {
          prefix = Arrays.copyOf(prefix, length);
        }
      }
    }
    return prefix == null ? new byte[0] : prefix;
  }

  private static long[] computeMaxima(long[] values, int groupSize) {
    long[] maxima = new long[(values.length + groupSize - 1) / groupSize];
    Arrays.fill(maxima, Long.MIN_VALUE);
    for (int index = 0; index < values.length; index++) {
      maxima[index / groupSize] = Math.max(maxima[index / groupSize], values[index]);
    }
    return maxima;
  }
}
