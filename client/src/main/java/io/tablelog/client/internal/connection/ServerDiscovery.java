package io.tablelog.client.internal.connection;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.internal.connection.StoreIdentity.ListedServerGuard;
import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.catalog.CatalogState;
import io.tablelog.core.routing.ServerConnection;
import io.tablelog.core.routing.ServerRouter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the servers that the warehouse lists to a client's configured ones. The list is a hint, so a
 * server is used only after it has accepted a ping with this client's warehouse and token. An idle
 * client reads nothing. Thread-safe.
 */
public final class ServerDiscovery {
  private static final Logger LOG = LoggerFactory.getLogger(ServerDiscovery.class);
  private static final Duration READ_INTERVAL = Duration.ofSeconds(30);
  private static final Duration PING_TIMEOUT = READ_INTERVAL.dividedBy(3);
  private static final Duration MIN_OUTAGE_READ_INTERVAL = Duration.ofSeconds(1);
  private static final Duration OUTAGE_CHECK_INTERVAL = Duration.ofMillis(250);

  /** How long the first requests wait for a listed server before they use storage directly. */
  private static final Duration FIRST_SERVER_TIMEOUT = Duration.ofSeconds(2);

  /** How long they then wait for the other servers, one of which may be the table's committer. */
  private static final Duration OTHER_SERVERS_TIMEOUT = Duration.ofMillis(100);

  private final AsyncCatalog catalog;
  private final CatalogLog log;
  private final ServerRouter router;
  private final Function<String, ListedServerGuard> connectServer;
  private final Scheduler scheduler;
  private final Duration requestTimeout;
  private final Set<String> configuredAddresses;

  /** Whether only listed servers can check the token, so that requests must not bypass them. */
  private final boolean requiresListedServer;

  private final Set<String> pingedAddresses = ConcurrentHashMap.newKeySet();
  private final Set<String> denyingAddresses = ConcurrentHashMap.newKeySet();
  private @Nullable CompletableFuture<Void> lastSearch;
  private long lastSearchNanos;
  private long outageReadIntervalNanos = MIN_OUTAGE_READ_INTERVAL.toNanos();
  private long lastReadNanos;
  private long lastRequestNanos;
  private boolean isReading;
  private boolean isCheckScheduled;
  private boolean isClosed;

  public ServerDiscovery(
      AsyncCatalog catalog,
      ServerRouter router,
      Function<String, ListedServerGuard> connectServer,
      Scheduler scheduler,
      Duration requestTimeout,
      boolean hasToken) {
    this.catalog = catalog;
    this.log = catalog.getCatalogLog();
    this.router = router;
    this.connectServer = connectServer;
    this.scheduler = scheduler;
    this.requestTimeout = requestTimeout;
    this.configuredAddresses = router.getAddresses();
    this.requiresListedServer = hasToken && configuredAddresses.isEmpty();
  }

  /** Completes when a request may be routed. Fails only if the request requires a listed server. */
  public synchronized CompletableFuture<Void> prepareRequest() {
    lastRequestNanos = scheduler.getNanoTime();
    if (lastSearch == null || (requiresListedServer && isOutdated(lastSearch))) {
      lastReadNanos = lastRequestNanos;
      lastSearchNanos = lastRequestNanos;
      lastSearch =
          requiresListedServer
              ? DirectModeGuard.readRequiredAddresses(catalog).thenCompose(this::applyAddresses)
              : configuredAddresses.isEmpty() ? findFirstServers() : completedFuture(null);
    }
    CompletableFuture<Void> search = lastSearch;
    readIfOlderThan(READ_INTERVAL.toNanos());
    scheduleOutageCheck();
    return search;
  }

  public synchronized void close() {
    isClosed = true;
  }

  /** Without a server, a request may use storage directly only after a recent, successful read. */
  private boolean isOutdated(CompletableFuture<Void> search) {
    return search.isCompletedExceptionally()
        || (search.isDone()
            && lastRequestNanos - lastSearchNanos >= READ_INTERVAL.toNanos()
            && router.getAddresses().isEmpty());
  }

  private CompletableFuture<Void> findFirstServers() {
    CatalogState known = log.getKnownState();
    CompletableFuture<Void> search =
        (known.hasCatalog() ? completedFuture(known) : log.readState())
            .thenCompose(state -> applyAddresses(state.getServerAddresses()))
            .exceptionally(
                failure -> {
                  logReadFailure(failure);
                  return null;
                });
    return limitWait(search);
  }

  private CompletableFuture<Void> limitWait(CompletableFuture<Void> search) {
    Scheduler.Cancellable timer =
        scheduler.scheduleTask(FIRST_SERVER_TIMEOUT, () -> search.complete(null));
    return search.thenRun(timer::cancelTask);
  }

  private static void logReadFailure(Throwable failure) {
    LOG.debug("Cannot read the warehouse's list of servers", failure);
  }

  private synchronized void scheduleOutageCheck() {
    if (!isCheckScheduled && !router.getAddresses().isEmpty()) {
      isCheckScheduled = true;
      scheduler.scheduleTask(OUTAGE_CHECK_INTERVAL, this::checkOutage);
    }
  }

