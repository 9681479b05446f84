package io.tablelog.server.iceberg;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.core.format.CloseLease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.TableState;
import io.tablelog.server.request.RecordCommitter;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Protects the objects of consecutive exports, and pins their versions. Thread-safe. */
final class ExportLease {
  /** A loaded snapshot stays readable for the timeout minus the renewal period. */
  static final Duration TIMEOUT = Duration.ofMinutes(70);

  private static final Duration RENEWAL_PERIOD = Duration.ofMinutes(10);

  private final RecordCommitter committer;
  private final String table;
  private final Scheduler scheduler;
  private final long id;
  private final long pinnedVersion;
  private volatile long renewedNanos;

  /** The last renewal at which the pinned version was still the head. */
  private volatile long pinnedHeadNanos;

  /** Opens a lease that pins the head. Blocks. */
  ExportLease(RecordCommitter committer, String table, Scheduler scheduler) {
    this.committer = committer;
    this.table = table;
    this.scheduler = scheduler;
    this.renewedNanos = scheduler.getNanoTime();
    this.pinnedHeadNanos = renewedNanos;
    OpenLease.Builder open =
        OpenLease.newBuilder()
            .setOwner("iceberg export")
            .setTimeoutMs(TIMEOUT.toMillis())
            .setPinsVersion(true);
    CommitResponse opened = committer.openLease(table, open, LeaseHolder.Kind.EXPORT).join();
    checkState(opened.hasAccepted(), "The export's lease was refused: %s", opened);
    this.id = opened.getAccepted().getLeaseId();
    this.pinnedVersion = opened.getAccepted().getVersion();
  }

  long getId() {
    return id;
  }

  long getPinnedVersion() {
    return pinnedVersion;
  }

  /** Returns whether this is another lease than {@code other}, and pins no older version. */
  boolean canReplace(ExportLease other) {
    return id != other.id && pinnedVersion >= other.pinnedVersion;
  }

  /** Returns whether a snapshot under this lease may be served without a renewal. */
  boolean isFresh(TableState head) {
    return !isClosed(head) && scheduler.getNanoTime() - renewedNanos < RENEWAL_PERIOD.toNanos();
  }

  /**
   * Renews the lease unless it is fresh. Returns false if it is closed, or if a renewal would pin a
   * superseded version for more than two timeouts in all. Blocks.
   */
  boolean keepOpen(TableState head) {
    if (isFresh(head) || isClosed(head)) {
      return !isClosed(head);
    }
    long sentNanos = scheduler.getNanoTime();
    if (head.getVersion() <= pinnedVersion) {
      pinnedHeadNanos = sentNanos;
    } else if (sentNanos - pinnedHeadNanos > TIMEOUT.toNanos()) {
      return false;
    }
    boolean renewed =
        commitRecord(LogRecord.newBuilder().setRenewLease(RenewLease.newBuilder().setLeaseId(id)))
            .join()
            .hasAccepted();
    if (renewed) {
      renewedNanos = sentNanos;
    }
    return renewed;
  }

  /** Starts to close a lease whose objects no client has seen. If that fails, it expires. */
  void releaseLease() {
    var unused =
        commitRecord(LogRecord.newBuilder().setCloseLease(CloseLease.newBuilder().setLeaseId(id)));
  }

  /** {@code head} may be older than the lease. */
  private boolean isClosed(TableState head) {
    return LeaseIds.wasOpened(head.getHeader(), id) && !head.getLeases().containsKey(id);
  }

  private CompletableFuture<CommitResponse> commitRecord(LogRecord.Builder record) {
    return committer.commitRecord(table, record);
  }
}
