package io.tablelog.server.request;

import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.TableService;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.iceberg.export.ExportCommitter;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits this server's own records through the table's committer. A busy committer writes log
 * objects back to back, so another server that races with it can lose for minutes. Thread-safe.
 */
public final class RecordCommitter implements ExportCommitter {
  private static final Logger LOG = LoggerFactory.getLogger(RecordCommitter.class);
  private static final long PEER_TIMEOUT_SECONDS = 5;

  private final EnginePool pool;
  private final Map<String, ? extends TableService> peers;
  private final Optional<String> token;

  /**
   * {@code peers} are the other configured members, by address, and are called with {@code token}.
   * No other address is used.
   */
  public RecordCommitter(
      EnginePool pool, Map<String, ? extends TableService> peers, Optional<String> token) {
    this.pool = pool;
    this.peers = peers;
    this.token = token;
  }

  /**
   * The lease carries the token's fingerprint, so that this server may release it through a peer.
   */
  @Override
  public CompletableFuture<CommitResponse> openLease(
      String table, OpenLease.Builder lease, LeaseHolder.Kind kind) {
    return sendRequest(
        CommitRequest.newBuilder()
            .setTable(table)
            .setRecord(LogRecord.newBuilder().setOpenLease(lease))
            .setLeaseHolder(LeaseHolders.describeToken(token).setKind(kind))
            .build());
  }

  @Override
  public CompletableFuture<CommitResponse> commitRecord(String table, LogRecord.Builder record) {
    return sendRequest(CommitRequest.newBuilder().setTable(table).setRecord(record).build());
  }

  /** Commits {@code request}, which may be sent twice if the committer does not answer. */
  public CompletableFuture<CommitResponse> sendRequest(CommitRequest request) {
    return pool.submitCommit(request.toBuilder().setAcceptsRedirect(true).build())
        .thenCompose(
            response ->
                response.hasRedirectAddress()
                    ? commitThrough(response.getRedirectAddress(), request)
                    : CompletableFuture.completedFuture(response));
  }

  private CompletableFuture<CommitResponse> commitThrough(String address, CommitRequest request) {
    TableService peer = peers.get(address);
    if (peer == null) {
      return pool.submitCommit(request);
    }
    return Futures.callOperation(() -> peer.submitCommit(request))
        .orTimeout(PEER_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .exceptionallyCompose(
            failure -> {
              LOG.warn(
                  "Committing to table={} directly, because committer={} failed: {}",
                  request.getTable(),
                  address,
                  Futures.unwrapFailure(failure).toString());
              return pool.submitCommit(request);
            });
  }
}
