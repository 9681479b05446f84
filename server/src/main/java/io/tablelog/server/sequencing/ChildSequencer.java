package io.tablelog.server.sequencing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.protocol.BatchConnection;
import io.tablelog.protocol.ConnectionSecurity;
import java.io.BufferedReader;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a sequencer as a child process, from the first batch that needs one. The child prints its
 * loopback address, and exits at the end of its input, which comes however the server dies.
 */
public final class ChildSequencer implements SequencerEndpoint {
  /** Precedes the address in the child's output. */
  public static final String ADDRESS_PREFIX = "Sequencing on ";

  private static final Logger LOG = LoggerFactory.getLogger(ChildSequencer.class);
  private static final Duration MIN_START_INTERVAL = Duration.ofSeconds(2);
  private static final Duration WARM_UP_TIME = Duration.ofSeconds(15);
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(2);
  private static final Duration SILENCE_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);

  /** A starting child that uses less within {@link #START_TIMEOUT} is paused or hangs. */
  private static final Duration MIN_START_CPU_TIME = Duration.ofSeconds(1);

  private final Supplier<ProcessBuilder> createBuilder;
  private final String warehouse;
  private final Scheduler scheduler;

  /** One thread reads the child's output, and the other checks it. */
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          2,
          new ThreadFactoryBuilder()
              .setDaemon(true)
              .setNameFormat("tablelog-sequencer-supervisor-%d")
              .build());

  private @Nullable CompletableFuture<BatchConnection> connection;
  private @Nullable Process process;
  private long startCount;
  private long startNanos;

  /**
   * {@code createBuilder} is called for each start, and periodically. The child is replaced if its
   * environment has changed.
   */
  public ChildSequencer(
      Supplier<ProcessBuilder> createBuilder, String warehouse, Scheduler scheduler) {
    this.createBuilder = createBuilder;
    this.warehouse = warehouse;
    this.scheduler = scheduler;
    // At a limit on processes, a later start could fail and leave its task without a thread.
    executor.prestartAllCoreThreads();
  }

  @Override
  public synchronized CompletableFuture<BatchConnection> connectSequencer() {
    if (executor.isShutdown()) {
      return failedFuture(new IOException("The server is stopping"));
    }
    if (connection == null) {
      CompletableFuture<BatchConnection> started = new CompletableFuture<>();
      long nowNanos = scheduler.getNanoTime();
      long delayNanos =
          startCount++ == 0 ? 0 : Math.max(0, startNanos + MIN_START_INTERVAL.toNanos() - nowNanos);
      startNanos = nowNanos + delayNanos;
      connection = started;
      var unused = executor.schedule(() -> runChild(started), delayNanos, TimeUnit.NANOSECONDS);
    }
    return connection;
  }

  @Override
  public synchronized boolean isReplacement() {
    return startCount > 1 && !isWarm();
  }

  @Override
  public synchronized boolean isWarm() {
    return connection != null
        && connection.isDone()
        && scheduler.getNanoTime() - startNanos > WARM_UP_TIME.toNanos();
  }

  public synchronized long getStartCount() {
    return startCount;
  }

  /** Tells the child to release its leases and exit, and kills it only if it seems hung. */
  @Override
  public void close() {
    Process child;
    synchronized (this) {
      executor.shutdownNow();
      child = process;
    }
    // The RPC threads that serve the child's releases also take this monitor for each batch.
    if (child != null) {
      child.toHandle().destroy();
      child
          .onExit()
          .completeOnTimeout(child, SILENCE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .join()
          .destroyForcibly();
    }
  }

  private void runChild(CompletableFuture<BatchConnection> started) {
    String problem;
    try {
      problem = "The sequencer exited with code " + superviseChild(started);
    } catch (IOException | RuntimeException | Error e) {
      problem = "Cannot run the sequencer: " + e;
    }
    synchronized (this) {
      connection = null;
    }
    if (!executor.isShutdown()) {
      LOG.warn("{}; the next batch starts another", problem);
    }
    started.completeExceptionally(new IOException(problem));
    var unused = started.thenAccept(BatchConnection::close);
  }

  /** Returns the child's exit code. */
  private int superviseChild(CompletableFuture<BatchConnection> started) throws IOException {
    ProcessBuilder builder = createBuilder.get();
    Map<String, String> environment = Map.copyOf(builder.environment());
    builder.environment().put(SequencerServer.TOKEN_VARIABLE, UUID.randomUUID().toString());
    Process child = startProcess(builder);
    Future<?> watchdog =
        executor.scheduleWithFixedDelay(
            () -> checkChild(child.toHandle(), started, environment),
            CHECK_INTERVAL.toMillis(),
            CHECK_INTERVAL.toMillis(),
            TimeUnit.MILLISECONDS);
    try (BufferedReader output = child.inputReader(UTF_8)) {
      scheduleStartCheck(child.toHandle(), started, Duration.ZERO);
      for (String line = output.readLine(); line != null; line = output.readLine()) {
        if (line.startsWith(ADDRESS_PREFIX)) {
          started.complete(
              new RemoteSequencer(
                      line.substring(ADDRESS_PREFIX.length()),
                      warehouse,
                      ConnectionSecurity.NONE,
                      builder.environment(),
                      scheduler)
                  .connectSequencer()
                  .join());
        } else {
          // The JVM writes thread dumps and fatal errors to the standard output.
          LOG.warn("Sequencer: {}", line);
        }
      }
      return child.onExit().join().exitValue();
    } finally {
      watchdog.cancel(false);
      child.destroyForcibly();
    }
  }

  /** A start that only lacks processors goes on, because the next one would be as slow. */
  private void scheduleStartCheck(
      ProcessHandle child, CompletableFuture<BatchConnection> started, Duration initialCpuTime) {
    scheduler.scheduleTask(
        START_TIMEOUT,
        () -> {
          Duration cpuTime = child.info().totalCpuDuration().orElse(Duration.ZERO);
          if (cpuTime.minus(initialCpuTime).compareTo(MIN_START_CPU_TIME) < 0) {
            started.completeExceptionally(
                new TimeoutException("The sequencer did not start within " + START_TIMEOUT));
          } else if (!started.isDone()) {
            scheduleStartCheck(child, started, cpuTime);
          }
        });
  }

  private void checkChild(
      ProcessHandle child,
      CompletableFuture<BatchConnection> started,
      Map<String, String> environment) {
    if (started.isCompletedExceptionally()
        || (started.isDone() && started.join().getSilentTime().compareTo(SILENCE_TIMEOUT) > 0)) {
      LOG.warn("Killing the sequencer, which does not answer");
      child.destroyForcibly();
    } else if (!createBuilder.get().environment().equals(environment)) {
      LOG.info("Stopping the sequencer, whose environment has changed");
      child.destroy();
    }
  }

  private synchronized Process startProcess(ProcessBuilder builder) throws IOException {
    if (executor.isShutdown()) {
      throw new IOException("The server is stopping");
    }
    process = builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    LOG.atInfo().addKeyValue("pid", process.pid()).log("Started the sequencer");
    return process;
  }
}
