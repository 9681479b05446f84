package io.tablelog.core.driver;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.driver.CommitJob.RoundSize;
import io.tablelog.core.driver.CommitPolicy.Size;
import io.tablelog.core.file.FileList;
import io.tablelog.core.message.LockRequest;
import io.tablelog.core.message.LockRequest.Action;
import io.tablelog.core.message.LockResponse;
import io.tablelog.core.message.LockResponse.State;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes one job from its first round to its commit. A small job tries to commit at once, and a
 * large one first waits for its bulk phase. After a conflict the job catches up until its rounds
 * are short or stop shrinking, and runs the last one in an exclusive phase. Its steps run one after
 * another.
 */
public final class CommitDriver {
  private static final Logger LOG = LoggerFactory.getLogger(CommitDriver.class);

  /** A waiter's result is outdated after this time, its last round's, or a quarter of its wait. */
  private static final Duration MIN_CATCH_UP_INTERVAL = Duration.ofMillis(500);

  /** A waiter pauses this long between two requests for each further lock before it. */
  private static final Duration PAUSE_PER_POSITION = Duration.ofMillis(50);

  private static final Duration MAX_PAUSE = Duration.ofMillis(300);

  /** After this many conflicts, the job makes no further attempt without a lock. */
  private static final int MAX_OPTIMISTIC_COUNT = 2;

  /** A small job needs a bulk phase once large commits have outdated this many of its rounds. */
  private static final int MAX_LARGE_BACKLOG_COUNT = 3;

  /** After this many rounds that did not shrink, even a large backlog gets an exclusive phase. */
  private static final int MAX_UNSHRUNK_ROUND_COUNT = 4;

  private static final int MAX_OVERLONG_ROUND_COUNT = 3;
  private static final int MAX_LOST_PHASE_COUNT = 12;

  private enum Step {
    ATTEMPT,
    CATCH_UP,
    /** Waits for the bulk phase, which a small job does without. Ends any exclusive phase. */
    ENQUEUE,
    EXCLUDE
  }

  private final Scheduler scheduler;
  private final PredicateLock lock;
  private final CommitPolicy policy;
  private final CommitJob job;
  private final Executor jobExecutor;
  private final Duration firstRoundDuration;
  private final RoundHistory rounds;

  private Step step = Step.ATTEMPT;
  private int roundCount = 1;
  private int conflictCount;
  private int largeBacklogCount;
  private int overlongRoundCount;
  private Duration overlongTime = Duration.ZERO;
  private boolean needsBulkPhase;
  private boolean hasBulkPhase;
  private boolean isContended;
  private boolean isVerified;
  private boolean hasNewFiles = true;
  private boolean isNext;
  private boolean hasRunSmallRound;
  private long lastRoundEndNanos;
  private long nearHeadSinceNanos;

  /** The job's position in the queue at its last round, or at the start of its wait. */
  private int roundPosition;

  /**
   * Creates a driver for a job whose predicate {@code lock} has.
   *
   * @param jobExecutor runs the methods of {@code job}, which may block it
   */
  public CommitDriver(
      PredicateLock lock,
      CommitPolicy policy,
      CommitJob job,
      Executor jobExecutor,
      Duration firstRoundDuration) {
    this.scheduler = lock.getScheduler();
    this.lock = lock;
    this.policy = policy;
    this.job = job;
    this.jobExecutor = jobExecutor;
    this.firstRoundDuration = firstRoundDuration;
    this.rounds = new RoundHistory(firstRoundDuration);
    this.needsBulkPhase = policy.size() == Size.LARGE || policy.size() == Size.HUGE;
    this.isVerified = policy.size() != Size.HUGE;
    this.lastRoundEndNanos = scheduler.getNanoTime();
    this.nearHeadSinceNanos = lastRoundEndNanos;
  }

