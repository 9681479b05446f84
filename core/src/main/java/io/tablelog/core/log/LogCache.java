package io.tablelog.core.log;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tablelog.core.format.LogObject;
import org.jspecify.annotations.Nullable;

/** The recently used log objects of all tables in a warehouse, within a memory limit. */
public final class LogCache {
  /** Estimates of the heap that decoding adds to the stored size. */
  private static final int BYTES_PER_OBJECT = 700;

  private static final int BYTES_PER_RECORD = 700;

  private record Key(String table, long sequence, boolean isHeader) {}

  private final Cache<Key, LogFile> files;

  public LogCache(long maxByteCount) {
    files =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(maxByteCount)
            .weigher((Key key, LogFile file) -> estimateHeapBytes(file))
            .build();
  }

  /** Frees the objects of each {@link LogReader} whose table starts with {@code cacheScope}. */
  public void evictScope(String cacheScope) {
    files.asMap().keySet().removeIf(key -> key.table().startsWith(cacheScope));
  }

  void evictTable(String table) {
    files.asMap().keySet().removeIf(key -> key.table().equals(table));
  }

  @Nullable LogFile findFile(String table, long sequence) {
    return files.getIfPresent(new Key(table, sequence, false));
  }

  void addFile(String table, LogFile file) {
    files.put(new Key(table, file.getSequence(), false), file);
  }

  /** Returns the cached object, possibly without its records. */
  @Nullable LogObject findHeader(String table, long sequence) {
    LogFile file = findFile(table, sequence);
    if (file == null) {
      file = files.getIfPresent(new Key(table, sequence, true));
    }
    return file == null ? null : file.body();
  }

  /** Frees the records of {@code file}, and keeps its other fields for {@link #findHeader}. */
  void dropRecords(String table, LogFile file) {
    LogObject header = file.body().toBuilder().clearRecords().clearClosedLeases().build();
    files.invalidate(new Key(table, file.getSequence(), false));
    files.put(new Key(table, file.getSequence(), true), new LogFile(header, file.checksum(), 0));
  }

  static int estimateHeapBytes(LogFile file) {
    return BYTES_PER_OBJECT + file.byteCount() + BYTES_PER_RECORD * file.body().getRecordsCount();
  }
}
