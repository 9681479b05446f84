package io.tablelog.storage.s3;

import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Limits the threads of this process that are building and signing a read. The operating system
 * shares processors equally among threads, so on a saturated machine, hundreds of reads would leave
 * a commit loop or a transport thread almost nothing. Reads that wait for the network are not
 * limited. Thread-safe.
 */
final class ReadLimiter {
  /** Each kind has its own permits, so none waits behind a backlog of another. */
  enum Kind {
    ORDINARY,
    PRIORITY,
    LISTING
  }

  /** A new process interprets this code, and would open a table more slowly with one permit. */
  static final int INITIAL_UNLIMITED_READ_COUNT = 1000;

  private static final AtomicLong READ_COUNT = new AtomicLong();
  static final int PERMIT_COUNT = Math.max(1, Runtime.getRuntime().availableProcessors() / 8);
  private static final Map<Kind, Semaphore> PERMITS =
      Stream.of(Kind.values())
          .collect(Collectors.toMap(kind -> kind, kind -> new Semaphore(PERMIT_COUNT)));
  private static final ThreadLocal<Kind> CURRENT_KIND =
      ThreadLocal.withInitial(() -> Kind.ORDINARY);

  private final ThreadLocal<Boolean> hasPermit = ThreadLocal.withInitial(() -> false);

  /** Runs {@code read} with the permits of {@code kind}. */
  static <T> T runRead(Kind kind, Supplier<T> read) {
    CURRENT_KIND.set(kind);
    try {
      return read.get();
    } finally {
      CURRENT_KIND.remove();
    }
  }

  void acquirePermit() {
    if (READ_COUNT.incrementAndGet() > INITIAL_UNLIMITED_READ_COUNT) {
      getPermits().acquireUninterruptibly();
      hasPermit.set(true);
    }
  }

  /** Releases this thread's permit, if it has one. */
  void releasePermit() {
    if (hasPermit.get()) {
      getPermits().release();
    }
    hasPermit.remove();
  }

  private static Semaphore getPermits() {
    return Objects.requireNonNull(PERMITS.get(CURRENT_KIND.get()));
  }
}
