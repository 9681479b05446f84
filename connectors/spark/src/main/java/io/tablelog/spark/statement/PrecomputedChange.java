package io.tablelog.spark.statement;

import com.google.common.collect.Streams;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.schema.Schema;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.HiddenColumn;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.engine.Clause;
import io.tablelog.spark.engine.RowChange;
import io.tablelog.spark.session.TableVersion;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.ExpressionWithRandomSeed;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.IsNotNull;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.Nondeterministic;
import org.apache.spark.sql.catalyst.expressions.Not;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.expressions.PythonUDF;
import org.apache.spark.sql.catalyst.expressions.SubqueryExpression;
import org.apache.spark.sql.catalyst.expressions.With;
import org.apache.spark.sql.catalyst.plans.JoinType;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.Join;
import org.apache.spark.sql.catalyst.plans.logical.JoinHint;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import org.apache.spark.sql.types.DataTypes;
import scala.Option;

/**
 * Runs a row change whose expressions need a query plan, such as a correlated subquery or a Python
 * function. One query over the target computes each row's clause and new values, and the planner
 * merges them by row address. That query reads the target, so the statement runs again whole if a
 * concurrent commit changes its input.
 */
final class PrecomputedChange {
  private final RowChange change;
  private final Schema schema;
  private final DataSourceV2Relation target;
  private final List<NamedExpression> sourceColumns = new ArrayList<>();

  private PrecomputedChange(RowChange change, Schema schema) {
    this.change = change;
    this.schema = schema;
    this.target = ((DataSourceV2Relation) change.target()).withMetadataColumns();
  }

  static boolean isRequired(RowChange change, Schema schema) {
    return change.listExpressions().anyMatch(expression -> needsQuery(expression, schema));
  }

  /** Returns an equivalent merge for which {@link #isRequired} is false. */
  static RowChange convertToMerge(RowChange change, TableVersion version) {
    return new PrecomputedChange(change, version.getSchema()).createMerge(version);
  }

  static boolean needsQuery(Expression expression, Schema schema) {
    return expression.exists(
        node ->
            node instanceof SubqueryExpression
                || node instanceof PythonUDF
                // These depend on the task, as monotonically_increasing_id() does.
                || (node instanceof Nondeterministic && !(node instanceof ExpressionWithRandomSeed))
                // Outside a plan, a common subexpression is evaluated once for each use.
                || (node instanceof With && !node.deterministic())
                // The planner assumes that compaction does not change what happens to a row.
                || (node instanceof Attribute column
                    && HiddenColumn.dependsOnFileLayout(schema, column.name())));
  }

  private RowChange createMerge(TableVersion version) {
    Alias hasSourceRow = Expressions.createAlias(Literal.TrueLiteral());
    Alias clauseIndex =
        Expressions.createAlias(
            change.source().isEmpty()
                ? new Literal(0, DataTypes.IntegerType)
                : selectClause(hasSourceRow.toAttribute()));
    LogicalPlan rows =
        change
            .source()
            .map(source -> joinSource(appendColumn(source, hasSourceRow)))
            .orElseGet(() -> new Filter(getRowFilter(), target));

    Iterator<Expression> guards =
        Stream.iterate(0, index -> index + 1)
            .<Expression>map(
                index ->
                    new EqualTo(
                        clauseIndex.toAttribute(), new Literal(index, DataTypes.IntegerType)))
            .iterator();
    List<Clause> matched = precomputeClauses(change.matched(), guards);
    List<Clause> notMatched = precomputeClauses(change.notMatched(), guards);
    matched.addAll(precomputeClauses(change.notMatchedBySource(), guards));
    Expression joinCondition = matchAddresses(version);
    LogicalPlan changedRows =
        new Filter(new IsNotNull(clauseIndex.toAttribute()), appendColumn(rows, clauseIndex));
    return new RowChange(
        target,
        Optional.of(Expressions.projectColumns(changedRows, sourceColumns.stream())),
        joinCondition,
        matched,
        notMatched,
        List.of(),
        change.checksCardinality());
  }

