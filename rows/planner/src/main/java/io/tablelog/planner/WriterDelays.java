package io.tablelog.planner;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;

/**
 * Decides when a statement delays other writers, and when it gives up. A <em>hold</em> delays all
 * conflicting commits during the last round. The table grants none while other statements' changes
 * are unexamined, so a statement that keeps meeting them also reserves its turn among those. Groups
 * of upserts pass a turn unless holds cannot succeed, but beside them a turn has the first right to
 * a hold.
 */
final class WriterDelays {
  /** After a round this long, a commit would upload its file lists only to be refused. */
  private static final Duration LONG_ROUND = Duration.ofSeconds(2);

  /** Bounds the wait of a streaming merge behind a long statement. */
  private static final Duration MAX_REWRITE_RESERVATION = Duration.ofSeconds(30);

  private static final int RESERVED_ROUND_COUNT = 4;
  private static final double MAX_SHRINKING_RATIO = 0.75;
  private static final double MIN_YIELDING_GROWTH_RATIO = 4;
  private static final int MAX_YIELDED_TURN_COUNT = 3;

  /** After this many rounds of tasks that did not shrink, the driver also runs larger rounds. */
  private static final int MAX_UNSHRUNK_ROUND_COUNT = 3;

  private static final long MAX_UNSHRUNK_DRIVER_WEIGHT = 1 << 30;

  /** Lost holds double in length, so this many reach any limit. */
  private static final int MAX_LOST_HOLD_COUNT = 12;

  private static final int MAX_OVERLONG_ROUND_COUNT = 3;

  /** The last of these holds is 2.4 s long. */
  private static final int LOST_HOLDS_BEFORE_DELAYING_GROUPS = 4;

  /** After this many consecutive rounds with upserts, a statement needs a turn to get its hold. */
  private static final int MAX_UNRESERVED_UPSERT_ROUND_COUNT = 4;

  private static final Duration MAX_UNRESERVED_UPSERT_TIME = Duration.ofSeconds(5);
  private static final int HOLD_ROUND_COUNT = 2;

  private final Transaction transaction;
  private final Predicate predicate;
  private final Duration maxHold;
  private final long maxDriverWeight;
  private final int initialLostHoldCount;
  private final Stopwatch clock = Stopwatch.createStarted();
  private Duration reservationEnd = Duration.ZERO;
  private Duration lastRoundDuration = Duration.ZERO;
  private long lastRoundWeight = Long.MAX_VALUE;
  private boolean hasShrunk;
  private boolean hasOnlyAppends;
  private boolean delaysGroups;
  private int rewriteRoundCount;
  private int upsertRoundCount;
  private int yieldedTurnCount;
  private int unshrunkRoundCount;
  private int overlongRoundCount;

  WriterDelays(
      Transaction transaction, Predicate predicate, RedoPolicy policy, long maxDriverWeight) {
    this.transaction = transaction;
    this.predicate = predicate;
    this.maxHold = policy.reservation();
    this.maxDriverWeight = maxDriverWeight;
    this.initialLostHoldCount = transaction.getLostHoldCount();
  }

  /** Returns whether the next round runs in the driver, where it never waits for a task slot. */
  boolean fitsDriver(Backlog backlog) {
    long weight = backlog.getWeight();
    return weight <= maxDriverWeight
        || (unshrunkRoundCount >= MAX_UNSHRUNK_ROUND_COUNT && weight <= MAX_UNSHRUNK_DRIVER_WEIGHT);
  }

