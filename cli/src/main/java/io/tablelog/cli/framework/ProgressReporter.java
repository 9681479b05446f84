package io.tablelog.cli.framework;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Prints the latest status on stderr at a fixed interval, so that short work prints nothing. */
public final class ProgressReporter implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(3);

  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private volatile String status;

  public ProgressReporter(Console console, String initialStatus) {
    this.status = initialStatus;
    long startNanos = System.nanoTime();
    var unused =
        scheduler.scheduleAtFixedRate(
            () ->
                console.printMessage(
                    "[%3d s] %s"
                        .formatted(
                            Duration.ofNanos(System.nanoTime() - startNanos).toSeconds(), status)),
            INTERVAL.toMillis(),
            INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  /** Runs {@code work} under a constant status. */
  public static <T> T runWithProgress(Console console, String status, Supplier<T> work) {
    try (ProgressReporter unused = new ProgressReporter(console, status)) {
      return work.get();
    }
  }

  /** Replaces the status. Thread-safe. */
  public void setStatus(String newStatus) {
    status = newStatus;
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
  }
}
