package io.tablelog.server;

import com.google.common.collect.Collections2;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import io.tablelog.core.catalog.CatalogService;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.engine.TableAccess;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.iceberg.IcebergCatalog;
import io.tablelog.iceberg.write.IcebergAppender;
import io.tablelog.maintenance.WorkerSupervisor;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.protocol.GrpcConnection;
import io.tablelog.protocol.Wire;
import io.tablelog.server.access.AccessPolicy;
import io.tablelog.server.access.PrincipalResolver;
import io.tablelog.server.access.StoredPrincipals;
import io.tablelog.server.access.TokenFile;
import io.tablelog.server.http.HttpListener;
import io.tablelog.server.iceberg.IcebergEndpoint;
import io.tablelog.server.maintenance.ActivityPublisher;
import io.tablelog.server.maintenance.CleanupSchedule;
import io.tablelog.server.maintenance.CleanupScheduler;
import io.tablelog.server.maintenance.IndexPreloader;
import io.tablelog.server.maintenance.MemberRetentions;
import io.tablelog.server.maintenance.PeriodicTask;
import io.tablelog.server.maintenance.Standby;
import io.tablelog.server.maintenance.WorkerMetrics;
import io.tablelog.server.metrics.ServerMetrics;
import io.tablelog.server.request.Readiness;
import io.tablelog.server.request.RecordCommitter;
import io.tablelog.server.request.RequestGate;
import io.tablelog.server.request.ResourceCheck;
import io.tablelog.server.rpc.RpcListener;
import io.tablelog.server.rpc.StoreProofWriter;
import io.tablelog.server.sequencing.BatchForwarder;
import io.tablelog.server.sequencing.ChildSequencer;
import io.tablelog.server.sequencing.RemoteSequencer;
import io.tablelog.server.sequencing.SequencerEndpoint;
import io.tablelog.server.status.StatusEndpoint;
import io.tablelog.server.status.WritersEndpoint;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running server. It holds nothing that the store lacks, so killing it costs only time. */
public final class TableServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(TableServer.class);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration TOKEN_RELOAD_INTERVAL = Duration.ofSeconds(2);

  private static final Duration CREDENTIALS_INTERVAL = Duration.ofSeconds(10);
  private static final Duration REGISTRATION_INTERVAL = Duration.ofSeconds(10);
  private static final Duration REGISTRATION_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration READINESS_INTERVAL = Duration.ofMillis(500);

  private final Scheduler scheduler = SystemScheduler.getInstance();
  private final ServerMetrics metrics = new ServerMetrics(scheduler);
  private final ServerSettings settings;
  private final Deque<Runnable> closeSteps;

  /** The idempotent {@link #closeSteps} that precede the drain. */
  private final Deque<Runnable> stopChildSteps = new ArrayDeque<>();

  private final int port;
  private final String address;
  private final EnginePool pool;
  private final Membership membership;
  private final Readiness readiness;
  private final HttpListener http;

  private TableServer(ServerSettings settings, Deque<Runnable> closeSteps) throws IOException {
    this.settings = settings;
    this.closeSteps = closeSteps;
    Optional<TokenFile> tokenFile = settings.tokenFile().map(TokenFile::new);
    ObjectStore store =
        settings
            .objectStore()
            .orElseGet(() -> ObjectStores.openStore(settings.warehouse(), settings.environment()));
    if (settings.objectStore().isEmpty()) {
      closeSteps.push(store::close);
    }
    if (settings.warmsUp()) {
      WarmUp.runWarmUp(store, scheduler);
    }

    Optional<StoredPrincipals> principals =
        tokenFile.map(tokens -> new StoredPrincipals(store, tokens));
    Supplier<AccessPolicy> policy =
        tokenFile
            .map(tokens -> watchTokens(tokens, principals.orElseThrow(), scheduler, closeSteps))
            .orElse(() -> AccessPolicy.OPEN);

    RpcListener rpc =
        new RpcListener(
            new InetSocketAddress(settings.bindAddress(), settings.port()),
            Wire.identifyWarehouse(store),
            settings.tls(),
            policy,
            settings.limits(),
            metrics);
    closeSteps.push(() -> rpc.close(Duration.ZERO));
    port = rpc.getPort();
    address = settings.resolveAddress(port);
    pool =
        new EnginePool(
            store,
            scheduler,
            EngineSettings.createDefault()
                .withServerAddress(address)
                .withLockListener(metrics)
                .withCacheByteCount(settings.cacheByteCount()));
    closeSteps.push(this::awaitCheckpoints);
    readiness = watchReadiness(store, scheduler, closeSteps);
    RequestGate gate =
        new RequestGate(
            new CatalogService(
                principals.isPresent() ? new PrincipalResolver(pool, principals.get()) : pool,
                pool.getCatalogLog(),
                (name, newName) -> policy.get().checkRename(name, newName)),
            new TableAccess(pool),
            new IndexPreloader(pool, scheduler)::recordPlan,
            readiness,
            settings.limits(),
            metrics,
            scheduler);
    http =
        new HttpListener(
            new InetSocketAddress(settings.bindAddress(), settings.httpPort()),
            settings.tls(),
            policy,
            gate);
    closeSteps.push(() -> http.close(DRAIN_TIMEOUT));
    closeSteps.push(() -> rpc.close(DRAIN_TIMEOUT));

    membership = createMembership();
    Map<String, GrpcConnection> peers = membership.getPeers();
    Standby standby = new Standby(pool, scheduler, address, peers);
    closeSteps.push(standby::close);
    closeSteps.push(ActivityPublisher.startPublishing(pool, scheduler, address, metrics)::close);
    http.addDefaultEndpoint(
        "",
        new StatusEndpoint(pool, metrics, readiness, address, getMembers(), peers, startCleanup()));
    http.addEndpoint(WritersEndpoint.PATH, new WritersEndpoint(gate, store, scheduler));
    startIcebergCatalog(peers, gate);
    WorkerProcess children =
        new WorkerProcess(
            settings,
            Collections2.filter(getMembers(), membership::isTrusted),
            this::pingOwnAddress);
    BatchForwarder forwarder =
        new BatchForwarder(
            gate,
            createSequencer(() -> children.createSequencerBuilder(policy.get())),
            metrics,
            scheduler);
    http.startServing();
    rpc.serveBatches(gate.getAdmission(), BatchRequest::getSerializedSize, forwarder::submitBatch);
    rpc.startServing(gate, standby::followTable, new StoreProofWriter(store));
    superviseWorker(() -> children.createBuilder(policy.get()));
  }

  /**
   * Starts a server, and returns when it is ready.
   *
   * @throws IOException if a port cannot be bound
   * @throws IllegalArgumentException if a setting, or a file that it names, is not valid
   */
  public static TableServer startServer(ServerSettings settings) throws IOException {
    Deque<Runnable> closeSteps = new ArrayDeque<>();
    try {
      TableServer server = new TableServer(settings, closeSteps);
      server.readiness.setServing(true);
      if (settings.registersAddress()) {
        server.startRegistration();
      }
      return server;
    } catch (IOException | RuntimeException failure) {
      closeSteps.forEach(Runnable::run);
      throw failure;
    }
  }

  /** Returns the {@code HOST:PORT} that clients list. */
  public String getAddress() {
    return address;
  }

  /** Returns the gRPC port that is bound, which a proxy may hide from clients. */
  public int getPort() {
    return port;
  }

  /** Returns the root of the HTTP listener, without a trailing slash. */
  public URI getHttpUri() {
    HostAndPort endpoint =
        HostAndPort.fromParts(HostAndPort.fromString(address).getHost(), http.getPort());
    return URI.create((settings.tls().isPresent() ? "https://" : "http://") + endpoint);
  }

  /**
   * Stops the children and drains: sends new requests to other servers, finishes the pending ones,
   * and stops.
   */
  @Override
  public synchronized void close() {
    // The children release their leases through this server, if it is the only one.
    while (!stopChildSteps.isEmpty()) {
      stopChildSteps.pop().run();
    }
    readiness.setServing(false);
    while (!closeSteps.isEmpty()) {
      closeSteps.pop().run();
    }
  }

  private Collection<String> getMembers() {
    return membership.getMembers();
  }

  private static Supplier<AccessPolicy> watchTokens(
      TokenFile tokens,
      StoredPrincipals principals,
      Scheduler scheduler,
      Deque<Runnable> closeSteps) {
    principals
        .mergePrincipals()
        .completeOnTimeout(null, READINESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    Runnable reloadTokens =
        () -> {
          tokens.reloadPolicy();
          var unused = principals.mergePrincipals();
        };
    closeSteps.push(
        PeriodicTask.startTask(
                scheduler,
                TOKEN_RELOAD_INTERVAL,
                () -> scheduler.getBackgroundExecutor().execute(reloadTokens))
            ::close);
    return tokens::getPolicy;
  }

  private static Readiness watchReadiness(
      ObjectStore store, Scheduler scheduler, Deque<Runnable> closeSteps) {
    Readiness readiness = new Readiness(store, new ResourceCheck()::findProblem);
    // An outage of storage must not delay the start.
    readiness
        .checkCredentials()
        .completeOnTimeout(null, READINESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    closeSteps.push(
        PeriodicTask.startTask(scheduler, READINESS_INTERVAL, readiness::refreshState)::close);
    closeSteps.push(
        PeriodicTask.startTask(
                scheduler,
                CREDENTIALS_INTERVAL,
                () -> {
                  var unused = readiness.checkCredentials();
                })
            ::close);
    return readiness;
  }

  private void startIcebergCatalog(Map<String, GrpcConnection> peers, RequestGate gate) {
    RecordCommitter committer = new RecordCommitter(pool, peers, settings.peerSecurity().token());
    IcebergCatalog catalog =
        new IcebergCatalog(address, pool, committer, scheduler, settings.environment());
    closeSteps.addLast(catalog::close);
    closeSteps.push(
        PeriodicTask.startTask(scheduler, IcebergCatalog.UPDATE_INTERVAL, catalog::updateExports)
            ::close);
    IcebergAppender appender = new IcebergAppender(pool, committer::sendRequest, scheduler);
    closeSteps.addLast(appender::close);
    IcebergEndpoint endpoint = new IcebergEndpoint(catalog, 2, pool, gate, scheduler);
    endpoint.addRoutes(http, IcebergEndpoint.PATH);
    endpoint.addAppendRoutes(http, appender);
    new IcebergEndpoint(catalog, 3, pool, gate, scheduler)
        .addRoutes(http, IcebergEndpoint.FORMAT_3_PATH);
  }

  private Membership createMembership() {
    if (settings.members().size() > 1
        && settings.tokenFile().isPresent()
        && settings.peerSecurity().token().isEmpty()) {
      LOG.warn(
          "TABLELOG_TOKEN is not set, so other members will not stand by and failover will be slower");
    }
    return new Membership(
        pool.getCatalogLog(),
        address,
        settings.members().isEmpty() ? List.of(address) : settings.members(),
        getPeerSecurity().permitsListedServers(),
        this::connectMember);
  }

  /** Runs once the server is ready, because a client pings a listed server before it uses it. */
  private void startRegistration() {
    String host = HostAndPort.fromString(address).getHost();
    if (InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isAnyLocalAddress()) {
      LOG.warn("Clients cannot discover a server at {}; set --advertised-address", address);
      return;
    }
    // An outage of storage must not prevent the start.
    membership
        .registerAddress()
        .copy()
        .completeOnTimeout(null, REGISTRATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
    closeSteps.push(
        PeriodicTask.startTask(
                scheduler,
                REGISTRATION_INTERVAL,
                () -> {
                  var unused = membership.registerAddress();
                })
            ::close);
  }

  private GrpcConnection connectMember(String member) {
    return new GrpcConnection(
        member, Wire.identifyWarehouse(pool.getStore()), getPeerSecurity(), scheduler);
  }

  private ConnectionSecurity getPeerSecurity() {
    ConnectionSecurity configured = settings.peerSecurity();
    return new ConnectionSecurity(
        configured.token(),
        configured.usesTls().or(() -> Optional.of(settings.tls().isPresent())),
        configured.trustedCertificates());
  }

  private void pingOwnAddress() {
    try (GrpcConnection connection = connectMember(address)) {
      connection.pingServer(PING_TIMEOUT).join();
    }
  }

  /** Returns the source of the cleanup lags. */
  private Supplier<Map<String, Double>> startCleanup() {
    MemberRetentions retentions =
        new MemberRetentions(
            pool.getStore(),
            scheduler,
            address,
            settings.registersAddress()
                ? membership::readMembers
                : () -> CompletableFuture.completedFuture(getMembers()),
            settings.cleanup().flatMap(CleanupSchedule::retention));
    closeSteps.push(retentions::close);
    if (settings.registersAddress() || getMembers().size() > 1) {
      retentions
          .publishRetention()
          .completeOnTimeout(null, READINESS_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)
          .join();
    }
    if (settings.cleanup().isEmpty()) {
      return Map::of;
    }
    CleanupSchedule schedule = settings.cleanup().get();
    CleanupScheduler cleanup =
        new CleanupScheduler(
            pool,
            scheduler,
            address,
            getMembers(),
            schedule,
            retentions,
            metrics,
            settings.environment());
    closeSteps.push(cleanup::close);
    return cleanup::computeLagSeconds;
  }

  private Optional<SequencerEndpoint> createSequencer(Supplier<ProcessBuilder> createBuilder) {
    String warehouse = Wire.identifyWarehouse(pool.getStore());
    SequencerEndpoint sequencer;
    if (settings.sequencerAddress().isPresent()) {
      sequencer =
          new RemoteSequencer(
              settings.sequencerAddress().get(),
              warehouse,
              getPeerSecurity(),
              settings.environment(),
              scheduler);
    } else if (!settings.sequencerCommand().isEmpty()) {
      ChildSequencer child = new ChildSequencer(createBuilder, warehouse, scheduler);
      metrics.addGauge(
          "tablelog_sequencer_starts",
          "The sequencer processes that this server has started.",
          child::getStartCount);
      stopChildSteps.push(child::close);
      sequencer = child;
    } else {
      return Optional.empty();
    }
    closeSteps.push(sequencer::close);
    return Optional.of(sequencer);
  }

  private void superviseWorker(Supplier<ProcessBuilder> createBuilder) {
    if (!settings.workerCommand().isEmpty()) {

      WorkerSupervisor supervisor =
          new WorkerSupervisor(createBuilder, WorkerSupervisor.Timeouts.DEFAULT);
      closeSteps.push(supervisor::close);
      stopChildSteps.push(supervisor::close);
      WorkerMetrics.registerMetrics(supervisor, metrics);
    }
  }

  private void awaitCheckpoints() {
    pool.shutDown()
        .exceptionally(failure -> null)
        .completeOnTimeout(null, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }
}
