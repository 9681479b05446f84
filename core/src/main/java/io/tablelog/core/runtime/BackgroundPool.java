package io.tablelog.core.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import org.jspecify.annotations.Nullable;

/**
 * A thread pool with three priorities. Each gets at least a fixed share of the turns, so none
 * starves.
 */
final class BackgroundPool implements Executor {
  /** While a lower priority has tasks, a higher one leaves it every third turn. */
  private static final int TURNS_PER_YIELD = 3;

  private static final class TaskQueue {
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final @Nullable TaskQueue lower;
    private int turnNumber;

    TaskQueue(@Nullable TaskQueue lower) {
      this.lower = lower;
    }

    boolean hasTask() {
      return !tasks.isEmpty() || (lower != null && lower.hasTask());
    }

    Runnable removeTask() {
      if (lower == null || !lower.hasTask()) {
        return tasks.remove();
      }
      turnNumber = tasks.isEmpty() ? 0 : (turnNumber + 1) % TURNS_PER_YIELD;
      return turnNumber == 0 ? lower.removeTask() : tasks.remove();
    }
  }

  private final TaskQueue background = new TaskQueue(null);
  private final TaskQueue scans = new TaskQueue(background);
  private final TaskQueue urgent = new TaskQueue(scans);
  private final Executor threads;

  BackgroundPool(int threadCount, ThreadFactory threadFactory) {
    threads = Executors.newFixedThreadPool(threadCount, threadFactory);
  }

  @Override
  public void execute(Runnable task) {
    queueTask(background, task);
  }

  void executeScan(Runnable task) {
    queueTask(scans, task);
  }

  void executeUrgently(Runnable task) {
    queueTask(urgent, task);
  }

  private void queueTask(TaskQueue queue, Runnable task) {
    synchronized (this) {
      queue.tasks.add(task);
    }
    threads.execute(() -> removeNextTask().run());
  }

  private synchronized Runnable removeNextTask() {
    return urgent.removeTask();
  }
}
