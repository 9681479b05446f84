package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;

/**
 * Identical tables, each with its own preload and its own copy of the client groups.
 *
 * @param columnCount the number of columns besides the partition column
 */
public record TableGroup(
    Integer count,
    int fileCount,
    int partitionCount,
    Integer columnCount,
    int logEntryCount,
    List<WriterGroup> writers,
    List<MergeGroup> merges,
    List<DashboardGroup> dashboards) {

  /** The number of columns that every table has, and the default of {@code columnCount}. */
  public static final int BASE_COLUMN_COUNT = 4;

  private static final int MAX_COLUMN_COUNT = 1000;

  public TableGroup {
    columnCount = requireNonNullElse(columnCount, BASE_COLUMN_COUNT);
    count = requireNonNullElse(count, 1);
    writers = requireNonNullElse(writers, List.of());
    merges = requireNonNullElse(merges, List.of());
    dashboards = requireNonNullElse(dashboards, List.of());
    checkArgument(
        count > 0 && partitionCount > 0,
        "A table group's count=%s and partition_count=%s must be positive",
        count,
        partitionCount);
    checkArgument(
        fileCount >= 0 && logEntryCount >= 0,
        "file_count=%s and log_entry_count=%s must not be negative",
        fileCount,
        logEntryCount);
    checkArgument(
        columnCount >= BASE_COLUMN_COUNT && columnCount <= MAX_COLUMN_COUNT,
        "column_count=%s must be from %s to %s",
        columnCount,
        BASE_COLUMN_COUNT,
        MAX_COLUMN_COUNT);
    for (ClientGroup group : Iterables.<ClientGroup>concat(writers, merges, dashboards)) {
      group.checkFields(partitionCount);
    }
  }

  /** Returns the writer, merge and dashboard groups, in that order. */
  public List<ClientGroup> listClientGroups() {
    return Lists.newArrayList(Iterables.<ClientGroup>concat(writers, merges, dashboards));
  }
}
