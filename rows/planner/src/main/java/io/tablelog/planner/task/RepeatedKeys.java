package io.tablelog.planner.task;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tablelog.planner.engine.TargetCursor;
import java.util.List;
import java.util.Optional;
import org.roaringbitmap.RoaringBitmap;

/**
 * Caches the matches of keys that many source rows share, so that a later target row with such a
 * key is compared with one of them. It requires {@link
 * io.tablelog.planner.engine.RowEngine#matchesByKeysAlone}.
 */
final class RepeatedKeys {
  static final int MIN_MATCH_COUNT = 8;
  private static final int MAX_BYTE_COUNT = 4 << 20;
  private static final int GROUP_OVERHEAD_BYTE_COUNT = 256;

  private final ListMultimap<Long, Group> groupsByKeyHash = ArrayListMultimap.create();
  private long byteCount;

  /** The source rows that have one key. */
  private static final class Group {
    final List<byte[]> firstRows;
    final RoaringBitmap sourceIndexes;
    final boolean hasAllCandidates;
    int reuseCount;

    Group(List<byte[]> firstRows, RoaringBitmap sourceIndexes, boolean hasAllCandidates) {
      this.firstRows = firstRows;
      this.sourceIndexes = sourceIndexes;
      this.hasAllCandidates = hasAllCandidates;
    }
  }

  /** Returns the matches of the current row of {@code target}, if they are known. */
  Optional<List<byte[]>> reuseMatches(long keyHash, TargetCursor target) {
    if (!groupsByKeyHash.isEmpty()) {
      for (Group group : groupsByKeyHash.get(keyHash)) {
        if (target.matchesRow(group.firstRows.get(0))) {
          group.reuseCount++;
          return Optional.of(group.firstRows);
        } else if (group.hasAllCandidates) {
          return Optional.of(List.of());
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Adds the matches of a target row.
   *
   * @param hasAllCandidates whether every source row with {@code keyHash} matched
   */
  void addMatches(
      long keyHash, List<byte[]> firstRows, RoaringBitmap sourceIndexes, boolean hasAllCandidates) {
    groupsByKeyHash.put(
        keyHash, new Group(List.copyOf(firstRows), sourceIndexes, hasAllCandidates));
    byteCount +=
        GROUP_OVERHEAD_BYTE_COUNT
            + sourceIndexes.getLongSizeInBytes()
            + firstRows.stream().mapToLong(row -> row.length).sum();
  }

  boolean isFull() {
    return byteCount > MAX_BYTE_COUNT;
  }

  /** Reports the reused matches, and empties the cache. */
  void flushMatches(JoinCursor.MatchConsumer consumer) {
    groupsByKeyHash
        .values()
        .forEach(group -> consumer.acceptMatches(group.sourceIndexes, group.reuseCount));
    groupsByKeyHash.clear();
    byteCount = 0;
  }
}
