package io.tablelog.core.driver;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PredicateWidening;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.PredicateProto;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.LockRequest;
import io.tablelog.core.message.LockRequest.Action;
import io.tablelog.core.message.LockResponse;
import io.tablelog.core.message.LockResponse.State;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client's side of one lease's lock, which may serve many commits in turn. It sends heartbeats
 * while the committer has a lock or a right for the lease. A lock affects only time, so no future
 * fails: after an error the lease has no lock, and its commit reports any lasting cause.
 * Thread-safe, but the caller sends one request at a time.
 */
public final class PredicateLock {
  private static final Logger LOG = LoggerFactory.getLogger(PredicateLock.class);

  /** A killed holder delays conflicting commits for this long. It doubles with each lost phase. */
  private static final Duration MIN_TIMEOUT = Duration.ofMillis(600);

  private static final int MAX_TIMEOUT_DOUBLING_COUNT = 4;
  private static final int LATENCIES_PER_TIMEOUT = 4;
  private static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(150);

  /** Outside an exclusive phase, a lock's timeout is at least six times this. */
  private static final Duration QUEUE_HEARTBEAT_INTERVAL = Duration.ofMillis(500);

  private static final LockResponse ABSENT = LockResponse.getDefaultInstance();

  private final LeaseTarget target;
  private final Scheduler scheduler;
  private final long leaseId;

  private BoundPredicate predicate = BoundPredicate.ALWAYS_TRUE;
  private @Nullable PredicateProto encodedPredicate;
  private boolean isPredicateSent;
  private @Nullable Consumer<List<DataFile>> previewListener;

  /** Grows with each request of the caller, so that a late response changes nothing. */
  private long generation;

  /** Grows whenever the lock is given up, which ends any wait for it. */
  private long cancellationCount;

  private State state = State.ABSENT;
  private LockRequest lastRequest = LockRequest.getDefaultInstance();
  private boolean isLogged;
  private boolean isForRerun;
  private long exclusiveEndNanos;
  private boolean hasUnusedGrant;
  private @Nullable LockResponse unreadResponse;
  private int lostCount;
  private Duration latency = Duration.ZERO;
  private Scheduler.@Nullable Cancellable nextHeartbeat;

