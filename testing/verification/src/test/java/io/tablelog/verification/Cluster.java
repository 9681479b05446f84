package io.tablelog.verification;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.SimulatedCatalogs;
import io.tablelog.core.admission.AdmissionControl;
import io.tablelog.core.cleanup.Cleaner;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.cleanup.StepLimits;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.routing.RoutingSettings;
import io.tablelog.core.routing.ServerRouter;
import io.tablelog.core.service.TableService;
import io.tablelog.core.verify.Verification;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The storage, the servers and the clients of one table, and the model that checks them. */
final class Cluster {
  static final String TABLE = "t";

  record Server(Node node, EnginePool engines, AdmissionControl admission, long startNanos) {}

  /**
   * A client process.
   *
   * @param engines its own engines
   * @param service where its requests go: to the servers, or to {@code engines}
   */
  record Client(Node node, EnginePool engines, TableService service, AsyncCatalog catalog) {
    TableEngine getEngine() {
      return engines.getEngine(TABLE);
    }

    CompletableFuture<CleanupResult> runCleanup(CleanupOptions options) {
      return runCleanup(options, StepLimits.DEFAULT);
    }

    CompletableFuture<CleanupResult> runCleanup(CleanupOptions options, StepLimits stepLimits) {
      return Cleaner.runPass(getEngine(), service, TABLE, node, options, stepLimits);
    }
  }

  final EventLoop loop;
  final SimulatedStorage storage;
  final ReferenceModel model;
  final Map<String, Server> servers = new TreeMap<>();
  Supplier<Delivery> networkPolicy = () -> Delivery.NORMAL;

  /** The leases that clients have opened through a {@link RestrictedService}. */
  final Map<Long, String> principalsByLeaseId = new LinkedHashMap<>();

  final Map<Long, Long> requestIdsByLeaseId = new LinkedHashMap<>();

  /** Whether all commits go to committers that know every hold. */
  boolean keepsHolds;

  // These settings apply to the processes that start later.
  Duration leaseTimeout = Duration.ofMinutes(10);
  long checkpointObjectCount = 16;
  long cacheByteCount = 16 << 20;
  int partByteCount = 2048;
  int maxPendingCount = 16_384;
  Duration serverTaskCost = Duration.ZERO;

  /** Otherwise a crash leaves its pending calls without an answer, as a power loss does. */
  boolean resetsConnectionsOnCrash;

  Cluster(long seed) {
    loop = new EventLoop(seed);
    storage = new SimulatedStorage(loop);
    model = new ReferenceModel(loop, storage);
  }

  /** Starts a server with empty caches, which replaces any earlier one at {@code address}. */
  Server startServer(String address) {
    Node node = new Node(loop, address);
    node.processor.taskCost = serverTaskCost;
    AdmissionControl admission = new AdmissionControl(node, maxPendingCount, 64 << 20);
    Server server = new Server(node, createEngines(node, address), admission, loop.getNanoTime());
    servers.put(address, server);
    return server;
  }

  /** Starts a client with empty caches. It commits directly if no server is in use or reachable. */
  Client startClient(String name, boolean usesServers) {
    return startClient(name, usesServers, UnaryOperator.identity());
  }

  Client startClient(String name, boolean usesServers, UnaryOperator<TableService> decorator) {
    Node node = new Node(loop, name);
    EnginePool engines = createEngines(node, "");
    Map<String, SimulatedConnection> connections = new TreeMap<>();
    if (usesServers) {
      for (String address : servers.keySet()) {
        connections.put(address, new SimulatedConnection(this, node, address, decorator));
      }
    }
    TableService direct = decorator.apply(engines);
    ServerRouter router = new ServerRouter(node, connections, direct, RoutingSettings.DEFAULT);
    AsyncCatalog catalog =
        SimulatedCatalogs.createCatalog(
            node,
            new StorageClient(storage, node),
            router,
            name,
            leaseTimeout,
            new PartCache(cacheByteCount, partByteCount));
    TableService service =
        connections.isEmpty()
            ? direct
            : router.createService(node, SimulatedCatalogs.REQUEST_TIMEOUT, () -> "no answer");
    return new Client(node, engines, service, catalog);
  }

  /** Starts a client that declares only format version 1. */
  Client startOldClient(String name, boolean usesServers) {
    return startClient(name, usesServers, service -> new OldClientService(this, service));
  }

  /** Verifies from {@code client}. An imported file is stored under its path without the root. */
  CompletableFuture<Verification> verifyTable(Client client) {
    return client.getEngine().verifyTable(path -> storage.objects.headObject(path.substring(1)));
  }

  private EnginePool createEngines(Node node, String address) {
    EngineSettings settings =
        EngineSettings.createDefault()
            .withServerAddress(address)
            .withCacheByteCount(cacheByteCount)
            .withCheckpointInterval(checkpointObjectCount, Long.MAX_VALUE);
    return new EnginePool(new StorageClient(storage, node), node, settings, partByteCount);
  }
}
