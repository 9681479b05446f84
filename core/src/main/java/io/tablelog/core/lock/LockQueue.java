package io.tablelog.core.lock;

import static io.tablelog.core.lock.QueuedLock.NO_SEQUENCE;

import io.tablelog.core.format.Lease;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.lock.Exclusion.Kind;
import io.tablelog.core.lock.LockListener.Outcome;
import io.tablelog.core.lock.LockListener.WaitKind;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.LockRequest;
import io.tablelog.core.message.LockRequest.Action;
import io.tablelog.core.message.LockResponse;
import io.tablelog.core.message.LockResponse.State;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.TableService;
import io.tablelog.core.state.StateTransition;
import io.tablelog.core.state.TableState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a table's locks is granted next. A large job's lock starts with a <em>bulk
 * phase</em>, which delays only other large commits while the job catches up. Any job's last round
 * has an <em>exclusive phase</em>, which delays all commits that its predicate covers. Does no I/O,
 * and is confined to the loop's executor.
 */
public final class LockQueue {
  /** A job far from the head needs no exact position. */
  private static final int MAX_POSITION = 64;

  /** A job passes only those that are this many times as long as the shortest of its class. */
  private static final int WORK_CLASS_RATIO = 4;

  private final String table;
  private final Scheduler scheduler;
  private final boolean logsAllLocks;
  private final LockListener listener;
  private final Map<Long, QueuedLock> locks = new LinkedHashMap<>();
  private final LoggedReservations logged;
  private final CommitDelays delays;
  private long nextWaitNumber;
  private boolean isWritingEntries;

  /** Whether a phase has ended without a log object since {@link #takeEarlyEnd}. */
  private boolean hasEarlyEnd;

  /** {@code logsAllLocks} is for a direct writer, which sees no other process's requests. */
  public LockQueue(String table, Scheduler scheduler, boolean logsAllLocks, LockListener listener) {
    this.table = table;
    this.scheduler = scheduler;
    this.logsAllLocks = logsAllLocks;
    this.listener = listener;
    this.logged = new LoggedReservations(scheduler);
    this.delays =
        new CommitDelays(
            scheduler,
            locks,
            logged,
            new DelayedWriters(
                scheduler, duration -> listener.recordWait(table, WaitKind.COMMIT, duration)));
  }

  /** Returns the view with which a round decides commits. */
  public CommitDelays getDelays() {
    return delays;
  }

  public List<LockDescription> describeLocks() {
    long nowNanos = scheduler.getNanoTime();
    return locks.values().stream()
        .map(
            lock ->
                new LockDescription(
                    lock.leaseId, getState(lock), Duration.ofNanos(nowNanos - lock.creationNanos)))
        .toList();
  }

  /** Returns whether only the log can show the end of a wait of {@code leaseId}. */
  public boolean hasOtherLoggedLease(long leaseId) {
    long nowNanos = scheduler.getNanoTime();
    return logged.listExclusions().stream()
        .anyMatch(other -> other.leaseId() != leaseId && other.isInEffect(nowNanos));
  }

  /**
   * Applies the lock request of {@code commit}. Unless the result is null, the caller must pass it
   * to {@link #finishRequest}.
   *
   * @param predicate null if the request relies on that of an earlier one
   * @return null if the lease has no lock
   */
  public @Nullable QueuedLock startRequest(
      CommitRequest commit, @Nullable LockPredicate predicate, TableState state) {
    long leaseId = commit.getRecord().getRenewLease().getLeaseId();
    LockRequest request = commit.getLock();
    updateLocks(state);
    if (request.getAction() != Action.HEARTBEAT) {
      delays.writers.removeRight(leaseId);
    }
    QueuedLock lock = locks.get(leaseId);
    if (lock == null && predicate != null) {
      lock = new QueuedLock(leaseId, predicate, scheduler.getNanoTime());
      locks.put(leaseId, lock);
      startWait(lock);
    }
    if (lock == null && request.getAction() == Action.RELEASE && request.getIsLogged()) {
      // Its entry or a failover has ended the lock in memory, but not in the log.
      lock = new QueuedLock(leaseId, LockPredicate.createEmpty(), scheduler.getNanoTime());
      lock.hasLoggedExclusivePhase = true;
    }
    if (lock == null) {
      return null;
    }
    lock.pendingRequestCount++;
    lock.timeoutMs = request.getTimeoutMs();
    if (predicate != null) {
      lock.predicate = predicate;
    }
    switch (request.getAction()) {
      case ENQUEUE -> {
        endExclusivePhase(lock, Outcome.RELEASED);
        lock.exclusiveSequence = NO_SEQUENCE;
        lock.awaitsLog = false;
        lock.request = request;
      }
      case EXCLUDE -> {
        lock.excludingRequestCount++;
        lock.request = request;
      }
      case RELEASE -> removeLock(lock, Outcome.RELEASED);
      case HEARTBEAT, UNRECOGNIZED -> {}
    }
    return lock;
  }

