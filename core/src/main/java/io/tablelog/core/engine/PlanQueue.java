package io.tablelog.core.engine;

import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The plans that wait for a processor. They run on the scheduler in short batches, at most one per
 * thread, so a commit's task waits for one batch and not for the backlog. Thread-safe.
 */
final class PlanQueue implements Executor {
  /** About 50 ms of one-partition plans. */
  static final int CAPACITY_PER_THREAD = 1024;

  static final int BATCH_SIZE = 16;

  private final Scheduler scheduler;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int workerCount;

  PlanQueue(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Throws OVERLOADED if the queue is full. Call it when a plan arrives: one that has waited for
   * the head is never refused, because its retry would wait again.
   */
  void checkCapacity() {
    int taskCount;
    synchronized (this) {
      taskCount = tasks.size();
    }
    if (taskCount >= CAPACITY_PER_THREAD * scheduler.getThreadCount()) {
      throw new ServiceException(
          ServiceException.Code.OVERLOADED, taskCount + " plans are waiting for a processor");
    }
  }

  /** Queues {@code task}, which must not throw. */
  @Override
  public void execute(Runnable task) {
    synchronized (this) {
      tasks.add(task);
      if (workerCount == scheduler.getThreadCount()) {
        return;
      }
      workerCount++;
    }
    scheduler.execute(this::runBatch);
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
    Runnable task = tasks.poll();
    if (task == null) {
      workerCount--;
    }
    return task;
  }
}
