package io.tablelog.core.commit;

import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.StateTransition;

/** Keeps a caller from renewing, releasing or committing files under another caller's lease. */
final class LeaseAccess {
  private LeaseAccess() {}

  /**
   * Throws a {@link ServiceException} if {@code request} is restricted, and its record changes an
   * open lease whose owner has none of the permitted suffixes.
   *
   * @param record the request's record, with the uploads that it consumes
   */
  static void checkAccess(CommitRequest request, LogRecord record, StateTransition state) {
    if (request.getLeaseOwnerSuffixesCount() == 0) {
      return;
    }
    DataChange change = record.getEntry().getData();
    checkLease(request, record.getRenewLease().getLeaseId(), state);
    checkLease(request, record.getCloseLease().getLeaseId(), state);
    checkLease(request, change.getTransactionLeaseId(), state);
    change.getUploadsList().forEach(upload -> checkLease(request, upload.getLeaseId(), state));
  }

  private static void checkLease(CommitRequest request, long leaseId, StateTransition state) {
    Lease lease = state.findLease(leaseId);
    if (lease != null
        && request.getLeaseOwnerSuffixesList().stream().noneMatch(lease.getOwner()::endsWith)) {
      throw new ServiceException(
          ServiceException.Code.PERMISSION_DENIED,
          "leaseId=%d belongs to \"%s\"; using another principal's lease needs the admin right"
              .formatted(leaseId, lease.getOwner()));
    }
  }
}
