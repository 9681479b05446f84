package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.List;

/** Identical tables, each with its own preload and its own copy of the client groups. */
public record TableGroup(
    Integer count,
    int fileCount,
    int partitionCount,
    int logEntryCount,
    List<WriterGroup> writers,
    List<MergeGroup> merges,
    List<DashboardGroup> dashboards) {

  public TableGroup {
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
    for (ClientGroup group : Iterables.<ClientGroup>concat(writers, merges, dashboards)) {
      group.checkFields(partitionCount);
    }
  }

  /** Returns the writer, merge and dashboard groups, in that order. */
  public List<ClientGroup> listClientGroups() {
    return Lists.newArrayList(Iterables.<ClientGroup>concat(writers, merges, dashboards));
  }
}
