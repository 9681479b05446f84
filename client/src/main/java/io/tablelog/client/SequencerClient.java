package io.tablelog.client;

import com.google.common.cache.CacheBuilder;
import io.tablelog.core.routing.ServerRanking;
import io.tablelog.protocol.BatchConnection;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.BatchResult;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Sends a catalog's batches to the sequencers of its servers. Thread-safe. Internal to Tablelog's
 * modules.
 */
public final class SequencerClient {
  private static final int MAX_ROUTE_COUNT = 30_000;

  private record TableKey(String name, long incarnation) {}

  private final Supplier<Set<String>> addresses;
  private final Function<String, BatchConnection> connectServer;
  private final Duration requestTimeout;
  private final Map<TableKey, SequencerRoute> routes =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_ROUTE_COUNT)
          .<TableKey, SequencerRoute>build()
          .asMap();

  SequencerClient(
      Supplier<Set<String>> addresses,
      Function<String, BatchConnection> connectServer,
      Duration requestTimeout) {
    this.addresses = addresses;
    this.connectServer = connectServer;
    this.requestTimeout = requestTimeout;
  }

  /** Returns false if the catalog has no servers, or if all have just declined such a batch. */
  public static boolean mayAcceptBatch(Table table, BatchRequest.Kind kind) {
    return !table.getCatalog().getSequencers().addresses.get().isEmpty()
        && !getRoute(table).isDeclined(kind);
  }

  /**
   * Commits an encoded batch. The future fails with the exceptions of any commit. If it is empty,
   * no copy of the batch can commit, and the caller does the work itself. For changes, that happens
   * only if no server has a sequencer. An append neither waits for one nor takes its refusal as
   * final.
   */
  public static CompletableFuture<Optional<BatchResult>> submitBatch(
      Table table,
      BatchRequest.Kind kind,
      GroupedBatch member,
      byte[] content,
      long valueByteCount) {
    return createCall(table, kind, member, content, valueByteCount).startCall();
  }

  /**
   * Completes when no timed-out change batch of the writer of {@code batch} can commit any more,
   * other than {@code batch} itself.
   */
  public static CompletableFuture<?> fenceEarlierBatches(Table table, BatchId batch) {
    TableSession session = table.getAsync().getSession();
    SequencerRoute route =
        table
            .getCatalog()
            .getSequencers()
            .routes
            .get(new TableKey(session.getDirectory(), session.getIncarnation()));
    return route == null
        ? CompletableFuture.completedFuture(null)
        : route
            .getUndecidedBatches()
            .fenceOtherBatches(batch, session.getLeaseTarget())
            .exceptionally(
                failure -> {
                  throw Failures.translatePreparationFailure(failure);
                });
  }

  /** Runs {@code commit} when the earlier calls for the writer of {@code batch} have outcomes. */
  public static <T> CompletableFuture<T> runInWriterOrder(
      Table table, BatchId batch, Supplier<CompletableFuture<T>> commit) {
    return batch.isGenerated() || table.getCatalog().getSequencers().addresses.get().isEmpty()
        ? commit.get()
        : getRoute(table).runInWriterOrder(batch.writerId(), commit);
  }

  void close() {
    routes.values().forEach(SequencerRoute::close);
  }

  private static SequencedCall createCall(
      Table table,
      BatchRequest.Kind kind,
      GroupedBatch member,
      byte[] content,
      long valueByteCount) {
    TableSession session = table.getAsync().getSession();
    return new SequencedCall(
        session,
        getRoute(table),
        BatchRequest.newBuilder()
            .setTable(session.getDirectory())
            .setIncarnation(session.getIncarnation())
            .setKind(kind)
            .setValueByteCount(valueByteCount),
        member.withRequestId(session.getScheduler().nextRandomLong() | 1),
        content,
        table.getCatalog().getSequencers().requestTimeout);
  }

  private static SequencerRoute getRoute(Table table) {
    SequencerClient client = table.getCatalog().getSequencers();
    TableSession session = table.getAsync().getSession();
    return client.routes.computeIfAbsent(
        new TableKey(session.getDirectory(), session.getIncarnation()),
        key ->
            new SequencerRoute(
                () ->
                    ServerRanking.rankServers(key.name(), client.addresses.get()).stream()
                        .map(client.connectServer)
                        .toList(),
                table.getAsync().createRotatingLease(),
                session.getScheduler()));
  }
}
