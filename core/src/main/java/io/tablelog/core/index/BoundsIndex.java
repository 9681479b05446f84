package io.tablelog.core.index;

import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.part.Cacheable;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An interval tree over one column's bounds in the added files of a part, of about 5 bytes per
 * file. Files are ordered by lower bound, and each node holds the range of the bounds below it.
 * Bounds are rounded, so a search returns a superset of the matching files. The time of a search is
 * mostly cache misses, so the tree is two flat arrays.
 */
final class BoundsIndex implements Cacheable {
  private static final int FAN_OUT = 16;
  private static final int FAN_OUT_BIT_COUNT = Integer.numberOfTrailingZeros(FAN_OUT);
  private static final int OBJECT_OVERHEAD_BYTE_COUNT = 80;

  /** A {@link ValueRange} with encoded bounds, each null if unlimited. */
  record EncodedRange(byte @Nullable [] lower, byte @Nullable [] upper) {
    static EncodedRange encodeRange(ValueRange range) {
      return new EncodedRange(toBytes(range.lower()), toBytes(range.upper()));
    }
  }

  // All bounds start with this prefix, so rounding keeps the 8 bytes that follow it.
  private final byte[] commonPrefix;
  // The lowest and the highest bound of each node, level by level from the root. A node of the last
  // level covers a group of FAN_OUT entries.
  private final long[] nodes;
  // From the high bits down: a file's index, then its lower and upper bound, scaled to its group's
  // range. These avoid reading the files that only share a group with a match.
  private final int[] entries;
  private final int fileCount;
  private final int scaledBitCount;
  private final int rootLevel;

  /** {@code isFloatingPoint} says whether a file's NaN count removes its upper bound. */
  BoundsIndex(SortedFiles files, int fieldId, boolean isFloatingPoint) {
    fileCount = files.getFileCount();
    byte[] @Nullable [] bounds = readBounds(files, fieldId, isFloatingPoint);
    commonPrefix = findCommonPrefix(bounds);
    int indexBitCount = Integer.SIZE - Integer.numberOfLeadingZeros(fileCount);
    scaledBitCount = Math.min(Byte.SIZE, (Integer.SIZE - indexBitCount) / 2);

    // The low bits of each sort key hold the file's index, which only rounds its bound down.
    long indexMask = (1L << indexBitCount) - 1;
    long[] sortKeys = new long[fileCount];
    Arrays.setAll(
        sortKeys, index -> (roundBound(bounds[2 * index], Long.MIN_VALUE) & ~indexMask) | index);
    Arrays.sort(sortKeys);
    long[] fileRanges = new long[2 * fileCount];
    for (int rank = 0; rank < fileCount; rank++) {
      int index = (int) (sortKeys[rank] & indexMask);
      fileRanges[2 * rank] = sortKeys[rank] & ~indexMask;
      fileRanges[2 * rank + 1] = roundBound(bounds[2 * index + 1], Long.MAX_VALUE);
    }

    List<long[]> levels = new ArrayList<>(List.of(combineRanges(fileRanges)));
    while (levels.get(0).length > 2 * FAN_OUT) {
      levels.add(0, combineRanges(levels.get(0)));
    }
    rootLevel = levels.size();
    nodes = levels.stream().flatMapToLong(Arrays::stream).toArray();

    entries = new int[fileCount];
    int groupOffset = nodes.length - 2 * countNodes(1);
    for (int rank = 0; rank < fileCount; rank++) {
      int node = groupOffset + 2 * (rank / FAN_OUT);
      entries[rank] =
          (int) (sortKeys[rank] & indexMask) << (2 * scaledBitCount)
              | scaleBound(fileRanges[2 * rank], node) << scaledBitCount
              | scaleBound(fileRanges[2 * rank + 1], node);
    }
  }

