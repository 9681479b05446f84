package io.tablelog.iceberg.write;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LeasePurpose;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.StagedObject;
import io.tablelog.core.state.TableState;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Finds, opens and renews each principal's lease for {@link StagedObject}s. Thread-safe. */
final class StagingLeases {
  /** Much longer than the 7 days for which an uploaded file can commit. */
  private static final Duration TIMEOUT = Duration.ofDays(30);

  private static final Duration MAX_RENEWAL_AGE = Duration.ofDays(1);

  private record Opening(String table, long incarnation, String principal) {}

  private final EnginePool pool;
  private final AppendCommitter committer;
  private final Scheduler scheduler;
  private final Map<Opening, CompletableFuture<Long>> openings = new ConcurrentHashMap<>();

  StagingLeases(EnginePool pool, AppendCommitter committer, Scheduler scheduler) {
    this.pool = pool;
    this.committer = committer;
    this.scheduler = scheduler;
  }

  static boolean belongsTo(Lease lease, String principal) {
    return StagedObject.isStagingLease(lease) && lease.getHolder().getPrincipal().equals(principal);
  }

  /** Yields the id of an open lease. If servers have opened several, all choose the oldest. */
  CompletableFuture<Long> acquireLease(String table, TableState head, String principal) {
    Optional<Lease> lease =
        head.getLeases().values().stream()
            .filter(open -> belongsTo(open, principal))
            .min(LeaseIds.OPENING_ORDER);
    Opening opening = new Opening(table, head.getHeader().getIncarnation(), principal);
    if (lease.isEmpty()) {
      return openSharedLease(opening);
    }
    long leaseId = lease.get().getId();
    long ageMs = scheduler.getWallTime().toEpochMilli() - lease.get().getRenewedTimestampMs();
    return Math.abs(ageMs) < MAX_RENEWAL_AGE.toMillis()
        ? completedFuture(leaseId)
        : renewLease(table, leaseId)
            .thenCompose(
                response ->
                    response.hasAccepted() ? completedFuture(leaseId) : openSharedLease(opening));
  }

  CompletableFuture<CommitResponse> renewLease(String table, long leaseId) {
    return committer.submitCommit(
        CommitRequest.newBuilder()
            .setTable(table)
            .setRecord(
                LogRecord.newBuilder().setRenewLease(RenewLease.newBuilder().setLeaseId(leaseId)))
            .build());
  }

  private CompletableFuture<Long> openSharedLease(Opening opening) {
    CompletableFuture<Long> leaseId = openings.computeIfAbsent(opening, this::openLease);
    return leaseId.whenComplete((unused, failure) -> openings.remove(opening, leaseId));
  }

  /** Is not forwarded, because the committer would record this server as the principal. */
  private CompletableFuture<Long> openLease(Opening opening) {
    OpenLease.Builder lease =
        OpenLease.newBuilder()
            .setOwner(StagedObject.LEASE_OWNER)
            .setPurpose(LeasePurpose.ICEBERG_STAGING)
            .setIncarnation(opening.incarnation())
            .setTimeoutMs(TIMEOUT.toMillis());
    return pool.submitCommit(
            CommitRequest.newBuilder()
                .setTable(opening.table())
                .setLeaseHolder(
                    LeaseHolder.newBuilder()
                        .setKind(LeaseHolder.Kind.DURABLE)
                        .setPrincipal(opening.principal()))
                .setRecord(LogRecord.newBuilder().setOpenLease(lease))
                .build())
        .thenApply(
            response -> {
              checkArgument(response.hasAccepted(), "%s", response.getRefusal().getMessage());
              return response.getAccepted().getLeaseId();
            });
  }
}
