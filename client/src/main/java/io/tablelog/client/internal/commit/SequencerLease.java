package io.tablelog.client.internal.commit;

import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.lease.RotatingLease;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjLongConsumer;

/** The rotating lease that all entries of a sequencer share. It pins no version. Thread-safe. */
public final class SequencerLease {
  /** The uploads of a killed sequencer are protected from cleanup for this long. */
  public static final Duration MAX_TIMEOUT = Duration.ofMinutes(1);

  private final TableSession session;
  private final RotatingLease lease;

  public SequencerLease(TableSession session, RotatingLease lease) {
    this.session = session;
    this.lease = lease;
  }

  /**
   * {@code announcementListener} gets the files that another writer is about to add, with the
   * request id of an append that awaits its admission, or 0.
   */
  public CompletableFuture<SequencedWrite> beginWrite(
      ObjLongConsumer<List<DataFile>> announcementListener) {
    return Failures.callTranslated(lease::acquireLease)
        .thenApply(
            held ->
                new SequencedWrite(
                    session,
                    held,
                    announcement ->
                        announcementListener.accept(
                            FileList.fromBytes(announcement.getFiles()),
                            announcement.getRequestId())));
  }

  public boolean isCurrentLease(long leaseId) {
    return lease.isCurrentLease(leaseId);
  }

  /** Closes the lease after its last write. A later write opens another. The future never fails. */
  public CompletableFuture<Void> releaseLease() {
    return lease.retireLease();
  }
}