  /** Returns whether the lease, which has no lock, keeps the right to redo a delayed request. */
  public boolean renewRedoRight(long leaseId) {
    return delays.writers.recordHeartbeat(leaseId);
  }

  /**
   * Ends a request, and returns its answer.
   *
   * @param announcesGrant false if the answer must not start an exclusive phase
   */
  public LockResponse finishRequest(QueuedLock lock, Action action, boolean announcesGrant) {
    long nowNanos = scheduler.getNanoTime();
    lock.pendingRequestCount--;
    lock.lastSeenNanos = nowNanos;
    if (action == Action.EXCLUDE) {
      lock.excludingRequestCount--;
      lock.lastExcludingNanos = nowNanos;
      if (lock.isExclusive && !lock.isAnnounced && announcesGrant) {
        lock.isAnnounced = true;
        lock.exclusiveStartNanos = nowNanos;
      }
    }
    LockResponse.Builder response =
        LockResponse.newBuilder().setState(getState(lock)).setIsLogged(lock.hasLoggedForm());
    if (lock.isExclusive && !lock.isAnnounced) {
      return response.setState(State.ACTIVE).build();
    } else if (lock.isExclusive) {
      long remainingNanos = Math.max(0, lock.getExclusiveLimitNanos(nowNanos) - nowNanos);
      return response.setRemainingMs(Duration.ofNanos(remainingNanos).toMillis()).build();
    }
    return response.setPosition(action == Action.HEARTBEAT ? 0 : computePosition(lock)).build();
  }

  public State getState(QueuedLock lock) {
    if (lock.isRemoved) {
      return State.ABSENT;
    } else if (lock.isExclusive) {
      return State.EXCLUSIVE;
    }
    return isActive(lock) ? State.ACTIVE : State.QUEUED;
  }

  /** Ends the phases that are over in {@code state}, which is durable, and grants the next ones. */
  public void grantLocks(TableState state) {
    updateLocks(state);
    if (!locks.isEmpty()) {
      assignWorkClasses();
      grantBulkPhases(state.getSequence());
      grantExclusivePhases(state.getSequence());
    }
  }

  /** Records that a round's object with entries is being created, until {@link #finishRound}. */
  public void startWrite() {
    isWritingEntries = true;
  }

  /** Ends the locks whose last entries were in the round's object, if that has been created. */
  public void finishRound(boolean isCreated) {
    isWritingEntries = false;
    for (QueuedLock lock : List.copyOf(locks.values())) {
      if (lock.isCommitting && isCreated) {
        removeLock(lock, Outcome.COMMITTED);
      }
      lock.isCommitting = false;
      if (lock.awaitsWrite) {
        lock.awaitsWrite = false;
        lock.signalChange();
      }
    }
  }

  /** Returns whether delayed commits may now land, although no log object has shown that. */
  public boolean takeEarlyEnd() {
    boolean result = hasEarlyEnd;
    hasEarlyEnd = false;
    return result;
  }

