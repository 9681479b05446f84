package io.tablelog.spark.statement;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.engine.RowChange;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.Alias;
import org.apache.spark.sql.catalyst.expressions.And;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.ExprId;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.If;
import org.apache.spark.sql.catalyst.expressions.IsNotNull;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Multiply;
import org.apache.spark.sql.catalyst.expressions.NamedExpression;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.types.DataTypes;

/**
 * Builds the number of copies of a source row, as a product with one factor for each filter or join
 * that was removed from the source. A factor reads its own columns, which are null in the rows of
 * other branches of a union.
 */
final class CopyCounts {
  static final Literal ZERO = new Literal(0L, DataTypes.LongType);
  private static final Literal ONE = new Literal(1L, DataTypes.LongType);

  private final List<Expression> factors = new ArrayList<>();
  private final Map<Attribute, RowChange> joins = new LinkedHashMap<>();
  private final Set<Attribute> antiJoins = new HashSet<>();

  /** The joins of the next factor. */
  private final Map<Attribute, RowChange> pendingJoins = new LinkedHashMap<>();

  /**
   * A part of the source.
   *
   * @param factorColumns for each column of {@code plan} that a factor reads, the expression that
   *     it copies
   */
  record Rows(LogicalPlan plan, ImmutableMap<Attribute, Expression> factorColumns) {
    Rows(LogicalPlan plan) {
      this(plan, ImmutableMap.of());
    }

    Rows withPlan(LogicalPlan newPlan) {
      return new Rows(newPlan, factorColumns);
    }
  }

  /** Returns 1 if {@code condition} is true, and otherwise 0. */
  static Expression countIf(Expression condition) {
    return new If(condition, ONE, ZERO);
  }

  /**
   * Returns, for use in the next factor, how many rows of {@code scan} satisfy {@code condition}.
   */
  Expression countMatches(Rows rows, TargetScan scan, Expression condition) {
    Attribute count = Expressions.createParameter(DataTypes.LongType);
    pendingJoins.put(
        count, RowChange.ofJoin(scan.relation(), rows.plan, scan.combineCondition(condition)));
    return count;
  }

  /** Returns {@code rows} with the columns that {@code factor} needs. */
  Rows addFactor(Rows rows, Expression factor) {
    Map<ExprId, Alias> copies = new LinkedHashMap<>();
    Expressions.listReadColumns(
            rows.plan,
            Stream.concat(
                Stream.of(factor), pendingJoins.values().stream().map(RowChange::joinCondition)))
        .forEach(column -> copies.put(column.exprId(), Expressions.createAlias(column)));
    Alias marker = Expressions.createAlias(Literal.TrueLiteral());
    copies.put(marker.exprId(), marker);
    Expression isInBranch = new IsNotNull(marker.toAttribute());
    factors.add(renameColumns(new If(isInBranch, factor, ONE), copies));
    pendingJoins.forEach(
        (count, join) -> {
          joins.put(
              count,
              RowChange.ofJoin(
                  join.target(),
                  rows.plan,
                  renameColumns(new And(isInBranch, join.joinCondition()), copies)));
          if (factor.equals(countIf(new EqualTo(count, ZERO)))) {
            antiJoins.add(count);
          }
        });
    pendingJoins.clear();
    var columns = ImmutableMap.<Attribute, Expression>builder().putAll(rows.factorColumns);
    copies.values().forEach(copy -> columns.put(copy.toAttribute(), copy.child()));
    return new Rows(
        Expressions.projectColumns(
            rows.plan,
            Stream.<NamedExpression>concat(
                Seqs.stream(rows.plan.output()), copies.values().stream())),
        columns.buildOrThrow());
  }

  int getFactorCount() {
    return factors.size();
  }

  /** Limits the factors from {@code firstIndex} on to 1, as a DISTINCT above them does. */
  void limitFactors(int firstIndex) {
    factors
        .subList(firstIndex, factors.size())
        .replaceAll(factor -> countIf(new GreaterThan(factor, ZERO)));
  }

  /** Adds the last factor of a branch for {@link #uniteBranches}, which is 0 only in its rows. */
  Rows endBranch(Rows rows) {
    return addFactor(rows, ZERO);
  }

  /**
   * Replaces the factors of a union's branches, which start at {@code firstIndexes}, with one that
   * keeps a row if any branch with that row keeps it.
   */
  void uniteBranches(List<Integer> firstIndexes) {
    Expression isInUnion = Literal.FalseLiteral();
    Expression isKept = Literal.FalseLiteral();
    for (int firstIndex : Lists.reverse(firstIndexes)) {
      Expression isInBranch = new EqualTo(factors.remove(factors.size() - 1), ZERO);
      List<Expression> branchFactors = factors.subList(firstIndex, factors.size());
      isInUnion = new Or(isInUnion, isInBranch);
      isKept =
          new Or(isKept, new And(isInBranch, new GreaterThan(multiplyAll(branchFactors), ZERO)));
      branchFactors.clear();
    }
    factors.add(new If(isInUnion, countIf(isKept), ONE));
    antiJoins.clear();
  }

  /** Makes the factors and the joins read each of {@code copies} in place of its key. */
  void renameColumns(Map<ExprId, Alias> copies) {
    factors.replaceAll(factor -> renameColumns(factor, copies));
    joins.replaceAll((count, join) -> join.mapExpressions(root -> renameColumns(root, copies)));
  }

  private static Expression renameColumns(Expression root, Map<ExprId, Alias> copies) {
    return Expressions.transformNodes(
        root,
        node -> {
          Alias copy = node instanceof Attribute column ? copies.get(column.exprId()) : null;
          return copy == null ? node : copy.toAttribute().withNullability(true);
        });
  }

  Expression getProduct() {
    return multiplyAll(factors);
  }

  private static Expression multiplyAll(List<Expression> operands) {
    return operands.stream().reduce(Multiply::new).orElse(ONE);
  }

  ImmutableMap<Attribute, RowChange> getJoins(LogicalPlan source) {
    return ImmutableMap.copyOf(Maps.transformValues(joins, join -> join.withSource(source)));
  }

  /** Returns whether the only factor keeps the rows that have no match in the only join. */
  boolean isAntiJoin() {
    return factors.size() == 1 && antiJoins.size() == 1;
  }
}
