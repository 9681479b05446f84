package io.tablelog.jobs.compaction;

import com.google.common.collect.Comparators;
import io.tablelog.core.cleanup.ErasureSchedule;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.jobs.markers.MarkerTimes;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * When files are rewritten without their deleted rows and dropped columns.
 *
 * @param purgeAge the time after a value's deletion by which its file must be rewritten
 * @param markerAge the time after a delete by which its marker expires, at least {@code purgeAge}
 * @param droppedColumns null if dropped columns cause no rewrite
 */
record PurgeSchedule(
    Duration purgeAge,
    Duration markerAge,
    @Nullable DroppedColumnTracker droppedColumns,
    MarkerTimes markerTimes) {
  /**
   * One statement may delete from every file, so rewrites are spread over this share of the age.
   */
  private static final int SPREAD_DIVISOR = 3;

  /**
   * A clock that is ahead by less than this share of the age cannot use up the deadline's reserve.
   */
  private static final int CLOCK_TOLERANCE_DIVISOR = 40;

  static PurgeSchedule loadSchedule(
      ObjectStore tableStore,
      TableDefinition definition,
      @Nullable DroppedColumnTracker droppedColumns,
      MarkerTimes markerTimes) {
    ErasureSchedule schedule =
        Transfers.awaitResult(
            ErasureSchedule.loadSchedule(
                tableStore, TableDefinitionCodec.encodeDefinition(definition)));
    return new PurgeSchedule(
        schedule.getPurgeAge(), schedule.markerAge(), droppedColumns, markerTimes);
  }

  /** Does the I/O for {@link #findDeadlines} of each of {@code partitions}. */
  void examinePartitions(List<List<DataFile>> partitions, Instant now) {
    markerTimes.prefetchTimes(
        partitions.stream()
            .flatMap(List::stream)
            .filter(
                file ->
                    MarkerFiles.isMarkerFile(file)
                        && !MarkerFiles.holdsBound(file)
                        && !isRecordedAsYoung(file, now))
            .toList());
    if (droppedColumns != null) {
      droppedColumns.examinePartitions(partitions);
    }
  }

  /** Returns the deadlines of those {@code files}, of one partition, that store deleted values. */
  Map<DataFile, Instant> findDeadlines(List<DataFile> files, Instant now) {
    Map<DataFile, Instant> deadlines = new HashMap<>();
    if (droppedColumns != null) {
      droppedColumns
          .findDropTimes(files)
          .forEach((file, time) -> deadlines.put(file, computeDeadline(time, now)));
    }
    for (DataFile file : files) {
      file.findDeletionVector()
          .filter(unused -> !MarkerFiles.holdsBound(file))
          .map(
              vector ->
                  MarkerFiles.isMarkerFile(file)
                      ? computeMarkerDeadline(file, now)
                      : computeDeadline(Instant.ofEpochMilli(vector.oldestDeletionTimeMs()), now))
          .ifPresent(deadline -> deadlines.merge(file, deadline, Comparators::min));
    }
    return deadlines;
  }

  /** Returns a time before the {@code deadline} of {@code file} on which all workers agree. */
  Instant computeDueTime(DataFile file, Instant deadline) {
    long spreadMs = purgeAge.toMillis() / SPREAD_DIVISOR + 1;
    return deadline.minusMillis(Math.floorMod(file.computePathHash(), spreadMs));
  }

  /** Returns whether the markers of {@code file} have expired at {@code time}. */
  boolean isMarkerExpired(DataFile file, Instant time) {
    return !computeDueTime(file, computeMarkerDeadline(file, time)).isAfter(time);
  }

  /** Removing a marker ends its effect, so unlike a deleted row it is never due early. */
  private Instant computeMarkerDeadline(DataFile file, Instant now) {
    return (isRecordedAsYoung(file, now)
            ? MarkerTimes.getRecordedTime(file)
            : markerTimes.resolveDeletionTime(file, now))
        .plus(markerAge);
  }

  /** Such a marker file is not due, whatever time the store has for it. */
  private boolean isRecordedAsYoung(DataFile file, Instant now) {
    Instant time = MarkerTimes.getRecordedTime(file);
    return !time.isAfter(now.plus(MarkerTimes.MAX_SKEW))
        && computeDueTime(file, time.plus(markerAge)).isAfter(now);
  }

  /**
   * A deletion after {@code now} was timed by a wrong clock and may have any age, so its deadline
   * is {@code now}.
   */
  private Instant computeDeadline(Instant deletionTime, Instant now) {
    return deletionTime.isAfter(now.plus(purgeAge.dividedBy(CLOCK_TOLERANCE_DIVISOR)))
        ? now
        : deletionTime.plus(purgeAge);
  }
}
