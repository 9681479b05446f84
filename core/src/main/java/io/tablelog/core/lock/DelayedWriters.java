package io.tablelog.core.lock;

import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * The writers that a lock has delayed. Each has the right to one attempt and one redo before the
 * next lock that covers its request. Confined to the loop's executor, except for {@link #isEmpty}.
 */
final class DelayedWriters {
  /** A writer without a pending request or a heartbeat for this long loses its right. */
  private static final long TIMEOUT_NANOS = Duration.ofMillis(600).toNanos();

  /** Bounds the time for which a redo keeps other locks waiting. */
  private static final long MAX_REDO_NANOS = Duration.ofSeconds(10).toNanos();

  private final class Right {
    final long startNanos = scheduler.getNanoTime();
    final AtomicInteger pendingRequestCount = new AtomicInteger();
    volatile long lastSeenNanos = startNanos;
    long lastDelayNanos = startNanos;
    Footprint commit;

    /** The version with which the first attempt after the delay conflicted, or 0. */
    long conflictVersion;

    Right(Footprint commit) {
      this.commit = commit;
    }

    boolean hasExpired(long nowNanos) {
      return nowNanos - lastDelayNanos > MAX_REDO_NANOS
          || (pendingRequestCount.get() == 0 && nowNanos - lastSeenNanos > TIMEOUT_NANOS);
    }

    void trackRequest(CompletableFuture<?> response) {
      pendingRequestCount.incrementAndGet();
      var unused =
          response.whenComplete(
              (result, failure) -> {
                lastSeenNanos = scheduler.getNanoTime();
                pendingRequestCount.decrementAndGet();
              });
    }
  }

  private final Scheduler scheduler;
  private final Consumer<Duration> waitListener;

  /** By the id of the request's lock lease, or else by its batch key. */
  private final Map<Object, Right> rights = new LinkedHashMap<>();

  private volatile boolean isEmpty = true;

  DelayedWriters(Scheduler scheduler, Consumer<Duration> waitListener) {
    this.scheduler = scheduler;
    this.waitListener = waitListener;
  }

  boolean isEmpty() {
    return isEmpty;
  }

  /** Keeps any right of the request's writer until {@code response} completes. */
  void recordArrival(CommitRequest request, CompletableFuture<?> response) {
    Right right = rights.get(getKey(request));
    if (right != null) {
      right.trackRequest(response);
    }
  }

  void recordDelay(Footprint commit, CompletableFuture<?> response) {
    Right right = rights.get(getKey(commit.getRequest()));
    if (right == null) {
      right = new Right(commit);
      right.trackRequest(response);
      rights.put(getKey(commit.getRequest()), right);
      isEmpty = false;
    }
    right.commit = commit;
    right.conflictVersion = 0;
    right.lastDelayNanos = scheduler.getNanoTime();
  }

  /** The right ends with the conflict of a request that has examined the previous conflict. */
  void recordConflict(CommitRequest request, long conflictVersion) {
    Right right = rights.get(getKey(request));
    if (right != null && right.conflictVersion == 0 && conflictVersion != 0) {
      right.conflictVersion = conflictVersion;
    } else if (right != null && request.getReadVersion() >= right.conflictVersion) {
      recordDecision(request);
    }
  }

  /** Ends the right of a writer whose request is accepted, or cannot be redone. */
  void recordDecision(CommitRequest request) {
    Right right = isEmpty ? null : rights.remove(getKey(request));
    if (right != null) {
      waitListener.accept(Duration.ofNanos(scheduler.getNanoTime() - right.startNanos));
    }
  }

  /** Returns whether the lease has a right. */
  boolean recordHeartbeat(long leaseId) {
    Right right = rights.get(leaseId);
    if (right != null) {
      right.lastSeenNanos = scheduler.getNanoTime();
    }
    return right != null;
  }

  void removeRight(long leaseId) {
    rights.remove(leaseId);
  }

  void removeExpiredRights(LongPredicate isLeaseClosed) {
    long nowNanos = scheduler.getNanoTime();
    rights
        .entrySet()
        .removeIf(
            entry ->
                entry.getValue().hasExpired(nowNanos)
                    || (entry.getKey() instanceof Long leaseId && isLeaseClosed.test(leaseId)));
    isEmpty = rights.isEmpty();
  }

  /** Returns whether the request of a writer other than {@code leaseId} meets {@code condition}. */
  boolean hasOtherRequest(long leaseId, Predicate<Footprint> condition) {
    return rights.values().stream()
        .map(right -> right.commit)
        .anyMatch(
            commit ->
                Footprint.getLockLeaseId(commit.getRequest()) != leaseId && condition.test(commit));
  }

  private static Object getKey(CommitRequest request) {
    long leaseId = Footprint.getLockLeaseId(request);
    return leaseId != 0 ? leaseId : request.getRecord().getEntry().getBatch();
  }
}
