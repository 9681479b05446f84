package io.tablelog.core.lock;

import io.tablelog.core.lock.Exclusion.Kind;
import io.tablelog.core.message.LockRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;

/** The state of one lease's lock in the committer. Confined to the loop's executor. */
public final class QueuedLock {
  /** Outside its exclusive phase, a lock survives this long without a heartbeat, or longer. */
  static final Duration MIN_QUEUE_TIMEOUT = Duration.ofSeconds(3);

  /** The oldest of overlapping waiters is next once this many shorter jobs have passed it. */
  static final int MAX_PASS_COUNT = 2;

  /** A job repeats its request well within this time, unless it runs a round. */
  private static final long MAX_REQUEST_INTERVAL_NANOS = Duration.ofMillis(150).toNanos();

  static final long NO_SEQUENCE = -1;

  /**
   * The locks that wait in the log come first, in its order: other processes wait for them in that
   * order, so any other could deadlock. Aged locks follow, and then the shortest jobs. Those of
   * similar length keep their order.
   */
  static final Comparator<QueuedLock> GRANT_ORDER =
      Comparator.<QueuedLock>comparingLong(
              lock -> lock.hasLoggedWait() ? lock.loggedSequence : Long.MAX_VALUE)
          .thenComparingLong(lock -> lock.hasLoggedWait() ? lock.leaseId : 0)
          .thenComparingLong(lock -> lock.passCount >= MAX_PASS_COUNT ? -1 : lock.workClass)
          .thenComparingLong(lock -> lock.waitNumber);

  final long leaseId;
  final long creationNanos;
  LockPredicate predicate;

  /** The last request other than a heartbeat. */
  LockRequest request = LockRequest.getDefaultInstance();

  long timeoutMs;
  long lastSeenNanos;
  int pendingRequestCount;

  /** The pending requests that wait for the exclusive phase. Only those can be granted it. */
  int excludingRequestCount;

  long lastExcludingNanos;

  /** The rank of the job's length among those of all current locks. */
  int workClass;

  // The wait for the next phase.
  long waitNumber;
  long waitStartNanos;
  int passCount;

  /** The head when the lock became the first large one in this process. */
  long bulkSequence = NO_SEQUENCE;

  long bulkStartNanos;

  /** The head when the lock first asked for its exclusive phase. Later reservations follow it. */
  long exclusiveSequence = NO_SEQUENCE;

  /** The sequence that orders the lock's logged position, which replaces the two above. */
  long loggedSequence = NO_SEQUENCE;

  boolean isExclusive;
  long exclusiveStartNanos;

  /** Whether the holder has been told of its exclusive phase, which is timed from then on. */
  boolean isAnnounced;

  /** Whether a log object with entries that precede the exclusive phase is being created. */
  boolean awaitsWrite;

  /** Whether the lock is next in this process, and waits for an exclusion in the log. */
  boolean awaitsLog;

  boolean hasLoggedExclusivePhase;

  /** Whether a log object that has yet to be created has the holder's last entry. */
  boolean isCommitting;

  boolean isRemoved;
  boolean isLogging;

  private CompletableFuture<Void> nextChange = new CompletableFuture<>();

  QueuedLock(long leaseId, LockPredicate predicate, long nowNanos) {
    this.leaseId = leaseId;
    this.predicate = predicate;
    this.creationNanos = nowNanos;
    this.lastSeenNanos = nowNanos;
  }

  public LockPredicate getPredicate() {
    return predicate;
  }

  /** Returns a future that completes when a pending request may have its answer. */
  public CompletableFuture<Void> awaitChange() {
    return nextChange;
  }

  /** Returns whether a renewal with the lock's logged form is being committed. */
  public boolean isLogging() {
    return isLogging;
  }

  /** Returns whether entries that the holder must examine are not durable yet. */
  public boolean awaitsWrite() {
    return awaitsWrite;
  }

  void signalChange() {
    CompletableFuture<Void> changed = nextChange;
    nextChange = new CompletableFuture<>();
    changed.complete(null);
  }

  boolean hasLoggedForm() {
    return hasLoggedExclusivePhase || loggedSequence != NO_SEQUENCE;
  }

  private boolean hasLoggedWait() {
    return awaitsLog && loggedSequence != NO_SEQUENCE;
  }

  boolean hasBulkPhase() {
    return bulkSequence != NO_SEQUENCE;
  }

  boolean awaitsBulkPhase() {
    return request.getIsLarge() && !hasBulkPhase() && !isExclusive;
  }

  boolean awaitsExclusivePhase() {
    return request.getAction() == LockRequest.Action.EXCLUDE
        && exclusiveSequence != NO_SEQUENCE
        && !isExclusive;
  }

  /** Returns whether the job could start its last round now, or is repeating such a request. */
  boolean isReady(long nowNanos) {
    return request.getIsCaughtUp()
        && (excludingRequestCount > 0
            || nowNanos - lastExcludingNanos < MAX_REQUEST_INTERVAL_NANOS);
  }

  Duration getQueueTimeout() {
    return Duration.ofMillis(Math.max(timeoutMs, MIN_QUEUE_TIMEOUT.toMillis()));
  }

  long getQueueEndNanos(long nowNanos) {
    return (pendingRequestCount > 0 ? nowNanos : lastSeenNanos) + getQueueTimeout().toNanos();
  }

  /** Returns when the exclusive phase reaches its maximum duration. */
  long getExclusiveLimitNanos(long nowNanos) {
    return (isAnnounced ? exclusiveStartNanos : nowNanos)
        + Duration.ofMillis(request.getMaxExclusiveMs()).toNanos();
  }

  long getExclusiveEndNanos(long nowNanos) {
    long heartbeatEndNanos =
        (pendingRequestCount > 0 ? nowNanos : lastSeenNanos)
            + Duration.ofMillis(timeoutMs).toNanos();
    return nowNanos
        + Math.min(heartbeatEndNanos - nowNanos, getExclusiveLimitNanos(nowNanos) - nowNanos);
  }

  Exclusion describeExclusivePhase(long nowNanos) {
    return new Exclusion(
        leaseId,
        request.getAdmitsAppends() ? Kind.REWRITE_LOCK : Kind.EXCLUSIVE_LOCK,
        exclusiveSequence,
        predicate,
        getExclusiveEndNanos(nowNanos),
        /* awaitsExclusivePhase= */ false);
  }

  Exclusion describeBulkPhase(long nowNanos) {
    return new Exclusion(
        leaseId,
        Kind.BULK_LOCK,
        loggedSequence == NO_SEQUENCE ? bulkSequence : loggedSequence,
        predicate,
        getQueueEndNanos(nowNanos),
        /* awaitsExclusivePhase= */ false);
  }

  /** Returns whether {@code logged} precedes this lock, which has waited since {@code sequence}. */
  boolean followsPosition(Exclusion logged, long sequence) {
    return loggedSequence == NO_SEQUENCE
        ? logged.sequence() <= sequence
        : logged.sequence() < loggedSequence
            || (logged.sequence() == loggedSequence && logged.leaseId() < leaseId);
  }
}
