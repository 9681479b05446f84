package io.tablelog.storage.s3;

import io.tablelog.storage.BlockingExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Limits the threads of this process that are building and signing a read. The operating system
 * shares processors equally among threads, so on a saturated machine, hundreds of reads would leave
 * a commit loop or a transport thread almost nothing. Reads that wait for the network are not
 * limited. Waiting reads are served fairly by table and kind of object, so a backlog delays only
 * its own reads. Thread-safe.
 */
final class ReadLimiter {
  /** A new process interprets this code, and would open a table more slowly with one permit. */
  static final int INITIAL_UNLIMITED_READ_COUNT = 1000;

  private static final AtomicLong READ_COUNT = new AtomicLong();
  private static final FairSemaphore PERMITS =
      new FairSemaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 8));
  private static final ThreadLocal<String> FLOW = ThreadLocal.withInitial(() -> "");
  private final ThreadLocal<Boolean> hasPermit = ThreadLocal.withInitial(() -> false);

  /** Runs {@code read} in the flow of {@code key}, which is relative to the warehouse. */
  static <T> CompletableFuture<T> submitRead(
      BlockingExecutor executor, String key, Supplier<T> read) {
    String flow = getFlow(key);
    return executor.submitOperation(
        flow,
        () -> {
          FLOW.set(flow);
          return read.get();
        });
  }

  /** Returns the first two directories of {@code key}, such as {@code events/log/}. */
  static String getFlow(String key) {
    int firstEnd = key.indexOf('/') + 1;
    return key.substring(0, Math.max(firstEnd, key.indexOf('/', firstEnd) + 1));
  }

  void acquirePermit() {
    if (READ_COUNT.incrementAndGet() > INITIAL_UNLIMITED_READ_COUNT) {
      PERMITS.acquirePermit(FLOW.get());
      hasPermit.set(true);
    }
  }

  /** Releases this thread's permit, if it has one. */
  void releasePermit() {
    if (hasPermit.get()) {
      PERMITS.releasePermit();
    }
    hasPermit.remove();
  }
}
