package io.tablelog.core.engine;

import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The plans that wait for a processor. They run on the scheduler in short batches, at most one per
 * thread, so a commit's task waits for one batch and not for the backlog. Thread-safe.
 */
final class PlanQueue implements Executor {
  /** About 100 ms of one-partition plans. */
  static final int CAPACITY_PER_THREAD = 1024;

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
  private final Queue<QueuedTask> tasks = new ArrayDeque<>();
  private int workerCount;
  private volatile boolean congested;

  PlanQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
    inlineDeadlineNanos = ThreadLocal.withInitial(() -> new long[] {scheduler.getNanoTime()});
  }

  /**
   * Throws OVERLOADED if the queue is full. Call it when a plan arrives: one that has waited for
   * the head is never refused, because its retry would wait again.
   */
  void checkCapacity() {
    int taskCount = countTasks();
    if (taskCount >= CAPACITY_PER_THREAD * scheduler.getThreadCount()) {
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
    scheduler.execute(this::runBatch);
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
    for (int index = 0; index < BATCH_SIZE; index++) {
      Runnable task = takeTaskOrStop();
      if (task == null) {
        return;
      }
      task.run();
    }
    scheduler.execute(this::runBatch);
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
