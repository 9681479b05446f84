package io.tablelog.spark.statement;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Schema;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.engine.Clause;
import io.tablelog.spark.engine.RowChange;
import io.tablelog.spark.session.VersionedTable;
import java.util.List;
import java.util.Optional;
import org.apache.spark.sql.catalyst.analysis.EliminateSubqueryAliases;
import org.apache.spark.sql.catalyst.analysis.UnresolvedFunction;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Rand;
import org.apache.spark.sql.catalyst.expressions.RandStr;
import org.apache.spark.sql.catalyst.expressions.Randn;
import org.apache.spark.sql.catalyst.expressions.Uniform;
import org.apache.spark.sql.catalyst.optimizer.InlineCTE;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.Assignment;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTable;
import org.apache.spark.sql.catalyst.plans.logical.InsertAction;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeAction;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.Project;
import org.apache.spark.sql.catalyst.plans.logical.SubqueryAlias;
import org.apache.spark.sql.catalyst.plans.logical.UpdateAction;
import org.apache.spark.sql.catalyst.plans.logical.UpdateTable;
import org.apache.spark.sql.catalyst.plans.logical.V2WriteCommand;
import org.apache.spark.sql.catalyst.plans.logical.View;
import org.apache.spark.sql.catalyst.plans.logical.WithCTE;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.Option;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.OptionConverters;

/** Reads Spark's MERGE, UPDATE and DELETE commands. */
public final class Commands {
  private Commands() {}

  public static boolean isRowChange(LogicalPlan plan) {
    return plan instanceof MergeIntoTable
        || plan instanceof UpdateTable
        || plan instanceof DeleteFromTable;
  }

  /** Returns the target of {@code plan}, if that is such a command on a Tablelog table. */
  public static Optional<DataSourceV2Relation> findTarget(LogicalPlan plan) {
    return isRowChange(plan)
            && EliminateSubqueryAliases.apply(plan.children().head())
                instanceof DataSourceV2Relation relation
            && relation.table() instanceof VersionedTable
        ? Optional.of(relation)
        : Optional.empty();
  }

  /** Returns the command on a Tablelog table that an analyzed statement consists of, if any. */
  public static Optional<LogicalPlan> findCommand(LogicalPlan statement) {
    // The analyzer inlines a command's WITH clause itself, unless it is recursive.
    return statement instanceof WithCTE with
        ? findTarget(with.plan()).map(target -> inlineCtes(with))
        : findTarget(statement).map(target -> statement);
  }

  private static LogicalPlan inlineCtes(WithCTE statement) {
    // Unless it is forced to, Spark does not inline a nondeterministic CTE with several references.
    if (new InlineCTE(false, false).apply(statement) instanceof WithCTE remaining
        && !remaining.cteDefs().forall(LogicalPlan::deterministic)) {
      throw createRepeatedCteError();
    }
    return new InlineCTE(true, false).apply(statement);
  }

  public static IllegalArgumentException createRepeatedCteError() {
    return new IllegalArgumentException(
        "This statement would evaluate a nondeterministic CTE once for each reference; define and use the CTE only in the source of a MERGE, or store its rows in a table first");
  }

  /**
   * Refuses a DELETE from a view of some rows of a table. Spark plans that as a truncation if the
   * scan has absorbed the view's filter.
   */
  public static void checkTruncation(LogicalPlan statement) {
    checkArgument(
        !statement.exists(
            node -> node instanceof DeleteFromTable delete && !hasAllRows(delete.table())),
        "Cannot delete from a view or a common table expression that selects rows or a version of a table; name the table itself, and put the condition in WHERE");
  }

  private static boolean hasAllRows(LogicalPlan plan) {
    if (plan instanceof SubqueryAlias || plan instanceof View || plan instanceof Project) {
      return hasAllRows(plan.children().head());
    }
    return plan instanceof DataSourceV2Relation relation
        && relation.table() instanceof VersionedTable table
        && !table.getTableVersion().timeTravel();
  }

