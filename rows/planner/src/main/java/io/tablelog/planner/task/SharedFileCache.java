package io.tablelog.planner.task;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.parquet.store.RangeReader;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * The small data files that the running statements of this process have read. Each statement must
 * examine every file that streams append, and the request is most of that cost. Without sharing,
 * concurrent statements together need more requests than the process can send, and none catches up.
 * Thread-safe.
 */
public final class SharedFileCache {
  private static final long MAX_BYTE_COUNT =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 32);
  private static final int ENTRY_OVERHEAD_BYTE_COUNT = 512;

  /** Bounds how long overlapping statements keep a file that has since been repaired or erased. */
  private static final Duration MAX_AGE = Duration.ofMinutes(5);

  private record Key(Object storeIdentity, String path, long byteCount) {}

  private static final AtomicInteger STATEMENT_COUNT = new AtomicInteger();
  private static final Cache<Key, CompletableFuture<RangeReader>> FILES =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_BYTE_COUNT)
          .weigher((Key key, Object content) -> (int) key.byteCount() + ENTRY_OVERHEAD_BYTE_COUNT)
          .expireAfterWrite(MAX_AGE)
          .build();

  /** Keeps the cache enabled until it is closed. */
  public interface Registration extends AutoCloseable {
    @Override
    void close();
  }

  private SharedFileCache() {}

  /** The cache is emptied when the last registration closes. */
  public static Registration registerStatement() {
    STATEMENT_COUNT.incrementAndGet();
    return () -> {
      if (STATEMENT_COUNT.decrementAndGet() == 0) {
        FILES.invalidateAll();
      }
    };
  }

  /** Returns the result of {@code read}, or that of an earlier read of the same file. */
  static CompletableFuture<RangeReader> readFile(
      Object storeIdentity, DataFile file, Supplier<CompletableFuture<RangeReader>> read) {
    if (STATEMENT_COUNT.get() == 0) {
      return read.get();
    }
    Key key = new Key(storeIdentity, file.getPhysicalPath(), file.getByteCount());
    CompletableFuture<RangeReader> content = new CompletableFuture<>();
    CompletableFuture<RangeReader> earlier = FILES.asMap().putIfAbsent(key, content);
    if (earlier != null) {
      // A statement fails only for a request of its own.
      return earlier.exceptionallyCompose(failure -> read.get());
    }
    Futures.observeOutcome(
        Futures.callOperation(read),
        content::complete,
        failure -> {
          FILES.asMap().remove(key, content);
          content.completeExceptionally(failure);
        });
    return content.copy();
  }
}
