package io.tablelog.client.internal.sequencing;

import com.google.common.cache.CacheBuilder;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.core.routing.ServerRanking;
import io.tablelog.core.routing.ServerRouter;
import io.tablelog.protocol.BatchConnection;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.BatchResult;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends a catalog's batches to the sequencers of its servers. Thread-safe. */
public final class SequencerClient {
  private static final int MAX_ROUTE_COUNT = 30_000;

  private record TableKey(String name, long incarnation) {}

  private final ServerRouter router;
  private final Function<String, BatchConnection> connectServer;
  private final Duration requestTimeout;
  private final Map<TableKey, SequencerRoute> routes =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_ROUTE_COUNT)
          .<TableKey, SequencerRoute>build()
          .asMap();

  public SequencerClient(
      ServerRouter router,
      Function<String, BatchConnection> connectServer,
      Duration requestTimeout) {
    this.router = router;
    this.connectServer = connectServer;
    this.requestTimeout = requestTimeout;
  }

  /** Returns false if the catalog has no servers, or if all have just declined such a batch. */
  public static boolean mayAcceptBatch(Table table, BatchRequest.Kind kind) {
    return getRoute(table).mayAccept(kind);
  }

  /**
   * Commits encoded rows. The future fails with the exceptions of any commit. If it is empty, no
   * copy of the batch can commit, and the caller writes the rows itself. An append neither waits
   * for a sequencer nor takes its refusal as final.
   */
  public static CompletableFuture<Optional<BatchResult>> submitAppend(
      Table table, GroupedBatch member, byte[] content, long valueByteCount) {
    return createCall(
            table, BatchRequest.Kind.APPEND, member, content, valueByteCount, startDeadline(table))
        .startCall();
  }

  /**
   * Commits a change batch after the earlier ones of its writer. The future fails with the
   * exceptions of any commit.
   *
   * @param encodeContent null if the batch is too large for the servers
   * @param commitLocally runs if no server has a sequencer that takes the batch
   * @param usesSharedSequencer whether {@code commitLocally} adds the batch to the queue that all
   *     such calls share, so that the writer's next batch need not wait for its outcome
   */
  public static CompletableFuture<BatchResult> submitChanges(
      Table table,
      GroupedBatch member,
      @Nullable Supplier<byte[]> encodeContent,
      long valueByteCount,
      Supplier<CompletableFuture<BatchResult>> commitLocally,
      boolean usesSharedSequencer) {
    SequencerRoute route = getRoute(table);
    BatchDeadline deadline = startDeadline(table);
    TableSession session = table.getAsync().getSession();
    return route
        .enqueueCall(
            member.getBatch(),
            previous ->
                new ChangeBatchCall(
                    session, route, member, deadline, usesSharedSequencer, previous))
        .startCall(
            encodeContent == null
                ? null
                : () ->
                    createCall(
                            table,
                            BatchRequest.Kind.CHANGES,
                            member,
                            encodeContent.get(),
                            valueByteCount,
                            deadline)
                        .startCall(),
            commitLocally);
  }

  /** Like {@link #submitChanges}, for a batch that {@code commit} commits on the calling thread. */
  public static Committed runInWriterOrder(
      Table table, GroupedBatch member, Supplier<Committed> commit) {
    CompletableFuture<Void> start = new CompletableFuture<>();
    CompletableFuture<BatchResult> outcome = new CompletableFuture<>();
    CompletableFuture<BatchResult> call =
        submitChanges(
            table,
            member,
            null,
            0,
            () -> {
              start.complete(null);
              return outcome;
            },
            /* usesSharedSequencer= */ false);
    try {
      var unused = Blocking.awaitCommit(CompletableFuture.anyOf(start, call));
      if (start.isDone()) {
        Committed committed = commit.get();
        outcome.complete(SequencedCall.encodeCommit(committed));
        return committed;
      }
      BatchResult result = Blocking.awaitCommit(call);
      outcome.complete(result);
      return new Committed(result.getVersion(), result.getDuplicate(), result.getUndone());
    } catch (Throwable failure) {
      outcome.completeExceptionally(failure);
      throw failure;
    }
  }

  /** Returns whether a reservation has delayed a commit of {@code catalog} after a time. */
  public static boolean hasReservationDelaySince(
      Catalog catalog, String directory, long sinceNanos) {
    return catalog.getSequencers().router.hasReservationDelaySince(directory, sinceNanos);
  }

  public void close() {
    routes.values().forEach(SequencerRoute::close);
  }

  private static BatchDeadline startDeadline(Table table) {
    return new BatchDeadline(
        table.getAsync().getSession().getScheduler(),
        table.getCatalog().getSequencers().requestTimeout);
  }

  private static SequencedCall createCall(
      Table table,
      BatchRequest.Kind kind,
      GroupedBatch member,
      byte[] content,
      long valueByteCount,
      BatchDeadline deadline) {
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
        deadline);
  }

  private static SequencerRoute getRoute(Table table) {
    SequencerClient client = table.getCatalog().getSequencers();
    TableSession session = table.getAsync().getSession();
    return client.routes.computeIfAbsent(
        new TableKey(session.getDirectory(), session.getIncarnation()),
        key ->
            new SequencerRoute(
                client.router,
                () ->
                    ServerRanking.rankServers(key.name(), client.router.getAddresses()).stream()
                        .map(client.connectServer)
                        .toList(),
                new BatchLeases(table.getAsync()::createRotatingLease),
                session.getScheduler()));
  }
}