  /**
   * Returns the renewal that the logged form of {@code lock} needs, if any. The caller must commit
   * it, and then call {@link #finishLogging}.
   *
   * @param mayExtend whether a renewal may merely extend the logged durations
   */
  public Optional<RenewLease> startLogging(QueuedLock lock, TableState state, boolean mayExtend) {
    Lease lease = state.getLeases().get(lock.leaseId);
    if (lease == null || !isLogged(lock)) {
      return Optional.empty();
    }
    long nowNanos = scheduler.getNanoTime();
    Optional<RenewLease> renewal =
        LoggedForm.findRenewal(
            lock,
            lease,
            state.getHeader(),
            lock.request.getIsContended()
                || lock.loggedSequence != NO_SEQUENCE
                || streamOtherLogged(lock).findAny().isPresent(),
            mayExtend && isExtensionDue(lock, nowNanos),
            nowNanos);
    lock.isLogging = renewal.isPresent();
    return renewal;
  }

  /** {@code state} includes the {@code renewal} if that {@code isAccepted}. */
  public void finishLogging(
      QueuedLock lock, RenewLease renewal, boolean isAccepted, TableState state) {
    lock.isLogging = false;
    Lease lease = state.getLeases().get(lock.leaseId);
    if (isAccepted && lease != null) {
      updateLocks(state);
      if (renewal.hasReservation()) {
        lock.hasLoggedExclusivePhase = renewal.getReservation().getDurationMs() > 0;
      }
      if (renewal.hasRewriteReservation()) {
        lock.loggedSequence =
            lease.hasRewriteReservation()
                ? LoggedReservations.getFirstSequence(lease.getRewriteReservation())
                : NO_SEQUENCE;
      }
      // Another process has granted an overlapping phase at the same time.
      if (lock.isExclusive
          && !lock.isAnnounced
          && streamOtherLogged(lock).anyMatch(other -> other.kind().isExclusivePhase())) {
        lock.isExclusive = false;
        lock.awaitsLog = true;
      }
    }
    lock.signalChange();
  }

  private boolean isLogged(QueuedLock lock) {
    return logsAllLocks || lock.request.getIsLogged() || lock.hasLoggedForm();
  }

  /** A logged phase is extended after a third of its duration, unless it is about to end. */
  private boolean isExtensionDue(QueuedLock lock, long nowNanos) {
    long marginNanos = lock.getQueueTimeout().toNanos() * 2 / 3;
    long neededNanos =
        lock.isExclusive
            ? Math.min(
                marginNanos, lock.getExclusiveLimitNanos(nowNanos) - nowNanos - marginNanos / 8)
            : marginNanos;
    return logged.listExclusions().stream()
        .anyMatch(own -> own.leaseId() == lock.leaseId && own.endNanos() - nowNanos < neededNanos);
  }

  private void updateLocks(TableState state) {
    logged.readState(
        new StateTransition(
            state.control(), state.getSequence() + 1, state.position().timestampMs()));
    long nowNanos = scheduler.getNanoTime();
    for (QueuedLock lock : List.copyOf(locks.values())) {
      if (lock.isCommitting) {
        continue;
      }
      if (lock.isExclusive && lock.getExclusiveEndNanos(nowNanos) - nowNanos <= 0) {
        endExclusivePhase(lock, Outcome.EXPIRED);
      }
      if (!state.getLeases().containsKey(lock.leaseId)
          || lock.getQueueEndNanos(nowNanos) - nowNanos <= 0) {
        removeLock(lock, Outcome.RELEASED);
      } else if (lock.hasBulkPhase()
          && !lock.isExclusive
          && nowNanos - lock.bulkStartNanos > TableService.MAX_RESERVATION.toNanos()) {
        endBulkPhase(lock);
        // The next renewal then takes a position at the end of the log's queue.
        lock.loggedSequence = NO_SEQUENCE;
        startWait(lock);
      }
    }
    delays.writers.removeExpiredRights(leaseId -> !state.getLeases().containsKey(leaseId));
    delays.collectExclusions(lock -> true);
  }

  private void assignWorkClasses() {
    List<QueuedLock> sorted = new ArrayList<>(locks.values());
    sorted.sort(Comparator.comparingLong(lock -> lock.request.getWorkMs()));
    int workClass = 0;
    long shortestMs = 0;
    for (QueuedLock lock : sorted) {
      if (lock.request.getWorkMs() > (double) WORK_CLASS_RATIO * shortestMs) {
        workClass++;
        shortestMs = lock.request.getWorkMs();
      }
      lock.workClass = workClass;
    }
  }