  public PredicateLock(LeaseTarget target, long leaseId) {
    this.target = target;
    this.scheduler = target.scheduler();
    this.leaseId = leaseId;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  /** Sets the rows that the lock covers from its next request on. */
  public synchronized void setPredicate(BoundPredicate rows) {
    if (!rows.equals(predicate)) {
      predicate = rows;
      encodedPredicate = null;
      isPredicateSent = false;
    }
  }

  /** {@code listener} gets the files that an imminent exclusive phase will probably read. */
  public synchronized void setPreviewListener(Consumer<List<DataFile>> listener) {
    previewListener = listener;
  }

  public synchronized boolean isExclusive() {
    return state == State.EXCLUSIVE && exclusiveEndNanos - scheduler.getNanoTime() > 0;
  }

  /** Returns whether other writers wait for one short round, and not for a whole rerun. */
  public synchronized boolean isInLastRound() {
    return isExclusive() && !isForRerun;
  }

  /** Returns whether the job waits for its bulk phase. */
  public synchronized boolean isQueued() {
    return state == State.QUEUED;
  }

  /** Returns whether the committer had the lock at its last response. */
  public synchronized boolean isEnqueued() {
    return state != State.ABSENT;
  }

  /** Returns how many exclusive phases have ended in a conflict since the last commit. */
  public synchronized int getLostCount() {
    return lostCount;
  }

  /**
   * Returns the last response once, if its head is as good a target for an advance as the log's.
   */
  public synchronized Optional<LockResponse> takeHead() {
    Optional<LockResponse> response = Optional.ofNullable(unreadResponse);
    unreadResponse = null;
    return response.filter(last -> last.getState() != State.EXCLUSIVE || isExclusive());
  }

  /**
   * Waits for an exclusive phase of a group. The response's head version includes every conflicting
   * commit before it.
   */
  public CompletableFuture<LockResponse> acquireExclusive(Duration maxDuration) {
    return acquireLock(describeExclusivePhase(maxDuration), () -> true);
  }

  /** Like {@link #acquireExclusive}, but leaves the queue if the wait exceeds the duration. */
  public CompletableFuture<Void> tryAcquireExclusive(Duration maxDuration, long readVersion) {
    long deadlineNanos = scheduler.getNanoTime() + maxDuration.toNanos();
    return acquireLock(
            describeExclusivePhase(maxDuration).setReadVersion(readVersion).setWorkMs(1),
            () -> deadlineNanos - scheduler.getNanoTime() > 0)
        .thenCompose(
            response ->
                response.getState() == State.EXCLUSIVE ? completedFuture(null) : releaseLock());
  }

  /**
   * Waits for a lock under which a job that cannot catch up runs again whole. It is exclusive only
   * if a run of {@code runDuration} fits in {@code maxDuration}.
   */
  public CompletableFuture<Void> acquireForRerun(
      Duration runDuration, Duration maxDuration, boolean admitsAppends) {
    LockRequest.Builder request =
        describeExclusivePhase(maxDuration)
            .setIsLarge(true)
            .setIsLogged(true)
            .setAdmitsAppends(admitsAppends)
            .setWorkMs(1 + runDuration.toMillis());
    return acquireLock(request.clone().setAction(Action.ENQUEUE), () -> true)
        .thenCompose(
            active ->
                runDuration.compareTo(maxDuration) < 0
                    ? acquireLock(request, () -> true)
                    : completedFuture(active))
        .thenRun(this::markRerun);
  }

  private synchronized void markRerun() {
    isForRerun = true;
  }

  /** Returns the request for an exclusive phase that can start at once. */
  private static LockRequest.Builder describeExclusivePhase(Duration maxDuration) {
    return LockRequest.newBuilder()
        .setAction(Action.EXCLUDE)
        .setIsCaughtUp(true)
        .setIsContended(true)
        .setMaxExclusiveMs(Math.max(1, maxDuration.toMillis()));
  }

  /** Repeats {@code request} until it is granted, has failed, or {@code mayWait} is false. */
  private CompletableFuture<LockResponse> acquireLock(
      LockRequest.Builder request, BooleanSupplier mayWait) {
    State goal = request.getAction() == Action.EXCLUDE ? State.EXCLUSIVE : State.ACTIVE;
    LockResponse[] last = {ABSENT};
    long initialCount = getCancellationCount();
    return Futures.repeatStep(
            () ->
                sendRequest(request)
                    .thenApply(
                        response -> {
                          last[0] = response;
                          return response.getState() != goal
                              && response.getState() != State.ABSENT
                              && getCancellationCount() == initialCount
                              && mayWait.getAsBoolean();
                        }))
        .thenApply(unused -> last[0]);
  }

  private synchronized long getCancellationCount() {
    return cancellationCount;
  }

  /** After a conflict, keeps the next exclusive phase of others waiting for this lease's redo. */
  public synchronized void keepRedoRight() {
    if (state == State.ABSENT) {
      cancelHeartbeat();
      scheduleHeartbeat(++generation, HEARTBEAT_INTERVAL);
    }
  }

  /** Records a refused commit. An exclusive phase that preceded it is lost. */
  public synchronized void recordConflict() {
    lostCount += hasUnusedGrant ? 1 : 0;
    unreadResponse = null;
    hasUnusedGrant = false;
  }

  /**
   * Records the commit that has ended the lock in the committer's memory.
   *
   * @param isLeaseOpen whether the lease outlives the commit, so that a logged lock needs a release
   */
  public synchronized void recordCommit(boolean isLeaseOpen) {
    if (isLeaseOpen) {
      lostCount = 0;
      if (isLogged) {
        var unused = releaseLock();
      }
    }
    forgetLock();
  }

  /** Ends any exclusive phase, and keeps the bulk phase. */
  public CompletableFuture<Void> endExclusivePhase() {
    LockRequest.Builder request;
    synchronized (this) {
      if (state != State.EXCLUSIVE) {
        return completedFuture(null);
      }
      request =
          lastRequest.toBuilder()
              .setAction(Action.ENQUEUE)
              .clearAcceptsPreview()
              .clearReadVersion()
              .clearAnnouncedFiles();
    }
    return sendWithPredicate(request).thenAccept(unused -> {});
  }

  /** Ends the lock in any phase. */
  public CompletableFuture<Void> releaseLock() {
    LockRequest.Builder release = LockRequest.newBuilder().setAction(Action.RELEASE);
    synchronized (this) {
      boolean hasLock = isEnqueued();
      release.setIsLogged(isLogged);
      forgetLock();
      if (!hasLock) {
        return completedFuture(null);
      }
    }
    return submitRequest(release).thenAccept(unused -> {});
  }

  /** Stops the heartbeats, for a lease that is being closed. */
  public synchronized void forgetLock() {
    generation++;
    cancellationCount++;
    cancelHeartbeat();
    state = State.ABSENT;
    isLogged = false;
    isPredicateSent = false;
    hasUnusedGrant = false;
    unreadResponse = null;
  }

  /** Sends one request, which the committer answers at the grant or after a short wait. */
  CompletableFuture<LockResponse> sendRequest(LockRequest.Builder template) {
    LockRequest.Builder request = template.clone();
    synchronized (this) {
      request.setAcceptsPreview(previewListener != null && request.getAction() == Action.EXCLUDE);
    }
    return sendWithPredicate(request)
        .thenCompose(
            response -> {
              if (response.getPreview().isEmpty()) {
                return completedFuture(response);
              }
              getPreviewListener().accept(FileList.fromBytes(response.getPreview()));
              return sendWithPredicate(request.clearAcceptsPreview().clearAnnouncedFiles());
            });
  }

  private synchronized Consumer<List<DataFile>> getPreviewListener() {
    return previewListener == null ? files -> {} : previewListener;
  }

  /** The predicate may be long, so it is sent again only to a committer that lacks it. */
  private CompletableFuture<LockResponse> sendWithPredicate(LockRequest.Builder template) {
    LockRequest.Builder request = template.clone();
    long sentGeneration;
    synchronized (this) {
      sentGeneration = ++generation;
      cancelHeartbeat();
      isForRerun = false;
      lastRequest = template.build();
      hasUnusedGrant &= request.getAction() == Action.EXCLUDE;
      // A phase is lost to a writer that this committer does not see, or to a failover.
      request.setIsLogged(request.getIsLogged() || lostCount > 0);
      if (!isPredicateSent) {
        if (encodedPredicate == null) {
          encodedPredicate = PredicateWidening.encodeCover(predicate);
        }
        request.setPredicate(encodedPredicate);
      }
    }
    return submitRequest(request)
        .thenCompose(
            response -> {
              boolean isCurrent = recordResponse(sentGeneration, response.orElse(ABSENT));
              boolean lacksPredicate =
                  response.filter(answer -> answer.getState() == State.ABSENT).isPresent()
                      && !request.hasPredicate();
              return isCurrent && lacksPredicate
                  ? sendWithPredicate(template)
                  : completedFuture(response.orElse(ABSENT));
            });
  }

  private synchronized boolean recordResponse(long sentGeneration, LockResponse response) {
    if (sentGeneration != generation) {
      return false;
    }
    state = response.getState();
    isLogged = response.getIsLogged();
    isPredicateSent = state != State.ABSENT && encodedPredicate != null;
    if (state == State.EXCLUSIVE) {
      exclusiveEndNanos =
          scheduler.getNanoTime() + Duration.ofMillis(response.getRemainingMs()).toNanos();
      hasUnusedGrant = true;
    }
    unreadResponse = state != State.ABSENT && lastRequest.getReadVersion() != 0 ? response : null;
    if (state != State.ABSENT) {
      scheduleHeartbeat(generation, getHeartbeatInterval());
    }
    return true;
  }

  private Duration getHeartbeatInterval() {
    return state == State.EXCLUSIVE || state == State.ABSENT
        ? HEARTBEAT_INTERVAL
        : QUEUE_HEARTBEAT_INTERVAL;
  }

  private void scheduleHeartbeat(long expectedGeneration, Duration delay) {
    nextHeartbeat = scheduler.scheduleTask(delay, () -> sendHeartbeat(expectedGeneration));
  }

  private void cancelHeartbeat() {
    if (nextHeartbeat != null) {
      nextHeartbeat.cancelTask();
      nextHeartbeat = null;
    }
  }

  private void sendHeartbeat(long expectedGeneration) {
    synchronized (this) {
      if (expectedGeneration != generation) {
        return;
      }
    }
    var unused =
        submitRequest(LockRequest.newBuilder().setAction(Action.HEARTBEAT))
            .thenAccept(response -> finishHeartbeat(expectedGeneration, response.orElse(ABSENT)));
  }

  private synchronized void finishHeartbeat(long sentGeneration, LockResponse response) {
    if (sentGeneration != generation) {
      return;
    }
    state = response.getState();
    isPredicateSent &= state != State.ABSENT;
    if (state != State.ABSENT || response.getHasRedoRight()) {
      scheduleHeartbeat(generation, getHeartbeatInterval());
    }
  }

  /** Yields empty after a failure, a refusal, or the answer of a server that has no lock queue. */
  private CompletableFuture<Optional<LockResponse>> submitRequest(LockRequest.Builder request) {
    long sentNanos = scheduler.getNanoTime();
    CommitRequest.Builder commit =
        CommitRequest.newBuilder()
            .setTable(target.table())
            .setLock(request.setTimeoutMs(computeTimeout().toMillis()));
    commit.getRecordBuilder().getRenewLeaseBuilder().setLeaseId(leaseId);
    return Futures.callOperation(() -> target.service().submitCommit(commit.build()))
        .handle(
            (response, failure) -> {
              if (failure != null) {
                LOG.debug("The lock request of leaseId={} failed", leaseId, failure);
                return Optional.empty();
              }
              recordLatency(Duration.ofNanos(scheduler.getNanoTime() - sentNanos));
              return response.hasLock() ? Optional.of(response.getLock()) : Optional.empty();
            });
  }

  /** Follows a rise at once, and a fall slowly. */
  private synchronized void recordLatency(Duration measured) {
    latency = Comparators.max(measured, latency.multipliedBy(7).dividedBy(8));
  }

  private synchronized Duration computeTimeout() {
    return Comparators.min(
        TableService.MAX_RESERVATION,
        Comparators.max(
            MIN_TIMEOUT.multipliedBy(1L << Math.min(lostCount, MAX_TIMEOUT_DOUBLING_COUNT)),
            latency.multipliedBy(LATENCIES_PER_TIMEOUT)));
  }
}
