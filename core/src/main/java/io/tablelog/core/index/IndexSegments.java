package io.tablelog.core.index;

import io.tablelog.core.part.PartStore;
import io.tablelog.core.schema.PartitionSpec;
import java.util.ArrayList;
import java.util.List;

/**
 * All terms whose sum is the set of live files.
 *
 * @param specs includes the partition specification of every live or recently changed file
 */
record IndexSegments(PartSet checkpointParts, Tail tail, List<PartitionSpec> specs) {
  static final IndexSegments EMPTY = new IndexSegments(PartSet.EMPTY, Tail.EMPTY, List.of());

  static final int MIN_WORKING_PART_COUNT = 8;
  private static final int MAX_WORKING_PART_COUNT = 64;

  /** Returns the uncompressed size of the parts that one scan or one merge may hold at a time. */
  static long computeWorkingByteCount(PartStore store) {
    long partByteCount = store.getCache().getPartByteCount();
    return Math.max(
        MIN_WORKING_PART_COUNT * partByteCount,
        Math.min(store.getCache().getMaxByteCount() / 8, MAX_WORKING_PART_COUNT * partByteCount));
  }

  /** Returns a new list of the stored parts that overlap the sorted, disjoint {@code ranges}. */
  List<StoredPart> findOverlapping(List<KeyRange> ranges) {
    List<StoredPart> parts = checkpointParts.findOverlapping(ranges);
    parts.addAll(tail.getStagedParts().findOverlapping(ranges));
    return parts;
  }

  /** Returns a new list of all stored parts. */
  List<StoredPart> listStoredParts() {
    List<StoredPart> parts = new ArrayList<>(checkpointParts.getParts());
    parts.addAll(tail.getStagedParts().getParts());
    return parts;
  }
}
