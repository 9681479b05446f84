package io.tablelog.core.cleanup;

import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.CleanupProgress;
import io.tablelog.core.format.Erasure;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.Retention;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.TableState;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The committed decisions on which deletions rest. They are irreversible, so a snapshot of any age
 * is safe to act on.
 *
 * @param retention that of {@code state}, or in a dry run the one that would be committed
 * @param assumedClosedLeases in a dry run, the open leases that would be closed; otherwise empty
 */
record CleanupSnapshot(TableState state, Retention retention, List<Lease> assumedClosedLeases) {
  CleanupSnapshot {
    // An unknown writer feature may protect objects that this release would take for garbage.
    TableFormats.requireWritable(state.getHeader().getFormat());
  }

  static CompletableFuture<CleanupSnapshot> readHead(TableEngine engine) {
    return engine.confirmHead().thenApply(CleanupSnapshot::of);
  }

  static CleanupSnapshot of(TableState state) {
    return new CleanupSnapshot(state, state.getHeader().getRetention(), List.of());
  }

  CleanupProgress getProgress() {
    return state.getHeader().getCleanupProgress();
  }

  Erasure getErasure() {
    return state.getHeader().getErasure();
  }

  boolean isClosed(long leaseId) {
    return LeaseIds.wasOpened(state.getHeader(), leaseId)
        && (!state.getLeases().containsKey(leaseId)
            || assumedClosedLeases.stream().anyMatch(lease -> lease.getId() == leaseId));
  }

  /** Returns false for the path of an imported file, and for any key that Tablelog did not name. */
  boolean isUnderClosedLease(String key) {
    return Upload.parseKey(key).filter(upload -> isClosed(upload.leaseId())).isPresent();
  }
}
