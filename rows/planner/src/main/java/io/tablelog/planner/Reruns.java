package io.tablelog.planner;

import com.google.common.base.Stopwatch;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.jobs.rewrite.RedoPolicy;
import java.time.Duration;

/**
 * Decides whether a statement that reads its own target runs again whole. By default it delays only
 * other statements, and those only if no stream writes its rows. All runs share one transaction, so
 * a reservation keeps its priority while older holders commit.
 */
final class Reruns {
  /** Also bounds the total delay that the statement imposes on other writers. */
  private static final int MAX_UNPROTECTED_RERUN_COUNT = 3;

  /** Streams that commit this often during the runs are unlikely to pause for a whole run. */
  private static final int MAX_STREAM_COMMIT_COUNT = 32;

  private final Transaction transaction;
  private final RedoPolicy policy;
  private final StatementFactory factory;
  private final Stopwatch clock = Stopwatch.createStarted();
  private Duration runStart = Duration.ZERO;
  private Duration reservationEnd = Duration.ZERO;
  private int runCount;
  private int unprotectedRunCount;
  private long streamCommitCount;

  Reruns(Transaction transaction, RedoPolicy policy, StatementFactory factory) {
    this.transaction = transaction;
    this.policy = policy;
    this.factory = factory;
  }

  /** Moves the transaction to the head, or throws the conflict if no other run is allowed. */
  void prepareRerun(StaleSourceException cause) {
    Duration runDuration = clock.elapsed().minus(runStart);
    boolean delaysStreams = !factory.getRerunReservation().isZero();
    streamCommitCount += delaysStreams ? 0 : cause.streamCommitCount;
    boolean isProtected =
        streamCommitCount == 0 && clock.elapsed().plus(runDuration).compareTo(reservationEnd) < 0;
    if (++runCount >= policy.maxRoundCount()
        || (runCount > 1 && streamCommitCount >= MAX_STREAM_COMMIT_COUNT)
        || (!isProtected && ++unprotectedRunCount > MAX_UNPROTECTED_RERUN_COUNT)) {
      throw cause.toConflict(
          "That happened in each of %s runs, of which the last took %s ms. %s"
              .formatted(runCount, runDuration.toMillis(), factory.describeRemedies()));
    }
    if (!isProtected) {
      transaction.releaseHold();
      Duration duration = delaysStreams ? factory.getRerunReservation() : policy.reservation();
      if (streamCommitCount == 0 && runDuration.compareTo(duration) < 0) {
        reserveRows(cause.readPredicate, duration, delaysStreams);
      } else if (clock.elapsed().compareTo(reservationEnd) < 0) {
        reserveRows(cause.readPredicate, Duration.ZERO, delaysStreams);
      }
    }
    var unused = transaction.advanceReadVersion();
    runStart = clock.elapsed();
  }

  private void reserveRows(Predicate predicate, Duration duration, boolean delaysStreams) {
    reservationEnd = clock.elapsed().plus(duration);
    if (delaysStreams) {
      transaction.reserveRows(predicate, duration);
    } else {
      transaction.reserveRewrites(predicate, duration);
    }
  }
}
