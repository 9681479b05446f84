package io.tablelog.jobs.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableLongArray;
import io.tablelog.core.cleanup.ColumnDrop;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.parquet.store.Transfers;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Remembers which live files store a dropped column, in 16 bytes for each file, so that each footer
 * is read once. Not thread-safe.
 */
final class DroppedColumnTracker {
  private static final int CONCURRENT_READ_COUNT = 64;
  private static final long NO_DROP = Long.MAX_VALUE;

  /**
   * The examined files of one partition.
   *
   * @param dropTimesMs for each path hash, the time of its oldest drop or {@link #NO_DROP}
   */
  private record ExaminedFiles(ImmutableLongArray pathHashes, ImmutableLongArray dropTimesMs) {}

  private final DroppedColumnSearch search;
  private final Map<Partition, ExaminedFiles> filesByPartition = new HashMap<>();
  private final Map<Partition, Integer> unexaminedCounts = new HashMap<>();
  private long remainingReadCount;

  DroppedColumnTracker(DroppedColumnSearch search) {
    this.search = search;
  }

  boolean hasDropsOf(DroppedColumnSearch other) {
    return search.drops().size() == other.drops().size();
  }

  /**
   * Limits the footer reads until the next call to {@code readCount}, and returns partitions with
   * about that many unexamined files, which the caller must plan again. They are random, so that
   * restarts starve no partition.
   */
  List<Partition> allowReads(long readCount) {
    remainingReadCount = readCount;
    List<Partition> incomplete = new ArrayList<>(unexaminedCounts.keySet());
    Collections.shuffle(incomplete);
    int selectedCount = 0;
    for (long fileCount = 0;
        fileCount < readCount && selectedCount < incomplete.size();
        selectedCount++) {
      fileCount += requireNonNull(unexaminedCounts.remove(incomplete.get(selectedCount)));
    }
    return incomplete.subList(0, selectedCount);
  }

  /**
   * Returns the time of the oldest drop for those {@code files}, which are all of one partition,
   * that are known to store a dropped column.
   */
  Map<DataFile, Instant> findDropTimes(List<DataFile> files) {
    if (search.drops().isEmpty()) {
      return Map.of();
    }
    Partition partition = files.get(0).getPartition();
    Map<Long, Long> timesByHash = getExaminedTimes(partition);
    timesByHash.keySet().retainAll(Set.copyOf(Lists.transform(files, DataFile::computePathHash)));
    List<DataFile> unexamined =
        files.stream()
            .filter(file -> !timesByHash.containsKey(file.computePathHash()))
            .limit(remainingReadCount)
            .toList();
    remainingReadCount -= unexamined.size();
    Map<DataFile, Instant> dropTimes = new ConcurrentHashMap<>();
    var unused =
        Transfers.runConcurrently(
            unexamined,
            CONCURRENT_READ_COUNT,
            file ->
                search
                    .findOldestDrop(file)
                    .handle(
                        (drop, failure) -> {
                          if (failure == null) {
                            timesByHash.put(
                                file.computePathHash(),
                                drop.map(ColumnDrop::timestampMs).orElse(NO_DROP));
                          } else {
                            // The rewrite reports an unreadable file, and continues with the
                            // others.
                            dropTimes.put(
                                file, Instant.ofEpochMilli(search.drops().get(0).timestampMs()));
                          }
                          return file;
                        }));
    filesByPartition.put(
        partition,
        new ExaminedFiles(
            ImmutableLongArray.copyOf(timesByHash.keySet()),
            ImmutableLongArray.copyOf(timesByHash.values())));
    if (timesByHash.size() < files.size()) {
      unexaminedCounts.put(partition, files.size() - timesByHash.size());
    }
    for (DataFile file : files) {
      long timeMs = timesByHash.getOrDefault(file.computePathHash(), NO_DROP);
      if (timeMs != NO_DROP) {
        dropTimes.put(file, Instant.ofEpochMilli(timeMs));
      }
    }
    return dropTimes;
  }

  private Map<Long, Long> getExaminedTimes(Partition partition) {
    Map<Long, Long> timesByHash = new ConcurrentHashMap<>();
    ExaminedFiles examined = filesByPartition.get(partition);
    for (int index = 0; examined != null && index < examined.pathHashes().length(); index++) {
      timesByHash.put(examined.pathHashes().get(index), examined.dropTimesMs().get(index));
    }
    return timesByHash;
  }
}
