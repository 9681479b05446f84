package io.tablelog.core.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * A thread pool for tasks that may block. It adds threads while a task waits behind blocked ones,
 * and not while the running tasks only compute.
 */
final class CallbackPool implements Executor {
  private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  /** On a saturated machine, shorter waits for locks are common, and more threads prolong them. */
  private static final long MIN_BLOCKED_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final int threadCount;
  private final ThreadPoolExecutor threads;
  private final ScheduledExecutorService timer;
  private final Map<Thread, Long> taskStartNanos = new ConcurrentHashMap<>();
  private final AtomicBoolean checkScheduled = new AtomicBoolean();

  private final class QueuedTask implements Runnable {
    private final long arrivalNanos = System.nanoTime();
    private final Runnable task;

    QueuedTask(Runnable task) {
      this.task = task;
    }

    @Override
    public void run() {
      taskStartNanos.put(Thread.currentThread(), System.nanoTime());
      try {
        task.run();
      } finally {
        taskStartNanos.remove(Thread.currentThread());
      }
    }
  }

  CallbackPool(int threadCount, ThreadFactory threadFactory, ScheduledExecutorService timer) {
    this.threadCount = threadCount;
    this.timer = timer;
    threads = new QueueingThreadPool(threadCount, threadFactory, timer);
  }

  @Override
  public void execute(Runnable task) {
    threads.execute(new QueuedTask(task));
    scheduleCheck();
  }

  private void scheduleCheck() {
    if (!checkScheduled.get() && !threads.getQueue().isEmpty() && !checkScheduled.getAndSet(true)) {
      var unused = timer.schedule(this::resizePool, MAX_WAIT_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  /** Two threads replace each blocked one, so a burst of blocking tasks takes few checks. */
  private void resizePool() {
    boolean isDelayed =
        threads.getQueue().peek() instanceof QueuedTask oldest
            && System.nanoTime() - oldest.arrivalNanos >= MAX_WAIT_NANOS;
    long blockedCount = isDelayed ? countBlockedThreads() : 0;
    checkScheduled.set(false);
    scheduleCheck();
    threads.setCorePoolSize(threadCount + 2 * (int) blockedCount);
  }

  private long countBlockedThreads() {
    long nowNanos = System.nanoTime();
    return taskStartNanos.entrySet().stream()
        .filter(task -> nowNanos - task.getValue() >= MIN_BLOCKED_NANOS && isBlocked(task.getKey()))
        .count();
  }

  /** A thread that waits for a socket or a file is runnable, but in native code. */
  private static boolean isBlocked(Thread thread) {
    ThreadInfo info = ManagementFactory.getThreadMXBean().getThreadInfo(thread.getId());
    return info != null && (info.getThreadState() != Thread.State.RUNNABLE || info.isInNative());
  }
}
