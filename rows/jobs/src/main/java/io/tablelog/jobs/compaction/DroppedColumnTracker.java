package io.tablelog.jobs.compaction;

import static java.util.Objects.requireNonNull;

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
  private final Set<Long> unreadableHashes = ConcurrentHashMap.newKeySet();
  private long remainingReadCount;

  DroppedColumnTracker(DroppedColumnSearch search) {
    this.search = search;
  }

  boolean hasUnexaminedFiles() {
    return !unexaminedCounts.isEmpty();
  }

  /** Reads the footer of {@code file}. Unlike the other methods, it is thread-safe. */
  boolean storesDroppedColumn(DataFile file) {
    return !search.drops().isEmpty()
        && Transfers.awaitResult(search.findOldestDrop(file)).isPresent();
  }

  boolean hasDropsOf(DroppedColumnSearch other) {
    return search.drops().equals(other.drops());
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
   * Reads the unexamined footers of all {@code partitions} concurrently. Each list has all files of
   * one partition.
   */
  void examinePartitions(List<List<DataFile>> partitions) {
    if (search.drops().isEmpty()) {
      return;
    }
    Map<Long, Long> timesByHash = new ConcurrentHashMap<>();
    partitions.forEach(files -> timesByHash.putAll(getExaminedTimes(files.get(0).getPartition())));
    List<DataFile> unexamined =
        partitions.stream()
            .flatMap(List::stream)
            .filter(file -> !timesByHash.containsKey(file.computePathHash()))
            .limit(remainingReadCount)
            .toList();
    remainingReadCount -= unexamined.size();
    unreadableHashes.clear();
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
                            unreadableHashes.add(file.computePathHash());
                          }
                          return file;
                        }));

    for (List<DataFile> files : partitions) {
      Partition partition = files.get(0).getPartition();
      List<Long> hashes =
          files.stream().map(DataFile::computePathHash).filter(timesByHash::containsKey).toList();
      filesByPartition.put(
          partition,
          new ExaminedFiles(
              ImmutableLongArray.copyOf(hashes),
              ImmutableLongArray.copyOf(
                  hashes.stream().mapToLong(hash -> requireNonNull(timesByHash.get(hash))))));
      if (hashes.size() < files.size()) {
        unexaminedCounts.put(partition, files.size() - hashes.size());
      }
    }
  }

  /**
   * Returns the time of the oldest drop for those {@code files} that are known to store a dropped
   * column. They are one partition of the last call of {@link #examinePartitions}.
   */
  Map<DataFile, Instant> findDropTimes(List<DataFile> files) {
    if (search.drops().isEmpty()) {
      return Map.of();
    }
    Map<Long, Long> timesByHash = getExaminedTimes(files.get(0).getPartition());
    Map<DataFile, Instant> dropTimes = new HashMap<>();
    for (DataFile file : files) {
      // The rewrite reports an unreadable file, and continues with the others.
      long timeMs =
          unreadableHashes.contains(file.computePathHash())
              ? search.drops().get(0).timestampMs()
              : timesByHash.getOrDefault(file.computePathHash(), NO_DROP);
      if (timeMs != NO_DROP) {
        dropTimes.put(file, Instant.ofEpochMilli(timeMs));
      }
    }
    return dropTimes;
  }

  private Map<Long, Long> getExaminedTimes(Partition partition) {
    Map<Long, Long> timesByHash = new HashMap<>();
    ExaminedFiles examined = filesByPartition.get(partition);
    for (int index = 0; examined != null && index < examined.pathHashes().length(); index++) {
      timesByHash.put(examined.pathHashes().get(index), examined.dropTimesMs().get(index));
    }
    return timesByHash;
  }
}