  /** Returns the ascending indexes of at least all files that satisfy one of {@code ranges}. */
  int[] findCandidates(EncodedRange[] ranges) {
    FileIndexSet candidates = new FileIndexSet();
    for (int index = 0; index < ranges.length && fileCount > 0; index++) {
      long lower = roundBound(ranges[index].lower(), Long.MIN_VALUE);
      long upper = roundBound(ranges[index].upper(), Long.MAX_VALUE);
      searchNodes(rootLevel, 0, 0, lower, upper, candidates);
    }
    return candidates.toSortedArray();
  }

  /**
   * Estimates the size of an index of {@code part}, from typical sizes of a file in each layout.
   */
  static long estimateByteCount(StoredPart part) {
    return part.getBodyByteCount() / (part.getLayout() == PartLayout.COLUMNS ? 10 : 20);
  }

  @Override
  public long getMemoryByteCount() {
    return OBJECT_OVERHEAD_BYTE_COUNT
        + (long) commonPrefix.length
        + (long) Integer.BYTES * entries.length
        + (long) Long.BYTES * nodes.length;
  }

  /** Searches the siblings from {@code first} of the level that starts at {@code levelOffset}. */
  private void searchNodes(
      int level, int levelOffset, int first, long lower, long upper, FileIndexSet candidates) {
    int nodeCount = countNodes(level);
    int end = Math.min(first + FAN_OUT, nodeCount);
    for (int index = first; index < end && nodes[levelOffset + 2 * index] <= upper; index++) {
      int node = levelOffset + 2 * index;
      if (nodes[node + 1] < lower) {
        continue;
      }
      if (level > 1) {
        searchNodes(
            level - 1, levelOffset + 2 * nodeCount, index * FAN_OUT, lower, upper, candidates);
      } else {
        searchGroup(index * FAN_OUT, scaleBound(lower, node), scaleBound(upper, node), candidates);
      }
    }
  }

  private void searchGroup(int first, int scaledLower, int scaledUpper, FileIndexSet candidates) {
    int mask = (1 << scaledBitCount) - 1;
    for (int rank = first; rank < Math.min(first + FAN_OUT, fileCount); rank++) {
      int entry = entries[rank];
      if ((entry >>> scaledBitCount & mask) <= scaledUpper && (entry & mask) >= scaledLower) {
        candidates.addIndex(entry >>> (2 * scaledBitCount));
      }
    }
  }

  /** Level 1 has the groups. */
  private int countNodes(int level) {
    return ((fileCount - 1) >> (level * FAN_OUT_BIT_COUNT)) + 1;
  }

  /** Maps a rounded bound to {@code scaledBitCount} bits in a node's range, keeping the order. */
  private int scaleBound(long bound, int node) {
    long lowest = nodes[node];
    long highest = nodes[node + 1];
    int shift =
        Math.max(0, Long.SIZE - scaledBitCount - Long.numberOfLeadingZeros(highest - lowest));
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

  /** Returns each file's lower and upper bound. */
  private static byte[] @Nullable [] readBounds(
      SortedFiles files, int fieldId, boolean isFloatingPoint) {
    byte[] @Nullable [] bounds = new byte[2 * files.getFileCount()][];
    int position = 0;
    for (ColumnStatistics statistics : files.listStatistics(fieldId)) {
      if (statistics != null) {
        bounds[position] = toBytes(statistics.lowerBound());
        boolean mayHaveNan = isFloatingPoint && statistics.nanCount() != 0;
        bounds[position + 1] = mayHaveNan ? null : toBytes(statistics.upperBound());
      }
      position += 2;
    }
    return bounds;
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

  /** Joins every {@link #FAN_OUT} pairs of bounds, which ascend by lower bound, into one pair. */
  private static long[] combineRanges(long[] ranges) {
    int count = ranges.length / 2;
    long[] combined = new long[2 * ((count + FAN_OUT - 1) / FAN_OUT)];
    for (int index = 0; index < count; index++) {
      int parent = 2 * (index / FAN_OUT);
      if (index % FAN_OUT == 0) {
        combined[parent] = ranges[2 * index];
        combined[parent + 1] = Long.MIN_VALUE;
      }
      combined[parent + 1] = Math.max(combined[parent + 1], ranges[2 * index + 1]);
    }
    return combined;
  }
}
