package io.tablelog.core.lock;

import java.util.Comparator;

/**
 * A lock's phase or a reservation, as it delays the commits of other leases.
 *
 * @param sequence the log sequence that orders it among those of its precedence
 * @param awaitsExclusivePhase whether it is the logged form of a lock that is next in its process
 */
record Exclusion(
    long leaseId,
    Kind kind,
    long sequence,
    LockPredicate predicate,
    long endNanos,
    boolean awaitsExclusivePhase) {

  enum Kind {
    /** From {@code reserveRows}. */
    ROW_RESERVATION,
    EXCLUSIVE_LOCK,
    /** An exclusive phase that lets appends pass. */
    REWRITE_LOCK,
    /** From {@code reserveRewrites}. */
    REWRITE_RESERVATION,
    /** The first phase of a large job's lock. */
    BULK_LOCK,
    /** The logged position of a small job's lock, which delays no commit. */
    WAITING_LOCK;

    boolean isExclusivePhase() {
      return this == EXCLUSIVE_LOCK || this == REWRITE_LOCK;
    }

    boolean isReservation() {
      return this == ROW_RESERVATION || this == REWRITE_RESERVATION;
    }
  }

  /** One that stops streams must not wait for a queue of those that do not. */
  static final Comparator<Exclusion> PRECEDENCE =
      Comparator.<Exclusion, Boolean>comparing(
              exclusion ->
                  exclusion.kind != Kind.ROW_RESERVATION && !exclusion.kind.isExclusivePhase())
          .thenComparingLong(Exclusion::sequence);

  boolean isInEffect(long nowNanos) {
    return endNanos - nowNanos > 0;
  }

  boolean coversCommit(Footprint commit) {
    boolean coversKind =
        switch (kind) {
          case ROW_RESERVATION, EXCLUSIVE_LOCK -> true;
          case REWRITE_LOCK, REWRITE_RESERVATION -> commit.removesRows();
          case BULK_LOCK -> commit.isLarge();
          case WAITING_LOCK -> false;
        };
    return coversKind && commit.touchesRows(predicate);
  }
}