  private void grantBulkPhases(long headSequence) {
    List<QueuedLock> ahead = new ArrayList<>(selectLocks(QueuedLock::hasBulkPhase));
    for (QueuedLock lock : selectLocks(QueuedLock::awaitsBulkPhase)) {
      if (!overlapsAny(lock, ahead) && !delays.hasLargeRequestBefore(lock)) {
        recordGrant(lock, QueuedLock::awaitsBulkPhase, WaitKind.BULK_PHASE);
        lock.bulkSequence = headSequence;
        lock.bulkStartNanos = scheduler.getNanoTime();
      }
      ahead.add(lock);
    }
  }

  private void grantExclusivePhases(long headSequence) {
    long nowNanos = scheduler.getNanoTime();
    for (QueuedLock lock : locks.values()) {
      if (lock.excludingRequestCount > 0
          && lock.exclusiveSequence == NO_SEQUENCE
          && lock.request.getAction() == Action.EXCLUDE
          && isActive(lock)) {
        lock.exclusiveSequence = headSequence;
        startWait(lock);
      }
    }
    List<QueuedLock> ahead = new ArrayList<>(selectLocks(lock -> lock.isExclusive));
    for (QueuedLock lock : selectLocks(QueuedLock::awaitsExclusivePhase)) {
      // A reservation may last for minutes, and its waiters must not stop those outside it.
      if (!lock.isReady(nowNanos) || streamEarlierReservations(lock).findAny().isPresent()) {
        continue;
      }
      if (!overlapsAny(lock, ahead) && lock.excludingRequestCount > 0) {
        grantIfUnblocked(lock);
      }
      ahead.add(lock);
    }
  }

  private void grantIfUnblocked(QueuedLock lock) {
    if (streamEarlierLoggedLocks(lock).findAny().isPresent()
        || (isLogged(lock) && logged.isInGap(lock.predicate))) {
      if (!lock.awaitsLog && isLogged(lock)) {
        lock.awaitsLog = true;
        lock.signalChange();
      }
    } else if (!delays.hasRequestBefore(lock)) {
      recordGrant(lock, QueuedLock::awaitsExclusivePhase, WaitKind.EXCLUSIVE_PHASE);
      lock.isExclusive = true;
      lock.isAnnounced = false;
      lock.awaitsWrite = isWritingEntries;
      lock.exclusiveStartNanos = scheduler.getNanoTime();
    }
  }

  /** Only the oldest waiter ages, so that a short job never waits for a whole queue. */
  private void recordGrant(QueuedLock granted, Predicate<QueuedLock> isWaiting, WaitKind kind) {
    locks.values().stream()
        .filter(isWaiting)
        .filter(other -> other.waitNumber < granted.waitNumber)
        .filter(other -> other.predicate.mayOverlap(granted.predicate))
        .min(Comparator.comparingLong(other -> other.waitNumber))
        .ifPresent(oldest -> oldest.passCount++);
    listener.recordWait(
        table, kind, Duration.ofNanos(scheduler.getNanoTime() - granted.waitStartNanos));
    granted.signalChange();
  }

  private void startWait(QueuedLock lock) {
    lock.waitNumber = nextWaitNumber++;
    lock.waitStartNanos = scheduler.getNanoTime();
    lock.passCount = 0;
  }

  private void endExclusivePhase(QueuedLock lock, Outcome outcome) {
    if (!lock.isExclusive) {
      return;
    }
    long nowNanos = scheduler.getNanoTime();
    long endNanos = outcome == Outcome.EXPIRED ? lock.getExclusiveEndNanos(nowNanos) : nowNanos;
    listener.recordExclusivePhase(
        table, lock.leaseId, outcome, Duration.ofNanos(endNanos - lock.exclusiveStartNanos));
    lock.isExclusive = false;
    lock.awaitsLog = false;
    lock.exclusiveSequence = NO_SEQUENCE;
    hasEarlyEnd |= outcome != Outcome.COMMITTED;
  }