  /** Runs the job until it is finished. The future fails as the job does. */
  public CompletableFuture<Void> runJob() {
    if (lock.isExclusive() || !hasRoundLeft() || policy.size() == Size.GROUP) {
      return runFrom(Step.ATTEMPT);
    } else if (isLastRoundNext()) {
      return runFrom(needsBulkPhase ? Step.EXCLUDE : Step.ATTEMPT);
    } else if (rounds.isConvergingSlowly()) {
      return runFrom(Step.CATCH_UP);
    }
    return runFrom(needsBulkPhase ? Step.ENQUEUE : Step.ATTEMPT);
  }

  /** Like {@link #runJob}, for a job that expects a conflict, and so starts with its last round. */
  public CompletableFuture<Void> runJobExclusively() {
    return runFrom(Step.EXCLUDE);
  }

  private CompletableFuture<Void> runFrom(Step firstStep) {
    step = firstStep;
    return Futures.repeatStep(
            () ->
                callJob(this::runStep)
                    .thenApply(
                        next -> {
                          step = next;
                          return !job.isFinished();
                        }))
        .whenComplete(
            (finished, failure) -> {
              if (failure != null && !job.keepsLock(Futures.unwrapFailure(failure))) {
                var unused = lock.releaseLock();
              }
            });
  }

  private CompletableFuture<Step> runStep() {
    boolean takesLocks = !policy.maxExclusive().isZero();
    return switch (step) {
      case ATTEMPT -> attemptCommit();
      case CATCH_UP -> catchUp();
      case ENQUEUE -> takesLocks ? awaitBulkPhase() : catchUp();
      case EXCLUDE -> takesLocks ? awaitExclusivePhase() : catchUp();
    };
  }

  private CompletableFuture<Step> attemptCommit() {
    return callJob(job::attemptCommit)
        .thenApply(unused -> job.isFinished() ? Step.ATTEMPT : handleConflict());
  }

  private Step handleConflict() {
    conflictCount++;
    isContended = true;
    isVerified = true;
    lock.recordConflict();
    if (!hasRoundLeft()) {
      throw job.createFailure(null);
    } else if (lock.getLostCount() >= MAX_LOST_PHASE_COUNT
        || (overlongRoundCount >= MAX_OVERLONG_ROUND_COUNT && hasOutlastedFirstRounds())) {
      throw createOverlongFailure();
    } else if (policy.size() != Size.GROUP) {
      return isLastRoundNext() ? Step.EXCLUDE : Step.ENQUEUE;
    } else if (conflictCount < MAX_OPTIMISTIC_COUNT && !lock.isEnqueued()) {
      lock.keepRedoRight();
      return Step.CATCH_UP;
    }
    return Step.EXCLUDE;
  }

  private CompletableFuture<Step> catchUp() {
    roundCount++;
    long startNanos = scheduler.getNanoTime();
    return callJob(job::advanceReadVersion)
        .thenCompose(
            backlog -> {
              largeBacklogCount += backlog == RoundSize.LARGE ? 1 : 0;
              return runRound(backlog, startNanos).thenApply(unused -> chooseStep(backlog));
            });
  }

  /** Chooses what follows a round outside an exclusive phase. */
  private Step chooseStep(RoundSize backlog) {
    if (job.isFinished()
        || !hasRoundLeft()
        || policy.size() == Size.GROUP
        || (backlog == RoundSize.EMPTY && conflictCount < MAX_OPTIMISTIC_COUNT && mayCommit())) {
      return Step.ATTEMPT;
    } else if (policy.maxExclusive().isZero()) {
      return rounds.isConvergingSlowly() ? Step.CATCH_UP : Step.ATTEMPT;
    } else if (isLastRoundNext()) {
      return Step.EXCLUDE;
    } else if (rounds.isConvergingSlowly()) {
      return Step.CATCH_UP;
    }
    boolean mayFit = rounds.mayFitIn(policy.maxExclusive());
    needsBulkPhase |= largeBacklogCount >= MAX_LARGE_BACKLOG_COUNT || !mayFit;
    if (!mayCommit()) {
      return Step.ENQUEUE;
    } else if (!mayFit) {
      if (rounds.getUnshrunkCount() > 0) {
        recordOverlongRound();
        if (overlongRoundCount >= MAX_OVERLONG_ROUND_COUNT && hasOutlastedFirstRounds()) {
          throw createOverlongFailure();
        }
      }
      return Step.ENQUEUE;
    } else if (!isReadyAfter(backlog)) {
      return Step.ENQUEUE;
    }
    return isVerified ? Step.EXCLUDE : Step.ATTEMPT;
  }

