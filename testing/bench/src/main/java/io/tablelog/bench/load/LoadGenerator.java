package io.tablelog.bench.load;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.workload.Fault;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.bench.workload.Workload;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the clients, the cleanup and the faults of a workload, and records what happens. */
public final class LoadGenerator {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadGenerator.class);
  private static final double START_DELAY_S = WriterJob.MAX_LEAD_S + 0.5;
  private static final double PROBE_INTERVAL_S = 0.05;
  private static final int PROBE_BYTE_COUNT = 1024;

  private final Workload workload;
  private final SystemUnderTest system;
  private final Infrastructure infrastructure;
  private final RunClock clock;
  private final Measurements measurements;
  private final ExecutorService workers =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("bench-worker-%d").build());

  private final EventLoop controlLoop;
  private volatile boolean isStopped;

  public LoadGenerator(
      Workload workload,
      SystemUnderTest system,
      Infrastructure infrastructure,
      RunClock clock,
      Measurements measurements) {
    this.workload = workload;
    this.system = system;
    this.infrastructure = infrastructure;
    this.clock = clock;
    this.measurements = measurements;
    controlLoop = new EventLoop(clock, measurements);
  }

  /**
   * Sets the clock's origin to {@code startTime}, and returns shortly before the first call is due.
   */
  public void startClock(Optional<Instant> startTime) throws InterruptedException {
    Instant now = Instant.now();
    Instant earliestTime = now.plus(Seconds.toDuration(START_DELAY_S));
    Instant originTime = startTime.orElse(earliestTime);
    checkArgument(
        !originTime.isBefore(earliestTime),
        "--start-at=%s is too early: the run could start at %s",
        originTime,
        earliestTime);
    clock.startAfter(Duration.between(now, originTime).toNanos());
    LOGGER.info(
        "The clients are connected; the load runs for {} s from {}",
        workload.durationS(),
        originTime);
    clock.sleepUntil(-Seconds.toNanos(START_DELAY_S));
  }

  /** Runs the workload once, and returns when {@code clients} have stopped. */
  public void runLoad(List<LoadedTable> tables, Clients clients)
      throws IOException, InterruptedException {
    try {
      for (int index = 0; index < tables.size(); index++) {
        scheduleCleanup(tables.get(index), (double) index / tables.size());
      }
      scheduleStorageProbes();
      for (Fault fault : workload.faults()) {
        if (fault.affectsInfrastructure()) {
          controlLoop.scheduleAt(
              Seconds.toNanos(fault.startS()),
              () -> workers.execute(() -> applyInfrastructureFault(fault)));
        }
      }
      clients.runClients();
    } finally {
      stopThreads();
    }
  }

  /**
   * @param phase the fraction of an interval by which this table's passes are offset
   */
  private void scheduleCleanup(LoadedTable table, double phase) {
    double intervalS = workload.cleanup().intervalS();
    AtomicBoolean isRunning = new AtomicBoolean();
    CallSchedule schedule = new CallSchedule(intervalS * phase, intervalS, workload.durationS());
    schedule.scheduleCalls(
        controlLoop,
        0,
        callIndex -> {
          if (isRunning.compareAndSet(false, true)) {
            timeCall(
                CallSample.Kind.CLEANUP_PASS,
                CompletableFuture.runAsync(() -> system.runCleanup(table.name()), workers)
                    .whenComplete((unused, failure) -> isRunning.set(false)));
          }
        });
  }

  private void scheduleStorageProbes() {
    ObjectStore store = infrastructure.getStore();
    byte[] bytes = new byte[PROBE_BYTE_COUNT];
    IntFunction<String> getKey = callIndex -> "_bench/probe-" + callIndex % 256;
    new CallSchedule(0, PROBE_INTERVAL_S, workload.durationS())
        .scheduleCalls(
            controlLoop,
            0,
            callIndex -> {
              timeCall(
                  CallSample.Kind.STORAGE_PUT, store.putObject(getKey.apply(callIndex), bytes));
              timeCall(
                  CallSample.Kind.STORAGE_GET,
                  store.getObject(getKey.apply(Math.max(0, callIndex - 40))));
            });
  }

  private void timeCall(CallSample.Kind kind, CompletableFuture<?> call) {
    CallSample sample = measurements.startCall(CallSample.NO_GROUP, kind, clock.getNanos());
    var unused =
        call.whenComplete(
            (result, failure) -> {
              if (failure == null) {
                sample.finishedNanos = clock.getNanos();
              } else if (kind == CallSample.Kind.CLEANUP_PASS && !isStopped) {
                measurements.recordError("cleanup", failure);
              }
            });
  }

  private void applyInfrastructureFault(Fault fault) {
    try {
      infrastructure.applyFault(fault);
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    } catch (RuntimeException failure) {
      measurements.recordError("fault injection", failure);
    }
  }

  private void stopThreads() throws InterruptedException {
    isStopped = true;
    controlLoop.stopLoop();

    workers.shutdownNow();
    // Fault injection restores the nodes when it is interrupted.
    if (!workers.awaitTermination(30, TimeUnit.SECONDS)) {
      measurements.recordError("shutdown", new TimeoutException("A worker thread did not stop"));
    }
  }
}
