package io.tablelog.core.engine;

import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The plans that wait for a processor. They pass to an executor in a few short batches at a time,
 * so its other tasks, such as a commit's or a checkpoint's, do not wait for the backlog.
 * Thread-safe.
 */
final class PlanQueue implements Executor {
  /** About 100 ms of one-partition plans. */
  static final int CAPACITY_PER_THREAD = 1024;

  /** Under a second of key lookups in 5 million files. */
  static final int LONG_SCAN_CAPACITY_PER_THREAD = 128;

  static final Duration MAX_UNCONGESTED_WAIT = Duration.ofMillis(50);

  private static final int BATCH_SIZE = 16;

  /** Far above the cost of a narrow plan, and far below the clients' silence timeout. */
  private static final long INLINE_BURST_NANOS = 2_000_000;

  /** Bounds a burst even if the clock does not advance, as in a simulation. */
  private static final long MIN_INLINE_COST_NANOS = 20_000;

  private record QueuedTask(Runnable task, long arrivalNanos) {}

  /** When the thread's inline plans so far would end, if each took twice its measured time. */
  private final ThreadLocal<long[]> inlineDeadlineNanos;

  private final Scheduler scheduler;
  private final Executor executor;
  private final int batchSize;
  private final int capacity;
  private final Queue<QueuedTask> tasks = new ArrayDeque<>();
  private int workerCount;
  private volatile boolean congested;

  private PlanQueue(Scheduler scheduler, Executor executor, int batchSize, int capacityPerThread) {
    this.scheduler = scheduler;
    this.executor = executor;
    this.batchSize = batchSize;
    this.capacity = capacityPerThread * scheduler.getThreadCount();
    inlineDeadlineNanos = ThreadLocal.withInitial(() -> new long[] {scheduler.getNanoTime()});
  }

  /** Returns the queue that every read passes. */
  static PlanQueue createForReads(Scheduler scheduler) {
    return new PlanQueue(scheduler, scheduler, BATCH_SIZE, CAPACITY_PER_THREAD);
  }

  /**
   * Returns the queue for the first step of each long scan. Later steps go directly to the
   * background executor, so started scans pass the backlog, and one that waits for storage delays
   * no other.
   */
  static PlanQueue createForLongScans(Scheduler scheduler) {
    return new PlanQueue(
        scheduler, scheduler.getBackgroundExecutor(), 1, LONG_SCAN_CAPACITY_PER_THREAD);
  }

  /** Throws OVERLOADED if the queue is full. */
  void checkCapacity() {
    int taskCount = countTasks();
    if (taskCount >= capacity) {
      throw new ServiceException(
          ServiceException.Code.OVERLOADED, taskCount + " plans are waiting for a processor");
    }
  }

  /** Returns whether clients should slow down, so that the queue does not fill. */
  boolean isCongested() {
    return congested;
  }

  /** Queues {@code task}, which must not throw. */
  @Override
  public void execute(Runnable task) {
    QueuedTask queued = new QueuedTask(task, scheduler.getNanoTime());
    synchronized (this) {
      tasks.add(queued);
      if (workerCount == scheduler.getThreadCount()) {
        return;
      }
      workerCount++;
    }
    executor.execute(this::runBatch);
  }

  /**
   * Runs {@code task} on the calling thread, which saves two thread wake-ups, unless plans are
   * waiting or have taken half of that thread's recent time. It may be a transport thread, which
   * commits and pings need too.
   */
  void runOrQueue(Runnable task) {
    long[] deadlineNanos = inlineDeadlineNanos.get();
    long startNanos = scheduler.getNanoTime();
    long debtNanos = Math.max(0, deadlineNanos[0] - startNanos);
    if (debtNanos > INLINE_BURST_NANOS || countTasks() > 0) {
      execute(task);
      return;
    }
    task.run();
    long costNanos = Math.max(MIN_INLINE_COST_NANOS, scheduler.getNanoTime() - startNanos);
    deadlineNanos[0] = startNanos + debtNanos + 2 * costNanos;
  }

  private synchronized int countTasks() {
    return tasks.size();
  }

  private void runBatch() {
    for (int index = 0; index < batchSize; index++) {
      Runnable task = takeTaskOrStop();
      if (task == null) {
        return;
      }
      task.run();
    }
    executor.execute(this::runBatch);
  }

  private synchronized @Nullable Runnable takeTaskOrStop() {
    QueuedTask next = tasks.poll();
    if (next == null) {
      workerCount--;
      congested = false;
      return null;
    }
    congested = scheduler.getNanoTime() - next.arrivalNanos() > MAX_UNCONGESTED_WAIT.toNanos();
    return next.task();
  }
}