  /** Asks for a hold only after a round in the driver, which has loaded all that the last needs. */
  void recordRound(long weight, Duration duration, boolean ranInDriver) {
    transaction.requestHold(ranInDriver ? maxHold : Duration.ZERO);
    hasShrunk = weight < MAX_SHRINKING_RATIO * lastRoundWeight;
    // Each round leaves upserts time for as many changes again, and a lost hold stalls them too.
    transaction
        .getAsync()
        .setMinHold(
            isStarvedByUpserts() && !hasShrunk
                ? duration.multipliedBy(HOLD_ROUND_COUNT)
                : Duration.ZERO);
    unshrunkRoundCount += hasShrunk || ranInDriver ? 0 : 1;
    lastRoundWeight = weight;
    lastRoundDuration = duration;
    boolean isOverlong = hasOnlyAppends && !hasShrunk && duration.compareTo(maxHold) > 0;
    overlongRoundCount = isOverlong && !maxHold.isZero() ? overlongRoundCount + 1 : 0;
  }

  /** Returns whether the statement should catch up again before it tries to commit. */
  boolean isStillConverging() {
    return hasShrunk && lastRoundDuration.compareTo(LONG_ROUND) > 0 && !transaction.isHolding();
  }

  /**
   * Returns whether it has reserved the statement's turn, after which the caller advances again.
   */
  boolean reserveIfStarved(Backlog backlog) {
    // The size of a backlog with rewrites does not show whether the groups alone are too much.
    if (!delaysGroups
        && backlog.hasUpserts()
        && !backlog.hasRewrites()
        && !mayFinishInHold(backlog)) {
      delaysGroups = true;
      reservationEnd = Duration.ZERO;
      rewriteRoundCount++;
    }
    hasOnlyAppends = !backlog.hasRewrites() && !(delaysGroups && backlog.hasUpserts());
    if (!hasOnlyAppends
        && !fitsDriver(backlog)
        && backlog.getWeight() > MIN_YIELDING_GROWTH_RATIO * lastRoundWeight) {
      yieldTurn();
    }
    upsertRoundCount = backlog.hasUpserts() ? upsertRoundCount + 1 : 0;
    if ((hasOnlyAppends && !isStarvedByUpserts()) || maxHold.isZero() || ++rewriteRoundCount < 2) {
      return false;
    }
    boolean isBacklogConverging =
        lastRoundDuration.compareTo(LONG_ROUND) > 0
            && backlog.getWeight() < MAX_SHRINKING_RATIO * lastRoundWeight;
    if (isBacklogConverging || clock.elapsed().compareTo(reservationEnd) < 0) {
      return false;
    }
    Duration duration =
        Comparators.max(
            maxHold,
            Comparators.min(
                MAX_REWRITE_RESERVATION, lastRoundDuration.multipliedBy(RESERVED_ROUND_COUNT)));
    reservationEnd = clock.elapsed().plus(duration);
    Transfers.awaitResult(
        transaction.getAsync().reserveRewrites(predicate, duration, delaysGroups));
    return true;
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

  /** Lets short statements commit while this one redoes a large statement's rows. */
  private void yieldTurn() {
    if (clock.elapsed().compareTo(reservationEnd) < 0
        && yieldedTurnCount++ < MAX_YIELDED_TURN_COUNT) {
      transaction.reserveRewrites(predicate, Duration.ZERO);
      reservationEnd = Duration.ZERO;
      rewriteRoundCount = 0;
    }
  }

  /** Delays all conflicting commits for as long as allowed, since no other round will follow. */
  void reserveLastRound() {
    if (!maxHold.isZero()) {
      transaction.releaseHold();
      transaction.reserveRows(predicate, maxHold);
    }
  }

  /** Throws {@code conflict}, with the reason, if no allowed hold is long enough for a round. */
  void checkCanFinish(CommitConflictException conflict) {
    if (overlongRoundCount >= MAX_OVERLONG_ROUND_COUNT
        || transaction.getLostHoldCount() - initialLostHoldCount >= MAX_LOST_HOLD_COUNT) {
      throw new CommitConflictException(
          "The statement cannot catch up with other writers: its last round took %s ms, and it may delay them for %s ms. Set a longer reservation, give it more cores, or narrow its condition to fewer partitions. %s"
              .formatted(lastRoundDuration.toMillis(), maxHold.toMillis(), conflict.getMessage()),
          conflict.getConflictingVersion(),
          conflict.getConflictingFiles());
    }
  }
}
