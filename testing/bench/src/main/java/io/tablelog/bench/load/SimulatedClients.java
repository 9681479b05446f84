package io.tablelog.bench.load;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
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
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The writers, merges and dashboards that this process runs, and their threads. */
public final class SimulatedClients implements Clients {
  private static final int CONNECT_CONCURRENCY = 128;

  /** A writer or merge that a fault can select while {@code isActive}. */
  private record FaultCandidate(
      Fault.Target target, CommittingClient client, BooleanSupplier isActive) {}

  private final Workload workload;
  private final ClientShare share;
  private final SystemUnderTest system;
  private final RunClock clock;
  private final ReadCall.Consistency dashboardConsistency;
  private final Measurements measurements;
  private final ExecutorService workers =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("bench-client-%d").build());
  private final EventLoop faultLoop;
  private final DigestPool digesters;
  private final List<EventLoop> clientLoops;
  private final List<EventLoop> mergeLoops;
  private final DataFileCreator writerFileCreator;
  private final DataFileCreator mergeFileCreator;
  private final List<FaultCandidate> faultCandidates = new ArrayList<>();

  /** Each connects one client, and gives the action that schedules its calls. */
  private final List<Supplier<CompletableFuture<Runnable>>> clientConnectors = new ArrayList<>();

  private final List<Runnable> starters = new ArrayList<>();

  // Both count the clients of all processes by kind, so that the processes agree on their shares.
  private final Multiset<String> assignedClients = HashMultiset.create();
  private final Multiset<String> faultedClients = HashMultiset.create();

  private List<LoadedTable> tables = List.of();
  private volatile boolean isStopped;

  public SimulatedClients(
      Workload workload,
      ClientShare share,
      SystemUnderTest system,
      Infrastructure infrastructure,
      RunClock clock,
      ReadCall.Consistency dashboardConsistency,
      Measurements measurements) {
    this.workload = workload;
    this.system = system;
    this.clock = clock;
    this.dashboardConsistency = dashboardConsistency;
    this.measurements = measurements;
    this.share = share;
    faultLoop = new EventLoop(clock, measurements);
    int processorCount = Runtime.getRuntime().availableProcessors();
    int threadCount = Math.max(1, processorCount / 4);
    digesters = new DigestPool(threadCount);
    // A call is sent on its client's loop, so fewer loops could not offer a burst on time.
    clientLoops =
        Stream.generate(() -> new EventLoop(clock, measurements)).limit(processorCount).toList();
    // Merges handle long file lists, so they have their own threads and their own bulk calls.
    mergeLoops =
        Stream.generate(() -> new EventLoop(clock, measurements)).limit(threadCount).toList();
    writerFileCreator = new DataFileCreator(infrastructure::createEmptyObjects, workers);
    mergeFileCreator = new DataFileCreator(infrastructure::createEmptyObjects, workers);
  }

  @Override
  public void connectClients(List<LoadedTable> tables) {
    this.tables = tables;
    SplittableRandom random = new SplittableRandom(workload.seed());
    tables.forEach(table -> addClients(table, random));
    starters.addAll(
        Futures.mapConcurrently(clientConnectors, CONNECT_CONCURRENCY, Supplier::get).join());
  }

  @Override
  public void runClients() throws InterruptedException {
    try {
      starters.forEach(Runnable::run);
      for (Fault fault : workload.faults()) {
        if (!fault.affectsInfrastructure()) {
          faultLoop.scheduleAt(Seconds.toNanos(fault.startS()), () -> injectFault(fault));
        }
      }
      waitForPendingCalls();
    } finally {
      stopClients();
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

  /** Applies {@code fault} to this process's share of the writers or merges that it names. */
  private void injectFault(Fault fault) {
    String kind = fault.target().name().toLowerCase(Locale.ROOT);
    int firstIndex = faultedClients.add(kind, fault.count());
    long remainingCount =
        IntStream.range(firstIndex, firstIndex + fault.count())
            .filter(index -> share.includesClient(kind, index))
            .count();
    for (FaultCandidate candidate : faultCandidates) {
      if (remainingCount > 0
          && candidate.target() == fault.target()
          && candidate.isActive().getAsBoolean()
          && candidate.client().injectFault(fault)) {
        remainingCount--;
      }
    }
  }

  /** Discards the pending calls, and completes the digests of the answered plans. */
  private void stopClients() throws InterruptedException {
    isStopped = true;
    faultLoop.stopLoop();
    for (EventLoop loop : clientLoops) {
      measurements.recordTimerLags(loop.stopLoop());
    }
    for (EventLoop loop : mergeLoops) {
      loop.stopLoop();
    }
    digesters.stopPool();
    workers.shutdownNow();
    tables.forEach(table -> table.history().recordClientsStopped(clock.getNanos()));
    system.stopClients();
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
      if (!assignNextClient(group)) {
        continue;
      }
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
      if (!assignNextClient(group)) {
        continue;
      }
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
      if (!assignNextClient(group)) {
        continue;
      }
      CompletableFuture<TableClient> client = new CompletableFuture<>();
      addConnector(
          context,
          SystemUnderTest.ClientRole.DASHBOARD,
          client,
          () -> job.scheduleScans(dashboardId, client.join(), loop, random));
    }
  }

  /** Returns whether this process runs the next client of {@code group}. */
  private boolean assignNextClient(ClientGroup group) {
    return share.includesClient(group.getKind(), assignedClients.add(group.getKind(), 1));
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
}
