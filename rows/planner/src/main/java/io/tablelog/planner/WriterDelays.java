package io.tablelog.planner;

import com.google.common.base.Stopwatch;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.jobs.rewrite.ContendedCommit;
import io.tablelog.jobs.rewrite.RedoPolicy;
import java.time.Duration;

/**
 * Decides when a statement delays other writers, and when it gives up. The table grants no short
 * hold while other statements' changes are unexamined, so a statement that keeps meeting them, or
 * whose rounds stay long, also takes a turn. Groups of upserts pass a turn unless holds cannot
 * succeed.
 */
final class WriterDelays {
  /** After a round this long, a commit would upload its file lists only to be refused. */
  private static final Duration LONG_ROUND = Duration.ofSeconds(2);

  private static final double MAX_SHRINKING_RATIO = 0.75;

  /** After this many rounds of tasks that did not shrink, the driver also runs larger rounds. */
  private static final int MAX_UNSHRUNK_ROUND_COUNT = 3;

  private static final long MAX_UNSHRUNK_DRIVER_WEIGHT = 1 << 30;

  /** Lost holds double in length, so this many reach any limit. */
  private static final int MAX_LOST_HOLD_COUNT = 12;

  private static final int MAX_EXPIRED_TURN_COUNT = 12;
  private static final int MAX_OVERLONG_ROUND_COUNT = 3;
  private static final int LOST_HOLDS_BEFORE_DELAYING_GROUPS = 4;

  /** After this many consecutive rounds with upserts, a statement needs a turn to get its hold. */
  private static final int MAX_UNRESERVED_UPSERT_ROUND_COUNT = 4;

  private static final Duration MAX_UNRESERVED_UPSERT_TIME = Duration.ofSeconds(5);

  private final Transaction transaction;
  private final ContendedCommit contention;
  private final Predicate predicate;
  private final Duration maxHold;
  private final long maxDriverWeight;
  private final int initialLostHoldCount;
  private final Stopwatch clock = Stopwatch.createStarted();
  private Duration lastRoundDuration = Duration.ZERO;
  private long lastRoundWeight = Long.MAX_VALUE;

  /** The weight of the last round that examined only commits which a turn does not delay. */
  private long lastAppendRoundWeight = Long.MAX_VALUE;

  private boolean hasShrunk;
  private boolean hasOnlyAppends;
  private boolean delaysGroups;
  private int contendedRoundCount;
  private int upsertRoundCount;
  private int unshrunkRoundCount;
  private int overlongRoundCount;

  WriterDelays(
      Transaction transaction,
      ContendedCommit contention,
      Predicate predicate,
      RedoPolicy policy,
      long maxDriverWeight) {
    this.transaction = transaction;
    this.contention = contention;
    this.predicate = predicate;
    this.maxHold = policy.reservation();
    this.maxDriverWeight = maxDriverWeight;
    this.initialLostHoldCount = transaction.getLostHoldCount();
    contention.setPredicate(predicate);
  }

  /** Returns whether the next round runs in the driver, where it never waits for a task slot. */
  boolean fitsDriver(Backlog backlog) {
    return backlog.getDriverWeight() <= maxDriverWeight
        || (unshrunkRoundCount >= MAX_UNSHRUNK_ROUND_COUNT
            && backlog.getWeight() <= MAX_UNSHRUNK_DRIVER_WEIGHT);
  }

  /** Asks for a hold only after a round in the driver, which has loaded all that the last needs. */
  void recordRound(long weight, RoundTimer timer, boolean ranInDriver) {
    hasShrunk = weight < MAX_SHRINKING_RATIO * lastRoundWeight;
    unshrunkRoundCount += hasShrunk || ranInDriver ? 0 : 1;
    lastRoundWeight = weight;
    lastRoundDuration = timer.getDuration();
    contention.recordRound(lastRoundDuration);
    if (ranInDriver) {
      contention.requestHold(/* isShrinking= */ hasShrunk);
    } else {
      transaction.requestHold(Duration.ZERO);
    }
    // The driver may be much faster than the tasks, so it gets its rounds before the statement
    // fails.
    countOverlongRound(
        weight, timer, /* isFinalExecution= */ ranInDriver || weight > MAX_UNSHRUNK_DRIVER_WEIGHT);
  }

