package io.tablelog.spark.extension;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.statement.Commands;
import io.tablelog.spark.statement.NondeterministicValue;
import io.tablelog.spark.statement.SharedEvaluations;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.spark.sql.catalyst.analysis.AssignmentUtils;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Cast;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.MetadataAttribute;
import org.apache.spark.sql.catalyst.expressions.aggregate.AggregateExpression;
import org.apache.spark.sql.catalyst.expressions.objects.AssertNotNull;
import org.apache.spark.sql.catalyst.plans.logical.Assignment;
import org.apache.spark.sql.catalyst.plans.logical.InsertAction;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.MergeAction;
import org.apache.spark.sql.catalyst.plans.logical.MergeIntoTable;
import org.apache.spark.sql.catalyst.plans.logical.UpdateAction;
import org.apache.spark.sql.catalyst.plans.logical.UpdateTable;
import org.apache.spark.sql.catalyst.rules.Rule;
import org.apache.spark.sql.catalyst.trees.TreeNodeTag;
import org.apache.spark.sql.catalyst.trees.TreePattern;
import org.apache.spark.sql.errors.QueryCompilationErrors;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.internal.SQLConf;
import scala.PartialFunction;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Gives each UPDATE and INSERT clause one value for every column of a Tablelog target, with the
 * casts and checks of a write. Spark does this only for tables whose statements it plans itself.
 */
final class AlignAssignments extends Rule<LogicalPlan> {
  private static final TreeNodeTag<Boolean> ALIGNED = new TreeNodeTag<>("tablelog.aligned");

  @Override
  public LogicalPlan apply(LogicalPlan plan) {
    if (!plan.containsPattern(TreePattern.COMMAND())) {
      return plan;
    }
    return plan.resolveOperatorsUp(
        PartialFunction.fromFunction(
            node ->
                node.childrenResolved() && Commands.findTarget(node).isPresent()
                    ? alignCommand(node)
                    : node));
  }

  static LogicalPlan alignCommand(LogicalPlan command) {
    if (command.getTagValue(ALIGNED).isDefined()) {
      return command;
    }
    LogicalPlan uncast = mapValues(command, AlignAssignments::removeImplicitCasts);
    // Spark adds a hidden column to the target one iteration after it has resolved its name.
    if (!uncast.resolved() || uncast.missingInput().nonEmpty()) {
      return command;
    }
    LogicalPlan aligned = uncast;
    if (uncast instanceof UpdateTable update) {
      aligned =
          update.copy(
              update.table(),
              alignUpdate(update.table(), update.assignments(), false, false),
              update.condition());
    } else if (uncast instanceof MergeIntoTable merge) {
      boolean evolvesSchema =
          merge.withSchemaEvolution() || merge.getTagValue(EvolveSchemas.EVOLVED).isDefined();
      checkCondition("SEARCH", merge.mergeCondition());
      aligned =
          (LogicalPlan)
              merge.mapExpressions(
                  root ->
                      root instanceof MergeAction action
                          ? alignAction(merge.targetTable(), action, evolvesSchema)
                          : root);
    }
    LogicalPlan result =
        pinTarget(mapValues(aligned, value -> wrapNondeterministicValue(value, uncast)));
    result.setTagValue(ALIGNED, true);
    return result;
  }

  /** The conversion of a struct or a map repeats a value of {@code original} for each member. */
  private static Expression wrapNondeterministicValue(Expression aligned, LogicalPlan original) {
    if (aligned.deterministic()) {
      return aligned;
    }
    Expression result = aligned;
    for (Expression root : CollectionConverters.asJava(original.expressions())) {
      for (Expression node : CollectionConverters.asJava(root.map(descendant -> descendant))) {
        if (node instanceof Assignment assignment) {
          result = SharedEvaluations.shareValue(result, assignment.value());
        }
      }
    }
    return new NondeterministicValue(result);
  }

