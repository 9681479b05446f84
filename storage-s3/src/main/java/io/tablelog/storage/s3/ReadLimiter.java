package io.tablelog.storage.s3;

import java.util.concurrent.Semaphore;

/**
 * Limits the threads that are building and signing a read. The operating system shares processors
 * equally among threads, so on a saturated machine, hundreds of reads would leave a commit loop or
 * a transport thread almost nothing. Reads that wait for the network are not limited. Thread-safe.
 */
final class ReadLimiter {
  private final Semaphore permits =
      new Semaphore(Math.max(2, Runtime.getRuntime().availableProcessors() / 4));
  private final ThreadLocal<Boolean> hasPermit = ThreadLocal.withInitial(() -> false);

  void acquirePermit() {
    permits.acquireUninterruptibly();
    hasPermit.set(true);
  }

  /** Releases this thread's permit, if it has one. */
  void releasePermit() {
    if (hasPermit.get()) {
      permits.release();
    }
    hasPermit.remove();
  }
}
