package io.tablelog.core.routing;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.LockRequest;
import io.tablelog.core.routing.RoutedCall.CallSettings;
import io.tablelog.core.routing.ServerMonitor.Health;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Routes one client's requests over its servers, of which it has none in direct mode. There is no
 * election: a client that hears nothing sends the same request to the next server. Thread-safe.
 */
public final class ServerRouter {
  private static final int MAX_ROUTE_COUNT = 30_000;
  private static final int PRECONNECTED_SERVER_COUNT = 2;
  private static final Duration COMMITTER_READ_PERIOD = Duration.ofSeconds(1);

  /** A waiting read holds about 1 KiB, so a client's take at most an eighth of the heap. */
  private static final int MAX_WAITING_READ_COUNT =
      Ints.saturatedCast(Runtime.getRuntime().maxMemory() / (8 << 10));

  /** A route without a {@code readServerIndex} carries the table's commits. */
  private record RouteKey(String table, OptionalInt readServerIndex) {}

  private final Scheduler scheduler;
  private final Duration silenceTimeout;
  private final @Nullable TableService serverlessService;
  private final @Nullable TableService directService;
  private final Duration fallbackDelay;
  private final int readServerCount;
  private final AtomicLong nextReadServerIndex;
  private final AtomicInteger waitingReadCapacity = new AtomicInteger(MAX_WAITING_READ_COUNT);
  private final LoadingCache<RouteKey, Route> routes =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_ROUTE_COUNT)
          .build(CacheLoader.from(this::createRoute));
  private volatile ImmutableSortedMap<String, ServerMonitor> members;
  private volatile Supplier<CompletableFuture<Void>> prepareRequest =
      () -> CompletableFuture.completedFuture(null);

  /**
   * Creates a router.
   *
   * @param connections by address, spelled as in the servers' own member lists
   * @param directService used while no server is reachable; null to wait for one instead
   */
  public ServerRouter(
      Scheduler scheduler,
      Map<String, ? extends ServerConnection> connections,
      @Nullable TableService directService,
      RoutingSettings settings) {
    this(scheduler, connections, directService, directService, settings);
  }

  /** Like the other form, but uses {@code serverlessService} while it has no server at all. */
  public ServerRouter(
      Scheduler scheduler,
      Map<String, ? extends ServerConnection> connections,
      @Nullable TableService serverlessService,
      @Nullable TableService directService,
      RoutingSettings settings) {
    checkArgument(
        !connections.isEmpty() || serverlessService != null,
        "connections must not be empty without a directService");
    this.serverlessService = serverlessService;
    this.scheduler = scheduler;
    this.directService = directService;
    this.fallbackDelay = settings.fallbackDelay();
    this.readServerCount = settings.readServerCount();
    this.silenceTimeout = settings.silenceTimeout();
    this.nextReadServerIndex = new AtomicLong(scheduler.nextRandomLong());
    this.members =
        ImmutableSortedMap.copyOf(
            Maps.toMap(
                connections.keySet(),
                address ->
                    new ServerMonitor(
                        address,
                        requireNonNull(connections.get(address)),
                        scheduler,
                        settings.silenceTimeout())));
  }

  /**
   * Makes each request wait for a future of {@code prepareRequest}, which may add servers or fail
   * the request.
   */
  public void setDiscovery(Supplier<CompletableFuture<Void>> prepareRequest) {
    this.prepareRequest = prepareRequest;
  }

  /** Returns the addresses of the present servers. */
  public Set<String> getAddresses() {
    return members.keySet();
  }

  public boolean hasReachableServer() {
    return members.values().stream().anyMatch(ServerMonitor::isReachable);
  }

  /** Keeps the discovery running for a request that goes to the servers without this router. */
  public void recordUnroutedRequest() {
    var unused = prepareRequest.get();
  }

  /** Pings the servers after such a request has failed, so that the discovery sees an outage. */
  public void probeServers() {
    members.values().forEach(ServerMonitor::probeIfDue);
  }

  /** Returns whether a reservation has delayed a commit to {@code table} after a time. */
  public boolean hasReservationDelaySince(String table, long sinceNanos) {
    Route route = routes.getIfPresent(new RouteKey(table, OptionalInt.empty()));
    return route != null && route.hasReservationDelaySince(sinceNanos);
  }

  /** Adds a server that has just answered, also for the requests that are waiting. Idempotent. */
  public synchronized void addServer(String address, ServerConnection connection) {
    if (!members.containsKey(address)) {
      ServerMonitor server = new ServerMonitor(address, connection, scheduler, silenceTimeout);
      if (!routes.asMap().isEmpty()) {
        server.markNew();
      }
      setMembers(
          ImmutableSortedMap.<String, ServerMonitor>naturalOrder()
              .putAll(members)
              .put(address, server)
              .buildOrThrow());
    }
  }

  public synchronized void removeServerIfUnreachable(String address) {
    ServerMonitor server = members.get(address);
    if (server != null && server.getHealth() == Health.UNREACHABLE) {
      removeServer(address);
    }
  }

  public synchronized void removeServerIfAnotherIsReachable(String address) {
    if (members.values().stream()
        .anyMatch(other -> other.isReachable() && !other.getAddress().equals(address))) {
      removeServer(address);
    }
  }

  public synchronized void removeServer(String address) {
    setMembers(ImmutableSortedMap.copyOf(Maps.filterKeys(members, key -> !key.equals(address))));
  }

  private void setMembers(ImmutableSortedMap<String, ServerMonitor> next) {
    ImmutableSortedMap<String, ServerMonitor> previous = members;
    members = next;
    routes.asMap().forEach((key, route) -> route.setRanks(rankMembers(key.table())));
    previous.values().forEach(ServerMonitor::notifyWatchers);
  }

  /** Returns a router that sends every request to {@code directService}. */
  public static ServerRouter createDirect(Scheduler scheduler, TableService directService) {
    return new ServerRouter(scheduler, Map.of(), directService, RoutingSettings.DEFAULT);
  }

  /**
   * Returns a service for one table handle, whose callers see no redirect and no retry-after. Its
   * reads stay on one server: another could be behind the version that the handle has seen, and
   * would have to read storage first.
   *
   * @param handleScheduler times the handle's deadlines and retries
   * @param timeout applies to each request whose context has none
   * @param describeDelay explains a timeout before which no attempt has failed
   */
  public TableService createService(
      Scheduler handleScheduler, Duration timeout, Supplier<String> describeDelay) {
    CallSettings settings =
        new CallSettings(
            handleScheduler,
            timeout,
            fallbackDelay,
            serverlessService,
            directService,
            describeDelay);
    long handleNumber = nextReadServerIndex.getAndIncrement();
    return new TableService() {
      private volatile long committerReadEndNanos = scheduler.getNanoTime();

      @Override
      public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
        CompletableFuture<Void> prepared = prepareRequest.get();
        return prepared.isDone() && !prepared.isCompletedExceptionally()
            ? routeRequest(request, context)
            : prepared.thenCompose(unused -> routeRequest(request, context));
      }

      private <R> CompletableFuture<R> routeRequest(
          TableRequest<R> request, RequestContext context) {
        RouteKey commitKey = new RouteKey(request.getTable(), OptionalInt.empty());
        if (request instanceof TableRequest.Commit commit) {
          if (readsHeadNext(commit.message())) {
            committerReadEndNanos = scheduler.getNanoTime() + COMMITTER_READ_PERIOD.toNanos();
          }
          return new RoutedCall<>(
                  settings, getRoute(commitKey), request, scheduler.getCommitCallbackExecutor())
              .startCall(context);
        }
        int index =
            committerReadEndNanos - scheduler.getNanoTime() > 0
                ? getRoute(commitKey).getReadIndexOfCommitter()
                : Math.floorMod(
                    handleNumber, Ints.constrainToRange(members.size(), 1, readServerCount));
        Route route = getRoute(new RouteKey(request.getTable(), OptionalInt.of(index)));
        warmPreferredServer(route, request);
        return new RoutedCall<>(settings, route, request, scheduler.getReadCallbackExecutor())
            .startCall(context);
      }
    };
  }

  /** Returns, by address, a service for reads that uses no other server and no fallback. */
  public Map<String, TableService> createMemberServices(
      Duration timeout, Supplier<String> describeDelay) {
    CallSettings settings =
        new CallSettings(scheduler, timeout, fallbackDelay, null, null, describeDelay);
    return Maps.transformValues(
        members,
        member ->
            new TableService() {
              @Override
              public <R> CompletableFuture<R> sendRequest(
                  TableRequest<R> request, RequestContext context) {
                Route route =
                    Route.createForReads(List.of(member), 0, new RequestWindow(scheduler, null));
                return new RoutedCall<>(
                        settings, route, request, scheduler.getReadCallbackExecutor())
                    .startCall(context);
              }
            });
  }

  /**
   * Writers wait while a sequencer, or a job with a lock, reads the newest version. Only the
   * committer has that without a storage request.
   */
  private static boolean readsHeadNext(CommitRequest request) {
    return request.getLock().getAction() == LockRequest.Action.EXCLUDE
        || request.getLock().getReadVersion() != 0
        || (request.getRecord().getEntry().getMembersCount() > 0
            && request.getReadPredicatesCount() > 0);
  }

  /** A route is created under the lock, so that it misses no change of the members. */
  private Route getRoute(RouteKey key) {
    Route route = routes.getIfPresent(key);
    if (route != null) {
      return route;
    }
    synchronized (this) {
      return routes.getUnchecked(key);
    }
  }

  private List<ServerMonitor> rankMembers(String table) {
    return ServerRanking.rankServers(table, members.keySet()).stream()
        .map(address -> requireNonNull(members.get(address)))
        .toList();
  }

  private Route createRoute(RouteKey key) {
    List<ServerMonitor> ranks = rankMembers(key.table());
    ranks.stream()
        .limit(PRECONNECTED_SERVER_COUNT)
        .forEach(server -> scheduler.execute(server::openConnection));
    return key.readServerIndex().isEmpty()
        ? Route.createForCommits(ranks, scheduler)
        : Route.createForReads(
            ranks,
            key.readServerIndex().getAsInt(),
            new RequestWindow(scheduler, waitingReadCapacity));
  }

  /** Copies a read to a recovering server, which loads the table while a warm one still answers. */
  private static void warmPreferredServer(Route route, TableRequest<?> read) {
    ServerMonitor preferred = Iterables.getFirst(route.getServers(), null);
    if (preferred != null
        && preferred.getHealth() == Health.RECOVERING
        && route.getServers().stream().anyMatch(server -> server.getHealth() == Health.HEALTHY)
        && preferred.tryAcquireRetry()) {
      Futures.observeOutcome(
          Futures.callOperation(
              () -> preferred.getConnection().sendRequest(read, RequestContext.NONE)),
          response -> {
            preferred.refundRetry();
            preferred.recordRead();
          },
          failure -> {});
    }
  }
}
