package io.tablelog.verification;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/** The one core of a process. Tasks wait in arrival order while earlier work occupies it. */
final class Processor {
  /** Work that takes processor time, with its cost as a multiple of a task's. */
  enum Work {
    TASK(1),
    /** Reading a call's headers and answering it, which a refused call costs too. */
    RECEIVED_CALL(8),
    ADMITTED_CALL(12),
    STORAGE_REQUEST(12);

    private final int taskCount;

    Work(int taskCount) {
      this.taskCount = taskCount;
    }
  }

  /** Zero gives the processor unbounded capacity. */
  Duration taskCost = Duration.ZERO;

  private final EventLoop loop;
  private final Queue<Runnable> waitingTasks = new ArrayDeque<>();
  private long busyUntilNanos;

  Processor(EventLoop loop) {
    this.loop = loop;
  }

  /** Delays all later tasks by the cost of {@code work}. */
  void chargeWork(Work work) {
    busyUntilNanos =
        Math.max(busyUntilNanos, loop.getNanoTime()) + work.taskCount * taskCost.toNanos();
  }

  void submitTask(Runnable task) {
    waitingTasks.add(task);
    if (waitingTasks.size() == 1) {
      runWaitingTasks();
    }
  }

  private void runWaitingTasks() {
    while (!waitingTasks.isEmpty() && busyUntilNanos <= loop.getNanoTime()) {
      chargeWork(Work.TASK);
      waitingTasks.element().run();
      waitingTasks.remove();
    }
    if (!waitingTasks.isEmpty()) {
      loop.scheduleNanos(busyUntilNanos - loop.getNanoTime(), this::runWaitingTasks);
    }
  }
}
