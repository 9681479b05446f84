package io.tablelog.client;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.internal.connection.DirectModeGuard;
import io.tablelog.client.internal.connection.FallbackService;
import io.tablelog.client.internal.connection.LocalEngines;
import io.tablelog.client.internal.connection.ServerConnections;
import io.tablelog.client.internal.connection.ServerDiscovery;
import io.tablelog.client.internal.connection.StoreIdentity;
import io.tablelog.client.internal.sequencing.SequencerClient;
import io.tablelog.client.internal.support.ClientSettings;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.routing.RoutingSettings;
import io.tablelog.core.routing.ServerConnection;
import io.tablelog.core.routing.ServerRouter;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Configures a {@link Catalog}. Only the warehouse, or an object store, is required. */
public final class CatalogBuilder {
  /** The value for {@link #setServers} that selects direct mode. */
  public static final String NO_SERVERS = "none";

  private @Nullable String warehouse;
  private @Nullable ObjectStore objectStore;
  private Map<String, String> environment = System.getenv();
  private Optional<List<String>> configuredServers = Optional.empty();
  private @Nullable Scheduler scheduler;
  private @Nullable String owner;
  private Duration leaseTimeout = ClientSettings.DEFAULT_LEASE_TIMEOUT;
  private Duration requestTimeout = ClientSettings.DEFAULT_REQUEST_TIMEOUT;
  private RoutingSettings routing = RoutingSettings.DEFAULT;
  private Optional<Boolean> directFallback = Optional.empty();
  private Optional<String> token = Optional.empty();
  private Optional<Boolean> usesTls = Optional.empty();
  private Optional<Path> trustedCertificates = Optional.empty();

  CatalogBuilder() {}

  /** Sets a directory or {@code s3://bucket/prefix}. */
  @CanIgnoreReturnValue
  public CatalogBuilder setWarehouse(String warehouse) {
    this.warehouse = warehouse;
    return this;
  }

  /** Uses an open store as the warehouse. The catalog does not close it. */
  @CanIgnoreReturnValue
  public CatalogBuilder setObjectStore(ObjectStore objectStore) {
    this.objectStore = objectStore;
    return this;
  }

  /** Replaces the process's environment as the source of S3 settings and of credentials. */
  @CanIgnoreReturnValue
  public CatalogBuilder setEnvironment(Map<String, String> environment) {
    this.environment = Map.copyOf(environment);
    return this;
  }

  /**
   * Sets servers to use besides those that the warehouse lists, as the {@code HOST:PORT} addresses
   * that they advertise. The single value {@code none} selects direct mode. The default is the
   * variable {@code TABLELOG_SERVERS}, except with {@link #setObjectStore} or if {@code
   * TABLELOG_WAREHOUSE} names another warehouse.
   */
  @CanIgnoreReturnValue
  public CatalogBuilder setServers(List<String> servers) {
    this.configuredServers = Optional.of(servers.stream().map(String::strip).distinct().toList());
    return this;
  }

  /** Replaces the source of time, randomness and threads. */
  @CanIgnoreReturnValue
  public CatalogBuilder setScheduler(Scheduler scheduler) {
    this.scheduler = scheduler;
    return this;
  }

  /** Sets the label of this client's leases. The default has the user name and the process id. */
  @CanIgnoreReturnValue
  public CatalogBuilder setOwner(String owner) {
    this.owner = owner;
    return this;
  }

  /** Sets how long this process may be paused before its leases expire. The default is 1 hour. */
  @CanIgnoreReturnValue
  public CatalogBuilder setLeaseTimeout(Duration leaseTimeout) {
    this.leaseTimeout = leaseTimeout;
    return this;
  }

  /** Sets how long one request is retried. The default is 2 minutes. */
  @CanIgnoreReturnValue
  public CatalogBuilder setRequestTimeout(Duration requestTimeout) {
    this.requestTimeout = requestTimeout;
    return this;
  }

  /** Sets how many servers share a table's reads, its committer last. The default is 2. */
  @CanIgnoreReturnValue
  public CatalogBuilder setReadServerCount(int readServerCount) {
    routing =
        new RoutingSettings(readServerCount, routing.silenceTimeout(), routing.fallbackDelay());
    return this;
  }

  /** Sets how long a server may be silent before failover. The default is 200 ms. */
  @CanIgnoreReturnValue
  public CatalogBuilder setSilenceTimeout(Duration silenceTimeout) {
    routing =
        new RoutingSettings(routing.readServerCount(), silenceTimeout, routing.fallbackDelay());
    return this;
  }

  /**
   * Sets whether to use storage directly while no server is reachable. By default, a client without
   * a token does so for all requests. One with a token only renews its leases, because it cannot
   * learn of a revocation.
   */
  @CanIgnoreReturnValue
  public CatalogBuilder setDirectFallback(boolean directFallback) {
    this.directFallback = Optional.of(directFallback);
    return this;
  }

  /** Sets the token for the servers. The default is the variable {@code TABLELOG_TOKEN}. */
  @CanIgnoreReturnValue
  public CatalogBuilder setToken(String token) {
    this.token = Optional.of(token);
    return this;
  }

