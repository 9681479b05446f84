package io.tablelog.spark.extension;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.spark.convert.OpaquePlan;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.CachedTables;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.statement.Commands;
import io.tablelog.spark.statement.StatementRunner;
import io.tablelog.spark.write.SchemaEvolution;
import io.tablelog.spark.write.WriteOptions;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.internal.SQLConf;
import scala.collection.immutable.Seq;

/** Plans MERGE, UPDATE and DELETE as one call of the row-change planner. */
public final class PlanRowChanges extends SparkStrategy {
  /** Keeps the commands as they were analyzed, because each attempt optimizes its own queries. */
  static final class HideFromOptimizer extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
      return Commands.findCommand(plan).<LogicalPlan>map(OpaquePlan::new).orElse(plan);
    }
  }

  /**
   * Adds the strategies for writes and {@link AddJarRules} to an active session that lacks the
   * connector's rules, as after ADD JAR.
   */
  public static synchronized void ensureRegistered() {
    if (SchemaEvolution.hasAnalyzerRule()) {
      return;
    }
    var methods = SparkSession.active().experimental();
    if (!methods.extraStrategies().exists(PlanRowChanges.class::isInstance)) {
      methods.extraStrategies_$eq(
          Seqs.collect(
              Stream.concat(
                  Stream.of(
                      new PlanRowChanges(), new PlanMultiInserts(), new SkipCommittedWrites()),
                  Seqs.stream(methods.extraStrategies()))));
    }
    AddJarRules.installRules(SparkSession.active().sessionState().analyzer());
  }

  @Override
  public Seq<SparkPlan> apply(LogicalPlan plan) {
    Optional<LogicalPlan> command =
        plan instanceof OpaquePlan opaque ? Optional.of(opaque.getContent()) : recoverCommand(plan);
    return Seqs.collect(command.stream().map(PlanRowChanges::planCommand));
  }

  /**
   * Without the rules, the optimizer has changed the command, but its execution has the original.
   */
  private static Optional<LogicalPlan> recoverCommand(LogicalPlan optimized) {
    if (!Commands.isRowChange(optimized)) {
      return Optional.empty();
    }
    return DriverResources.getCurrent()
        .findExecution()
        .map(QueryExecution::normalized)
        .flatMap(Commands::findCommand)
        .map(PlanRowChanges::completeAnalysis);
  }

  private static LogicalPlan completeAnalysis(LogicalPlan command) {
    checkArgument(
        !(command instanceof MergeIntoTable && WriteOptions.mergesSchemaByDefault()),
        "Schema evolution by a session setting requires the connector's jar when Spark starts; unset it, and use MERGE WITH SCHEMA EVOLUTION");
    return Relations.analyzePlan(AlignAssignments.alignCommand(command));
  }

  private static SparkPlan planCommand(LogicalPlan command) {
    return new DriverActionExec(
        command.simpleString(SQLConf.get().maxToStringFields()), () -> runCommand(command));
  }

  private static void runCommand(LogicalPlan command) {

    DataSourceV2Relation target = Commands.findTarget(command).orElseThrow();
    StatementRunner.runCommand(
        ((VersionedTable) target.table()).getTableVersion(), command, RedoPolicy.DEFAULT, Map.of());
    CachedTables.refreshTable(target.catalog().get().name(), target.identifier().get());
  }
}
