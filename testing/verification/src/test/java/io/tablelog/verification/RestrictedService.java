package io.tablelog.verification;

import io.tablelog.core.format.LogRecord;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.TokenPrincipals;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Sends requests as a principal without the admin right. Checks that it can renew and close the
 * leases that it opened, and no others.
 */
record RestrictedService(Cluster cluster, String principal, TableService service)
    implements TableService {
  @Override
  public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
    Caller caller =
        new Caller(
            principal, Map.of(Cluster.TABLE, Right.WRITE), TokenPrincipals.getDefaultInstance());
    return service
        .sendRequest(request.editCommit(caller::authorizeRequest), context)
        .whenComplete(
            (response, failure) -> {
              if (request instanceof TableRequest.Commit commit) {
                checkAnswer(commit.message(), (CommitResponse) response, failure);
              }
            });
  }

  private void checkAnswer(CommitRequest request, CommitResponse response, Throwable failure) {
    LogRecord record = request.getRecord();
    long leaseId =
        record.hasRenewLease()
            ? record.getRenewLease().getLeaseId()
            : record.getCloseLease().getLeaseId();
    boolean isForeign =
        !cluster.principalsByLeaseId.getOrDefault(leaseId, principal).equals(principal);
    if (failure == null && response.hasAccepted()) {
      cluster.loop.checkInvariant(!isForeign, "a principal changed another's lease", leaseId);
      if (record.hasOpenLease()) {
        String earlier =
            cluster.principalsByLeaseId.put(response.getAccepted().getLeaseId(), principal);
        long requestId = request.getLeaseHolder().getRequestId();
        Long earlierRequestId =
            cluster.requestIdsByLeaseId.put(response.getAccepted().getLeaseId(), requestId);
        boolean isCopy =
            requestId != 0 && principal.equals(earlier) && earlierRequestId == requestId;
        cluster.loop.checkInvariant(
            earlier == null || isCopy, "two requests were given one lease", earlier);
      }
    } else if (Futures.unwrapFailure(failure) instanceof ServiceException denial
        && denial.getCode() == ServiceException.Code.PERMISSION_DENIED) {
      cluster.loop.checkInvariant(isForeign, "a principal was denied its own lease", principal);
    }
  }
}
