package io.tablelog.server.maintenance;

import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a short task repeatedly, until it is closed. A failure does not stop later runs. */
public final class PeriodicTask implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeriodicTask.class);

  private final Scheduler scheduler;
  private final Duration interval;
  private final Runnable task;
  private Scheduler.@Nullable Cancellable nextRun;
  private boolean closed;

  private PeriodicTask(Scheduler scheduler, Duration interval, Runnable task) {
    this.scheduler = scheduler;
    this.interval = interval;
    this.task = task;
  }

  /** Runs {@code task} after each {@code interval}. */
  public static PeriodicTask startTask(Scheduler scheduler, Duration interval, Runnable task) {
    PeriodicTask periodic = new PeriodicTask(scheduler, interval, task);
    periodic.scheduleRun();
    return periodic;
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (nextRun != null) {
      nextRun.cancelTask();
    }
  }

  private synchronized void scheduleRun() {
    if (!closed) {
      nextRun = scheduler.scheduleTask(interval, this::runTask);
    }
  }

  private void runTask() {
    try {
      task.run();
    } catch (RuntimeException failure) {
      LOG.error("A periodic task failed", failure);
    }
    scheduleRun();
  }
}
