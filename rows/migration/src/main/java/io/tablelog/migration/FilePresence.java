package io.tablelog.migration;

import com.google.common.collect.Iterables;
import io.tablelog.client.Snapshot;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import io.tablelog.core.runtime.Listings;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.migration.source.ParallelTasks;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.migration.source.SourceTable;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectKeys;
import io.tablelog.storage.ObjectStore;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Checks that files exist with the sizes that a table lists. */
final class FilePresence {
  private static final int FILES_PER_RANGE = 20_000;
  private static final int FILES_PER_TASK = 64;

  private FilePresence() {}

  /**
   * Checks all files of {@code snapshot}. In a bucket, one listing request replaces 1,000 lookups.
   */
  static void checkAllFiles(
      SourceStorage storage, Snapshot snapshot, String root, ProgressListener listener) {
    long[] listed =
        root.startsWith("/") ? new long[0] : listObjectHashes(storage, snapshot, root + "/");
    AtomicLong checkedCount = new AtomicLong();
    ParallelTasks.runTasks(
        Iterables.partition(snapshot.iterateFiles(Predicates.alwaysTrue()), FILES_PER_TASK)
            .iterator(),
        files -> {
          files.stream()
              .filter(
                  file ->
                      Arrays.binarySearch(
                              listed, hashObject(file.getPhysicalPath(), file.getByteCount()))
                          < 0)
              .forEach(file -> storage.checkSize(file.getPhysicalPath(), file.getByteCount()));
          listener.reportProgress(
              "Verifying files", checkedCount.addAndGet(files.size()), snapshot.getFileCount());
        });
  }

  /** Lists {@code directory} in concurrent ranges, between sampled paths of {@code snapshot}. */
  private static long[] listObjectHashes(
      SourceStorage storage, Snapshot snapshot, String directory) {
    NavigableSet<String> startKeys = new TreeSet<>(ObjectKeys.ORDER);
    startKeys.add("");
    for (DataFile file : snapshot.iterateFiles(Predicates.alwaysTrue())) {
      if (file.computePathHash() % FILES_PER_RANGE == 0
          && file.getPhysicalPath().startsWith(directory)) {
        startKeys.add(file.getPhysicalPath().substring(directory.length()));
      }
    }
    try (ObjectStore store = storage.stores().openDirectory(directory)) {
      return Transfers.runConcurrently(
              List.copyOf(startKeys),
              SourceTable.THREAD_COUNT,
              startKey -> {
                LongStream.Builder hashes = LongStream.builder();
                return Listings.visitRange(
                        store,
                        "",
                        startKey,
                        startKeys.higher(startKey),
                        page ->
                            page.forEach(
                                object ->
                                    hashes.add(
                                        hashObject(directory + object.key(), object.byteCount()))))
                    .thenApply(unused -> hashes.build());
              })
          .stream()
          .flatMapToLong(Function.identity())
          .sorted()
          .toArray();
    }
  }

  private static long hashObject(String location, long byteCount) {
    return Upload.hashKey(location) + byteCount;
  }
}
