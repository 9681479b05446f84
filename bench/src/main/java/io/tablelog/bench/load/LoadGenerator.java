package io.tablelog.bench.load;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.workload.Fault;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.bench.workload.Workload;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.List;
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
  private final Measurements measurements = new Measurements();
  private final ExecutorService workers =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("bench-worker-%d").build());
  private final SimulatedClients clients;
  private final EventLoop controlLoop;
  private volatile boolean isStopped;

  public LoadGenerator(
      Workload workload,
      SystemUnderTest system,
      Infrastructure infrastructure,
      RunClock clock,
      ReadCall.Consistency dashboardConsistency) {
    this.workload = workload;
    this.system = system;
    this.infrastructure = infrastructure;
    this.clock = clock;
    clients =
        new SimulatedClients(
            workload, system, infrastructure, clock, dashboardConsistency, measurements, workers);
    controlLoop = new EventLoop(clock, measurements);
  }

  /** Runs the workload once, and returns when no call is pending or the grace period has passed. */
  public Measurements runLoad(List<LoadedTable> tables) throws InterruptedException {
    try {
      Runnable starter = clients.connectClients(tables);
      clock.startAfter(Seconds.toNanos(START_DELAY_S));
      LOGGER.info("The clients are connected; the clock starts in {} s", START_DELAY_S);
      starter.run();
      for (int index = 0; index < tables.size(); index++) {
        scheduleCleanup(tables.get(index), (double) index / tables.size());
      }
      scheduleStorageProbes();
      workload
          .faults()
          .forEach(
              fault ->
                  controlLoop.scheduleAt(
                      Seconds.toNanos(fault.startS()), () -> injectFault(fault)));
      waitForPendingCalls();
      return measurements;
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

  private void injectFault(Fault fault) {
    if (fault.affectsInfrastructure()) {
      workers.execute(() -> applyInfrastructureFault(fault));
    } else {
      clients.injectFault(fault);
    }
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

  private void waitForPendingCalls() throws InterruptedException {
    long endNanos = Seconds.toNanos(workload.durationS());
    clock.sleepUntil(endNanos + Seconds.toNanos(0.2));
    List<CallSample> pending = new ArrayList<>(measurements.getSamples());
    while (!pending.isEmpty() && clock.getNanos() < endNanos + Seconds.toNanos(Workload.GRACE_S)) {
      pending.removeIf(
          sample ->
              sample.isFinished()
                  || sample.groupIndex == CallSample.NO_GROUP
                  || sample.dueNanos >= endNanos);
      Thread.sleep(50);
    }
  }

  private void stopThreads() throws InterruptedException {
    isStopped = true;
    controlLoop.stopLoop();
    clients.stopClients();
    workers.shutdownNow();
    // Fault injection restores the nodes when it is interrupted.
    if (!workers.awaitTermination(30, TimeUnit.SECONDS)) {
      measurements.recordError("shutdown", new TimeoutException("A worker thread did not stop"));
    }
  }
}
