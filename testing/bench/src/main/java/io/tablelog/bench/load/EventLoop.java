package io.tablelog.bench.load;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** One thread that runs the state machines of many clients, so that they need no locks. */
final class EventLoop implements Executor {
  private final ScheduledThreadPoolExecutor executor;
  private final RunClock clock;
  private final Measurements measurements;
  private final LongArrayList timerLagNanos = new LongArrayList();

  EventLoop(RunClock clock, Measurements measurements) {
    this.clock = clock;
    this.measurements = measurements;
    executor =
        new ScheduledThreadPoolExecutor(
            1,
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("bench-loop-%d").build(),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  long getNanos() {
    return clock.getNanos();
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(() -> runTask(task));
  }

  /** Runs {@code task} when the run's clock reads {@code nanos}, or at once if that has passed. */
  void scheduleAt(long nanos, Runnable task) {
    long dueNanos = Math.max(nanos, getNanos());
    var unused =
        executor.schedule(
            () -> {
              timerLagNanos.add(getNanos() - dueNanos);
              runTask(task);
            },
            dueNanos - getNanos(),
            TimeUnit.NANOSECONDS);
  }

  CompletableFuture<Void> waitUntil(long nanos) {
    if (nanos <= getNanos()) {
      return completedFuture(null);
    }
    CompletableFuture<Void> elapsed = new CompletableFuture<>();
    scheduleAt(nanos, () -> elapsed.complete(null));
    return elapsed;
  }

  /** Discards all pending and future tasks, and returns how late each timer ran. */
  long[] stopLoop() throws InterruptedException {
    executor.shutdownNow();
    checkState(executor.awaitTermination(1, TimeUnit.MINUTES), "An event loop did not stop");
    return timerLagNanos.toLongArray();
  }

  private void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException failure) {
      measurements.recordError("load generator", failure);
    }
  }
}