  private LogicalPlan joinSource(LogicalPlan source) {
    boolean keepsTarget = !change.notMatchedBySource().isEmpty();
    String withInserts = keepsTarget ? "full" : "right";
    String withoutInserts = keepsTarget ? "left" : "inner";
    return new Join(
        target,
        source,
        JoinType.apply(change.notMatched().isEmpty() ? withoutInserts : withInserts),
        Option.apply(change.joinCondition()),
        JoinHint.NONE());
  }

  /**
   * Returns the index of a joined row's clause, or null if it has none. A match without a clause
   * gets -1, because it counts in the cardinality check.
   */
  private Expression selectClause(Attribute sourceMarker) {
    Expression lacksSource = new IsNull(sourceMarker);
    Expression lacksTarget = new IsNull(getColumn(HiddenColumn.POSITION));
    Expression isMatch = new Not(new Or(lacksSource, lacksTarget));
    List<Expression> conditions =
        Streams.<Expression>concat(
                change.matched().stream().map(clause -> new And(isMatch, clause.condition())),
                change.notMatched().stream()
                    .map(clause -> new And(lacksTarget, clause.condition())),
                change.notMatchedBySource().stream()
                    .map(clause -> new And(lacksSource, clause.condition())))
            .toList();
    Expression result =
        new If(
            isMatch,
            new Literal(-1, DataTypes.IntegerType),
            new Literal(null, DataTypes.IntegerType));
    for (int index = conditions.size() - 1; index >= 0; index--) {
      result = new If(conditions.get(index), new Literal(index, DataTypes.IntegerType), result);
    }
    return result;
  }

  private List<Clause> precomputeClauses(List<Clause> clauses, Iterator<Expression> guards) {
    List<Clause> precomputed = new ArrayList<>();
    for (Clause clause : clauses) {
      Expression guard = guards.next();
      precomputed.add(
          new Clause(
              addSourceColumn(guard),
              clause.values().stream().map(value -> precomputeValue(value, guard)).toList()));
    }
    return precomputed;
  }

  private Expression precomputeValue(Expression value, Expression guard) {
    return value instanceof Attribute
            && Expressions.readsOnly(value, target)
            && !needsQuery(value, schema)
        ? value
        : addSourceColumn(
            new If(
                guard,
                SharedEvaluations.shareCommonExpressions(value),
                new Literal(null, value.dataType())));
  }

  /** Row ids are the better address, because they stay valid if compaction moves the rows. */
  private Expression matchAddresses(TableVersion version) {
    Expression pruningFilter =
        Expressions.combineConjuncts(
            Expressions.splitConjuncts(getRowFilter()).stream()
                .filter(
                    conjunct ->
                        Expressions.readsOnly(conjunct, target) && !needsQuery(conjunct, schema)));
    Predicate changeable =
        new RowCondition(schema, pruningFilter).convertConservatively(version.getCommittedSchema());
    Stream<Expression> equalities =
        (version.hasRowIds(changeable)
                ? Stream.of(HiddenColumn.ROW_ID)
                : Stream.of(HiddenColumn.FILE, HiddenColumn.POSITION))
            .map(column -> getColumn(column))
            .map(column -> new EqualTo(column, addSourceColumn(column)));
    return new And(pruningFilter, Expressions.combineConjuncts(equalities));
  }

  /** Returns a condition that holds for every target row that changes. */
  private Expression getRowFilter() {
    if (change.source().isEmpty()) {
      return change.notMatchedBySource().get(0).condition();
    }
    return change.notMatchedBySource().isEmpty() ? change.joinCondition() : Literal.TrueLiteral();
  }

  private Attribute addSourceColumn(Expression value) {
    Alias column = Expressions.createAlias(value);
    sourceColumns.add(column);
    // An outer join makes the value nullable only when the query is analyzed.
    return column.toAttribute().withNullability(true);
  }

  private Attribute getColumn(HiddenColumn column) {
    return target.output().find(attribute -> attribute.name().equals(column.getName(schema))).get();
  }

  private static LogicalPlan appendColumn(LogicalPlan plan, Alias column) {
    return Expressions.projectColumns(
        plan, Stream.<NamedExpression>concat(Seqs.stream(plan.output()), Stream.of(column)));
  }
}
