package io.tablelog.core.index;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;

/**
 * The changes after the checkpoint. Immutable. Inline changes form segments whose lengths are
 * powers of {@link #FAN_IN}, so a version shares nearly all sorted data with its predecessor, and a
 * scan searches a logarithmic number of segments.
 */
final class Tail {
  static final Tail EMPTY = new Tail(List.of(), List.of(), PartSet.EMPTY);

  private static final int FAN_IN = 8;
  private static final int MAX_SEGMENT_BYTE_COUNT = 4 << 20;

  private final List<TailSegment> segments;
  // The version of each of stagedParts.getParts(), ascending.
  private final List<Long> stagedVersions;
  private final PartSet stagedParts;

  private Tail(List<TailSegment> segments, List<Long> stagedVersions, PartSet stagedParts) {
    this.segments = segments;
    this.stagedVersions = stagedVersions;
    this.stagedParts = stagedParts;
  }

  List<TailSegment> getSegments() {
    return segments;
  }

  PartSet getStagedParts() {
    return stagedParts;
  }

  /** Returns false only if every added file has its own statistics. */
  boolean mayInheritStatistics() {
    return Iterables.any(segments, TailSegment::mayInheritStatistics);
  }

  Tail appendChange(FileChange change) {
    if (!change.isStaged()) {
      return change.getInlineByteCount() == 0
          ? this
          : new Tail(extendSegments(change), stagedVersions, stagedParts);
    }
    List<StoredPart> parts = new ArrayList<>(stagedParts.getParts());
    change.added().getPartsList().forEach(part -> parts.add(new StoredPart(part, false)));
    change.removed().getPartsList().forEach(part -> parts.add(new StoredPart(part, true)));
    List<Long> versions = new ArrayList<>(stagedVersions);
    while (versions.size() < parts.size()) {
      versions.add(change.version());
    }
    return new Tail(extendSegments(change), versions, new PartSet(parts));
  }

  /** Returns the changes that {@link #dropThrough} drops. */
  List<FileChange> listThrough(long version) {
    List<FileChange> changes = new ArrayList<>();
    for (TailSegment segment : segments) {
      changes.addAll(segment.getChanges().subList(0, segment.getIndex().countThrough(version)));
    }
    return changes;
  }

  /** Returns the changes after {@code version}. */
  Tail dropThrough(long version) {
    List<TailSegment> remaining = new ArrayList<>();
    for (TailSegment segment : segments) {
      List<FileChange> changes = segment.getChanges();
      int first = segment.getIndex().countThrough(version);
      if (first == 0) {
        remaining.add(segment);
      } else if (first < changes.size()) {
        remaining.add(new TailSegment(List.copyOf(changes.subList(first, changes.size()))));
      }
    }
    int count = stagedVersions.size();
    int first = IndexSearch.findFirst(0, count, i -> stagedVersions.get(i) > version);
    return new Tail(
        remaining,
        List.copyOf(stagedVersions.subList(first, count)),
        new PartSet(stagedParts.getParts().subList(first, count)));
  }

  private List<TailSegment> extendSegments(FileChange change) {
    List<TailSegment> next = new ArrayList<>(segments.size() + 1);
    next.addAll(segments);
    next.add(new TailSegment(List.of(change)));
    while (next.size() >= FAN_IN) {
      List<TailSegment> group = next.subList(next.size() - FAN_IN, next.size());
      if (!shouldCombine(group)) {
        break;
      }
      List<FileChange> changes = new ArrayList<>();
      group.forEach(segment -> changes.addAll(segment.getChanges()));
      group.clear();
      next.add(new TailSegment(changes));
    }
    return next;
  }

  private static boolean shouldCombine(List<TailSegment> group) {
    int newestLength = group.get(FAN_IN - 1).getChanges().size();
    long byteCount = 0;
    for (TailSegment segment : group) {
      if (segment.getChanges().size() > newestLength) {
        return false;
      }
      byteCount += segment.getByteCount();
    }
    return byteCount <= MAX_SEGMENT_BYTE_COUNT;
  }
}
