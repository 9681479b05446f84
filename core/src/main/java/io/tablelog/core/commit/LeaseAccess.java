package io.tablelog.core.commit;

import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.LeaseRestriction;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.UnknownFingerprintException;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.core.state.StateTransition;
import org.jspecify.annotations.Nullable;

/** Keeps a caller from renewing, releasing or committing files under another caller's lease. */
final class LeaseAccess {
  private LeaseAccess() {}

  /**
   * Throws a {@link ServiceException} if {@code request} is restricted, and its record changes an
   * open lease of another principal.
   *
   * @param record the request's record, with the uploads that it consumes
   */
  static void checkAccess(CommitRequest request, LogRecord record, StateTransition state) {
    if (!request.hasLeaseRestriction()) {
      return;
    }
    LeaseRestriction restriction = request.getLeaseRestriction();
    DataChange change = record.getEntry().getData();
    checkLease(restriction, record.getRenewLease().getLeaseId(), state);
    checkLease(restriction, request.getLockLeaseId(), state);
    checkLease(restriction, record.getCloseLease().getLeaseId(), state);
    checkLease(restriction, change.getTransactionLeaseId(), state);
    change.getUploadsList().forEach(upload -> checkLease(restriction, upload.getLeaseId(), state));
  }

  /** Like {@link #checkAccess}, for the lease of {@code member} and its own principal. */
  static void checkMember(CommitRequest request, GroupMember member, StateTransition state) {
    if (request.hasMemberTokens() && !member.getMayUseAnyLease()) {
      LeaseRestriction restriction =
          LeaseRestriction.newBuilder()
              .setPrincipal(member.getPrincipal())
              .setTokens(request.getMemberTokens())
              .build();
      checkLease(restriction, member.getLeaseId(), state);
    }
  }

  private static void checkLease(
      LeaseRestriction restriction, long leaseId, StateTransition state) {
    Lease lease = state.findLease(leaseId);
    if (lease == null) {
      return;
    }
    String principal = findPrincipal(lease, restriction);
    if (!restriction.getPrincipal().equals(principal)) {
      throw new ServiceException(
          ServiceException.Code.PERMISSION_DENIED,
          "leaseId=%d belongs to \"%s\"%s"
              .formatted(
                  leaseId,
                  lease.getOwner(),
                  principal == null
                      ? ", whose token is unknown; using it needs the admin right, or that token in the servers' token file under its principal, where it needs no rights"
                      : "; using another principal's lease needs the admin right"));
    }
  }

  /** A lease that was opened in direct mode names only a token, which may be unknown. */
  private static @Nullable String findPrincipal(Lease lease, LeaseRestriction restriction) {
    LeaseHolder holder = LeaseHolders.getHolder(lease);
    if (!holder.getPrincipal().isEmpty() || holder.getTokenFingerprint().isEmpty()) {
      return holder.getPrincipal();
    }
    String principal =
        restriction.getTokens().getPrincipalsByFingerprintMap().get(holder.getTokenFingerprint());
    if (principal == null && restriction.getTokens().getIsIncomplete()) {
      UnknownFingerprintException cause = new UnknownFingerprintException(lease.getId());
      throw new ServiceException(
          ServiceException.Code.STORAGE_UNAVAILABLE, String.valueOf(cause.getMessage()), cause);
    }
    return principal;
  }
}
