package io.tablelog.core.runtime;

import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * The core's only source of time, randomness and threads. Implementations are thread-safe. Tasks
 * must not block, and those passed to {@link #execute} must be short.
 */
public interface Scheduler extends Executor {
  /** A scheduled task. */
  interface Cancellable {
    /** Prevents the task from running, unless it has started. */
    void cancelTask();
  }

  /** Returns the monotonic clock, whose origin is arbitrary. */
  long getNanoTime();

  /** Returns the wall clock, which may be wrong. */
  Instant getWallTime();

  /** Returns 64 random bits. */
  long nextRandomLong();

  /** Runs {@code task} after {@code delay}. */
  Cancellable scheduleTask(Duration delay, Runnable task);

  /** Returns how many threads of {@link #execute} a queue of computations may occupy. */
  default int getThreadCount() {
    return 1;
  }

  /** Returns the executor for long computations, which must not delay commits. */
  Executor getBackgroundExecutor();

  /** Returns the executor for the long computations that a commit or a narrow plan waits for. */
  default Executor getUrgentExecutor() {
    return getBackgroundExecutor();
  }

  /** Returns the executor for the long computations of scans. */
  default Executor getScanExecutor() {
    return getBackgroundExecutor();
  }

  /**
   * Returns the executor that delivers the results of reads to users, whose callbacks may block.
   */
  default Executor getReadCallbackExecutor() {
    return this;
  }

  /** Like {@link #getReadCallbackExecutor}, for commits, which must not wait behind plans. */
  default Executor getCommitCallbackExecutor() {
    return this;
  }

  /** Returns a future that completes after {@code delay}. */
  default CompletableFuture<Void> completeAfter(Duration delay) {
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    scheduleTask(delay, () -> elapsed.complete(null));
    return elapsed;
  }

  /** Returns 64 random bits as 16 hexadecimal digits. */
  default String createUniqueId() {
    return HexFormat.of().toHexDigits(nextRandomLong());
  }

  /** Returns a uniformly random duration from zero to {@code limit}. */
  default Duration drawJitter(Duration limit) {
    return Duration.ofNanos(Math.floorMod(nextRandomLong(), limit.toNanos() + 1));
  }
}
