package io.tablelog.core.service;

import io.tablelog.core.format.RenewLease;
import io.tablelog.core.message.CommitRequest;

/**
 * Recognizes the requests that keep a lease open. They share no queue or limit with other requests,
 * because a cleaner that can write the log would otherwise expire a running holder's lease.
 */
public final class LeaseRenewals {
  private LeaseRenewals() {}

  /** Returns whether {@code request} only renews a lease. Such a request has no predicate. */
  public static boolean isPlainRenewal(CommitRequest request) {
    RenewLease renewal = request.getRecord().getRenewLease();
    return request.getRecord().hasRenewLease()
        && !renewal.hasDeclaredPredicate()
        && !renewal.hasReservation()
        && !renewal.hasRewriteReservation();
  }
}
