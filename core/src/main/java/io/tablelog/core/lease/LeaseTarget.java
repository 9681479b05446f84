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

  /** Sends a new request if the lease of this one closes before a response arrives. */
  CompletableFuture<Accepted> openLease(OpenLease lease, LeaseHolder holder) {
    return Futures.recoverFailure(
        sendRequest(
            CommitRequest.newBuilder()
                .setRecord(LogRecord.newBuilder().setOpenLease(lease))
                .setLeaseHolder(holder)),
        RefusalException.class,
        refused ->
            refused.getRefusal().getReason() == Refusal.Reason.LEASE_CLOSED
                ? openLease(
                    lease, holder.toBuilder().setRequestId(scheduler.nextRandomLong()).build())
                : CompletableFuture.failedFuture(refused));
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
