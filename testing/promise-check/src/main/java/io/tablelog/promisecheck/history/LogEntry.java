package io.tablelog.promisecheck.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One commit, as the change feed reports it. */
public record LogEntry(
    long version, Kind kind, Batch batch, List<FileRef> added, List<FileRef> removed) {
  /** What the commit does. */
  public enum Kind {
    CREATE,
    ALTER,
    WRITE,
    COMPACTION,
    RESTORE
  }

  /** Returns this entry as the feed of {@code partition} reports it, if it does. */
  public Optional<LogEntry> selectPartition(int partition) {
    LogEntry selected =
        new LogEntry(
            version,
            kind,
            batch,
            added.stream().filter(file -> file.isInPartition(partition)).toList(),
            removed.stream().filter(file -> file.isInPartition(partition)).toList());
    boolean isReported =
        partition == Request.ALL_PARTITIONS
            || kind == Kind.CREATE
            || kind == Kind.ALTER
            || !selected.added.isEmpty()
            || !selected.removed.isEmpty();
    return isReported ? Optional.of(selected) : Optional.empty();
  }

  /** Returns the digest of a change feed, in which each entry's position counts. */
  public static Digest computeFeedDigest(List<LogEntry> entries) {
    List<Object> elements = new ArrayList<>();
    for (LogEntry entry : entries) {
      elements.add(
          List.of(
              elements.size(),
              entry.version,
              entry.kind,
              entry.batch,
              Digest.computeDigest(entry.added),
              Digest.computeDigest(entry.removed)));
    }
    return Digest.computeDigest(elements);
  }
}
