package io.tablelog.core.runtime;

import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A pool that loses no task while the process cannot start threads, as at a container's limit on
 * processes. Its idle threads end, and it is never shut down.
 */
final class QueueingThreadPool extends ThreadPoolExecutor {
  static final Duration START_RETRY_DELAY = Duration.ofMillis(100);

  private final ScheduledExecutorService timer;
  private final AtomicBoolean isRetryScheduled = new AtomicBoolean();

  QueueingThreadPool(int threadCount, ThreadFactory threadFactory, ScheduledExecutorService timer) {
    super(
        threadCount,
        Integer.MAX_VALUE,
        SystemScheduler.IDLE_THREAD_TIMEOUT_SECONDS,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(),
        threadFactory);
    this.timer = timer;
    allowCoreThreadTimeOut(true);
  }

  @Override
  public void execute(Runnable task) {
    getQueue().add(task);
    startThread();
  }

  private void startThread() {
    try {
      prestartCoreThread();
    } catch (OutOfMemoryError threadLimit) {
      if (!isRetryScheduled.getAndSet(true)) {
        var unused =
            timer.schedule(this::retryStart, START_RETRY_DELAY.toNanos(), TimeUnit.NANOSECONDS);
      }
    }
  }

  private void retryStart() {
    isRetryScheduled.set(false);
    for (int count = Math.min(getQueue().size(), getCorePoolSize()); count > 0; count--) {
      startThread();
    }
  }
}
