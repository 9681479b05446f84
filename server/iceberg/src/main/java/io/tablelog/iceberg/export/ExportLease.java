package io.tablelog.iceberg.export;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.core.file.Upload;
import io.tablelog.core.format.CloseLease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.ExportFiles;
import java.time.Duration;

/**
 * Protects the snapshots that a server returns during {@code period}. It is never renewed, so what
 * it protects becomes garbage at a known time, however long the dashboards run.
 */
record ExportLease(ExportedTable table, long id, long openedNanos, Duration period) {
  /** The period of a lease for loads or plans. */
  static final Duration LOAD_PERIOD = Duration.ofMinutes(10);

  /** A snapshot stays readable for this long after its load. */
  private static final Duration READ_TIME = Duration.ofHours(1);

  /** Blocks. */
  static ExportLease openLease(ExportedTable table, Duration period) {
    long openedNanos = table.getNanoTime();
    OpenLease.Builder open =
        OpenLease.newBuilder()
            .setOwner(LeaseHolders.EXPORT_OWNER)
            .setTimeoutMs(period.plus(READ_TIME).toMillis())
            .setPinsVersion(true);
    CommitResponse opened =
        table.resources().committer().openLease(table.name(), open, LeaseHolder.Kind.EXPORT).join();
    checkState(opened.hasAccepted(), "The export's lease was refused: %s", opened);
    return new ExportLease(table, opened.getAccepted().getLeaseId(), openedNanos, period);
  }

  /** Returns whether a load may rely on this lease. {@code head} may be older than the lease. */
  boolean isUsable(TableState head) {
    boolean isClosed =
        LeaseIds.wasOpened(head.getHeader(), id) && !head.getLeases().containsKey(id);
    return !isClosed && !table.hasElapsed(openedNanos, period);
  }

  /** The objects form an upload that no commit consumes, so cleanup deletes them with the lease. */
  String getKeyPrefix() {
    return new Upload(id, 1).createMetadataKey("");
  }

  /**
   * The upload's number is {@code version + 1}, by which erasure finds an old version's objects.
   */
  String getVersionKeyPrefix(long version) {
    return new Upload(id, version + 1).createMetadataKey("");
  }

  ExportFiles createOutput() {
    return table.createOutput(getKeyPrefix());
  }

  /** Starts to close a lease whose objects no client has seen. If that fails, it expires. */
  void releaseLease() {
    LogRecord.Builder release =
        LogRecord.newBuilder().setCloseLease(CloseLease.newBuilder().setLeaseId(id));
    var unused = table.resources().committer().commitRecord(table.name(), release);
  }
}
