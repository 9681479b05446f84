package io.tablelog.core.lock;

import io.tablelog.core.lock.Exclusion.Kind;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.StateTransition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Finds the commits that a table's locks and reservations delay, and remembers their writers.
 * Confined to the loop's executor, except for {@link #hasDelayedWriters}.
 */
public final class CommitDelays {
  /** Another lease's lock or reservation covers a commit for at most {@code remainingTime}. */
  public record Delay(LockPredicate predicate, Duration remainingTime) {}

  final DelayedWriters writers;

  private final Scheduler scheduler;
  private final Map<Long, QueuedLock> locks;
  private final LoggedReservations logged;

  /** In the order of {@link Exclusion#PRECEDENCE}. */
  private List<Exclusion> exclusions = List.of();

  CommitDelays(
      Scheduler scheduler,
      Map<Long, QueuedLock> locks,
      LoggedReservations logged,
      DelayedWriters writers) {
    this.scheduler = scheduler;
    this.locks = locks;
    this.logged = logged;
    this.writers = writers;
  }

  /** Takes the reservations and the open leases from the records that a round has so far. */
  public void readState(StateTransition state) {
    logged.readState(state);
    collectExclusions(lock -> state.findLease(lock.leaseId) != null);
  }

  public Optional<Delay> findDelay(Footprint commit) {
    if (exclusions.isEmpty()) {
      return Optional.empty();
    }
    return streamCoveringExclusions(commit)
        .findFirst()
        .map(
            first ->
                new Delay(
                    first.predicate(),
                    Duration.ofNanos(Math.max(1, first.endNanos() - scheduler.getNanoTime()))));
  }

  /** Returns whether a commit may wait for a phase whose end needs no log object. */
  public boolean hasUnloggedExclusivePhase() {
    long nowNanos = scheduler.getNanoTime();
    return locks.values().stream()
        .anyMatch(
            lock ->
                lock.isExclusive
                    && !lock.hasLoggedExclusivePhase
                    && lock.getExclusiveEndNanos(nowNanos) - nowNanos > 0);
  }

  public boolean hasDelayedWriters() {
    return !writers.isEmpty();
  }

  /** Keeps any right of the request's writer until {@code response} completes. */
  public void recordArrival(CommitRequest request, CompletableFuture<?> response) {
    writers.recordArrival(request, response);
  }

  public void recordDelay(Footprint commit, CompletableFuture<?> response) {
    writers.recordDelay(commit, response);
  }

  /** A conflict is found before a delay, but the redo will meet the same lock. */
  public void recordConflict(Footprint commit, long version, CompletableFuture<?> response) {
    if (exclusions.stream().anyMatch(exclusion -> exclusion.kind().isExclusivePhase())
        && streamCoveringExclusions(commit).anyMatch(other -> other.kind().isExclusivePhase())) {
      writers.recordDelay(commit, response);
    }
    writers.recordConflict(commit.getRequest(), version);
  }

  /** Records an answer after which the writer does not redo its request. */
  public void recordDecision(CommitRequest request) {
    writers.recordDecision(request);
  }

  /** Lets the commits that the entry's lock has delayed follow it in the same log object. */
  public void recordAcceptedEntry(CommitRequest request, StateTransition state) {
    long leaseId = Footprint.getLockLeaseId(request);
    QueuedLock lock = locks.get(leaseId);
    if (lock != null && !request.getKeepsLock()) {
      lock.isCommitting = true;
    }
    if (leaseId != 0) {
      readState(state);
    }
  }

  void collectExclusions(Predicate<QueuedLock> isLeaseOpen) {
    long nowNanos = scheduler.getNanoTime();
    List<Exclusion> current = new ArrayList<>(logged.listExclusions());
    current.removeIf(exclusion -> exclusion.kind() == Kind.WAITING_LOCK);
    for (QueuedLock lock : locks.values()) {
      if (!lock.isCommitting && isLeaseOpen.test(lock)) {
        if (lock.isExclusive) {
          current.add(lock.describeExclusivePhase(nowNanos));
        }
        if (lock.hasBulkPhase()) {
          current.add(lock.describeBulkPhase(nowNanos));
        }
      }
    }
    current.sort(Exclusion.PRECEDENCE);
    exclusions = current;
  }

  /**
   * Returns whether a delayed request must precede the exclusive phase of {@code lock}. One that
   * waits for a bulk phase or a reservation could not use its right.
   */
  boolean hasRequestBefore(QueuedLock lock) {
    Exclusion phase = lock.describeExclusivePhase(scheduler.getNanoTime());
    return writers.hasOtherRequest(
        lock.leaseId,
        commit ->
            phase.coversCommit(commit)
                && streamCoveringExclusions(commit)
                    .allMatch(other -> other.kind().isExclusivePhase()));
  }

  /** Like {@link #hasRequestBefore}, for the bulk phase. */
  boolean hasLargeRequestBefore(QueuedLock lock) {
    Exclusion phase = lock.describeBulkPhase(scheduler.getNanoTime());
    return writers.hasOtherRequest(
        lock.leaseId,
        commit ->
            phase.coversCommit(commit)
                && streamCoveringExclusions(commit)
                    .noneMatch(other -> other.kind().isReservation()));
  }

  /** A holder yields only to those before its own, so two holders never wait for each other. */
  private Stream<Exclusion> streamCoveringExclusions(Footprint commit) {
    long nowNanos = scheduler.getNanoTime();
    long leaseId = Footprint.getLockLeaseId(commit.getRequest());
    return exclusions.stream()
        .filter(exclusion -> exclusion.isInEffect(nowNanos))
        .takeWhile(exclusion -> exclusion.leaseId() != leaseId)
        .filter(exclusion -> exclusion.coversCommit(commit));
  }
}
