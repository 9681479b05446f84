package io.tablelog.spark.extension;

import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.spark.convert.OpaquePlan;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.CachedTables;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.statement.Commands;
import io.tablelog.spark.statement.StatementRunner;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.execution.SparkPlan;
import org.apache.spark.sql.execution.SparkStrategy;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.internal.SQLConf;
import scala.collection.immutable.Seq;

/** Plans MERGE, UPDATE and DELETE as one call of the row-change planner. */
final class PlanRowChanges extends SparkStrategy {
  /** Keeps the commands as they were analyzed, because each attempt optimizes its own queries. */
  static final class HideFromOptimizer extends Rule<LogicalPlan> {
    @Override
    public LogicalPlan apply(LogicalPlan plan) {
      return Commands.findCommand(plan).<LogicalPlan>map(OpaquePlan::new).orElse(plan);
    }
  }

  @Override
  public Seq<SparkPlan> apply(LogicalPlan plan) {
    return plan instanceof OpaquePlan opaque
        ? Seqs.collect(Stream.of(planCommand(opaque.getContent())))
        : Seqs.of();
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
