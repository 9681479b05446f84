package io.tablelog.client.internal.commit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import com.google.common.math.IntMath;
import io.tablelog.core.format.PredicateProto;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.HoldResponse;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What one transaction knows about its holds, and how it escalates when they fail. Thread-safe. */
public final class HoldState {
  /** A commit that waits this long still lands within a second. */
  private static final Duration INITIAL_DURATION = Duration.ofMillis(600);

  private static final int IN_MEMORY_HOLD_COUNT = 2;

  /** After this many denials for too many changes, the rounds are not going to shrink. */
  private static final int MAX_DENIAL_COUNT = 4;

  private final Scheduler scheduler;
  private Duration maxDuration = Duration.ZERO;
  private Duration minDuration = Duration.ZERO;

  private @Nullable PredicateProto predicate;
  private int lostCount;
  private int denialCount;
  private boolean acceptsPreview;
  private boolean isGranted;
  private long endNanos;
  private int earlierReservationCount;
  private Duration budgetWait = Duration.ZERO;

  /** The last grant, until the read version advances. */
  private HoldResponse unreadGrant = HoldResponse.getDefaultInstance();

  public HoldState(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  public synchronized void setMaxDuration(Duration duration) {
    checkArgument(
        !duration.isNegative() && duration.compareTo(TableService.MAX_RESERVATION) <= 0,
        "maxDuration=%s must be from 0 to %s",
        duration,
        TableService.MAX_RESERVATION);
    maxDuration = duration;
  }

  public synchronized void setMinDuration(Duration duration) {
    minDuration = duration;
  }

  public synchronized void setPredicate(PredicateProto predicate) {
    this.predicate = predicate;
  }

  public synchronized void acceptPreviews() {
    acceptsPreview = true;
  }

  public synchronized void addHoldRequest(CommitRequest.Builder request) {
    if (!maxDuration.isZero()) {
      // The request matters only if this commit is refused, which would lose the current hold too.
      int failedCount = lostCount + (isGranted ? 1 : 0);
      Duration duration =
          INITIAL_DURATION.multipliedBy(
              IntMath.saturatedPow(2, Math.max(0, failedCount + 1 - IN_MEMORY_HOLD_COUNT)));
      // A direct writer that broke a long hold would make the others wait for nothing.
      boolean isLong = minDuration.compareTo(INITIAL_DURATION) > 0;
      request
          .getHoldBuilder()
          .setDurationMs(
              Comparators.min(Comparators.max(duration, minDuration), maxDuration).toMillis())
          .setAcceptsPreview(acceptsPreview)
          .setIsLogged(failedCount >= IN_MEMORY_HOLD_COUNT || isLong)
          .setIsUnconditional(denialCount >= MAX_DENIAL_COUNT || isLong);
      if (predicate != null) {
        request.getHoldBuilder().setPredicate(predicate);
      }
    }
  }

  /** Records a refused commit. If that was sent under a hold, the hold is lost. */
  public synchronized void recordRefusal(HoldResponse response) {
    if (isGranted) {
      lostCount++;
    }
    if (response.getOutcome() == HoldResponse.Outcome.TOO_MANY_CHANGES) {
      denialCount++;
    }
    isGranted = response.getOutcome() == HoldResponse.Outcome.GRANTED;
    endNanos = scheduler.getNanoTime() + Duration.ofMillis(response.getDurationMs()).toNanos();
    unreadGrant = response;
    earlierReservationCount = response.getEarlierReservationCount();
    budgetWait = Duration.ofMillis(response.getBudgetWaitMs());
  }

  public synchronized int getEarlierReservationCount() {
    return earlierReservationCount;
  }

  public synchronized Duration getBudgetWait() {
    return budgetWait;
  }

  public synchronized void recordRelease() {
    isGranted = false;
  }

  public synchronized boolean isHolding() {
    return isGranted && endNanos - scheduler.getNanoTime() > 0;
  }

  public synchronized int getLostCount() {
    return lostCount;
  }

  /** Returns the current grant once, if it describes the head. */
  public synchronized Optional<HoldResponse> takeGrant() {
    HoldResponse grant = unreadGrant;
    unreadGrant = HoldResponse.getDefaultInstance();
    return isHolding() && grant.hasHead() ? Optional.of(grant) : Optional.empty();
  }
}
