package io.tablelog.spark.statement;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Transaction;
import io.tablelog.core.schema.Schema;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.planner.RowChangeJob;
import io.tablelog.planner.engine.Statement;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.engine.RowChange;
import io.tablelog.spark.engine.SparkStatement;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.write.BatchIds;
import io.tablelog.spark.write.WriteOptions;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.optimizer.ComputeCurrentTime;
import org.apache.spark.sql.catalyst.plans.logical.AnalysisHelper;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.UpdateTable;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.PartialFunction;

/** Commits a MERGE, UPDATE or DELETE through the row-change planner. */
public final class StatementRunner {
  private final Supplier<LogicalPlan> command;
  private final TableVersion target;

  /** The reads behind the rows of foreachBatch, which a second attempt cannot repeat. */
  private final ReadSet microBatchReads;

  private final Map<String, String> options;
  private ReadSet lastAttemptReads;

  private StatementRunner(
      TableVersion target, Supplier<LogicalPlan> createCommand, Map<String, String> options) {
    this.options = options;
    this.lastAttemptReads = ReadSet.createEmpty(target);
    this.command = Suppliers.memoize(createCommand::get);
    this.target = target;
    this.microBatchReads = ReadSet.findMicroBatchReads(target);
  }

  /**
   * Runs an analyzed command whose first child has the columns of {@code target}.
   *
   * @param options the batch id and the read version, or empty for those of the session
   */
  @CanIgnoreReturnValue
  public static JobResult runCommand(
      TableVersion target, LogicalPlan command, RedoPolicy policy, Map<String, String> options) {
    return runCommand(target, getOperation(command), () -> command, policy, options);
  }

  /** Like the other form, but calls {@code createCommand} only if the batch is not committed. */
  public static JobResult runCommand(
      TableVersion target,
      String operation,
      Supplier<LogicalPlan> createCommand,
      RedoPolicy policy,
      Map<String, String> options) {
    target.checkWritable();
    WriteOptions.checkSessionSettings();
    StatementRunner runner = new StatementRunner(target, createCommand, options);
    JobResult result =
        BatchIds.commitJob(
            new RowChangeJob(target.table(), operation, policy, runner::prepareAttempt), options);
    runner.microBatchReads.recordCommit(result);
    runner.lastAttemptReads.recordCommit(result);
    return result;
  }

  public static String getOperation(LogicalPlan command) {
    if (command instanceof MergeIntoTable) {
      return "merge";
    }
    return command instanceof UpdateTable ? "update" : "delete";
  }

  private Statement prepareAttempt(Transaction transaction) {
    Snapshot snapshot = transaction.getSnapshot();
    AddedColumns addedColumns = new AddedColumns(target, snapshot.getDefinition().getSchema());
    TableVersion version =
        addedColumns.canExtend(command.get()) ? target.withSnapshot(snapshot) : target;
    version.applySchemaChanges(transaction);
    ReadSet reads =
        ReadSet.findDeclaredReads(version.withSnapshot(snapshot), options, /* removesRows= */ true);
    lastAttemptReads = reads;
    reads.addUnchangedReads(microBatchReads);
    // The source and the clauses are optimized separately, but must agree on the current time.
    LogicalPlan fixedCommand = ComputeCurrentTime.apply(useCachedSource(moveToSnapshot(snapshot)));
    RowChange change =
        Subqueries.substituteConstants(
            addedColumns.extendChange(Commands.convertCommand(fixedCommand, target.getSchema())),
            reads);
    return new SparkStatement(
        version,
        decomposeChange(change, version.getSchema(), snapshot.getVersion()),
        reads,
        List.of());
  }

  private RowChange decomposeChange(RowChange change, Schema schema, long readVersion) {
    if (!PrecomputedChange.isRequired(change, schema)) {
      return change;
    }
    return Subqueries.convertToMerge(change)
        .filter(merge -> !PrecomputedChange.isRequired(merge, schema))
        .orElseGet(
            () ->
                PrecomputedChange.convertToMerge(
                    change, target.withSnapshot(target.table().getSnapshotAt(readVersion))));
  }

  /**
   * Pins all Tablelog tables, and the target to {@code snapshot} unless a query names a version.
   */
  private LogicalPlan moveToSnapshot(Snapshot snapshot) {
    // A procedure runs inside the analyzer.
    return AnalysisHelper.allowInvokingTransformsInAnalyzer(
        () ->
            command
                .get()
                .transformUpWithSubqueries(
                    PartialFunction.fromFunction(node -> pinRelation(node, snapshot))));
  }

  private LogicalPlan pinRelation(LogicalPlan node, Snapshot snapshot) {
    if (node instanceof DataSourceV2Relation relation
        && relation.table() instanceof VersionedTable table) {
      TableVersion version = table.getTableVersion();
      return VersionedTable.pinRelation(
          relation, version.readsHeadOf(target) ? version.withSnapshot(snapshot) : version);
    }
    return node;
  }

  /** Spark no longer recognizes a cached plan once the current time in it has been substituted. */
  private static LogicalPlan useCachedSource(LogicalPlan command) {
    if (!(command instanceof MergeIntoTable merge)) {
      return command;
    }
    QueryExecution source =
        SparkSession.active()
            .sessionState()
            .executePlan(merge.sourceTable(), CommandExecutionMode.ALL());
    return command.withNewChildren(
        Seqs.collect(Stream.of(merge.targetTable(), source.withCachedData())));
  }
}