  /**
   * Turns TLS on or off. The default is the variable {@code TABLELOG_TLS}, or else on when there
   * are trusted certificates or when a token goes to another host.
   */
  @CanIgnoreReturnValue
  public CatalogBuilder setTls(boolean usesTls) {
    this.usesTls = Optional.of(usesTls);
    return this;
  }

  /**
   * Sets a PEM file that replaces the JVM's trust store. The default is the variable {@code
   * TABLELOG_CA_FILE}.
   */
  @CanIgnoreReturnValue
  public CatalogBuilder setTrustedCertificates(Path trustedCertificates) {
    this.trustedCertificates = Optional.of(trustedCertificates);
    return this;
  }

  /** Creates the catalog, without contacting storage or a server. */
  public Catalog build() {
    Scheduler clientScheduler = scheduler == null ? SystemScheduler.getInstance() : scheduler;
    String label =
        owner == null
            ? System.getProperty("user.name") + ", pid " + ProcessHandle.current().pid()
            : owner;
    LeaseHolder holder = LeaseHolders.describeToken(findToken()).setHost(readHostName()).build();
    ClientSettings settings = new ClientSettings(label, holder, leaseTimeout, requestTimeout);
    List<String> addresses = configuredServers.orElseGet(this::readServersVariable);
    boolean discoversServers = !addresses.equals(List.of(NO_SERVERS));
    List<String> servers = discoversServers ? addresses : List.of();
    ConnectionSecurity security = getSecurity();
    ObjectStore store = openStore();
    boolean ownsStore = objectStore == null;
    LocalEngines engines = new LocalEngines(store, clientScheduler, !servers.isEmpty());
    FallbackService fallback =
        new FallbackService(
            engines,
            holder.getTokenFingerprint(),
            /* onlyRenewsLeases= */ directFallback.isEmpty() && findToken().isPresent());
    ServerConnections connections = new ServerConnections(store, security, clientScheduler);
    StoreIdentity identity = new StoreIdentity(new HedgingObjectStore(store, clientScheduler));
    Function<String, ServerConnection> connectServer =
        address ->
            fallback.observeConnection(
                identity.guardConnection(connections.getTableConnection(address)));
    ServerRouter router =
        new ServerRouter(
            clientScheduler,
            Maps.toMap(servers, connectServer::apply),
            engines,
            directFallback.orElse(true) ? fallback : null,
            routing);
    AsyncCatalog catalog = new AsyncCatalog(clientScheduler, store, router, settings);
    ServerDiscovery discovery =
        new ServerDiscovery(
            catalog,
            router,
            address ->
                identity.guardListedConnection(
                    connectServer.apply(address),
                    connections.getTableConnection(address)::requestStoreProof),
            clientScheduler,
            requestTimeout,
            security.token().isPresent());
    if (discoversServers && security.permitsListedServers()) {
      router.setDiscovery(discovery::prepareRequest);
    } else if (discoversServers && servers.isEmpty()) {
      router.setDiscovery(new DirectModeGuard(catalog, clientScheduler)::prepareRequest);
    }
    return new Catalog(
        catalog,
        engines,
        environment,
        new SequencerClient(router, connections::getBatchConnection, requestTimeout),
        () -> {
          discovery.close();
          connections.close();
          if (ownsStore) {
            store.close();
          }
        });
  }

  private ObjectStore openStore() {
    if (objectStore != null) {
      return objectStore;
    }
    if (warehouse == null) {
      throw new IllegalArgumentException("A catalog needs a warehouse or an object store");
    }
    return ObjectStores.openStore(warehouse, environment);
  }

  /** Avoids {@code InetAddress.getLocalHost}, whose DNS lookup can block for seconds. */
  private String readHostName() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/hostname")).strip();
    } catch (IOException notLinux) {
      return findVariable("HOSTNAME").orElse("");
    }
  }

  private List<String> readServersVariable() {
    CharMatcher slash = CharMatcher.is('/');
    if (warehouse == null
        || objectStore != null
        || !slash
            .trimTrailingFrom(findVariable("TABLELOG_WAREHOUSE").orElse(warehouse))
            .equals(slash.trimTrailingFrom(warehouse))) {
      return List.of();
    }
    return Splitter.on(',')
        .trimResults()
        .omitEmptyStrings()
        .splitToList(findVariable("TABLELOG_SERVERS").orElse(""))
        .stream()
        .distinct()
        .toList();
  }

  private Optional<String> findToken() {
    return token.or(() -> findVariable("TABLELOG_TOKEN"));
  }

  private ConnectionSecurity getSecurity() {
    return new ConnectionSecurity(
        findToken(),
        usesTls.or(() -> findVariable("TABLELOG_TLS").map(CatalogBuilder::parseTlsVariable)),
        trustedCertificates.or(() -> findVariable("TABLELOG_CA_FILE").map(Path::of)));
  }

  private static boolean parseTlsVariable(String value) {
    checkArgument(
        value.equals("true") || value.equals("false"),
        "TABLELOG_TLS=%s must be true or false",
        value);
    return value.equals("true");
  }

  private Optional<String> findVariable(String name) {
    return Optional.ofNullable(environment.get(name)).filter(value -> !value.isEmpty());
  }
}
