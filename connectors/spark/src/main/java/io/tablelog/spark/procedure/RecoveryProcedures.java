package io.tablelog.spark.procedure;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.spark.procedure.SqlProcedure.addBatchParameters;
import static io.tablelog.spark.procedure.SqlProcedure.allowValue;
import static io.tablelog.spark.procedure.SqlProcedure.requireText;
import static io.tablelog.spark.session.Interrupts.callInterruptibly;

import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.jobs.revert.RevertJob;
import io.tablelog.jobs.revert.RevertResult;
import io.tablelog.maintenance.MaintenanceWorker;
import io.tablelog.maintenance.PurgeResult;
import io.tablelog.maintenance.WorkerSettings;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.procedure.SqlProcedure.Arguments;
import io.tablelog.spark.procedure.SqlProcedure.Result;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.read.ReadVersions;
import io.tablelog.spark.session.TableFiles;
import io.tablelog.spark.session.Warehouse;
import io.tablelog.spark.write.BatchIds;
import io.tablelog.spark.write.CommitReports;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import org.apache.spark.sql.catalyst.util.DateTimeUtils;
import org.apache.spark.sql.catalyst.util.GenericArrayData;
import org.apache.spark.sql.connector.catalog.procedures.ProcedureParameter;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.unsafe.types.UTF8String;

/** The procedures that undo commits and erase deleted rows. They run in the driver. */
final class RecoveryProcedures {
  private static final String COMMIT_COLUMNS = "version BIGINT, duplicate BOOLEAN, undone BOOLEAN";

  static final List<SqlProcedure> PROCEDURES =
      List.of(
          new SqlProcedure(
              "restore",
              "Commits a new version with the rows of a retained one.",
              addBatchParameters(
                  requireText("table"),
                  allowValue("version", DataTypes.LongType),
                  allowValue("timestamp", DataTypes.TimestampType)),
              RecoveryProcedures::restoreVersion),
          new SqlProcedure(
              "revert",
              "Undoes the row changes of one commit, and keeps those of all others.",
              new ProcedureParameter[] {
                requireText("table"),
                ProcedureParameter.in("version", DataTypes.LongType).build(),
                allowValue("all_batches", DataTypes.BooleanType)
              },
              RecoveryProcedures::revertVersion),
          new SqlProcedure(
              "purge",
              "Erases deleted rows from all objects, as far as the retention allows.",
              new ProcedureParameter[] {
                requireText("table"),
                allowValue("version", DataTypes.LongType),
                allowValue("retention", DataTypes.StringType)
              },
              RecoveryProcedures::purgeTable));

  private RecoveryProcedures() {}

  private static Result restoreVersion(Warehouse warehouse, Arguments arguments) {
    ReadVersions.checkNoDeclaredRead("restore");
    checkArgument(
        arguments.findText("version").isPresent() != arguments.findText("timestamp").isPresent(),
        "Pass exactly one of the arguments version and timestamp");
    Table table = warehouse.loadHead(arguments.getText("table")).table();
    Optional<BatchId> batch = BatchIds.takeBatchId(arguments.toOptions());
    // The selected version may have expired since the first run.
    Committed commit =
        callInterruptibly(
            () ->
                batch
                    .flatMap(id -> table.findDuplicate(id, "restore"))
                    .orElseGet(() -> commitRestore(warehouse, table, arguments, batch)));
    CommitReports.reportCommit(table.getName(), commit);
    return new Result(COMMIT_COLUMNS, commit.version(), commit.duplicate(), commit.undone());
  }

  private static Committed commitRestore(
      Warehouse warehouse, Table table, Arguments arguments, Optional<BatchId> batch) {
    long version =
        arguments
            .findText("timestamp")
            .map(micros -> Instant.EPOCH.plus(Long.parseLong(micros), ChronoUnit.MICROS))
            .map(time -> table.getSnapshotAt(time).getVersion())
            .orElseGet(() -> Long.parseLong(arguments.getText("version")));
    Committed commit =
        batch.isPresent()
            ? table.restoreVersion(version, batch.get())
            : table.restoreVersion(version);
    if (version < table.getAsync().getIncarnation()) {
      ReadSet.recordOwnReplacement(warehouse, table.getName());
      warehouse.evictHandle(table.getName());
    }
    return commit;
  }

  private static Result revertVersion(Warehouse warehouse, Arguments arguments) {
    ReadVersions.checkNoDeclaredRead("revert");
    Table table = warehouse.loadHead(arguments.getText("table")).table();
    RevertResult result =
        callInterruptibly(
            () ->
                RevertJob.revertVersion(
                    table,
                    warehouse.getStorage().getStores(),
                    TableFiles.getWriterOptions(),
                    Long.parseLong(arguments.getText("version")),
                    arguments.findText("all_batches").map(Boolean::parseBoolean).orElse(false)));
    CommitReports.reportCommit(
        table.getName(), new Committed(result.version(), result.duplicate(), result.undone()));
    return new Result(COMMIT_COLUMNS, result.version(), result.duplicate(), result.undone());
  }

  private static Result purgeTable(Warehouse warehouse, Arguments arguments) {
    String name = arguments.getText("table");
    CleanupOptions options =
        arguments
            .findValue(OptionSpec.ofDuration("retention"))
            .map(CleanupOptions.DEFAULT::withRetention)
            .orElse(CleanupOptions.DEFAULT);
    WorkerSettings settings =
        new WorkerSettings(
            Optional.empty(),
            WorkerSettings.DEFAULT.interval(),
            Runtime.getRuntime().availableProcessors(),
            TableFiles.getWriterOptions().temporaryDirectory(),
            /* runsCleanup= */ true,
            warehouse.getStorage().getEnvironment());
    Optional<Long> version = arguments.findText("version").map(Long::parseLong);
    try (MaintenanceWorker worker = new MaintenanceWorker(warehouse.getCatalog(), settings)) {
      return describePurge(
          version.isPresent()
              ? worker.resumePurge(name, version.get(), Predicates.alwaysTrue(), options)
              : worker.purgeTable(name, Predicates.alwaysTrue(), options));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("The purge of table %s was interrupted".formatted(name));
    }
  }

  private static Result describePurge(PurgeResult result) {
    return new Result(
        "complete BOOLEAN, version BIGINT, rewritten_file_count BIGINT, deleted_object_count BIGINT, busy_partition_count BIGINT, retained_until TIMESTAMP, delays ARRAY<STRING>",
        result.complete(),
        result.version(),
        result.rewrittenFileCount(),
        result.deletedObjectCount(),
        result.busyPartitionCount(),
        Optional.ofNullable(result.retainedUntil())
            .map(DateTimeUtils::instantToMicros)
            .orElse(null),
        new GenericArrayData(
            result.delays().stream()
                .map(delay -> UTF8String.fromString(delay.message()))
                .toArray()));
  }
}
