package io.tablelog.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.io.BufferedReader;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one worker running as a child process. It starts another when the worker exits, or stops
 * reporting on the {@link SupervisorChannel}. Thread-safe.
 */
public final class WorkerSupervisor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerSupervisor.class);

  /** The delay of a restart doubles, up to this factor, while workers fail sooner than that. */
  private static final int MAX_DELAY_FACTOR = 8;

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(20);

  /**
   * The supervisor's timeouts.
   *
   * @param startDelay precedes each start, and leaves the processors to a server that is recovering
   * @param silenceTimeout after which a worker without a report is killed
   */
  public record Timeouts(Duration startDelay, Duration silenceTimeout) {
    public static final Timeouts DEFAULT =
        new Timeouts(Duration.ofSeconds(5), Duration.ofMinutes(1));
  }

  private final Supplier<ProcessBuilder> createBuilder;
  private final Timeouts timeouts;
  private final AtomicLong startCount = new AtomicLong();

  /** One thread reads the worker's output, and the other times it. */
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2,
          new ThreadFactoryBuilder()
              .setDaemon(true)
              .setNameFormat("tablelog-supervisor-%d")
              .build());

  private volatile List<MaintenanceStatus> statuses = List.of();
  private @Nullable Process process;

  /**
   * Starts supervising. {@code createBuilder} is called for each start, and once in each silence
   * timeout. The worker is restarted if its environment has changed.
   */
  public WorkerSupervisor(Supplier<ProcessBuilder> createBuilder, Timeouts timeouts) {
    this.createBuilder = createBuilder;
    this.timeouts = timeouts;
    var unused = executor.submit(this::restartWorkers);
  }

  /**
   * Returns the last report. That of an exited worker stays until a successor has found a table, so
   * that repeated crashes do not hide a backlog.
   */
  public List<MaintenanceStatus> getStatuses() {
    return statuses;
  }

  public long getStartCount() {
    return startCount.get();
  }

  /** Lets the worker release its leases, and kills it if that takes too long. */
  @Override
  public synchronized void close() {
    executor.shutdownNow();
    if (process != null) {
      try {
        process.getOutputStream().close();
        process
            .onExit()
            .completeOnTimeout(process, EXIT_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
      } catch (IOException e) {
        LOG.warn("Cannot signal the maintenance worker: {}", e.toString());
      }
      process.destroyForcibly();
    }
  }

  private Void restartWorkers() throws InterruptedException {
    Duration maxDelay = timeouts.startDelay().multipliedBy(MAX_DELAY_FACTOR);
    Duration delay = timeouts.startDelay();
    Thread.sleep(delay.toMillis());
    while (true) {
      Stopwatch lifetime = Stopwatch.createStarted();
      try {
        int exitCode = runWorker();
        if (!executor.isShutdown()) {
          LOG.warn("The maintenance worker exited with code {} and will be restarted", exitCode);
        }
      } catch (IOException e) {
        LOG.warn("Cannot run the maintenance worker: {}", e.toString());
      }
      if (lifetime.elapsed().compareTo(maxDelay) > 0) {
        delay = timeouts.startDelay();
      }
      Thread.sleep(delay.toMillis());
      delay = Comparators.min(delay.multipliedBy(2), maxDelay);
    }
  }

  /** Returns the worker's exit code. */
  private int runWorker() throws IOException, InterruptedException {
    ProcessBuilder builder = createBuilder.get();
    Process worker = startProcess(builder);
    AtomicBoolean hasReported = new AtomicBoolean();
    AtomicBoolean hasFoundTable = new AtomicBoolean();
    long timeoutMs = timeouts.silenceTimeout().toMillis();
    Future<?> watchdog =
        executor.scheduleWithFixedDelay(
            () -> checkWorker(worker.toHandle(), builder, hasReported.getAndSet(false)),
            timeoutMs,
            timeoutMs,
            TimeUnit.MILLISECONDS);
    try (BufferedReader output = worker.inputReader(UTF_8)) {
      SupervisorChannel.receiveStatuses(
          output,
          report -> {
            if (hasFoundTable.get() || !report.isEmpty()) {
              hasFoundTable.set(true);
              statuses = report;
            }
            hasReported.set(true);
          });
      return worker.onExit().join().exitValue();
    } finally {
      watchdog.cancel(false);
      worker.destroyForcibly();
    }
  }

  private void checkWorker(ProcessHandle worker, ProcessBuilder builder, boolean hasReported) {
    if (!hasReported) {
      LOG.warn(
          "Killing the maintenance worker, which sent no report for {} ms",
          timeouts.silenceTimeout().toMillis());
      worker.destroyForcibly();
    } else if (!createBuilder.get().environment().equals(builder.environment())) {
      LOG.info("Stopping the maintenance worker, whose environment has changed");
      worker.destroy();
    }
  }

  private synchronized Process startProcess(ProcessBuilder builder)
      throws IOException, InterruptedException {
    if (executor.isShutdown()) {
      throw new InterruptedException("The supervisor is closed");
    }
    process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    startCount.incrementAndGet();
    LOG.atInfo().addKeyValue("pid", process.pid()).log("Started the maintenance worker");
    return process;
  }
}
