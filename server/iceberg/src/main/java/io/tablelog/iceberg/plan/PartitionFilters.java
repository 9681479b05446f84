package io.tablelog.iceberg.plan;

import java.util.List;
import java.util.function.Predicate;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionVisitors;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.expressions.Projections;
import org.apache.iceberg.expressions.UnboundPredicate;

/**
 * Selects partitions as a plan from manifests does. Spark takes a filter that selects whole
 * partitions for applied, and neither evaluates it nor reads files for a count.
 */
final class PartitionFilters extends ExpressionVisitors.ExpressionVisitor<Expression> {
  private final ScanColumns columns;
  private final List<PartitionSpec> specs;

  private PartitionFilters(ScanColumns columns, List<PartitionSpec> specs) {
    this.columns = columns;
    this.specs = specs;
  }

  /** Returns a test of a file's partition. The index of each of the {@code specs} is its id. */
  static Predicate<DataFile> createFilter(
      Expression filter, ScanColumns columns, List<PartitionSpec> specs) {
    Expression bound =
        ExpressionVisitors.visit(
            Expressions.rewriteNot(filter), new PartitionFilters(columns, specs));
    List<Evaluator> evaluators =
        specs.stream()
            .map(
                spec ->
                    new Evaluator(spec.partitionType(), Projections.inclusive(spec).project(bound)))
            .toList();
    return file -> evaluators.get(file.specId()).eval(file.partition());
  }

  @Override
  public <T> Expression predicate(UnboundPredicate<T> term) {
    int fieldId = columns.resolveName(term.ref().name()).fieldId();
    if (specs.stream().allMatch(spec -> spec.getFieldsBySourceId(fieldId).isEmpty())) {
      return alwaysTrue();
    }
    return FilterConverter.bindTerm(term, columns)
        .orElseThrow(
            () ->
                new UnsupportedPlanException(
                    "The filter %s does not fit the type of its partition column".formatted(term)));
  }

  @Override
  public Expression alwaysTrue() {
    return Expressions.alwaysTrue();
  }

  @Override
  public Expression alwaysFalse() {
    return Expressions.alwaysFalse();
  }

  @Override
  public Expression and(Expression left, Expression right) {
    return Expressions.and(left, right);
  }

  @Override
  public Expression or(Expression left, Expression right) {
    return Expressions.or(left, right);
  }
}
