package io.tablelog.core.engine;

import io.tablelog.core.runtime.FairQueue;
import io.tablelog.core.runtime.Scheduler;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The steps of plans that wait for a processor, served fairly by table and client. They pass to an
 * executor in a few short batches at a time, so its other tasks, such as a commit's or a
 * checkpoint's, do not wait for the backlog. Admission bounds that backlog. Thread-safe.
 */
final class PlanQueue {
  private static final int BATCH_SIZE = 16;

  /** Far above the cost of a narrow plan, and far below the clients' silence timeout. */
  private static final long INLINE_BURST_NANOS = 2_000_000;

  /** Bounds a burst even if the clock does not advance, as in a simulation. */
  private static final long MIN_INLINE_COST_NANOS = 20_000;

  /** When the thread's inline plans so far would end, if each took twice its measured time. */
  private final ThreadLocal<long[]> inlineDeadlineNanos;

  private final Scheduler scheduler;
  private final Executor executor;
  private final int batchSize;
  private final FairQueue<Runnable> tasks = new FairQueue<>();
  private int workerCount;

  private PlanQueue(Scheduler scheduler, Executor executor, int batchSize) {
    this.scheduler = scheduler;
    this.executor = executor;
    this.batchSize = batchSize;
    inlineDeadlineNanos = ThreadLocal.withInitial(() -> new long[] {scheduler.getNanoTime()});
  }

  /** Returns the queue for the short step with which every read starts. */
  static PlanQueue createForReads(Scheduler scheduler) {
    return new PlanQueue(scheduler, scheduler, BATCH_SIZE);
  }

  /** Returns the queue for the long steps of scans. */
  static PlanQueue createForScans(Scheduler scheduler) {
    return new PlanQueue(scheduler, scheduler.getScanExecutor(), 1);
  }

  /** Queues {@code task}, which must not throw. */
  void queueTask(String table, String client, Runnable task) {
    synchronized (this) {
      tasks.addItem(table, client, task);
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
  void runOrQueue(String table, String client, Runnable task) {
    long[] deadlineNanos = inlineDeadlineNanos.get();
    long startNanos = scheduler.getNanoTime();
    long debtNanos = Math.max(0, deadlineNanos[0] - startNanos);
    if (debtNanos > INLINE_BURST_NANOS || hasTasks()) {
      queueTask(table, client, task);
      return;
    }
    task.run();
    long costNanos = Math.max(MIN_INLINE_COST_NANOS, scheduler.getNanoTime() - startNanos);
    deadlineNanos[0] = startNanos + debtNanos + 2 * costNanos;
  }

  private synchronized boolean hasTasks() {
    return !tasks.isEmpty();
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
    Runnable next = tasks.pollItem(task -> true);
    if (next == null) {
      workerCount--;
    }
    return next;
  }
}
