package io.tablelog.core.routing;

import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reports a request that has no answer yet, at intervals that double. Thread-safe. */
final class StallTimer {
  private final Scheduler scheduler;
  private final Consumer<Duration> stallListener;
  private Scheduler.@Nullable Cancellable timer;
  private boolean stopped;

  /** {@code stallListener} gets the interval that has elapsed. It runs without this lock. */
  StallTimer(Scheduler scheduler, Consumer<Duration> stallListener) {
    this.scheduler = scheduler;
    this.stallListener = stallListener;
  }

  /** Schedules a report after {@code interval}, unless the timer has been stopped. */
  synchronized void startTimer(Duration interval) {
    if (!stopped) {
      timer = scheduler.scheduleTask(interval, () -> reportStall(interval));
    }
  }

  /** Cancels all later reports. One that has started may still reach the listener. */
  synchronized void stopTimer() {
    stopped = true;
    if (timer != null) {
      timer.cancelTask();
    }
  }

  private void reportStall(Duration interval) {
    startTimer(interval.multipliedBy(2));
    stallListener.accept(interval);
  }
}
