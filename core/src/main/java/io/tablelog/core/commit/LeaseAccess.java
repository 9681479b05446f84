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
    checkLease(restriction, record.getCloseLease().getLeaseId(), state);
    checkLease(restriction, change.getTransactionLeaseId(), state);
    change.getUploadsList().forEach(upload -> checkLease(restriction, upload.getLeaseId(), state));
    checkClosure(request, record.getCloseLease().getLeaseId(), state);
    checkClosure(request, change.getTransactionLeaseId(), state);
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

  /** Closing a lease makes garbage of its files, so the caller must be known to be its holder. */
  private static void checkClosure(CommitRequest request, long leaseId, StateTransition state) {
    Lease lease = state.findLease(leaseId);
    if (lease != null && findPrincipal(lease, request.getLeaseRestriction()) == null) {
      throw new ServiceException(
          ServiceException.Code.PERMISSION_DENIED,
          "leaseId=%d belongs to \"%s\", whose token is unknown; releasing it needs the admin right"
              .formatted(leaseId, lease.getOwner()));
    }
  }

  private static void checkLease(
      LeaseRestriction restriction, long leaseId, StateTransition state) {
    Lease lease = state.findLease(leaseId);
    if (lease != null && !isAccessible(lease, restriction)) {
      throw new ServiceException(
          ServiceException.Code.PERMISSION_DENIED,
          "leaseId=%d belongs to \"%s\"; using another principal's lease needs the admin right"
              .formatted(leaseId, lease.getOwner()));
    }
  }

  private static boolean isAccessible(Lease lease, LeaseRestriction restriction) {
    // The files of a durable lease must still be committed after its token is replaced.
    String principal = findPrincipal(lease, restriction);
    return principal == null ? mayBeDurable(lease) : principal.equals(restriction.getPrincipal());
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

  private static boolean mayBeDurable(Lease lease) {
    return lease.hasHolder()
        ? lease.getHolder().getKind() == LeaseHolder.Kind.DURABLE
        : !lease.hasPinnedVersion();
  }
}
