package io.tablelog.planner;

import com.google.common.base.Stopwatch;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.jobs.rewrite.ContendedCommit;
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
  private final ContendedCommit contention;
  private final RedoPolicy policy;
  private final StatementFactory factory;
  private final Stopwatch clock = Stopwatch.createStarted();
  private Duration runStart = Duration.ZERO;
  private Duration initialIdleTime = Duration.ZERO;
  private Duration reservationEnd = Duration.ZERO;
  private int runCount;
  private int unprotectedRunCount;
  private long streamCommitCount;

  Reruns(
      Transaction transaction,
      ContendedCommit contention,
      RedoPolicy policy,
      StatementFactory factory) {
    this.transaction = transaction;
    this.contention = contention;
    this.policy = policy;
    this.factory = factory;
  }

  /** Moves the transaction to the head, or throws the conflict if no other run is allowed. */
  void prepareRerun(StaleSourceException cause) {
    Duration runDuration = getActiveTime().minus(runStart);
    boolean delaysStreams = !factory.getRerunReservation().isZero();
    streamCommitCount += delaysStreams ? 0 : cause.streamCommitCount;
    Duration protectedTime =
        delaysStreams
            ? reservationEnd.minus(clock.elapsed())
            : transaction.getAsync().getRemainingTurnTime();
    // A statement that waits for its turn has not had its chance yet.
    boolean isQueued =
        !delaysStreams
            && contention.isQueued()
            && !contention.getIdleTime().equals(initialIdleTime);
    boolean isProtected =
        streamCommitCount == 0 && (isQueued || runDuration.compareTo(protectedTime) < 0);
    if (++runCount >= policy.maxRoundCount()
        || (runCount > 1 && streamCommitCount >= MAX_STREAM_COMMIT_COUNT)
        || (!isProtected && ++unprotectedRunCount > MAX_UNPROTECTED_RERUN_COUNT)) {
      throw cause.toConflict(
          "That happened in each of %s runs, of which the last took %s ms. %s"
              .formatted(runCount, runDuration.toMillis(), factory.describeRemedies()));
    }
    if (!isProtected) {
      transaction.releaseHold();
    }
    if (!delaysStreams) {
      updateTurn(cause.readPredicate, isProtected, runDuration);
    } else if (!isProtected) {
      updateReservation(cause.readPredicate, runDuration);
    }
    var unused = transaction.advanceReadVersion();
    runStart = getActiveTime();
    initialIdleTime = contention.getIdleTime();
  }

  private void updateTurn(Predicate predicate, boolean isProtected, Duration runDuration) {
    if (!isProtected) {
      contention.releaseTurn();
    }
    if (isProtected
        || (streamCommitCount == 0 && runDuration.compareTo(policy.reservation()) < 0)) {
      contention.setPredicate(predicate);
      contention.delayGroups();
      contention.requestTurn();
    }
  }

  private void updateReservation(Predicate predicate, Duration runDuration) {
    boolean fitsRun = runDuration.compareTo(factory.getRerunReservation()) < 0;
    if (fitsRun || clock.elapsed().compareTo(reservationEnd) < 0) {
      Duration duration = fitsRun ? factory.getRerunReservation() : Duration.ZERO;
      reservationEnd = clock.elapsed().plus(duration);
      transaction.reserveRows(predicate, duration);
    }
  }

  private Duration getActiveTime() {
    return clock.elapsed().minus(contention.getIdleTime());
  }
}
