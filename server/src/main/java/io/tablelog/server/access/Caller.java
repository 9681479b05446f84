package io.tablelog.server.access;

import com.google.common.base.Ascii;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.lease.LeaseOwners;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.service.ServiceException;
import java.util.List;
import java.util.Map;

/**
 * An authenticated identity.
 *
 * @param principal recorded in the history; empty on a server without tokens
 * @param rights by table name, with {@link #ALL_TABLES} for the tables that are not named
 * @param leaseOwnerSuffixes identify the leases of this principal and of each of its tokens
 */
public record Caller(String principal, Map<String, Right> rights, List<String> leaseOwnerSuffixes) {
  public static final String ALL_TABLES = "*";

  /** The caller of a server without tokens. */
  public static final Caller ANONYMOUS = new Caller("", Map.of(ALL_TABLES, Right.ADMIN), List.of());

  public Caller {
    rights = Map.copyOf(rights);
    leaseOwnerSuffixes = List.copyOf(leaseOwnerSuffixes);
  }

  /**
   * Returns {@code request} with the principal in its entry. Without the admin right, it is also
   * restricted to this principal's leases, and a lease that it opens is marked as one of them.
   */
  public CommitRequest authorizeRequest(CommitRequest request) {
    LogRecord record = request.getRecord();
    boolean restricted = !hasRight(request.getTable(), Right.ADMIN);
    if (!restricted
        && request.getLeaseOwnerSuffixesCount() == 0
        && record.getEntry().getPrincipal().equals(principal)) {
      return request;
    }
    CommitRequest.Builder authorized = request.toBuilder().clearLeaseOwnerSuffixes();
    if (record.hasEntry()) {
      authorized.getRecordBuilder().getEntryBuilder().setPrincipal(principal);
    }
    if (restricted) {
      authorized.addAllLeaseOwnerSuffixes(leaseOwnerSuffixes);
    }
    if (restricted && record.hasOpenLease()) {
      authorized
          .getRecordBuilder()
          .getOpenLeaseBuilder()
          .setOwner(
              record.getOpenLease().getOwner() + LeaseOwners.formatPrincipalSuffix(principal));
    }
    return authorized.build();
  }

  public boolean hasRight(String table, Right right) {
    return rights.getOrDefault(table, rights.getOrDefault(ALL_TABLES, Right.NONE)).compareTo(right)
        >= 0;
  }

  /** Throws a {@link ServiceException} unless the caller has {@code right}. */
  public void checkRight(String table, Right right) {
    if (!hasRight(table, right)) {
      throw new ServiceException(
          ServiceException.Code.PERMISSION_DENIED,
          "Principal %s lacks the %s right on table %s"
              .formatted(principal, Ascii.toLowerCase(right.name()), table));
    }
  }
}
