package io.tablelog.jobs.compaction;

import com.google.common.collect.Maps;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The files that a compactor failed to copy, and leaves out of its groups. Thread-safe. */
final class UnreadableFiles {
  private record Failure(Partition partition, Instant time) {}

  private final Map<String, Failure> failuresByPath = new ConcurrentHashMap<>();

  void addFile(DataFile file, Instant failureTime) {
    failuresByPath.put(file.getPhysicalPath(), new Failure(file.getPartition(), failureTime));
  }

  Optional<Instant> findOldestFailureTime() {
    return failuresByPath.values().stream().map(Failure::time).min(Comparator.naturalOrder());
  }

  Set<String> getPaths() {
    return failuresByPath.keySet();
  }

  /** Removes the files that failed at or before {@code time}, and returns their partitions. */
  List<Partition> expireFailures(Instant time) {
    Map<String, Failure> expired =
        Maps.filterValues(failuresByPath, failure -> !failure.time().isAfter(time));
    List<Partition> partitions = expired.values().stream().map(Failure::partition).toList();
    expired.clear();
    return partitions;
  }
}
