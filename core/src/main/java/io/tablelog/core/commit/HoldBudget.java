package io.tablelog.core.commit;

import com.google.common.primitives.Longs;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;

/**
 * Limits the share of a table's time that the holds of all transactions take together. It is a
 * token bucket whose tokens are nanoseconds. Not thread-safe.
 */
final class HoldBudget {
  /** In the long run, holds take one part in this many of the time. */
  private static final int TIME_PER_HELD_TIME = 5;

  /** Bounds both the credit that an idle table saves and the debt that one long hold leaves. */
  private static final long MAX_BALANCE_NANOS = Duration.ofSeconds(1).toNanos();

  /** Lets every delayed commit land between two holds, even one that is being sent again. */
  private static final long MIN_GAP_NANOS = Duration.ofMillis(300).toNanos();

  private final Scheduler scheduler;
  private long balanceNanos = MAX_BALANCE_NANOS;
  private long balanceTimeNanos;

  /** When the last hold ended, or when the current one will expire. */
  private long holdEndNanos;

  HoldBudget(Scheduler scheduler) {
    this.scheduler = scheduler;
    balanceTimeNanos = scheduler.getNanoTime();
    holdEndNanos = balanceTimeNanos - MIN_GAP_NANOS;
  }

  boolean isAvailable() {
    return isBetweenHolds() && balanceNanos > 0;
  }

  /** Returns whether the commits that the last hold delayed have had time to land. */
  boolean isBetweenHolds() {
    updateBalance();
    return balanceTimeNanos - holdEndNanos >= MIN_GAP_NANOS;
  }

  /**
   * Records that the table is held for {@code remaining} more, or that it is not if that is zero.
   */
  void setRemainingHoldTime(Duration remaining) {
    updateBalance();
    if (!remaining.isZero() || holdEndNanos - balanceTimeNanos > 0) {
      holdEndNanos = balanceTimeNanos + remaining.toNanos();
    }
  }

  /** Forgets the current hold, whose log object was never created. */
  void cancelHold() {
    holdEndNanos = balanceTimeNanos - MIN_GAP_NANOS;
  }

  private void updateBalance() {
    long elapsedNanos = scheduler.getNanoTime() - balanceTimeNanos;
    long heldNanos = Math.max(0, Math.min(holdEndNanos - balanceTimeNanos, elapsedNanos));
    balanceNanos =
        Longs.constrainToRange(
            balanceNanos + elapsedNanos / TIME_PER_HELD_TIME - heldNanos,
            -MAX_BALANCE_NANOS,
            MAX_BALANCE_NANOS);
    balanceTimeNanos += elapsedNanos;
  }
}
