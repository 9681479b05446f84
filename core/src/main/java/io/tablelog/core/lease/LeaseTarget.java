package io.tablelog.core.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.CloseLease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.message.Accepted;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableService;
import java.util.concurrent.CompletableFuture;

/**
 * The table that leases belong to. Futures fail with {@link RefusalException} or with the service's
 * failure.
 *
 * @param scheduler times the renewals
 * @param service handles retries, redirects and retry-after itself
 * @param incarnation 0 for a table that is being created
 */
public record LeaseTarget(
    Scheduler scheduler, TableService service, String table, long incarnation) {
  /** An overload that delays every request beyond the committer's search must not starve them. */
  private static final int MAX_BOUNDED_REPETITION_COUNT = 3;

  /** Renews a lease. */
  public CompletableFuture<Void> renewLease(RenewLease renewal) {
    return commitRecord(LogRecord.newBuilder().setRenewLease(renewal)).thenAccept(unused -> {});
  }

  /** Closes a lease, unless it is closed. */
  public CompletableFuture<Void> closeLease(long leaseId) {
    LogRecord.Builder record =
        LogRecord.newBuilder().setCloseLease(CloseLease.newBuilder().setLeaseId(leaseId));
    return Futures.recoverFailure(
        commitRecord(record).thenAccept(unused -> {}),
        RefusalException.class,
        alreadyClosed -> completedFuture(null));
  }

  CompletableFuture<Accepted> openLease(OpenLease lease, LeaseHolder holder) {
    return sendOpening(
        CommitRequest.newBuilder()
            .setRecord(LogRecord.newBuilder().setOpenLease(lease))
            .setLeaseHolder(holder)
            .setFirstSentTimestampMs(scheduler.getWallTime().toEpochMilli()),
        /* refusalCount= */ 0);
  }

  private CompletableFuture<Accepted> sendOpening(CommitRequest.Builder request, int refusalCount) {
    return Futures.recoverFailure(
        sendRequest(request),
        RefusalException.class,
        refused ->
            switch (refused.getRefusal().getReason()) {
              // The request's lease closed before a response arrived.
              case LEASE_CLOSED ->
                  openLease(
                      request.getRecord().getOpenLease(),
                      request.getLeaseHolder().toBuilder()
                          .setRequestId(scheduler.nextRandomLong())
                          .build());
              // The id stays, because another copy may land.
              case OPENING_TOO_OLD ->
                  sendOpening(
                      replaceBound(request, refused.getRefusal(), refusalCount), refusalCount + 1);
              default -> CompletableFuture.failedFuture(refused);
            });
  }

  /** With a slow clock, a new timestamp would be refused again. */
  private static CommitRequest.Builder replaceBound(
      CommitRequest.Builder request, Refusal refusal, int refusalCount) {
    request.clearFirstSentTimestampMs().clearResentAfterSequence();
    return refusal.hasHeadSequence() && refusalCount < MAX_BOUNDED_REPETITION_COUNT
        ? request.setResentAfterSequence(refusal.getHeadSequence())
        : request;
  }

  CompletableFuture<Accepted> commitRecord(LogRecord.Builder record) {
    return sendRequest(CommitRequest.newBuilder().setRecord(record));
  }

  private CompletableFuture<Accepted> sendRequest(CommitRequest.Builder request) {
    return service
        .submitCommit(request.setTable(table).build())
        .thenApply(RefusalException::requireAccepted);
  }
}