  /** A large job's first small round may load its source, which no other writer should wait for. */
  private boolean isReadyAfter(RoundSize backlog) {
    if (backlog != RoundSize.LARGE) {
      return rounds.hasConverged();
    }
    return isOutOfOptions()
        || (rounds.isLastShort() && (hasRunSmallRound || policy.size() == Size.SMALL));
  }

  private CompletableFuture<Step> awaitBulkPhase() {
    return lock.sendRequest(describeLock(Action.ENQUEUE))
        .thenCompose(
            response -> {
              isNext = response.getPosition() <= 1;
              if (response.getState() == State.QUEUED) {
                return keepWaiting(response, Step.ENQUEUE);
              }
              if (needsBulkPhase && !hasBulkPhase) {
                hasBulkPhase = true;
                roundPosition = 0;
                rounds.restartCount();
              }
              nearHeadSinceNanos = scheduler.getNanoTime();
              boolean isAtHead =
                  conflictCount == 0 && response.getHeadVersion() == job.getReadVersion();
              return completedFuture(isAtHead ? Step.ATTEMPT : Step.CATCH_UP);
            });
  }

  private CompletableFuture<Step> awaitExclusivePhase() {
    LockRequest.Builder request =
        describeLock(Action.EXCLUDE)
            .setIsCaughtUp(!isCatchUpDue())
            .setAdmitsAppends(policy.admitsAppends())
            .setMaxExclusiveMs(Math.max(1, policy.maxExclusive().toMillis()));
    return lock.sendRequest(request)
        .thenCompose(
            response ->
                switch (response.getState()) {
                  case QUEUED ->
                      keepWaiting(response, isLastRoundNext() ? Step.EXCLUDE : Step.ENQUEUE);
                  case ACTIVE -> keepWaiting(response, Step.EXCLUDE);
                  // Without a lock the round may still succeed, and its commit reports any error.
                  case EXCLUSIVE, ABSENT, UNRECOGNIZED -> runLastRound();
                });
  }

  /**
   * A waiter that ran no rounds would absorb its whole backlog while all others wait for it. One
   * that followed every commit would take the processors of the job at the head. So it runs a round
   * each time that its position has halved, and keeps running them when it is next.
   */
  private CompletableFuture<Step> keepWaiting(LockResponse response, Step nextStep) {
    isContended = true;
    if (response.getState() == State.QUEUED) {
      hasBulkPhase = false;
      rounds.recordQueue();
    }
    int position = response.getPosition();
    roundPosition = Math.max(roundPosition, position);
    if (position > 1) {
      nearHeadSinceNanos = scheduler.getNanoTime();
    }
    if (!isCatchUpDue() || (position > 1 && 2 * position > roundPosition)) {
      return position <= 1
          ? completedFuture(nextStep)
          : scheduler
              .completeAfter(
                  Comparators.min(MAX_PAUSE, PAUSE_PER_POSITION.multipliedBy(position - 1L)))
              .thenApply(unused -> nextStep);
    }
    roundPosition = position;
    long startNanos = scheduler.getNanoTime();
    return callJob(job::advanceReadVersion)
        .thenCompose(backlog -> runRound(backlog, startNanos))
        .thenApply(
            unused -> {
              rounds.restartCount();
              return nextStep;
            });
  }

