package io.tablelog.iceberg.metadata;

import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** Writes the objects of one export concurrently, under one key prefix. Thread-safe. */
public final class ExportFiles {
  private static final int MAX_PENDING_WRITE_COUNT = 64;

  private final Semaphore writePermits = new Semaphore(MAX_PENDING_WRITE_COUNT);
  private final Queue<CompletableFuture<Void>> writes = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> byteCounts = new ConcurrentHashMap<>();
  private final AtomicInteger otherWriteCount = new AtomicInteger();
  private final ObjectStore store;
  private final String keyPrefix;
  private final Scheduler scheduler;

  public ExportFiles(ObjectStore tableStore, String keyPrefix, Scheduler scheduler) {
    this.store = tableStore;
    this.keyPrefix = keyPrefix;
    this.scheduler = scheduler;
  }

  /** Starts a write, and returns its new key. Blocks while too many writes are pending. */
  public String startWrite(String suffix, byte[] bytes) {
    String key = keyPrefix + scheduler.createUniqueId() + suffix;
    byteCounts.put(key, (long) bytes.length);
    writePermits.acquireUninterruptibly();
    writes.add(
        Futures.callOperation(() -> store.putObject(key, bytes))
            .whenComplete((result, failure) -> writePermits.release()));
    return key;
  }

  /** Returns a future that completes when all writes that have started are stored. */
  public CompletableFuture<?> awaitWrites() {
    return Futures.collectResults(List.copyOf(writes));
  }

  /** Counts a write that this export has caused outside its prefix. */
  public void countOtherWrite() {
    otherWriteCount.incrementAndGet();
  }

  /** Returns how many writes the export has started. */
  public int getWriteCount() {
    return byteCounts.size() + otherWriteCount.get();
  }

  /** Returns the size of each object whose write has started, by key. */
  public Map<String, Long> getByteCounts() {
    return Map.copyOf(byteCounts);
  }
}
