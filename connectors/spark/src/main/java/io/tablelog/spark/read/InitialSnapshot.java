package io.tablelog.spark.read;

import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The files that a stream reads first. Their order of arrival is unknown, and compaction mixes rows
 * of different commits, so under a watermark they are ordered and divided by their event times.
 *
 * @param orderFieldId as in {@link StreamOffset#orderFieldId}
 */
record InitialSnapshot(long version, @Nullable Integer orderFieldId, List<DataFile> files) {
  /** The files have the statistics of {@code orderFieldId} and {@code statisticsFieldIds}. */
  static InitialSnapshot loadFiles(
      Table table, long version, @Nullable Integer orderFieldId, List<Integer> statisticsFieldIds) {
    StatisticsSelection statistics =
        StatisticsSelection.of(Stream.ofNullable(orderFieldId).toList())
            .withFields(statisticsFieldIds);
    List<DataFile> files =
        new ArrayList<>(
            table
                .getSnapshotAt(version)
                .withStatistics(statistics)
                .scanFiles(Predicates.alwaysTrue()));
    files.sort(
        Comparator.<DataFile>comparingLong(
                file -> orderFieldId == null ? 0 : getEarliestTime(file, orderFieldId))
            .thenComparing(DataFile::getPhysicalPath));
    return new InitialSnapshot(version, orderFieldId, files);
  }

  /**
   * Returns the end of the micro-batch that starts at {@code startIndex}. It exceeds {@code budget}
   * until none of the remaining rows can be behind the watermark that it causes.
   */
  int findEndIndex(int startIndex, MicroBatchBudget budget, Optional<SourceWatermark> watermark) {
    if (watermark.isPresent()
        && (orderFieldId == null || !orderFieldId.equals(watermark.get().fieldId()))) {
      return files.size();
    }
    long watermarkMicros = Long.MIN_VALUE;
    for (int index = startIndex; index < files.size(); index++) {
      DataFile file = files.get(index);
      boolean mayBeLate = false;
      if (watermark.isPresent() && orderFieldId != null) {
        mayBeLate = getEarliestTime(file, orderFieldId) <= watermarkMicros;
        long latestTime =
            findBound(file, orderFieldId, ColumnStatistics::upperBound).orElse(Long.MAX_VALUE);
        watermarkMicros = Math.max(watermarkMicros, latestTime - watermark.get().delayMicros());
      }
      if (budget.isExhausted() && !mayBeLate) {
        return index;
      }
      budget.subtractInput(1, file.getByteCount(), file.getLiveRowCount());
    }
    return files.size();
  }

  private static long getEarliestTime(DataFile file, int fieldId) {
    return findBound(file, fieldId, ColumnStatistics::lowerBound).orElse(Long.MIN_VALUE);
  }

  private static Optional<Long> findBound(
      DataFile file, int fieldId, Function<ColumnStatistics, @Nullable Value> getBound) {
    return Optional.ofNullable(file.findStatistics(fieldId)).map(getBound).map(Value::toLong);
  }
}
