package io.tablelog.verification;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.StepLimits;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** One seeded run: servers, workers and cleaners under faults, and then the final checks. */
final class Simulation {
  private static final List<StepLimits> STEP_LIMITS =
      List.of(StepLimits.DEFAULT, new StepLimits(1, 1, 1, 1, 3), new StepLimits(4, 2, 3, 2, 20));

  final Cluster cluster;
  final SimulationSettings settings;

  /** How often each kind of event occurred, to show that the seeds reach them. */
  final Multiset<String> statistics = TreeMultiset.create();

  private final EventLoop loop;
  private final FaultInjector faults;

  /** A small jitter makes direct writers contend, and so use the inbox. */
  private final Duration triggerJitter;

  /** For each process, the action that starts another with the same role. */
  private final Map<Node, Runnable> starters = new LinkedHashMap<>();

  private final List<Node> busyClients = new ArrayList<>();
  private final Map<String, Sequencer> sequencersByName = new LinkedHashMap<>();
  private final boolean hasGroups;
  private boolean running = true;

  /** With {@code hasGroups}, streams and sequencers run too, so the seed gives other events. */
  Simulation(long seed, boolean hasGroups) {
    this.hasGroups = hasGroups;
    cluster = new Cluster(seed);
    loop = cluster.loop;
    cluster.resetsConnectionsOnCrash = seed % 2 == 0;
    settings = SimulationSettings.drawSettings(loop);
    faults = new FaultInjector(this);
    triggerJitter = Duration.ofMillis(loop.drawElement(List.of(20, 300)));
    cluster.keepsHolds = settings.keepsHolds();
    cluster.leaseTimeout = settings.tick().multipliedBy(5);
    cluster.checkpointObjectCount = loop.drawElement(List.of(6L, 16L, 64L));
    cluster.cacheByteCount = loop.drawElement(List.of(16_000L, 200_000L, 16_000_000L));
    cluster.partByteCount = loop.drawElement(List.of(256, 2048, 1 << 20));
    cluster.maxPendingCount = loop.drawElement(List.of(16, 16_384));
    cluster.serverTaskCost = Duration.ofNanos(loop.drawElement(List.of(0, 0, 100_000)));
    cluster.model.protection.minimumRetention = settings.retention();
  }

  /** Runs to the end, or throws an {@link AssertionError} that names the broken invariant. */
  Simulation runSimulation() {
    loop.traceEvent(settings::toString);
    for (int index = 0; index < settings.serverCount(); index++) {
      startServer("server-" + index);
    }
    if (settings.oldClientRatio() > 0) {
      createOldTable();
    }
    for (int index = 0; index < settings.workerCount(); index++) {
      Worker.Job job = new Worker.Job("writer-" + index);
      startClient(
          job.writerId,
          () -> drawWorkerDecorator(job.writerId),
          client -> new Worker(this, client, job)::runStep);
    }
    for (int index = 0; index < settings.cleanerCount(); index++) {
      startClient("cleaner-" + index, UnaryOperator::identity, client -> () -> runCleanup(client));
    }
    if (hasGroups) {
      startStreams();
    }
    faults.startFaults();
    loop.advanceTime(settings.tick().multipliedBy(settings.tickCount()));
    running = false;
    faults.stopFaults();
    loop.runUntil(
        () -> busyClients.stream().allMatch(Node::isCrashed),
        settings.tick().multipliedBy(25).plusMinutes(5));
    new FinalChecks(this, faults).runChecks();
    if (settings.oldClientRatio() > 0) {
      statistics.add(cluster.model.format.isUpgraded() ? "upgraded tables" : "version 1 tables");
    }
    statistics.add("exports", cluster.model.protection.countExports());
    statistics.add("inbox receipts", cluster.model.countReceipts());
    statistics.add("redactions", cluster.model.erasure.countRedactions());
    statistics.add("versions", (int) cluster.model.getHead().number());
    return this;
  }

  List<Node> listLiveNodes() {
    return starters.keySet().stream().filter(node -> !node.isCrashed()).toList();
  }

