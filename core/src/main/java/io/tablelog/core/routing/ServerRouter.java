package io.tablelog.core.routing;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Routes one client's requests over a fixed set of servers. There is no election: a client that
 * hears nothing sends the same request to the next server. Thread-safe.
 */
public final class ServerRouter {
  private static final int MAX_ROUTE_COUNT = 10_000;
  private static final int PRECONNECTED_SERVER_COUNT = 2;

  /** A server reads and verifies a staged file list before it commits. */
  private static final int STAGED_STALL_FACTOR = 5;

  private final Scheduler scheduler;
  private final Map<String, ServerMonitor> members = new TreeMap<>();
  private final @Nullable Supplier<TableService> directService;
  private final List<TableService> servicesByReadRank;
  private final AtomicLong nextReadRank;
  private final LoadingCache<String, TableRoute> routes =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_ROUTE_COUNT)
          .build(CacheLoader.from(this::createRoute));

  /**
   * Creates a router.
   *
   * @param connections by address, spelled as in the servers' own member lists
   * @param directService used while no server is reachable; null to fail instead
   */
  public ServerRouter(
      Scheduler scheduler,
      Map<String, ? extends ServerConnection> connections,
      @Nullable Supplier<TableService> directService,
      RoutingSettings settings) {
    checkArgument(!connections.isEmpty(), "connections must not be empty");
    this.scheduler = scheduler;
    this.directService = directService;
    this.servicesByReadRank =
        IntStream.range(0, Math.min(settings.readServerCount(), connections.size()))
            .<TableService>mapToObj(RoutedService::new)
            .toList();
    this.nextReadRank = new AtomicLong(scheduler.nextRandomLong());
    connections.forEach(
        (address, connection) ->
            members.put(
                address,
                new ServerMonitor(address, connection, scheduler, settings.silenceTimeout())));
  }

  /**
   * Returns a service for one table handle. Its reads stay on one server: another could be behind
   * the version that the handle has seen, and would have to read storage first. Handles that read
   * from the same server get the same service.
   */
  public TableService createService() {
    return servicesByReadRank.get(
        Math.floorMod(nextReadRank.getAndIncrement(), servicesByReadRank.size()));
  }

  private TableRoute createRoute(String table) {
    List<ServerMonitor> ranks =
        ServerRanking.rankServers(table, members.keySet()).stream()
            .map(address -> requireNonNull(members.get(address)))
            .toList();
    scheduler.execute(
        () ->
            ranks.stream().limit(PRECONNECTED_SERVER_COUNT).forEach(ServerMonitor::openConnection));
    return new TableRoute(ranks);
  }

  private final class RoutedService implements TableService {
    private final int readRank;

    RoutedService(int readRank) {
      this.readRank = readRank;
    }

    @Override
    public CompletableFuture<CommitResponse> submitCommit(CommitRequest request) {
      TableRoute route = routes.getUnchecked(request.getTable());
      DataChange data = request.getRecord().getEntry().getData();
      boolean staged = data.getAdded().getPartsCount() + data.getRemoved().getPartsCount() > 0;
      return new RoutedCall<>(
              scheduler,
              route.getCommitOrder(),
              directService,
              new CommitOperation(request, route, scheduler, scheduler.getNanoTime()))
          .startCall(route.getCommitStallTimeout().multipliedBy(staged ? STAGED_STALL_FACTOR : 1));
    }

    @Override
    public CompletableFuture<ConflictResponse> checkConflicts(CommitRequest request) {
      return routeRead(request.getTable(), service -> service.checkConflicts(request));
    }

    @Override
    public CompletableFuture<ReadResponse> readSnapshot(ReadRequest request) {
      return routeRead(request.getTable(), service -> service.readSnapshot(request));
    }

    @Override
    public CompletableFuture<ChangesResponse> readChanges(ChangesRequest request) {
      return routeRead(request.getTable(), service -> service.readChanges(request));
    }

    private <R> CompletableFuture<R> routeRead(
        String table, Function<TableService, CompletableFuture<R>> call) {
      TableRoute route = routes.getUnchecked(table);
      List<ServerMonitor> order = route.getOrderFrom(readRank);
      ServerMonitor preferred = order.get(0);
      boolean isWarming = preferred.isRecovering() && order.size() > 1;
      if (isWarming) {
        order = Stream.concat(order.stream().skip(1), Stream.of(preferred)).toList();
      }
      CompletableFuture<R> response =
          new RoutedCall<>(scheduler, order, directService, new ReadOperation<>(call))
              .startCall(route.getReadStallTimeout());
      if (isWarming) {
        route
            .getWarmingReads()
            .sendCopy(scheduler, preferred, response, () -> call.apply(preferred.getConnection()));
      }
      return response;
    }
  }

  private record CommitOperation(
      CommitRequest request, TableRoute route, Scheduler scheduler, long startNanos)
      implements RoutedCall.Operation<CommitResponse> {
    @Override
    public CompletableFuture<CommitResponse> sendToServer(
        TableService server, RoutedCall.RedirectOptions options) {
      return server.submitCommit(
          request.toBuilder()
              .addAllUnreachableServers(options.unreachableServers())
              .addAllSlowServers(options.slowServers())
              .setAcceptsRedirect(options.acceptsRedirect())
              .build());
    }

    @Override
    public CompletableFuture<CommitResponse> sendDirectly(TableService engines) {
      return engines.submitCommit(request);
    }

    @Override
    public String getRedirectAddress(CommitResponse response) {
      return response.getRedirectAddress();
    }

    @Override
    public boolean spillsOnOverload() {
      // A second committer would compete for the same log keys, and lower the throughput.
      return false;
    }

    @Override
    public void recordResponder(ServerMonitor server, CommitResponse response) {
      // A server that is cut off from storage still answers a repeated batch from memory.
      if (!response.getAccepted().getDuplicate()) {
        route.recordCommit(server, startNanos, scheduler.getNanoTime());
      }
    }

    @Override
    public boolean isProgressing(ServerMonitor server, Duration period) {
      return route.hasCommittedSince(server, scheduler.getNanoTime() - period.toNanos());
    }
  }

  private record ReadOperation<R>(Function<TableService, CompletableFuture<R>> call)
      implements RoutedCall.Operation<R> {
    @Override
    public CompletableFuture<R> sendToServer(
        TableService server, RoutedCall.RedirectOptions options) {
      return call.apply(server);
    }

    @Override
    public CompletableFuture<R> sendDirectly(TableService engines) {
      return call.apply(engines);
    }

    @Override
    public String getRedirectAddress(R response) {
      return "";
    }

    @Override
    public boolean spillsOnOverload() {
      return true;
    }

    @Override
    public void recordResponder(ServerMonitor server, R response) {}

    @Override
    public boolean isProgressing(ServerMonitor server, Duration period) {
      return false;
    }
  }
}