  /** Runs while a request may be waiting. The reads of a long outage become less frequent. */
  private synchronized void checkOutage() {
    isCheckScheduled = false;
    if (isClosed
        || Duration.ofNanos(scheduler.getNanoTime() - lastRequestNanos).compareTo(requestTimeout)
            > 0) {
      return;
    }
    if (router.hasReachableServer()) {
      outageReadIntervalNanos = MIN_OUTAGE_READ_INTERVAL.toNanos();
    } else {
      readIfOlderThan(outageReadIntervalNanos);
    }
    scheduleOutageCheck();
  }

  private void readIfOlderThan(long ageNanos) {
    if (isClosed || isReading || scheduler.getNanoTime() - lastReadNanos < ageNanos) {
      return;
    }
    isReading = true;
    outageReadIntervalNanos = Math.min(outageReadIntervalNanos * 5 / 4, READ_INTERVAL.toNanos());
    Futures.observeOutcome(
        log.readState().whenComplete((state, failure) -> finishRead()),
        state -> {
          var unused = applyAddresses(state.getServerAddresses());
        },
        ServerDiscovery::logReadFailure);
  }

  private synchronized void finishRead() {
    isReading = false;
    lastReadNanos = scheduler.getNanoTime();
  }

  private CompletableFuture<Void> applyAddresses(List<String> listed) {
    Set<String> current = router.getAddresses();
    List<CompletableFuture<Boolean>> pings =
        listed.stream()
            .filter(address -> !current.contains(address))
            .map(this::tryAddServer)
            .toList();
    CompletableFuture<Void> finished = new CompletableFuture<>();
    Runnable finishSearch = () -> finished.complete(null);
    for (CompletableFuture<Boolean> ping : pings) {
      var unused =
          ping.thenAccept(
              isAdded -> {
                if (isAdded) {
                  scheduler.scheduleTask(OTHER_SERVERS_TIMEOUT, finishSearch);
                }
              });
    }
    var unused =
        CompletableFuture.allOf(pings.toArray(CompletableFuture<?>[]::new)).thenRun(finishSearch);
    // Replacements come first, because a router without servers uses storage at once.
    return limitWait(finished)
        .thenRun(() -> addRequiredServers(listed))
        .thenRun(
            () ->
                current.stream()
                    .filter(
                        address ->
                            !listed.contains(address) && !configuredAddresses.contains(address))
                    .forEach(router::removeServerIfUnreachable))
        .thenRun(
            () -> denyingAddresses.forEach(address -> recheckServer(address, !listed.isEmpty())));
  }

  /**
   * Removes a server that denies a ping, as one of another warehouse does. The last reachable
   * server stays while any is listed, because a client with a revoked token would otherwise commit
   * directly.
   */
  private void recheckServer(String address, boolean hasListedServers) {
    denyingAddresses.remove(address);
    Futures.observeOutcome(
        Futures.callOperation(() -> connectServer.apply(address).verifyServer(PING_TIMEOUT)),
        isProven -> {},
        failure -> {
          if (isDenial(failure)) {
            scheduler.execute(
                hasListedServers
                    ? () -> router.removeServerIfAnotherIsReachable(address)
                    : () -> router.removeServer(address));
          }
        });
  }

  /** If no server has accepted the token, requests wait for one or report its denial. */
  private void addRequiredServers(List<String> listed) {
    if (requiresListedServer && Collections.disjoint(listed, router.getAddresses())) {
      for (String address : listed) {
        router.addServer(address, new ListedConnection(address, connectServer.apply(address)));
      }
      scheduleOutageCheck();
    }
  }

  private static boolean isDenial(Throwable failure) {
    return failure instanceof ServiceException known
        && known.getCode() == ServiceException.Code.PERMISSION_DENIED;
  }

  private synchronized void recordDenial(String address) {
    denyingAddresses.add(address);
    readIfOlderThan(MIN_OUTAGE_READ_INTERVAL.toNanos());
  }

  /** Reports denials, since another server may have bound the address after the first ping. */
  private final class ListedConnection implements ServerConnection {
    private final String address;
    private final ServerConnection connection;

    ListedConnection(String address, ServerConnection connection) {
      this.address = address;
      this.connection = connection;
    }

    @Override
    public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
      return observeDenial(connection.sendRequest(request, context));
    }

    @Override
    public CompletableFuture<Optional<Duration>> pingServer(Duration timeout) {
      return observeDenial(connection.pingServer(timeout));
    }

    private <R> CompletableFuture<R> observeDenial(CompletableFuture<R> call) {
      Futures.observeOutcome(
          call,
          response -> {},
          failure -> {
            if (isDenial(failure)) {
              scheduler.execute(() -> recordDenial(address));
            }
          });
      return call;
    }
  }

  private CompletableFuture<Boolean> tryAddServer(String address) {
    if (!pingedAddresses.add(address)) {
      return completedFuture(false);
    }
    return Futures.callOperation(
            () -> {
              ListedServerGuard connection = connectServer.apply(address);
              return connection
                  .verifyServer(PING_TIMEOUT)
                  .thenRunAsync(
                      () -> {
                        router.addServer(address, new ListedConnection(address, connection));
                        scheduleOutageCheck();
                      },
                      scheduler);
            })
        .handle(
            (unused, failure) -> {
              pingedAddresses.remove(address);
              if (failure != null) {
                LOG.debug("The listed server {} does not accept this client", address, failure);
              }
              return failure == null;
            });
  }
}
