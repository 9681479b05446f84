package io.tablelog.spark.engine;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.tablelog.core.schema.Value;
import io.tablelog.planner.engine.Extremum;
import io.tablelog.planner.engine.SourceCondition;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.SparkValues;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.catalyst.expressions.JoinedRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;

/** Evaluates the expressions of {@link TargetDependencies} in the driver. */
final class SparkSourceCondition implements SourceCondition {
  private final List<TargetJoin> joins;
  private final List<Extremum> extrema;
  private final int sourceColumnCount;

  /** The input of both is the extrema, then the match counts, and then a source row. */
  private final Expression validity;

  private final Expression copyCount;

  SparkSourceCondition(
      TableVersion target, TargetDependencies dependencies, List<Attribute> sourceColumns) {
    joins =
        dependencies.joins().values().stream()
            .map(join -> new CompiledChange(target, join, List.of()))
            .map(
                join ->
                    new TargetJoin(
                        join.createEngine(PartitionFilter.ALL_ROWS),
                        rows -> SparkSource.ofRows(join, sourceColumns, rows)))
            .toList();
    extrema = dependencies.extrema().values().asList();
    sourceColumnCount = sourceColumns.size();
    UnaryOperator<Expression> binder =
        Expressions.createBinder(
            ImmutableList.copyOf(
                Iterables.concat(
                    dependencies.extrema().keySet(),
                    dependencies.joins().keySet(),
                    sourceColumns)));
    UnaryOperator<Expression> optimizer =
        ExpressionOptimizer.createOptimizer(
            Stream.of(dependencies.validity(), dependencies.copyCount()));
    validity = binder.apply(optimizer.apply(dependencies.validity()));
    copyCount = binder.apply(optimizer.apply(dependencies.copyCount()));
  }

  @Override
  public List<TargetJoin> listJoins() {
    return joins;
  }

  @Override
  public List<Extremum> listExtrema() {
    return extrema;
  }

  @Override
  public Optional<CopyCounter> bindExtrema(List<Optional<Value>> values) {
    InternalRow parameters = new GenericInternalRow(extrema.size() + joins.size());
    for (int index = 0; index < values.size(); index++) {
      parameters.update(
          index,
          SparkValues.toInternal(
              extrema.get(index).column().type(), values.get(index).orElse(null)));
    }
    if (!Boolean.TRUE.equals(validity.eval(parameters))) {
      return Optional.empty();
    }
    UnsafeRow sourceRow = new UnsafeRow(sourceColumnCount);
    InternalRow input = new JoinedRow(parameters, sourceRow);
    return Optional.of(
        (bytes, matchCounts) -> {
          sourceRow.pointTo(bytes, bytes.length);
          for (int index = 0; index < matchCounts.length; index++) {
            parameters.setLong(extrema.size() + index, matchCounts[index]);
          }
          return Math.toIntExact((Long) copyCount.eval(input));
        });
  }
}
