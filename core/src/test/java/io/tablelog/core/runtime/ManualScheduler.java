package io.tablelog.core.runtime;

import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.Executor;

/** Runs tasks on the test's thread, in virtual time. */
public final class ManualScheduler implements Scheduler {
  private record Task(long dueNanos, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::order));
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowNanos;
  private long taskCount;
  private Duration backgroundDelay = Duration.ZERO;

  /** Runs the tasks that are due within {@code duration}. */
  public void runFor(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = Math.max(nowNanos, task.dueNanos());
      task.action().run();
    }
    nowNanos = endNanos;
  }

  /** Advances the clock without running tasks, as when the process is stopped. */
  public void pauseFor(Duration duration) {
    nowNanos += duration.toNanos();
  }

  /** Delays later background tasks that are not urgent, as a backlog of them does. */
  public void setBackgroundDelay(Duration delay) {
    backgroundDelay = delay;
  }

  public int countTasks() {
    return tasks.size();
  }

  @Override
  public long getNanoTime() {
    return nowNanos;
  }

  @Override
  public Instant getWallTime() {
    return Instant.EPOCH.plusNanos(nowNanos);
  }

  @Override
  public long nextRandomLong() {
    return random.nextLong();
  }

  @Override
  public Cancellable scheduleTask(Duration delay, Runnable action) {
    Task task = new Task(nowNanos + delay.toNanos(), taskCount++, action);
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public void execute(Runnable action) {
    scheduleTask(Duration.ZERO, action);
  }

  @Override
  public Executor getBackgroundExecutor() {
    return action -> scheduleTask(backgroundDelay, action);
  }

  @Override
  public Executor getUrgentExecutor() {
    return this;
  }
}
