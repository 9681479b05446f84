package io.tablelog.core.runtime;

import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** A thread pool with three priorities. A task is passed for a bounded time, so none starves. */
final class BackgroundPool implements Executor {
  static final Duration MAX_YIELD = Duration.ofSeconds(1);

  /** How long other tasks yield to scans. A checkpoint has hundreds of consecutive steps. */
  private static final Duration MAX_YIELD_TO_SCANS = Duration.ofMillis(50);

  private record QueuedTask(long dueNanos, long number, Runnable task)
      implements Runnable, Comparable<QueuedTask> {
    @Override
    public void run() {
      task.run();
    }

    @Override
    public int compareTo(QueuedTask other) {
      return dueNanos == other.dueNanos
          ? Long.compare(number, other.number)
          : Long.signum(dueNanos - other.dueNanos);
    }
  }

  private final Executor threads;
  private final LongSupplier nanoClock;
  private final AtomicLong taskCount = new AtomicLong();

  BackgroundPool(int threadCount, ThreadFactory threadFactory, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    threads =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new PriorityBlockingQueue<>(),
            threadFactory);
  }

  @Override
  public void execute(Runnable task) {
    queueTask(MAX_YIELD.toNanos(), task);
  }

  void executeScan(Runnable task) {
    queueTask(MAX_YIELD.minus(MAX_YIELD_TO_SCANS).toNanos(), task);
  }

  void executeUrgently(Runnable task) {
    queueTask(0, task);
  }

  private void queueTask(long yieldNanos, Runnable task) {
    threads.execute(
        new QueuedTask(nanoClock.getAsLong() + yieldNanos, taskCount.getAndIncrement(), task));
  }
}
