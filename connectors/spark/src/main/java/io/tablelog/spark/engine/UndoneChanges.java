package io.tablelog.spark.engine;

import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.ChangeType;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.read.CollectedRowCheck;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.EqualNullSafe;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Not;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.expressions.RowOrdering;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.plans.JoinType;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.JoinHint;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.Union;
import org.apache.spark.sql.types.DataTypes;
import scala.Option;

/** Selects the rows of a change feed that {@code change} can undo. */
public record UndoneChanges(RowChange change) implements CollectedRowCheck.WrittenRows {
  @Override
  public Optional<LogicalPlan> selectChanges(LogicalPlan changes) {
    Map<ExprId, Attribute> feedColumns = new HashMap<>();
    List<Expression> conditions = List.of(change.joinCondition(), change.getSelection());
    for (Attribute column : Expressions.listReadColumns(change.target(), conditions.stream())) {
      Attribute feedColumn = Expressions.findColumn(changes, column.name()).orElse(null);
      if (feedColumn == null || !feedColumn.dataType().sameType(column.dataType())) {
        return Optional.empty();
      }
      feedColumns.put(column.exprId(), feedColumn);
    }
    if (!conditions.stream().allMatch(Expression::deterministic)
        || conditions.stream().anyMatch(SubqueryExpression::hasSubquery)) {
      return Optional.empty();
    }
    UnaryOperator<Expression> readFeed =
        condition ->
            Expressions.transformNodes(
                condition,
                node ->
                    node instanceof Attribute column
                        ? feedColumns.getOrDefault(column.exprId(), column)
                        : node);
    LogicalPlan selected = new Filter(readFeed.apply(change.getSelection()), changes);
    if (change.source().isEmpty()) {
      return Optional.of(selected);
    }
    Expression joinCondition = readFeed.apply(change.joinCondition());
    LogicalPlan matched =
        new Join(
            change.matched().isEmpty()
                ? selectRemovals(
                    changes, Expressions.listReadColumns(changes, Stream.of(joinCondition)))
                : changes,
            change.source().get(),
            JoinType.apply("leftsemi"),
            Option.apply(joinCondition),
            JoinHint.NONE());
    return Optional.of(new Union(Seqs.collect(Stream.of(matched, selected)), false, false));
  }

  /**
   * A merge that leaves matched rows alone can only insert a row that a commit has removed, or
   * whose {@code joinColumns} it has updated.
   */
  private static LogicalPlan selectRemovals(LogicalPlan changes, List<Attribute> joinColumns) {
    Expression isRemoval =
        new Or(
            createTypeCondition(changes, ChangeType.DELETE),
            createTypeCondition(changes, ChangeType.UPDATE_PREIMAGE));
    LogicalPlan removals = new Filter(isRemoval, changes);
    if (!joinColumns.stream().allMatch(column -> RowOrdering.isOrderable(column.dataType()))) {
      return removals;
    }
    List<Attribute> keys = new ArrayList<>(joinColumns);
    keys.add(Expressions.findColumn(changes, ChangeFeed.COMMIT_VERSION_COLUMN).orElseThrow());
    List<Alias> addedKeys = keys.stream().map(Expressions::createAlias).toList();
    return new Join(
        removals,
        Expressions.projectColumns(new Filter(new Not(isRemoval), changes), addedKeys.stream()),
        JoinType.apply("leftanti"),
        Option.apply(
            Expressions.combineConjuncts(
                addedKeys.stream().map(key -> new EqualNullSafe(key.child(), key.toAttribute())))),
        JoinHint.NONE());
  }

  private static Expression createTypeCondition(LogicalPlan changes, ChangeType type) {
    return new EqualTo(
        Expressions.findColumn(changes, ChangeFeed.CHANGE_TYPE_COLUMN).orElseThrow(),
        Literal.create(type.getLabel(), DataTypes.StringType));
  }
}
