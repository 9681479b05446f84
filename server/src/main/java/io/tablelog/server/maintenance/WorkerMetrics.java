package io.tablelog.server.maintenance;

import com.google.common.collect.Maps;
import io.tablelog.maintenance.MaintenanceStatus;
import io.tablelog.maintenance.WorkerSupervisor;
import io.tablelog.server.metrics.ServerMetrics;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Publishes the reports of a server's maintenance worker among the server's metrics. */
public final class WorkerMetrics {
  private final WorkerSupervisor supervisor;

  private WorkerMetrics(WorkerSupervisor supervisor) {
    this.supervisor = supervisor;
  }

  public static void registerMetrics(WorkerSupervisor supervisor, ServerMetrics metrics) {
    WorkerMetrics worker = new WorkerMetrics(supervisor);
    metrics.addGauge(
        "tablelog_maintenance_worker_starts",
        "The worker processes that this server has started.",
        supervisor::getStartCount);
    metrics.addTableCounter(
        "tablelog_maintenance_failures_total",
        "Steps of the worker that failed, or met an unreadable file.",
        worker.selectValues(MaintenanceStatus::failureCount));
    metrics.addTableCounter(
        "tablelog_compaction_removed_files_total",
        "Files that the worker replaced.",
        worker.selectValues(MaintenanceStatus::removedFileCount));
    metrics.addTableCounter(
        "tablelog_compaction_written_bytes_total",
        "The size of the files that the worker committed.",
        worker.selectValues(MaintenanceStatus::addedByteCount));
    metrics.addTableGauge(
        "tablelog_compaction_due_partitions",
        "Partitions in which a compaction or a purge is due.",
        worker.selectValues(MaintenanceStatus::duePartitionCount));
    metrics.addTableGauge(
        "tablelog_compaction_max_small_files",
        "The small files of the partition that has most.",
        worker.selectValues(MaintenanceStatus::maxSmallFileCount));
    metrics.addTableGauge(
        "tablelog_purge_backlog_bytes",
        "The size of the live files that hold deleted rows.",
        worker.selectValues(MaintenanceStatus::purgeByteCount));
    metrics.addTableGauge(
        "tablelog_purge_deadline_seconds",
        "The Unix time by which the first of those files must be rewritten.",
        worker.selectValues(
            status -> status.purgeDeadlineMs() == null ? null : status.purgeDeadlineMs() / 1000));
  }

  private Supplier<Map<String, ? extends Number>> selectValues(
      Function<MaintenanceStatus, @Nullable Number> getValue) {
    return () ->
        Maps.filterValues(
            Maps.transformValues(
                Maps.uniqueIndex(supervisor.getStatuses(), MaintenanceStatus::table),
                getValue::apply),
            Objects::nonNull);
  }
}