  /** Converts an analyzed command, whose assignments are in the order of the target's columns. */
  static RowChange convertCommand(LogicalPlan command, Schema schema) {
    if (command instanceof V2WriteCommand write) {
      List<Expression> values =
          Seqs.stream(write.query().output()).map(Expression.class::cast).toList();
      return new RowChange(
          Expressions.createRelation(schema),
          Optional.of(write.query()),
          Literal.FalseLiteral(),
          List.of(),
          List.of(new Clause(Literal.TrueLiteral(), values)),
          write instanceof AppendData
              ? List.of()
              : List.of(new Clause(Literal.TrueLiteral(), List.of())),
          /* checksCardinality= */ false);
    }
    LogicalPlan target = EliminateSubqueryAliases.apply(command.children().head());
    int columnCount = schema.getFields().size();
    if (command instanceof DeleteFromTable delete) {
      return RowChange.ofClause(target, new Clause(delete.condition(), List.of()));
    } else if (command instanceof UpdateTable update) {
      return RowChange.ofClause(
          target, createClause(update.condition(), update.assignments(), columnCount));
    }
    var merge = (MergeIntoTable) command;
    List<Clause> matched = convertActions(merge.matchedActions(), columnCount);
    return new RowChange(
        target,
        Optional.of(merge.sourceTable()),
        merge.mergeCondition(),
        matched,
        convertActions(merge.notMatchedActions(), columnCount),
        convertActions(merge.notMatchedBySourceActions(), columnCount),
        // As in Spark, an unconditional DELETE may have several matches, since they all agree.
        !matched.stream().allMatch(new Clause(Literal.TrueLiteral(), List.of())::equals));
  }

  private static List<Clause> convertActions(Seq<MergeAction> actions, int columnCount) {
    return Seqs.stream(actions)
        .map(action -> createClause(action.condition(), getAssignments(action), columnCount))
        .toList();
  }

  private static Seq<Assignment> getAssignments(MergeAction action) {
    if (action instanceof UpdateAction update) {
      return update.assignments();
    }
    return action instanceof InsertAction insert ? insert.assignments() : Seqs.of();
  }

  private static Clause createClause(
      Option<Expression> condition, Seq<Assignment> assignments, int columnCount) {
    return new Clause(
        condition.getOrElse(Literal::TrueLiteral),
        Seqs.stream(assignments)
            .limit(columnCount)
            .map(assignment -> NondeterministicValue.unwrapValue(assignment.value()))
            .map(value -> Expressions.transformNodes(value, Commands::refuseExplicitSeed))
            .toList());
  }

  /** Rows are evaluated in no fixed order, so a seed could not make the result repeatable. */
  private static Expression refuseExplicitSeed(Expression node) {
    boolean hasSeedArgument =
        (node instanceof Rand rand && !rand.hideSeed())
            || (node instanceof Randn normal && !normal.hideSeed())
            || (node instanceof Uniform uniform && !uniform.hideSeed())
            || (node instanceof RandStr text && !text.hideSeed());
    if (hasSeedArgument && !GeneratedSeeds.mayBeGenerated(node)) {
      throw createSeedError(node);
    }
    return node;
  }

  /**
   * Returns a call of uuid or shuffle with a seed of its caller, from the assignments of a command
   * that is not analyzed yet. The analyzer gives every such call a seed.
   */
  public static Optional<Expression> findSeededCall(LogicalPlan command) {
    return Seqs.stream(command.expressions())
        .flatMap(root -> OptionConverters.toJava(root.find(Commands::isSeededCall)).stream())
        .findFirst();
  }

  private static boolean isSeededCall(Expression node) {
    return node instanceof UnresolvedFunction call
        && ((call.nameParts().last().equalsIgnoreCase("uuid") && call.arguments().size() == 1)
            || (call.nameParts().last().equalsIgnoreCase("shuffle")
                && call.arguments().size() == 2))
        && !GeneratedSeeds.mayBeGenerated(call);
  }

  public static IllegalArgumentException createSeedError(Expression call) {
    return new IllegalArgumentException(
        "An assignment cannot honour the seed of %s; omit it, or compute the value in the source of a MERGE"
            .formatted(call.sql()));
  }
}
