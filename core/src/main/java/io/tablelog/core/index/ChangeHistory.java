package io.tablelog.core.index;

import io.tablelog.core.part.CacheEntry;
import io.tablelog.core.part.PartStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The changes that the last checkpoints took from the log tail. They are in the part cache, so the
 * histories of all tables share its limit. Immutable.
 *
 * @param startVersion the version after which the intervals have every change
 * @param intervals one for each checkpoint, oldest first
 */
record ChangeHistory(long startVersion, List<Interval> intervals) {
  private static final int MAX_INTERVAL_COUNT = 64;
  private static final long MAX_BYTE_COUNT = 32 << 20;

  record Interval(long lastVersion, String key, CacheEntry<ChangeIndex> entry) {}

  static ChangeHistory startAfter(long version) {
    return new ChangeHistory(version, List.of());
  }

  /** Returns the history with {@code changes}, which follow it, and without its oldest excess. */
  ChangeHistory appendChanges(List<FileChange> changes, PartStore store) {
    if (changes.isEmpty()) {
      return this;
    }
    ChangeIndex index = new ChangeIndex(changes);
    String key = "changes/" + changes.get(0).version() + "-" + index.getLastVersion();
    List<Interval> all = new ArrayList<>(intervals);
    all.add(new Interval(index.getLastVersion(), key, store.putUnstored(key, index)));

    int first = all.size();
    for (long byteCount = 0; first > Math.max(0, all.size() - MAX_INTERVAL_COUNT); first--) {
      byteCount += all.get(first - 1).entry().getByteCount();
      if (byteCount > MAX_BYTE_COUNT) {
        break;
      }
    }
    return new ChangeHistory(
        first == 0 ? startVersion : all.get(first - 1).lastVersion(),
        List.copyOf(all.subList(first, all.size())));
  }

  /**
   * Returns the indexes that have the changes after {@code version}, through those of {@code tail},
   * oldest first. Returns empty if any such change is no longer in memory.
   */
  Optional<List<ChangeIndex>> findIndexes(long version, Tail tail) {
    if (version < startVersion) {
      return Optional.empty();
    }
    List<ChangeIndex> indexes = new ArrayList<>();
    int first =
        IndexSearch.findFirst(0, intervals.size(), i -> intervals.get(i).lastVersion() > version);
    for (Interval interval : intervals.subList(first, intervals.size())) {
      ChangeIndex index = interval.entry().findValue();
      if (index == null) {
        return Optional.empty();
      }
      indexes.add(index);
    }
    for (TailSegment segment : tail.getSegments()) {
      if (segment.getIndex().getLastVersion() > version) {
        indexes.add(segment.getIndex());
      }
    }
    return Optional.of(indexes);
  }
}
