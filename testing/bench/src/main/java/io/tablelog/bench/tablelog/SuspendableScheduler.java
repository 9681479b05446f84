package io.tablelog.bench.tablelog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Holds the timers of one simulated client while that client is paused or dead. */
final class SuspendableScheduler implements Scheduler {
  private final Scheduler system = SystemScheduler.getInstance();
  private volatile CompletableFuture<Void> resumed = completedFuture(null);

  synchronized void setSuspended(boolean suspended) {
    if (!suspended) {
      resumed.complete(null);
    } else if (resumed.isDone()) {
      resumed = new CompletableFuture<>();
    }
  }

  @Override
  public Cancellable scheduleTask(Duration delay, Runnable task) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    Runnable runUnlessCancelled =
        () -> {
          if (!isCancelled.get()) {
            task.run();
          }
        };
    Cancellable timer =
        system.scheduleTask(
            delay,
            () -> {
              CompletableFuture<Void> gate = resumed;
              if (gate.isDone()) {
                runUnlessCancelled.run();
              } else {
                var unused = gate.thenRun(() -> system.execute(runUnlessCancelled));
              }
            });
    return () -> {
      isCancelled.set(true);
      timer.cancelTask();
    };
  }

  @Override
  public void execute(Runnable task) {
    system.execute(task);
  }

  @Override
  public long getNanoTime() {
    return system.getNanoTime();
  }

  @Override
  public Instant getWallTime() {
    return system.getWallTime();
  }

  @Override
  public long nextRandomLong() {
    return system.nextRandomLong();
  }

  @Override
  public Executor getBackgroundExecutor() {
    return system.getBackgroundExecutor();
  }

  @Override
  public Executor getUrgentExecutor() {
    return system.getUrgentExecutor();
  }
}
