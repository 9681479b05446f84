package io.tablelog.bench.load;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.driver.TableClient;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.workload.ClientGroup;
import io.tablelog.bench.workload.DashboardGroup;
import io.tablelog.bench.workload.Fault;
import io.tablelog.bench.workload.MergeGroup;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.bench.workload.Workload;
import io.tablelog.bench.workload.WriterGroup;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs the clients, the cleanup and the faults of a workload, and records what happens. */
public final class LoadGenerator {
  private static final int CONNECT_CONCURRENCY = 128;
  private static final double PROBE_INTERVAL_S = 0.05;
  private static final int PROBE_BYTE_COUNT = 1024;

  /** A writer or merge that a fault can select while {@code isActive}. */
  private record FaultCandidate(
      Fault.Target target, CommittingClient client, BooleanSupplier isActive) {}

  private final Workload workload;
  private final SystemUnderTest system;
  private final Infrastructure infrastructure;
  private final RunClock clock;
  private final ReadCall.Consistency dashboardConsistency;
  private final Measurements measurements = new Measurements();
  private final ExecutorService workers =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("bench-worker-%d").build());
  private final DigestPool digesters;
  private final List<EventLoop> clientLoops;
  private final List<EventLoop> mergeLoops;
  private final EventLoop controlLoop;
  private final DataFileCreator writerFileCreator;
  private final DataFileCreator mergeFileCreator;
  private final List<FaultCandidate> faultCandidates = new ArrayList<>();

  /** Each connects one client, and gives the action that schedules its calls. */
  private final List<Supplier<CompletableFuture<Runnable>>> clientConnectors = new ArrayList<>();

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
    this.dashboardConsistency = dashboardConsistency;
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / 4);
    digesters = new DigestPool(threadCount);
    // Merges handle long file lists, so they have their own threads and their own bulk calls.
    clientLoops =
        Stream.generate(() -> new EventLoop(clock, measurements)).limit(threadCount).toList();
    mergeLoops =
        Stream.generate(() -> new EventLoop(clock, measurements)).limit(threadCount).toList();
    controlLoop = new EventLoop(clock, measurements);
    writerFileCreator = new DataFileCreator(infrastructure::createEmptyObjects, workers);
    mergeFileCreator = new DataFileCreator(infrastructure::createEmptyObjects, workers);
  }

  /** Runs the workload once, and returns when no call is pending or the grace period has passed. */
  public Measurements runLoad(List<LoadedTable> tables) throws InterruptedException {
    try {
      SplittableRandom random = new SplittableRandom(workload.seed());
      tables.forEach(table -> addClients(table, random));
      List<Runnable> starters =
          Futures.mapConcurrently(clientConnectors, CONNECT_CONCURRENCY, Supplier::get).join();
      clock.startAfter(Seconds.toNanos(WriterJob.MAX_LEAD_S + 0.5));
      starters.forEach(Runnable::run);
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

  private void addClients(LoadedTable table, SplittableRandom tableRandom) {
    int groupIndex = table.firstGroupIndex();
    Map<String, Integer> clientCountsByKind = new HashMap<>();
    for (ClientGroup group : table.group().listClientGroups()) {
      GroupContext context =
          new GroupContext(
              workload,
              table,
              groupIndex++,
              system,
              measurements,
              group instanceof MergeGroup ? mergeFileCreator : writerFileCreator,
              workers,
              digesters);
      List<String> clientIds =
          Stream.generate(
                  () ->
                      group.getKind()
                          + "-"
                          + (clientCountsByKind.merge(group.getKind(), 1, Integer::sum) - 1))
              .limit(group.settings().count())
              .toList();
      if (group instanceof WriterGroup writers) {
        addWriters(context, writers, clientIds, tableRandom.split());
      } else if (group instanceof MergeGroup merges) {
        addMerges(context, merges, clientIds, tableRandom.split());
      } else if (group instanceof DashboardGroup dashboards) {
        addDashboards(context, dashboards, clientIds, tableRandom.split());
      }
    }
  }

  private void addWriters(
      GroupContext context,
      WriterGroup group,
      List<String> writerIds,
      SplittableRandom groupRandom) {
    WriterJob job = new WriterJob(context, group);
    CompletableFuture<TableClient> rerunClient = new CompletableFuture<>();
    if (group.rerunRatio() > 0) {
      addConnector(context, job.getRole(), rerunClient, () -> {});
    }
    BooleanSupplier isActive =
        () ->
            clock.getNanos() >= Seconds.toNanos(group.settings().startS())
                && clock.getNanos() < Seconds.toNanos(group.getEndS(workload.durationS()));
    for (String writerId : writerIds) {
      EventLoop loop = selectLoop(clientLoops);
      SplittableRandom random = groupRandom.split();
      CompletableFuture<TableClient> client = new CompletableFuture<>();
      CommittingClient writer = new CommittingClient(context, loop, job, client);
      faultCandidates.add(new FaultCandidate(Fault.Target.WRITER, writer, isActive));
      addConnector(
          context,
          job.getRole(),
          client,
          () ->
              job.scheduleBatches(
                  writerId,
                  writer,
                  () -> new CommittingClient(context, loop, job, rerunClient),
                  loop,
                  random));
    }
  }

  private void addMerges(
      GroupContext context,
      MergeGroup group,
      List<String> writerIds,
      SplittableRandom groupRandom) {
    for (int index = 0; index < group.settings().count(); index++) {
      String writerId = writerIds.get(index);
      MergeJob job = new MergeJob(context, group, index);
      EventLoop loop = selectLoop(mergeLoops);
      SplittableRandom random = groupRandom.split();
      CompletableFuture<TableClient> client = new CompletableFuture<>();
      CommittingClient merge = new CommittingClient(context, loop, job, client);
      faultCandidates.add(new FaultCandidate(Fault.Target.MERGE, merge, merge::isBusy));
      addConnector(
          context, job.getRole(), client, () -> job.scheduleBatches(writerId, merge, loop, random));
    }
  }

  private void addDashboards(
      GroupContext context,
      DashboardGroup group,
      List<String> dashboardIds,
      SplittableRandom groupRandom) {
    DashboardJob job = new DashboardJob(context, group, dashboardConsistency, () -> isStopped);
    for (String dashboardId : dashboardIds) {
      EventLoop loop = selectLoop(clientLoops);
      SplittableRandom random = groupRandom.split();
      CompletableFuture<TableClient> client = new CompletableFuture<>();
      addConnector(
          context,
          SystemUnderTest.ClientRole.DASHBOARD,
          client,
          () -> job.scheduleScans(dashboardId, client.join(), loop, random));
    }
  }

  private void addConnector(
      GroupContext context,
      SystemUnderTest.ClientRole role,
      CompletableFuture<TableClient> client,
      Runnable starter) {
    clientConnectors.add(
        () -> context.connectClient(role).thenApply(client::complete).thenApply(unused -> starter));
  }

  private EventLoop selectLoop(List<EventLoop> loops) {
    return loops.get(clientConnectors.size() % loops.size());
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
      return;
    }
    int remainingCount = fault.count();
    for (FaultCandidate candidate : faultCandidates) {
      if (remainingCount > 0
          && candidate.target() == fault.target()
          && candidate.isActive().getAsBoolean()
          && candidate.client().injectFault(fault)) {
        remainingCount--;
      }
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
    for (EventLoop loop : clientLoops) {
      measurements.recordTimerLags(loop.stopLoop());
    }
    for (EventLoop loop : Iterables.concat(mergeLoops, List.of(controlLoop))) {
      loop.stopLoop();
    }
    workers.shutdownNow();
    digesters.stopPool();
    // Fault injection restores the nodes when it is interrupted.
    if (!workers.awaitTermination(30, TimeUnit.SECONDS)) {
      measurements.recordError("shutdown", new TimeoutException("A worker thread did not stop"));
    }
  }
}