  private void endBulkPhase(QueuedLock lock) {
    lock.bulkSequence = NO_SEQUENCE;
    lock.exclusiveSequence = NO_SEQUENCE;
    lock.awaitsLog = false;
  }

  private void removeLock(QueuedLock lock, Outcome outcome) {
    endExclusivePhase(lock, outcome);
    endBulkPhase(lock);
    locks.remove(lock.leaseId);
    lock.isRemoved = true;
    lock.signalChange();
  }

  /** Returns whether the job may run the rounds that precede its last. */
  private boolean isActive(QueuedLock lock) {
    return !lock.request.getIsLarge()
        || (lock.hasBulkPhase() && streamEarlierBulkPhases(lock).findAny().isEmpty());
  }

  /** Returns how many locks and reservations precede the phase that {@code lock} waits for. */
  private int computePosition(QueuedLock lock) {
    boolean isActive = isActive(lock);
    if (lock.isRemoved || (isActive && !lock.awaitsExclusivePhase())) {
      return 0;
    }
    Predicate<QueuedLock> isAhead =
        isActive
            ? other ->
                other.isExclusive
                    || (other.awaitsExclusivePhase()
                        && QueuedLock.GRANT_ORDER.compare(other, lock) < 0)
            : other ->
                lock.awaitsBulkPhase()
                    && (other.hasBulkPhase()
                        || (other.awaitsBulkPhase()
                            && QueuedLock.GRANT_ORDER.compare(other, lock) < 0));
    Stream<Exclusion> earlierLogged =
        isActive
            ? Stream.concat(streamEarlierReservations(lock), streamEarlierLoggedLocks(lock))
            : streamEarlierBulkPhases(lock);
    return (int)
        Stream.concat(
                locks.values().stream()
                    .filter(isAhead)
                    .filter(other -> other.predicate.mayOverlap(lock.predicate))
                    .map(other -> other.leaseId),
                earlierLogged.map(Exclusion::leaseId))
            .distinct()
            .limit(MAX_POSITION)
            .count();
  }

  private Stream<Exclusion> streamEarlierBulkPhases(QueuedLock lock) {
    long sequence = lock.hasBulkPhase() ? lock.bulkSequence : Long.MAX_VALUE;
    return streamOtherLogged(lock)
        .filter(
            other ->
                other.kind() == Kind.BULK_LOCK
                    || other.kind() == Kind.REWRITE_LOCK
                    || other.kind() == Kind.REWRITE_RESERVATION)
        .filter(other -> lock.followsPosition(other, sequence));
  }

  private Stream<Exclusion> streamEarlierReservations(QueuedLock lock) {
    return streamOtherLogged(lock)
        .filter(other -> other.kind().isReservation())
        .filter(other -> other.sequence() <= lock.exclusiveSequence)
        // That reservation's holder waits for this lock's commit, if it is large.
        .filter(
            other ->
                other.kind() == Kind.ROW_RESERVATION
                    || !lock.hasBulkPhase()
                    || lock.followsPosition(other, lock.bulkSequence));
  }

  /** This process orders its own locks in memory, so their logged positions do not count. */
  private Stream<Exclusion> streamEarlierLoggedLocks(QueuedLock lock) {
    return streamOtherLogged(lock)
        .filter(
            other ->
                other.kind().isExclusivePhase()
                    || (other.awaitsExclusivePhase()
                        && !locks.containsKey(other.leaseId())
                        && lock.followsPosition(other, lock.exclusiveSequence)));
  }

  private Stream<Exclusion> streamOtherLogged(QueuedLock lock) {
    long nowNanos = scheduler.getNanoTime();
    return logged.listExclusions().stream()
        .filter(other -> other.leaseId() != lock.leaseId && other.isInEffect(nowNanos))
        .filter(other -> other.predicate().mayOverlap(lock.predicate));
  }

  private List<QueuedLock> selectLocks(Predicate<QueuedLock> condition) {
    return locks.values().stream().filter(condition).sorted(QueuedLock.GRANT_ORDER).toList();
  }

  private static boolean overlapsAny(QueuedLock lock, List<QueuedLock> others) {
    return others.stream().anyMatch(other -> other.predicate.mayOverlap(lock.predicate));
  }
}
