package io.tablelog.jobs.compaction;

import io.tablelog.core.cleanup.ErasureSchedule;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;

/**
 * When files are rewritten without their deleted rows.
 *
 * @param purgeAge the time after a row's deletion by which its file must be rewritten
 */
record PurgeSchedule(Duration purgeAge) {
  /**
   * One statement may delete from every file, so rewrites are spread over this share of the age.
   */
  private static final int SPREAD_DIVISOR = 3;

  static PurgeSchedule loadSchedule(ObjectStore tableStore, TableDefinition definition) {
    return new PurgeSchedule(
        Transfers.awaitResult(ErasureSchedule.loadSchedule(tableStore, definition.toProto()))
            .getPurgeAge());
  }

  /** Returns {@link Instant#MAX} for a file without deleted rows. */
  Instant computeDeadline(DataFile file) {
    return file.findDeletionVector()
        .map(vector -> Instant.ofEpochMilli(vector.oldestDeletionTimeMs()).plus(purgeAge))
        .orElse(Instant.MAX);
  }

  /** Returns a time before the deadline on which all workers agree, or {@link Instant#MAX}. */
  Instant computeDueTime(DataFile file) {
    long spreadMs = purgeAge.toMillis() / SPREAD_DIVISOR + 1;
    return file.getDeletedRowCount() == 0
        ? Instant.MAX
        : computeDeadline(file).minusMillis(Math.floorMod(file.computePathHash(), spreadMs));
  }
}
