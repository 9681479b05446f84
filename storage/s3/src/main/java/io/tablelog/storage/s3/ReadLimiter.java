package io.tablelog.storage.s3;

import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Limits the threads of this process that are building and signing a read. The operating system
 * shares processors equally among threads, so on a saturated machine, hundreds of reads would leave
 * a commit loop or a transport thread almost nothing. Reads that wait for the network are not
 * limited. Thread-safe.
 */
final class ReadLimiter {
  /** A new process interprets this code, and would open a table more slowly with one permit. */
  static final int INITIAL_UNLIMITED_READ_COUNT = 1000;

  private static final AtomicLong READ_COUNT = new AtomicLong();
  private static final Semaphore PERMITS =
      new Semaphore(Math.max(1, Runtime.getRuntime().availableProcessors() / 8));
  private final ThreadLocal<Boolean> hasPermit = ThreadLocal.withInitial(() -> false);

  void acquirePermit() {
    if (READ_COUNT.incrementAndGet() > INITIAL_UNLIMITED_READ_COUNT) {
      PERMITS.acquireUninterruptibly();
      hasPermit.set(true);
    }
  }

  /** Releases this thread's permit, if it has one. */
  void releasePermit() {
    if (hasPermit.get()) {
      PERMITS.release();
    }
    hasPermit.remove();
  }
}