  private CompletableFuture<Step> runLastRound() {
    boolean isForced = isLastRoundNext() || isOutOfOptions() || policy.size() == Size.GROUP;
    roundCount++;
    long startNanos = scheduler.getNanoTime();
    return callJob(job::advanceReadVersion)
        .thenCompose(
            backlog -> {
              if (backlog == RoundSize.LARGE && !isForced) {
                largeBacklogCount++;
                return lock.endExclusivePhase()
                    .thenCompose(unused -> runRound(backlog, startNanos))
                    .thenApply(unused -> chooseStep(backlog));
              }
              return runRound(backlog, startNanos)
                  .thenApply(
                      unused -> {
                        if (rounds.getLastDuration().compareTo(policy.maxExclusive()) > 0) {
                          recordOverlongRound();
                        }
                        return Step.ATTEMPT;
                      });
            });
  }

  private CompletableFuture<Void> runRound(RoundSize backlog, long startNanos) {
    isContended |= backlog != RoundSize.EMPTY;
    hasNewFiles |= backlog != RoundSize.EMPTY;
    hasRunSmallRound |= backlog == RoundSize.SMALL;
    if (backlog == RoundSize.LARGE) {
      rounds.recordQueue();
      isVerified = policy.size() != Size.HUGE;
    }
    CompletableFuture<Void> round =
        backlog == RoundSize.EMPTY || job.isFinished()
            ? completedFuture(null)
            : callJob(job::runRound);
    return round.thenRun(
        () -> {
          lastRoundEndNanos = scheduler.getNanoTime();
          rounds.recordRound(Duration.ofNanos(lastRoundEndNanos - startNanos));
          LOG.debug(
              "A round over backlog={} took {} ms at step={}, with isExclusive={}",
              backlog,
              rounds.getLastDuration().toMillis(),
              step,
              lock.isExclusive());
        });
  }

  private LockRequest.Builder describeLock(Action action) {
    LockRequest.Builder request = LockRequest.newBuilder();
    // A sequencer would evict the files of a job that is far from its commit.
    if (hasNewFiles && (isNext || action == Action.EXCLUDE)) {
      hasNewFiles = false;
      request.setAnnouncedFiles(FileList.of(job.takeUnannouncedFiles()).toBytes());
    }
    return request
        .setAction(action)
        .setIsLarge(needsBulkPhase)
        .setIsContended(isContended)
        .setWorkMs(policy.size() == Size.GROUP ? 0 : 1 + firstRoundDuration.toMillis())
        .setReadVersion(job.getReadVersion());
  }

  /** A group's round costs the same after any wait, and the last allowed round needs the lock. */
  private boolean isCatchUpDue() {
    long nowNanos = scheduler.getNanoTime();
    Duration interval =
        Comparators.max(
            Comparators.max(MIN_CATCH_UP_INTERVAL, rounds.getLastDuration()),
            Duration.ofNanos((nowNanos - nearHeadSinceNanos) / 4));
    return policy.size() != Size.GROUP
        && !isLastRoundNext()
        && nowNanos - lastRoundEndNanos > interval.toNanos();
  }

  private boolean mayCommit() {
    return hasBulkPhase || !needsBulkPhase || policy.maxExclusive().isZero();
  }

  private boolean isOutOfOptions() {
    return rounds.getUnshrunkCount() >= MAX_UNSHRUNK_ROUND_COUNT;
  }

  private boolean hasRoundLeft() {
    return roundCount < policy.maxRoundCount();
  }

  private boolean isLastRoundNext() {
    return roundCount == policy.maxRoundCount() - 1;
  }

  private void recordOverlongRound() {
    overlongRoundCount++;
    overlongTime = overlongTime.plus(rounds.getLastDuration());
  }

  /** The first rounds of similar jobs, which may share the processors, are over by then. */
  private boolean hasOutlastedFirstRounds() {
    return overlongTime.compareTo(firstRoundDuration) >= 0;
  }

  private RuntimeException createOverlongFailure() {
    return job.createFailure(
        "its last round took %s ms, and it may delay them for %s ms"
            .formatted(rounds.getLastDuration().toMillis(), policy.maxExclusive().toMillis()));
  }

  private <T> CompletableFuture<T> callJob(Supplier<CompletableFuture<T>> method) {
    return completedFuture(null).thenComposeAsync(unused -> method.get(), jobExecutor);
  }
}
