package io.tablelog.jobs.markers;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Determines the time from which a marker file's lifetime counts. Both its writer's clock and the
 * store's have timed the file, so one wrong clock does not make it older. Thread-safe. Internal to
 * Tablelog's modules.
 */
public final class MarkerTimes {
  /** Clocks that differ by more than this do not agree, as in cleanup. */
  public static final Duration MAX_SKEW = Duration.ofMinutes(5);

  private static final int MAX_CACHED_FILE_COUNT = 1 << 16;
  private static final int CONCURRENT_REQUEST_COUNT = 64;

  private final ObjectStore store;
  private final Cache<String, Instant> modificationTimes =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_FILE_COUNT).build();

  public MarkerTimes(ObjectStore tableStore) {
    this.store = tableStore;
  }

  /** Returns the time in the file's vector, which a wrong clock may have set. */
  public static Instant getRecordedTime(DataFile file) {
    return Instant.ofEpochMilli(file.findDeletionVector().orElseThrow().oldestDeletionTimeMs());
  }

  /** Does the I/O for {@link #resolveDeletionTime} of each of {@code files}, concurrently. */
  public void prefetchTimes(List<DataFile> files) {
    var unused =
        Transfers.runConcurrently(files, CONCURRENT_REQUEST_COUNT, this::readModificationTime);
  }

  /**
   * Returns the later one of the recorded time and the store's, apart from a time after {@code
   * now}. A digest file is a copy of any age, and records this method's result for its inputs.
   */
  public Instant resolveDeletionTime(DataFile file, Instant now) {
    Instant recordedTime = getRecordedTime(file);
    Instant latestTime = now.plus(MAX_SKEW);
    if (MarkerFiles.holdsDigests(file) && !recordedTime.isAfter(latestTime)) {
      return recordedTime;
    }
    Instant storeTime = Transfers.awaitResult(readModificationTime(file));
    return Stream.of(recordedTime, storeTime)
        .filter(time -> !time.isAfter(latestTime))
        .max(Comparator.naturalOrder())
        .orElse(Comparators.min(recordedTime, storeTime));
  }

  /** Yields the recorded time if the file is lost. */
  private CompletableFuture<Instant> readModificationTime(DataFile file) {
    Instant cached = modificationTimes.getIfPresent(file.getPhysicalPath());
    if (cached != null) {
      return CompletableFuture.completedFuture(cached);
    }
    return store
        .headObject(file.getPhysicalPath())
        .thenApply(
            object -> {
              Instant time = object.map(ObjectInfo::lastModified).orElse(getRecordedTime(file));
              modificationTimes.put(file.getPhysicalPath(), time);
              return time;
            });
  }
}
