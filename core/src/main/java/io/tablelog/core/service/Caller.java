package io.tablelog.core.service;

import com.google.common.base.Ascii;
import com.google.common.base.Enums;
import com.google.common.collect.Maps;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.message.CallerRights;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.LeaseRestriction;
import io.tablelog.core.message.TokenPrincipals;
import java.util.Map;

/**
 * An authenticated identity.
 *
 * @param principal recorded in the history; empty on a server without tokens
 * @param rights by table name, by {@code NAMESPACE.*} and for {@link #ALL_TABLES}; the most
 *     specific one applies
 * @param tokens the principals of all tokens, which identify the leases opened in direct mode
 */
public record Caller(String principal, Map<String, Right> rights, TokenPrincipals tokens) {
  public static final String ALL_TABLES = "*";

  /** The caller of a server without tokens. */
  public static final Caller ANONYMOUS =
      new Caller("", Map.of(ALL_TABLES, Right.ADMIN), TokenPrincipals.getDefaultInstance());

  public Caller {
    rights = Map.copyOf(rights);
  }

  /**
   * Returns {@code request} with the principal in its entry, or in the lease that it opens. Without
   * the admin right, it is also restricted to this principal's leases.
   */
  public CommitRequest authorizeRequest(CommitRequest request) {
    CommitRequest.Builder authorized = request.toBuilder().clearLeaseRestriction();
    if (request.getRecord().hasEntry()) {
      authorized.getRecordBuilder().getEntryBuilder().setPrincipal(principal);
      if (request.getRecord().getEntry().getMembersCount() > 0) {
        authorizeMembers(authorized);
      }
    } else if (request.getRecord().hasOpenLease()) {
      LeaseHolder.Builder holder = authorized.getLeaseHolderBuilder().setPrincipal(principal);
      // A lease of this kind defers checkpoints, so only an engine may open one, for itself.
      if (holder.getKind() == LeaseHolder.Kind.CHECKPOINT) {
        holder.clearKind();
      }
    }
    if (!hasRight(request.getTable(), Right.ADMIN)) {
      authorized.setLeaseRestriction(
          LeaseRestriction.newBuilder().setPrincipal(principal).setTokens(tokens));
    }
    return authorized.build();
  }

  private void authorizeMembers(CommitRequest.Builder request) {
    request.setMemberTokens(tokens);
    boolean isAdmin = hasRight(request.getTable(), Right.ADMIN);
    for (GroupMember.Builder member :
        request.getRecordBuilder().getEntryBuilder().getMembersBuilderList()) {
      if (member.getPrincipal().isEmpty()) {
        member.setPrincipal(principal).setMayUseAnyLease(isAdmin);
      }
    }
  }

  /** Returns the caller that a server described. An unknown right allows nothing. */
  public static Caller fromProto(CallerRights proto, TokenPrincipals tokens) {
    return new Caller(
        proto.getPrincipal(),
        Maps.transformValues(
            proto.getRightsMap(), name -> Enums.getIfPresent(Right.class, name).or(Right.NONE)),
        tokens);
  }

  public CallerRights toProto() {
    return CallerRights.newBuilder()
        .setPrincipal(principal)
        .putAllRights(Maps.transformValues(rights, Right::name))
        .build();
  }

  /** Returns the key of {@code rights} that covers the tables and views of {@code namespace}. */
  public static String getNamespaceKey(String namespace) {
    return namespace + "." + ALL_TABLES;
  }

  /** Returns the right on a name, or on all that another key of {@code rights} covers. */
  public Right getRight(String table) {
    Right right = rights.get(table);
    if (right == null && !table.equals(ALL_TABLES)) {
      right = rights.get(getNamespaceKey(TableNames.getNamespace(table)));
    }
    return right != null ? right : rights.getOrDefault(ALL_TABLES, Right.NONE);
  }

  /** Returns a caller that has, on {@code directory}, this caller's right on {@code name}. */
  public Caller bindDirectory(String directory, String name) {
    return directory.equals(name)
        ? this
        : new Caller(principal, Map.of(directory, getRight(name)), tokens);
  }

  public boolean hasRight(String table, Right right) {
    return getRight(table).compareTo(right) >= 0;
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