  /** For other tables, Spark has added casts that match the members of structs by position. */
  private static Expression removeImplicitCasts(Expression value) {
    return value instanceof AssertNotNull
            || (value instanceof Cast && value.getTagValue(Cast.BY_TABLE_INSERTION()).isDefined())
        ? removeImplicitCasts(value.children().head())
        : value;
  }

  private static MergeAction alignAction(
      LogicalPlan target, MergeAction action, boolean evolvesSchema) {
    Expression condition = action.condition().getOrElse(Literal::TrueLiteral);
    if (action instanceof UpdateAction update) {
      checkCondition("UPDATE", condition);
      return new UpdateAction(
          action.condition(),
          alignUpdate(target, update.assignments(), update.fromStar(), evolvesSchema),
          update.fromStar());
    } else if (action instanceof InsertAction insert) {
      checkCondition("INSERT", condition);
      return new InsertAction(
          action.condition(), alignInsert(target, insert.assignments(), evolvesSchema));
    }
    checkCondition("DELETE", condition);
    return action;
  }

  private static Seq<Assignment> alignUpdate(
      LogicalPlan target, Seq<Assignment> assignments, boolean fromStar, boolean evolvesSchema) {
    checkAssignments(assignments);
    return AssignmentUtils.alignUpdateAssignments(
        target.output(),
        fromStar && evolvesSchema
            ? Seqs.collect(Seqs.stream(assignments).map(StructAssignments::keepAbsentMembers))
            : assignments,
        fromStar,
        evolvesSchema);
  }

  /** The target's output has the hidden columns if a condition reads one. They get placeholders. */
  private static Seq<Assignment> alignInsert(
      LogicalPlan target, Seq<Assignment> assignments, boolean evolvesSchema) {
    checkAssignments(assignments);
    Stream<Assignment> placeholders =
        Seqs.stream(target.output())
            .filter(AlignAssignments::isHidden)
            .map(column -> new Assignment(column, column));
    return AssignmentUtils.alignInsertAssignments(
        target.output(),
        Seqs.collect(Stream.concat(Seqs.stream(assignments), placeholders)),
        evolvesSchema);
  }

  private static void checkAssignments(Seq<Assignment> assignments) {
    if (SQLConf.get()
        .storeAssignmentPolicy()
        .equals(SQLConf.StoreAssignmentPolicy$.MODULE$.LEGACY())) {
      throw ExceptionUtils.asRuntimeException(
          QueryCompilationErrors.legacyStoreAssignmentPolicyError());
    }
    Seqs.stream(assignments)
        .forEach(
            assignment ->
                checkArgument(
                    !isHidden(assignment.key()),
                    "Cannot assign the hidden column %s",
                    assignment.key().sql()));
  }

  private static boolean isHidden(Expression key) {
    return key instanceof Attribute column && MetadataAttribute.isValid(column.metadata());
  }

  private static void checkCondition(String name, Expression condition) {
    if (!condition.deterministic()) {
      throw ExceptionUtils.asRuntimeException(
          QueryCompilationErrors.nonDeterministicMergeCondition(name, condition));
    } else if (condition.exists(AggregateExpression.class::isInstance)) {
      throw ExceptionUtils.asRuntimeException(
          QueryCompilationErrors.aggregationNotAllowedInMergeCondition(name, condition));
    }
  }

  /** Saves Spark's second read of the head, since the planner chooses the version. */
  private static LogicalPlan pinTarget(LogicalPlan plan) {
    if (plan instanceof DataSourceV2Relation relation) {
      return VersionedTable.pinRelation(
          relation, ((VersionedTable) relation.table()).getTableVersion());
    }
    return plan.withNewChildren(
        Seqs.collect(
            Stream.concat(
                Stream.of(pinTarget(plan.children().head())),
                Seqs.stream(plan.children()).skip(1))));
  }

  private static LogicalPlan mapValues(LogicalPlan command, UnaryOperator<Expression> function) {
    return (LogicalPlan)
        command.mapExpressions(
            root ->
                Expressions.transformNodes(
                    root,
                    node ->
                        node instanceof Assignment assignment
                            ? new Assignment(assignment.key(), function.apply(assignment.value()))
                            : node));
  }
}
