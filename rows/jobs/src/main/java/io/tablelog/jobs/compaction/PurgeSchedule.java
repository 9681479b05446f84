package io.tablelog.jobs.compaction;

import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.DroppedColumns;
import io.tablelog.core.cleanup.ErasureSchedule;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * When files are rewritten without their deleted rows.
 *
 * @param purgeAge the time after a row's deletion by which its file must be rewritten
 * @param droppedColumns those that a rewrite must remove now
 * @param droppedColumnFilter selects the files that store one of them
 */
record PurgeSchedule(
    Duration purgeAge,
    DroppedColumns droppedColumns,
    UnaryOperator<List<DataFile>> droppedColumnFilter) {
  /**
   * One statement may delete from every file, so rewrites are spread over this share of the age.
   */
  private static final int SPREAD_DIVISOR = 3;

  /**
   * A clock that is ahead by less than this share of the age cannot use up the deadline's reserve.
   */
  private static final int CLOCK_TOLERANCE_DIVISOR = 40;

  private static final int LOG_CACHE_BYTE_COUNT = 8 << 20;

  PurgeSchedule(Duration purgeAge) {
    this(purgeAge, DroppedColumns.NONE, files -> List.of());
  }

  /** Returns this schedule with the columns that {@code table} has dropped up to {@code head}. */
  PurgeSchedule withDroppedColumns(Table table, Snapshot head, FileStores fileStores) {
    LogReader log =
        new LogReader(table.getName(), table.getObjectStore(), new LogCache(LOG_CACHE_BYTE_COUNT));
    DroppedColumns columns =
        Transfers.awaitResult(
            DroppedColumns.findColumns(
                log, head.getLogSequence(), head.getDefinitionVersion(), head.getDefinition()));
    return new PurgeSchedule(
        purgeAge,
        columns,
        new DroppedColumnSearch(head.getDefinition(), columns, table.getObjectStore(), fileStores)
            ::selectFiles);
  }

  static PurgeSchedule loadSchedule(ObjectStore tableStore, TableDefinition definition) {
    return new PurgeSchedule(
        Transfers.awaitResult(ErasureSchedule.loadSchedule(tableStore, definition.toProto()))
            .getPurgeAge());
  }

  /**
   * Returns {@link Instant#MAX} for a file without deleted rows. A deletion after {@code now} was
   * timed by a wrong clock and may have any age, so its deadline is {@code now}.
   */
  Instant computeDeadline(DataFile file, Instant now) {
    return file.findDeletionVector()
        .map(vector -> Instant.ofEpochMilli(vector.oldestDeletionTimeMs()))
        .map(
            time ->
                time.isAfter(now.plus(purgeAge.dividedBy(CLOCK_TOLERANCE_DIVISOR)))
                    ? now
                    : time.plus(purgeAge))
        .orElse(Instant.MAX);
  }

  /** Returns a time before the deadline on which all workers agree, or {@link Instant#MAX}. */
  Instant computeDueTime(DataFile file, Instant now) {
    long spreadMs = purgeAge.toMillis() / SPREAD_DIVISOR + 1;
    return file.getDeletedRowCount() == 0
        ? Instant.MAX
        : computeDeadline(file, now).minusMillis(Math.floorMod(file.computePathHash(), spreadMs));
  }
}
