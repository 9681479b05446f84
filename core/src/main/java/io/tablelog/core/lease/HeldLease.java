package io.tablelog.core.lease;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.message.Accepted;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An open lease, renewed in the background while it has users. Thread-safe. Its clock only decides
 * when to renew: the log alone decides whether the lease is open.
 */
public final class HeldLease {
  /** What a lease is for, which decides how it ends. */
  public enum Kind {
    /** Shared by appends. It stays open between users, until it is retired or nearly expired. */
    SHARED,
    /** Like {@link #SHARED}, for the entries of a sequencer. */
    SEQUENCER,
    /** Pins the current version, and closes with its last user. */
    TRANSACTION,
    /** Outlives the process: ending it only stops the renewal. */
    DURABLE
  }

  private static final Logger LOG = LoggerFactory.getLogger(HeldLease.class);
  private static final int CHECKS_PER_TIMEOUT = 16;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /**
   * A pause begins at any time between two renewals. Cleanup adds this fraction to the timeout, and
   * a running holder with users keeps the age of its last renewal below it.
   */
  private static final double MAX_RENEWAL_AGE_FRACTION = 0.5;

  private static final double RENEWAL_FRACTION = 0.35;

  /** An older lease takes no new user, because its next check would renew it too late. */
  private static final double USABLE_FRACTION = MAX_RENEWAL_AGE_FRACTION - 1.0 / CHECKS_PER_TIMEOUT;

  private final Scheduler scheduler;
  private final LeaseTarget target;
  private final Kind kind;
  private final Duration timeout;
  private final Accepted opening;
  private final PendingReleases pendingReleases;
  private final AtomicLong lastUploadNumber = new AtomicLong();
  private final CompletableFuture<Void> endFuture = new CompletableFuture<>();
  private Scheduler.@Nullable Cancellable nextCheck;
  private long renewedNanos;
  private int userCount = 1;
  private boolean renewing;
  private boolean retired;
  private boolean ended;

  HeldLease(
      LeaseTarget target,
      Kind kind,
      Duration timeout,
      Accepted opening,
      long sentNanos,
      PendingReleases pendingReleases) {
    this.pendingReleases = pendingReleases;
    this.scheduler = target.scheduler();
    this.target = target;
    this.kind = kind;
    this.timeout = timeout;
    this.opening = opening;
    this.renewedNanos = sentNanos;
    this.retired = kind != Kind.SHARED && kind != Kind.SEQUENCER;
  }

  /**
   * Returns the time without a renewal which shows that a holder was paused for {@code timeout}.
   */
  public static Duration computeExpiryAge(Duration timeout) {
    return timeout.plusMillis((long) (timeout.toMillis() * MAX_RENEWAL_AGE_FRACTION));
  }

  public long getId() {
    return opening.getLeaseId();
  }

  /** Returns a version that a transaction's lease protects, along with all later ones. */
  public long getPinnedVersion() {
    return opening.getVersion();
  }

  /** Returns an upload that has not been returned before. */
  public Upload allocateUpload() {
    return new Upload(getId(), lastUploadNumber.incrementAndGet());
  }

  /** Renews the lease now, with the declaration or reservation in {@code renewal}. */
  public CompletableFuture<Void> renewLease(RenewLease.Builder renewal) {
    long sentNanos = scheduler.getNanoTime();
    return target
        .renewLease(renewal.setLeaseId(getId()).build())
        .whenComplete(
            (unused, failure) -> {
              if (failure == null) {
                recordRenewal(sentNanos);
              } else if (Futures.unwrapFailure(failure) instanceof RefusalException) {
                recordClosure();
              }
            });
  }

  /** Records that a request which was sent at {@code sentNanos} renewed the lease. */
  public synchronized void recordRenewal(long sentNanos) {
    if (sentNanos - renewedNanos > 0) {
      renewedNanos = sentNanos;
    }
  }

  /** Returns whether the lease has been released, or is known to be closed. */
  public synchronized boolean hasEnded() {
    return ended;
  }

  /** Records that the log has closed the lease. */
  public void recordClosure() {
    if (markEnded()) {
      endFuture.complete(null);
    }
  }

  /** Removes a user. The future completes when any resulting release is over, and never fails. */
  public CompletableFuture<Void> removeUser() {
    synchronized (this) {
      if (--userCount > 0 || !retired) {
        return completedFuture(null);
      }
    }
    return endLease();
  }

  /** Ends the lease whatever its users. The future never fails. */
  public CompletableFuture<Void> endLease() {
    if (kind == Kind.DURABLE) {
      recordClosure();
    } else if (markEnded()) {
      var unused =
          target
              .closeLease(getId())
              .whenComplete(
                  (closed, failure) -> {
                    if (failure != null) {
                      LOG.debug(
                          "Lease {} of table {} was not released",
                          getId(),
                          target.table(),
                          failure);
                    }
                    if (failure != null && kind == Kind.TRANSACTION) {
                      pendingReleases.addRelease(
                          scheduler, timeout, failure, () -> target.closeLease(getId()));
                    }
                    endFuture.complete(null);
                  });
    }
    return endFuture;
  }

  /** Adds a user, unless the lease is retired or may be about to expire. */
  synchronized boolean tryAddUser() {
    return !isOlderThan(USABLE_FRACTION) && tryAddWaitingUser();
  }

  /** Adds a user that waited for the opening, whose repetition might take equally long. */
  synchronized boolean tryAddWaitingUser() {
    if (ended || retired) {
      return false;
    }
    userCount++;
    return true;
  }

  /** Takes no more users, and closes after the last. */
  public void retireLease() {
    synchronized (this) {
      retired = true;
      userCount++;
    }
    var unused = removeUser();
  }

  CompletableFuture<Void> getEndFuture() {
    return endFuture;
  }

  void scheduleCheck() {
    scheduleCheck(timeout.dividedBy(CHECKS_PER_TIMEOUT));
  }

  private synchronized void scheduleCheck(Duration delay) {
    if (nextCheck != null) {
      nextCheck.cancelTask();
    }
    if (!ended) {
      nextCheck = scheduler.scheduleTask(delay, this::checkAge);
    }
  }

  private void checkAge() {
    scheduleCheck();
    boolean startsRenewal;
    boolean isIdle;
    synchronized (this) {
      startsRenewal = !ended && !renewing && userCount > 0 && isOlderThan(RENEWAL_FRACTION);
      renewing |= startsRenewal;
      isIdle = userCount == 0 && isOlderThan(USABLE_FRACTION);
    }
    if (isIdle) {
      retireLease();
    } else if (startsRenewal) {
      var unused =
          renewLease(RenewLease.newBuilder())
              .whenComplete((renewed, failure) -> finishRenewal(failure));
    }
  }

  private synchronized void finishRenewal(@Nullable Throwable failure) {
    renewing = false;
    if (failure != null) {
      LOG.debug("Lease {} of table {} was not renewed", getId(), target.table(), failure);
      // After an outage, the renewal must arrive within a cleaner's grace, which is seconds long.
      scheduleCheck(Comparators.min(RETRY_DELAY, timeout.dividedBy(CHECKS_PER_TIMEOUT)));
    }
  }

  private boolean isOlderThan(double timeoutFraction) {
    return (scheduler.getNanoTime() - renewedNanos) / 1e6 >= timeout.toMillis() * timeoutFraction;
  }

  private synchronized boolean markEnded() {
    if (ended) {
      return false;
    }
    ended = true;
    if (nextCheck != null) {
      nextCheck.cancelTask();
    }
    return true;
  }
}
