package io.tablelog.core.lock;

import io.tablelog.core.message.CommitRequest;

/** What the queue must know of a commit request to decide whether a lock covers it. */
public interface Footprint {
  CommitRequest getRequest();

  /** Returns whether the commit removes a live file, or deletes rows from one. */
  boolean removesRows();

  /** See {@link CommitSize}. A group is never large. */
  boolean isLarge();

  /** Returns whether a file that the commit adds, removes or changes may match. */
  boolean touchesRows(LockPredicate predicate);

  /** Returns the lease whose lock and reservations are the request's own, or 0. */
  static long getLockLeaseId(CommitRequest request) {
    return request.getLockLeaseId() != 0
        ? request.getLockLeaseId()
        : request.getRecord().getEntry().getData().getTransactionLeaseId();
  }
}
