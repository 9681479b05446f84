package io.tablelog.client.internal.sequencing;

import io.tablelog.client.BatchId;
import io.tablelog.core.routing.ServerRouter;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.protocol.BatchConnection;
import io.tablelog.protocol.BatchRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What the batches of one catalog and table share on their way to a sequencer. Thread-safe. */
final class SequencerRoute {
  private static final Duration DECLINE_VALIDITY = Duration.ofSeconds(2);

  private final ServerRouter router;
  private final Supplier<List<BatchConnection>> servers;
  private final BatchLeases leases;
  private final Scheduler scheduler;
  private final Map<String, ChangeBatchCall> lastCallsByWriterId = new ConcurrentHashMap<>();
  private final UndecidedBatches undecidedBatches = new UndecidedBatches();
  private volatile int workingRank;
  private final Map<BatchRequest.Kind, Long> declineNanos = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  SequencerRoute(
      ServerRouter router,
      Supplier<List<BatchConnection>> servers,
      BatchLeases leases,
      Scheduler scheduler) {
    this.router = router;
    this.servers = servers;
    this.leases = leases;
    this.scheduler = scheduler;
  }

  /** Returns the present servers by rank, which is the same in all clients. */
  List<BatchConnection> getServers() {
    router.recordUnroutedRequest();
    return servers.get();
  }

  ServerRouter getRouter() {
    return router;
  }

  boolean hasServers() {
    return !router.getAddresses().isEmpty();
  }

  /** Returns false if there are no servers, or if all have just declined such a batch. */
  boolean mayAccept(BatchRequest.Kind kind) {
    return hasServers() && !isDeclined(kind);
  }

  BatchLeases getLeases() {
    return leases;
  }

  UndecidedBatches getUndecidedBatches() {
    return undecidedBatches;
  }

  /** Returns the rank of the server that decided the last batch, or 0 if it has failed since. */
  int getWorkingRank() {
    return workingRank;
  }

  void setWorkingRank(int rank) {
    workingRank = rank;
  }

  private boolean isDeclined(BatchRequest.Kind kind) {
    Long nanos = declineNanos.get(kind);
    return nanos != null && scheduler.getNanoTime() - nanos < DECLINE_VALIDITY.toNanos();
  }

  void recordDecline(BatchRequest.Kind kind) {
    declineNanos.put(kind, scheduler.getNanoTime());
  }

  boolean isClosed() {
    return isClosed;
  }

  void close() {
    isClosed = true;
  }

  /** Creates a call from the last unfinished one of its writer. Generated ids have no order. */
  ChangeBatchCall enqueueCall(
      BatchId batch, Function<@Nullable ChangeBatchCall, ChangeBatchCall> createCall) {
    if (batch.isGenerated()) {
      return createCall.apply(null);
    }
    ChangeBatchCall call =
        lastCallsByWriterId.compute(batch.writerId(), (id, previous) -> createCall.apply(previous));
    var unused = call.getEnd().thenRun(() -> lastCallsByWriterId.remove(batch.writerId(), call));
    return call;
  }
}
