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

  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);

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

  /** Starts supervising. {@code createBuilder} is called for each start. */
  public WorkerSupervisor(Supplier<ProcessBuilder> createBuilder, Timeouts timeouts) {
    this.createBuilder = createBuilder;
    this.timeouts = timeouts;
    var unused = executor.submit(this::restartWorkers);
  }

  /** Returns the running worker's last report. */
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
    Process worker = startProcess();
    AtomicBoolean hasReported = new AtomicBoolean();
    long timeoutMs = timeouts.silenceTimeout().toMillis();
    Future<?> watchdog =
        executor.scheduleWithFixedDelay(
            () -> {
              if (!hasReported.getAndSet(false)) {
                LOG.warn(
                    "Killing the maintenance worker, which sent no report for {} ms", timeoutMs);
                worker.toHandle().destroyForcibly();
              }
            },
            timeoutMs,
            timeoutMs,
            TimeUnit.MILLISECONDS);
    try (BufferedReader output = worker.inputReader(UTF_8)) {
      SupervisorChannel.receiveStatuses(
          output,
          report -> {
            statuses = report;
            hasReported.set(true);
          });
      return worker.onExit().join().exitValue();
    } finally {
      watchdog.cancel(false);
      worker.destroyForcibly();
      statuses = List.of();
    }
  }

  private synchronized Process startProcess() throws IOException, InterruptedException {
    if (executor.isShutdown()) {
      throw new InterruptedException("The supervisor is closed");
    }
    process = createBuilder.get().redirectError(ProcessBuilder.Redirect.INHERIT).start();
    startCount.incrementAndGet();
    LOG.atInfo().addKeyValue("pid", process.pid()).log("Started the maintenance worker");
    return process;
  }
}
