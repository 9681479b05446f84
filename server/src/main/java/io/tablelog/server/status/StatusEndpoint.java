package io.tablelog.server.status;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import com.google.common.io.Resources;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableAccess;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.routing.ServerConnection;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.state.LeasePins;
import io.tablelog.core.state.TableState;
import io.tablelog.server.http.HttpEndpoint;
import io.tablelog.server.http.HttpRequest;
import io.tablelog.server.http.HttpResponse;
import io.tablelog.server.metrics.RecentRefusals.RecentRefusal;
import io.tablelog.server.metrics.ServerMetrics;
import io.tablelog.server.metrics.TableStatistics;
import io.tablelog.server.request.Readiness;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports what is in this server's memory. The status waits briefly for storage, and marks what it
 * could not confirm. Metrics read no storage.
 */
public final class StatusEndpoint implements HttpEndpoint {
  private static final int MAX_LISTED_LEASE_COUNT = 20;
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);

  /** The body of {@code /status.json}. */
  public record ServerStatus(
      String address,
      List<MemberStatus> members,
      boolean storageReachable,
      boolean storageWritable,
      List<TableStatus> tables,
      List<RecentRefusal> refusals) {}

  /** One server. {@code ready} is null if this server may not call it. */
  public record MemberStatus(String address, @Nullable Boolean ready) {}

  /**
   * One loaded table.
   *
   * @param name the table's directory
   * @param confirmed whether the figures include every commit from before the request
   * @param committer the server that wrote the last log object, or empty for a direct writer
   * @param checkpointLag the log objects after the newest checkpoint
   * @param cleanupLagSeconds null unless this server cleans the table
   * @param duePartitionCount the partitions that await this server's maintenance worker
   * @param leases the least recently renewed
   */
  public record TableStatus(
      String name,
      String tableName,
      boolean confirmed,
      long version,
      long fileCount,
      String committer,
      TableStatistics.Summary commits,
      long checkpointLag,
      @Nullable Double cleanupLagSeconds,
      @Nullable Double duePartitionCount,
      long oldestRetainedVersion,
      int leaseCount,
      List<LeaseStatus> leases) {}

  /** One open lease. */
  public record LeaseStatus(
      long id,
      String owner,
      String writerId,
      String host,
      long renewedTimestampMs,
      @Nullable Long pinnedVersion,
      boolean marked) {}

  private final EnginePool pool;
  private final ServerMetrics metrics;
  private final Readiness readiness;
  private final String address;
  private final Collection<String> members;
  private final Map<String, ? extends ServerConnection> peers;
  private final Supplier<Map<String, Double>> cleanupLagSeconds;

  /** Also registers the gauges of the loaded tables. */
  public StatusEndpoint(
      EnginePool pool,
      ServerMetrics metrics,
      Readiness readiness,
      String address,
      Collection<String> members,
      Map<String, ? extends ServerConnection> peers,
      Supplier<Map<String, Double>> cleanupLagSeconds) {
    this.pool = pool;
    this.metrics = metrics;
    this.readiness = readiness;
    this.address = address;
    this.members = members;
    this.peers = peers;
    this.cleanupLagSeconds = cleanupLagSeconds;
    addStateGauge(
        "tablelog_table_version",
        "The newest version that this server has seen.",
        TableState::getVersion);
    addStateGauge(
        "tablelog_table_files", "Live data files.", state -> state.getHeader().getFileCount());
    addStateGauge("tablelog_open_leases", "Open leases.", state -> state.getLeases().size());
    addStateGauge(
        "tablelog_checkpoint_lag_objects",
        "Log objects after the newest checkpoint.",
        StatusEndpoint::computeCheckpointLag);
    metrics.addTableGauge(
        "tablelog_cleanup_lag_seconds",
        "How long a successful cleanup pass is overdue.",
        cleanupLagSeconds::get);
    metrics.addGauge(
        "tablelog_cache_bytes",
        "Memory of the cached checkpoint parts.",
        pool.getPartCache()::getByteCount);
    metrics.addGauge(
        "tablelog_cache_limit_bytes",
        "The limit of tablelog_cache_bytes.",
        pool.getPartCache()::getMaxByteCount);
  }

  @Override
  public CompletableFuture<HttpResponse> handleRequest(HttpRequest request) {
    try {
      return createResponse(request);
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
  }

  private CompletableFuture<HttpResponse> createResponse(HttpRequest request) throws IOException {
    if (!request.method().equals("GET") && !request.method().equals("HEAD")) {
      return completedFuture(
          HttpResponse.ofError(
              405, "UnsupportedOperationException", "Only GET and HEAD are supported"));
    }
    return request.path().equals("/status.json")
        ? describeServer(request.caller()).thenApply(status -> HttpResponse.ofJson(200, status))
        : completedFuture(createLocalResponse(request));
  }

  private HttpResponse createLocalResponse(HttpRequest request) throws IOException {
    Caller caller = request.caller();
    return switch (request.path()) {
      case "/" -> readResource("index.html", "text/html");
      case "/status.js" -> readResource("status.js", "text/javascript");
      case "/status.css" -> readResource("status.css", "text/css");
      case "/metrics" ->
          new HttpResponse(
              200,
              metrics.getContentType(),
              metrics.formatMetrics(
                  table -> caller.hasRight(new TableAccess(pool).getKnownName(table), Right.READ)));
      default -> HttpResponse.ofError(404, "NotFoundException", "No such path");
    };
  }

  private static HttpResponse readResource(String name, String mediaType) throws IOException {
    return new HttpResponse(
        200,
        mediaType + "; charset=utf-8",
        Resources.toByteArray(Resources.getResource(StatusEndpoint.class, name)));
  }

  private CompletableFuture<ServerStatus> describeServer(Caller caller) {
    Predicate<String> isVisible =
        table -> caller.hasRight(new TableAccess(pool).getKnownName(table), Right.READ);
    Map<String, Double> cleanupLags = cleanupLagSeconds.get();
    Map<String, Double> dueCounts = metrics.readTableGauge("tablelog_compaction_due_partitions");
    CompletableFuture<Boolean> readsStorage =
        succeedsInTime(pool.getStore().getObject(Readiness.PROBE_KEY));
    CompletableFuture<Boolean> writesStorage =
        succeedsInTime(pool.getStore().putObject(Readiness.PROBE_KEY, new byte[1]));
    CompletableFuture<List<MemberStatus>> memberStatuses =
        Futures.collectResults(members.stream().map(this::pingMember).toList());
    CompletableFuture<List<Optional<TableStatus>>> tables =
        Futures.collectResults(
            pool.listEngines().stream()
                .filter(
                    engine -> engine.findState().isPresent() && isVisible.test(engine.getName()))
                .sorted(Comparator.comparing(TableEngine::getName))
                .map(engine -> confirmTable(engine, cleanupLags, dueCounts))
                .toList());
    return CompletableFuture.allOf(readsStorage, writesStorage, memberStatuses, tables)
        .thenApply(
            unused ->
                new ServerStatus(
                    address,
                    memberStatuses.join(),
                    readsStorage.join(),
                    writesStorage.join(),
                    // The confirmation of a head may have found a rename.
                    tables.join().stream()
                        .flatMap(Optional::stream)
                        .filter(table -> isVisible.test(table.name()))
                        .toList(),
                    metrics.getRefusals().listRefusals().stream()
                        .filter(refusal -> isVisible.test(refusal.table()))
                        .toList()));
  }

  private CompletableFuture<MemberStatus> pingMember(String member) {
    ServerConnection peer = peers.get(member);
    return peer == null
        ? completedFuture(
            new MemberStatus(
                member, member.equals(address) ? readiness.findProblem().isEmpty() : null))
        : succeedsInTime(peer.pingServer(CONFIRMATION_TIMEOUT))
            .thenApply(isReady -> new MemberStatus(member, isReady));
  }

  private CompletableFuture<Optional<TableStatus>> confirmTable(
      TableEngine engine, Map<String, Double> cleanupLags, Map<String, Double> dueCounts) {
    String name = engine.getName();
    return succeedsInTime(engine.refreshHead())
        .thenApply(
            isConfirmed ->
                engine
                    .findState()
                    .filter(state -> state.getHeader().hasDefinition())
                    .map(
                        state ->
                            describeTable(
                                name,
                                isConfirmed,
                                state,
                                cleanupLags.get(name),
                                dueCounts.get(name))));
  }

  private static CompletableFuture<Boolean> succeedsInTime(CompletableFuture<?> operation) {
    return operation
        .handle((result, failure) -> failure == null)
        .completeOnTimeout(false, CONFIRMATION_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  private TableStatus describeTable(
      String name,
      boolean isConfirmed,
      TableState state,
      @Nullable Double cleanupLag,
      @Nullable Double duePartitionCount) {
    List<LeaseStatus> leases =
        state.getLeases().values().stream()
            .sorted(Comparator.comparingLong(Lease::getRenewedSequence))
            .limit(MAX_LISTED_LEASE_COUNT)
            .map(
                lease ->
                    new LeaseStatus(
                        lease.getId(),
                        lease.getOwner(),
                        lease.getHolder().getWriterId(),
                        lease.getHolder().getHost(),
                        lease.getRenewedTimestampMs(),
                        lease.hasPinnedVersion() ? LeasePins.getOldestVersion(lease) : null,
                        lease.getMarkedSequence() != 0))
            .toList();
    TableHeader header = state.getHeader();
    return new TableStatus(
        name,
        TableNames.resolveNaming(name, header.getNaming()).getName(),
        isConfirmed,
        state.getVersion(),
        header.getFileCount(),
        state.position().writerAddress(),
        metrics.getStatistics(name).summarizeStatistics(),
        computeCheckpointLag(state),
        cleanupLag,
        duePartitionCount,
        Math.max(header.getIncarnation(), header.getRetention().getVersion()),
        state.getLeases().size(),
        leases);
  }

  private void addStateGauge(String name, String help, Function<TableState, Number> getValue) {
    metrics.addTableGauge(name, help, () -> Maps.transformValues(listStates(), getValue::apply));
  }

  private Map<String, TableState> listStates() {
    Map<String, TableState> states = new TreeMap<>();
    for (TableEngine engine : pool.listEngines()) {
      engine
          .findState()
          .filter(state -> state.getHeader().hasDefinition())
          .ifPresent(state -> states.put(engine.getName(), state));
    }
    return states;
  }

  private static long computeCheckpointLag(TableState state) {
    return state.getSequence() - state.getHeader().getCheckpoint().getSequence();
  }
}