  /** Starts a process with the role of {@code crashed}. */
  void replaceProcess(Node crashed) {
    Runnable starter = starters.remove(crashed);
    if (starter != null) {
      starter.run();
    }
  }

  /** Starts a second process for a paused client, as a job scheduler does. Both continue. */
  void duplicateProcess(Node paused) {
    if (busyClients.contains(paused) && starters.size() < (hasGroups ? 22 : 14)) {
      starters.get(paused).run();
    }
  }

  Sequencer drawSequencer() {
    return loop.drawElement(List.copyOf(sequencersByName.values()));
  }

  private void startStreams() {
    for (int index = loop.random.nextInt(3); index >= 0; index--) {
      startClient(
          "sequencer-" + index,
          () -> Sequencer.AdminService::new,
          client -> {
            Sequencer sequencer = new Sequencer(this, client);
            sequencersByName.put(client.node().name, sequencer);
            return sequencer::runStep;
          });
    }
    for (int index = loop.random.nextInt(1, 5); index >= 0; index--) {
      String writerId = "stream-" + index;
      startClient(
          writerId,
          () -> service -> new RestrictedService(cluster, writerId, service),
          client -> new UpsertStream(this, client)::runStep);
    }
  }

  private void startServer(String address) {
    registerNode(cluster.startServer(address).node(), () -> startServer(address));
  }

  private void createOldTable() {
    Cluster.Client creator = cluster.startOldClient("creator", false);
    loop.awaitResult(creator.catalog().createTable(Cluster.TABLE, settings.createDefinition()));
    creator.node().crashNode();
  }

  private UnaryOperator<TableService> drawWorkerDecorator(String principal) {
    boolean isOld = loop.drawChance(settings.oldClientRatio());
    return service ->
        new RestrictedService(
            cluster, principal, isOld ? new OldClientService(cluster, service) : service);
  }

  private void startClient(
      String name,
      Supplier<UnaryOperator<TableService>> decorators,
      Function<Cluster.Client, Supplier<CompletableFuture<Void>>> role) {
    boolean usesServers = !loop.drawChance(settings.directRatio());
    Cluster.Client client = cluster.startClient(name, usesServers, decorators.get());
    Node node = client.node();
    Supplier<CompletableFuture<Void>> step = role.apply(client);
    registerNode(node, () -> startClient(name, decorators, role));
    busyClients.add(node);
    Futures.observeOutcome(
        Futures.repeatStep(() -> waitForTick(node).thenCompose(unused -> runStep(step))),
        unused -> busyClients.remove(node),
        failure -> loop.reportViolation("the simulation failed", failure));
  }

  private CompletableFuture<Boolean> runStep(Supplier<CompletableFuture<Void>> step) {
    if (!running) {
      return CompletableFuture.completedFuture(false);
    }
    return Futures.callOperation(step)
        .handle(
            (unused, failure) -> {
              if (failure != null) {
                statistics.add(Futures.unwrapFailure(failure).getClass().getSimpleName());
                Failures.checkExpected(loop, failure);
              }
              return true;
            });
  }

  private CompletableFuture<Void> runCleanup(Cluster.Client client) {
    CleanupOptions options =
        settings
            .createCleanupOptions()
            .withFullSweep(loop.drawChance(0.1))
            .withErasesNow(loop.drawChance(settings.erasureRatio()));
    if (loop.drawChance(0.4)) {
      return CompletableFuture.completedFuture(null);
    }
    return client
        .node()
        .completeAfter(loop.drawDuration(Duration.ofSeconds(1)))
        .thenCompose(unused -> client.runCleanup(options, loop.drawElement(STEP_LIMITS)))
        .thenAccept(
            result -> {
              statistics.add("deleted objects", (int) result.countDeletedObjects());
              statistics.add("expired leases", (int) result.expiredLeaseCount());
            });
  }

  private CompletableFuture<Void> waitForTick(Node node) {
    long tickNanos = settings.tick().toNanos();
    return node.completeAfter(
        loop.drawDuration(triggerJitter).plusNanos(tickNanos - loop.getNanoTime() % tickNanos));
  }

  private void registerNode(Node node, Runnable starter) {
    node.stepListener = faults::handleStep;
    starters.put(node, starter);
  }
}
