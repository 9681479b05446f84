package io.tablelog.core.service;

import io.tablelog.core.format.RenewLease;
import io.tablelog.core.message.CommitRequest;

/**
 * The kinds of requests, from the highest priority down. No two share a queue or a memory limit.
 */
public enum RequestClass {
  /**
   * Only renews a lease. If it waited behind commits, a cleaner that can write the log would expire
   * the lease of a running holder.
   */
  RENEWAL,
  COMMIT,

  /** Rows for a sequencer. */
  BATCH,

  READ,
  /** A read whose computation or result has turned out to be large. */
  SCAN;

  /** Returns the class of {@code request}. A renewal with a predicate can be large. */
  public static RequestClass classifyCommit(CommitRequest request) {
    RenewLease renewal = request.getRecord().getRenewLease();
    return request.getRecord().hasRenewLease()
            && !request.getLock().hasPredicate()
            && !renewal.hasDeclaredPredicate()
            && !renewal.hasReservation()
            && !renewal.hasRewriteReservation()
        ? RENEWAL
        : COMMIT;
  }
}
