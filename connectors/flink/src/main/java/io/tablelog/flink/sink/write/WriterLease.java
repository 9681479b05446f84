package io.tablelog.flink.sink.write;

import com.google.common.collect.Comparators;
import io.tablelog.client.DurableLease;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.Table;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lease under which one writer uploads. It opens with the first upload, so a subtask that fails
 * earlier leaves none. The catalog renews it until the committer releases it or the writer closes.
 */
public final class WriterLease {
  /**
   * Cleanup deletes nothing under an open lease, not even a removed file, so leases are replaced.
   */
  private static final Duration MAX_ROTATION_PERIOD = Duration.ofHours(1);

  private final Table table;
  private final Duration timeout;
  private @Nullable DurableLease lease;
  private @Nullable FileAllocator allocator;
  private long rotationNanos;

  public WriterLease(Table table, Duration timeout) {
    this.table = table;
    this.timeout = timeout;
  }

  /** Returns a new path for a file of the current batch. */
  public String allocatePath() {
    if (lease == null) {
      lease = table.openLease(timeout);
      rotationNanos =
          System.nanoTime() + Comparators.min(timeout.dividedBy(2), MAX_ROTATION_PERIOD).toNanos();
    }
    if (allocator == null) {
      allocator = lease.createFileAllocator();
    }
    return allocator.allocatePath();
  }

  /** Ends the current batch, and returns the lease's id if no later batch will use that lease. */
  List<Long> finishBatch(boolean isEndOfInput) {
    allocator = null;
    if (lease == null || !(isEndOfInput || System.nanoTime() - rotationNanos >= 0)) {
      return List.of();
    }
    long retiredLeaseId = lease.getId();
    lease = null;
    return List.of(retiredLeaseId);
  }
}