  /** A round that other statements have enlarged or slowed says nothing about the last one. */
  private void countOverlongRound(long weight, RoundTimer timer, boolean isFinalExecution) {
    if (maxHold.isZero() || lastRoundDuration.compareTo(maxHold) <= 0) {
      overlongRoundCount = 0;
    } else if (hasOnlyAppends
        && isFinalExecution
        && !contention.isQueued()
        && weight >= MAX_SHRINKING_RATIO * lastAppendRoundWeight
        && timer.estimateExclusiveDuration().compareTo(maxHold) > 0) {
      overlongRoundCount++;
    }
    if (hasOnlyAppends) {
      lastAppendRoundWeight = weight;
    }
  }

  /** Returns whether the statement should catch up again before it tries to commit. */
  boolean isStillConverging() {
    return hasShrunk
        && lastRoundDuration.compareTo(LONG_ROUND) > 0
        && !transaction.isHolding()
        && !contention.isQueued();
  }

  /** Returns whether it has taken the statement's turn, after which the caller advances again. */
  boolean reserveIfStarved(Backlog backlog) {
    // The size of a backlog with rewrites does not show whether the groups alone are too much.
    if (!delaysGroups
        && backlog.hasUpserts()
        && !backlog.hasRewrites()
        && !mayFinishInHold(backlog)) {
      delaysGroups = true;
      contention.delayGroups();
      contendedRoundCount++;
      overlongRoundCount = 0;
    }
    hasOnlyAppends = !backlog.hasRewrites() && !(delaysGroups && backlog.hasUpserts());
    upsertRoundCount = backlog.hasUpserts() ? upsertRoundCount + 1 : 0;
    boolean isRoundLong = lastRoundDuration.compareTo(LONG_ROUND) > 0;
    // Slow statements must not compete for the processors, even if none of them has committed.
    boolean isContended =
        !hasOnlyAppends
            || (backlog.hasUpserts() ? isStarvedByUpserts() : isRoundLong && !hasShrunk);
    // One more long round without a turn would be run by all competing statements at once.
    int minRoundCount = isRoundLong ? 1 : 2;
    if (!isContended || ++contendedRoundCount < minRoundCount || transaction.isHolding()) {
      return false;
    }
    boolean isBacklogConverging =
        isRoundLong && backlog.getWeight() < MAX_SHRINKING_RATIO * lastRoundWeight;
    return !isBacklogConverging && contention.requestTurn();
  }

  private boolean isStarvedByUpserts() {
    return upsertRoundCount > MAX_UNRESERVED_UPSERT_ROUND_COUNT
        && clock.elapsed().compareTo(MAX_UNRESERVED_UPSERT_TIME) > 0;
  }

  private boolean mayFinishInHold(Backlog backlog) {
    return (fitsDriver(backlog) || unshrunkRoundCount < MAX_UNSHRUNK_ROUND_COUNT)
        && overlongRoundCount < MAX_OVERLONG_ROUND_COUNT - 1
        && transaction.getLostHoldCount() - initialLostHoldCount
            < LOST_HOLDS_BEFORE_DELAYING_GROUPS;
  }

  /** Delays all conflicting commits for as long as allowed, since no other round will follow. */
  void reserveLastRound() {
    if (!maxHold.isZero()) {
      transaction.releaseHold();
      transaction.reserveRows(predicate, maxHold);
    }
  }

  /** Throws {@code conflict}, with the reason, if no allowed delay is long enough for a round. */
  void checkCanFinish(CommitConflictException conflict) {
    if (overlongRoundCount >= MAX_OVERLONG_ROUND_COUNT
        || transaction.getLostHoldCount() - initialLostHoldCount >= MAX_LOST_HOLD_COUNT
        || contention.getExpiredTurnCount() >= MAX_EXPIRED_TURN_COUNT) {
      throw new CommitConflictException(
          "The statement cannot catch up with other writers: its last round took %s ms, and it may delay them for %s ms. Set a longer reservation, give it more cores, or narrow its condition to fewer partitions. %s"
              .formatted(lastRoundDuration.toMillis(), maxHold.toMillis(), conflict.getMessage()),
          conflict.getConflictingVersion(),
          conflict.getConflictingFiles());
    }
  }
}
