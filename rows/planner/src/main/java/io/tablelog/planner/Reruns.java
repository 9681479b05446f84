package io.tablelog.planner;

import com.google.common.base.Stopwatch;
import io.tablelog.client.Transaction;
import io.tablelog.jobs.rewrite.RedoPolicy;
import java.time.Duration;

/**
 * Lets a statement that reads its own target run again, whole, under a reservation. All runs share
 * one transaction, so the reservation keeps its priority while older holders commit.
 */
final class Reruns {
  /** Bounds the total delay that the statement imposes on appends. */
  private static final int MAX_RESERVATION_COUNT = 3;

  private final Transaction transaction;
  private final RedoPolicy policy;
  private final Stopwatch clock = Stopwatch.createStarted();
  private Duration runStart = Duration.ZERO;
  private Duration reservationEnd = Duration.ZERO;
  private int runCount;
  private int unprotectedRunCount;

  Reruns(Transaction transaction, RedoPolicy policy) {
    this.transaction = transaction;
    this.policy = policy;
  }

  /**
   * Moves the transaction to the head, or throws the conflict if the policy allows no other run.
   */
  void prepareRerun(StaleSourceException cause) {
    Duration runDuration = clock.elapsed().minus(runStart);
    boolean isProtected = clock.elapsed().plus(runDuration).compareTo(reservationEnd) < 0;
    if (++runCount >= policy.maxRoundCount()
        || (!isProtected && ++unprotectedRunCount > MAX_RESERVATION_COUNT)) {
      throw cause.toConflict(
          "That happened in each of %s runs. The last took %s ms, and the statement may delay other writers for %s ms. Set a longer reservation, or store that query's result in another table first."
              .formatted(runCount, runDuration.toMillis(), policy.reservation().toMillis()));
    }
    if (!isProtected) {
      transaction.releaseHold();
      if (runDuration.compareTo(policy.reservation()) < 0) {
        reservationEnd = clock.elapsed().plus(policy.reservation());
        transaction.reserveRows(cause.readPredicate, policy.reservation());
      }
    }
    var unused = transaction.advanceReadVersion();
    runStart = clock.elapsed();
  }
}
