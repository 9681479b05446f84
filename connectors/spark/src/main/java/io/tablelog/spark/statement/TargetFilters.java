package io.tablelog.spark.statement;

import com.google.common.collect.Streams;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.statement.CopyCounts.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.expressions.EqualTo;
import org.apache.spark.sql.catalyst.expressions.Exists;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GreaterThan;
import org.apache.spark.sql.catalyst.expressions.GreaterThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.InSubquery;
import org.apache.spark.sql.catalyst.expressions.IsNull;
import org.apache.spark.sql.catalyst.expressions.LessThan;
import org.apache.spark.sql.catalyst.expressions.LessThanOrEqual;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.expressions.Not;
import org.apache.spark.sql.catalyst.expressions.Or;
import org.apache.spark.sql.catalyst.plans.logical.Filter;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;

/** Converts the conditions of a source whose subqueries read the target into {@link CopyCounts}. */
final class TargetFilters {
  private final TableVersion target;
  private final CopyCounts counts;
  private final ExtremumSubqueries extrema;
  private final List<Expression> assumptions = new ArrayList<>();

  TargetFilters(TableVersion target, CopyCounts counts, ExtremumSubqueries extrema) {
    this.target = target;
    this.counts = counts;
    this.extrema = extrema;
  }

  /** Returns the conditions under which no row that a threshold has excluded would now qualify. */
  List<Expression> getAssumptions() {
    return assumptions;
  }

  /** Adds {@code conjunct} as a factor if it has a known form, and otherwise as a filter. */
  Rows applyConjunct(Rows rows, Expression conjunct) {
    if (conjunct instanceof GreaterThan
        || conjunct instanceof GreaterThanOrEqual
        || conjunct instanceof LessThan
        || conjunct instanceof LessThanOrEqual) {
      return applyThreshold(rows, conjunct, 1)
          .or(() -> applyThreshold(rows, conjunct, 0))
          .orElseGet(() -> filterRows(rows, conjunct));
    }
    return convertSubquery(rows, conjunct)
        .map(condition -> counts.addFactor(rows, CopyCounts.countIf(condition)))
        .orElseGet(() -> filterRows(rows, conjunct));
  }

  private static Rows filterRows(Rows rows, Expression condition) {
    return rows.withPlan(new Filter(condition, rows.plan()));
  }

  /** The source keeps the rows that pass the initial threshold, which may only become stricter. */
  private Optional<Rows> applyThreshold(Rows rows, Expression comparison, int thresholdIndex) {
    Expression operand = comparison.children().apply(1 - thresholdIndex);
    if (!TargetScan.isEvaluable(operand, target)) {
      return Optional.empty();
    }
    UnaryOperator<Expression> compareWith =
        value ->
            comparison.withNewChildren(
                Seqs.collect(
                    thresholdIndex == 0 ? Stream.of(value, operand) : Stream.of(operand, value)));
    boolean isLowerLimit =
        (comparison instanceof GreaterThan || comparison instanceof GreaterThanOrEqual)
            == (thresholdIndex == 1);
    return extrema
        .findThreshold(comparison.children().apply(thresholdIndex))
        .map(
            threshold -> {
              assumptions.add(
                  new Or(
                      new IsNull(threshold.current()),
                      isLowerLimit
                          ? new GreaterThanOrEqual(threshold.current(), threshold.initial())
                          : new LessThanOrEqual(threshold.current(), threshold.initial())));
              return counts.addFactor(
                  filterRows(rows, compareWith.apply(threshold.initial())),
                  CopyCounts.countIf(compareWith.apply(threshold.current())));
            });
  }

  /** Returns a condition on match counts that is true whenever [NOT] EXISTS or [NOT] IN is. */
  private Optional<Expression> convertSubquery(Rows rows, Expression conjunct) {
    boolean isNegated = conjunct instanceof Not;
    Expression predicate = isNegated ? conjunct.children().head() : conjunct;
    if (predicate instanceof Exists exists) {
      return testMatches(rows, exists.plan(), List.of(Literal.TrueLiteral()), isNegated);
    }
    if (!(predicate instanceof InSubquery in
        && in.values().forall(value -> TargetScan.isEvaluable(value, target)))) {
      return Optional.empty();
    }
    LogicalPlan query = in.query().plan();
    Expression isEqual =
        Expressions.combineConjuncts(
            Streams.zip(Seqs.stream(in.values()), Seqs.stream(query.output()), EqualTo::new));
    if (!isNegated || !isEqual.nullable()) {
      return testMatches(rows, query, List.of(isEqual), isNegated);
    }
    // NOT IN also rejects a row for which any comparison is null.
    return in.values().size() == 1
        ? testMatches(
            rows,
            query,
            List.of(isEqual, new IsNull(in.values().head()), new IsNull(query.output().head())),
            isNegated)
        : Optional.empty();
  }

  private Optional<Expression> testMatches(
      Rows rows, LogicalPlan query, List<Expression> alternatives, boolean isNegated) {
    return TargetScan.findScan(query, target)
        .filter(scan -> scan.isDisjointFrom(rows.plan()))
        .map(
            scan ->
                Expressions.combineConjuncts(
                    alternatives.stream()
                        .map(
                            match ->
                                new EqualTo(
                                    counts.countMatches(rows, scan, match), CopyCounts.ZERO))))
        .map(isUnmatched -> isNegated ? isUnmatched : new Not(isUnmatched));
  }
}
