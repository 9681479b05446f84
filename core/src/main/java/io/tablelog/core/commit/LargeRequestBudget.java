package io.tablelog.core.commit;

import java.util.Collection;

/**
 * Limits the large requests in a log object that also has small ones. Every request waits for the
 * whole object's upload, so a burst of compactions would otherwise delay the appends beside it.
 */
final class LargeRequestBudget {
  private static final int MIN_LARGE_BYTE_COUNT = 16 << 10;

  /** About 10 ms of one connection to S3. */
  private static final long MIN_BUDGET_BYTE_COUNT = 512 << 10;

  /** The budget grows with the backlog, so a steady stream waits for at most this many objects. */
  private static final int BACKLOG_OBJECT_COUNT = 8;

  private long remainingByteCount;

  /** Creates the budget of the object that is built from {@code queue}. */
  LargeRequestBudget(Collection<PendingCommit> queue) {
    long largeByteCount = 0;
    boolean hasSmallRequest = false;
    for (PendingCommit pending : queue) {
      int byteCount = getChargedByteCount(pending);
      largeByteCount += byteCount;
      hasSmallRequest |= byteCount == 0;
    }
    remainingByteCount =
        hasSmallRequest
            ? Math.max(MIN_BUDGET_BYTE_COUNT, largeByteCount / BACKLOG_OBJECT_COUNT)
            : Long.MAX_VALUE;
  }

  /** Returns whether {@code pending} may join the object. The first large request always may. */
  boolean tryCharge(PendingCommit pending) {
    int byteCount = getChargedByteCount(pending);
    if (byteCount > 0 && remainingByteCount <= 0) {
      return false;
    }
    remainingByteCount -= byteCount;
    return true;
  }

  private static int getChargedByteCount(PendingCommit pending) {
    int byteCount = pending.request.getRecord().getSerializedSize();
    return byteCount < MIN_LARGE_BYTE_COUNT ? 0 : byteCount;
  }
}
