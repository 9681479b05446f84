package io.tablelog.spark.engine;

import com.google.common.base.Suppliers;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Value;
import io.tablelog.planner.engine.KeyHashes;
import io.tablelog.planner.engine.Source;
import io.tablelog.planner.engine.SourceSink;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.SparkValues;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.execution.LocalTableScanExec;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import scala.Option;

/** The source query of a merge. A row's encoding is that of {@link UnsafeRow}. */
final class SparkSource implements Source {
  private final QueryExecution query;
  private final Predicate targetPredicate;
  private final SplitScanner scanner;

  /**
   * The expressions on a source row, which are bound to the query's output.
   *
   * @param keyHash null if the hash is that of {@code keyValues}
   */
  private record SplitScanner(
      StructType schema,
      Expression filter,
      List<Field> keyFields,
      List<Expression> keyValues,
      @Nullable Expression keyHash,
      boolean insertsRows)
      implements Serializable {

    <T extends Serializable> T scanSplit(Iterator<InternalRow> rows, SourceSink<T> sink) {
      Supplier<UnsafeProjection> encoder = Suppliers.memoize(() -> UnsafeProjection.create(schema));
      @Nullable Value[] values = new Value[keyFields.size()];
      rows.forEachRemaining(
          row ->
              addRow(
                  row instanceof UnsafeRow encoded ? encoded : encoder.get().apply(row),
                  values,
                  sink));
      return sink.finishSplit();
    }

    private void addRow(UnsafeRow row, @Nullable Value[] values, SourceSink<?> sink) {
      if (Boolean.TRUE.equals(filter.eval(row))) {
        for (int index = 0; index < values.length; index++) {
          values[index] =
              SparkValues.fromInternal(keyFields.get(index).type(), keyValues.get(index).eval(row));
        }
        long hash =
            keyHash == null ? KeyHashes.hashValues(keyFields, values) : (Long) keyHash.eval(row);
        sink.addRow(hash, values, row.copy().getBytes());
      } else if (insertsRows) {
        sink.addUnmatchableRow(row.copy().getBytes());
      }
    }
  }

  SparkSource(
      RowChange change,
      JoinKeys keys,
      Predicate targetPredicate,
      Function<LogicalPlan, QueryExecution> planQuery) {
    List<Attribute> columns = change.listSourceColumns();
    UnaryOperator<Expression> binder = Expressions.createBinder(columns);
    this.query =
        planQuery.apply(
            Expressions.projectColumns(change.source().orElseThrow(), columns.stream()));
    this.targetPredicate = targetPredicate;
    this.scanner =
        new SplitScanner(
            query.analyzed().schema(),
            binder.apply(keys.getSourceFilter()),
            keys.listKeyFields(),
            keys.listSourceValues().stream().map(binder).toList(),
            keys.findSourceHash().map(binder).orElse(null),
            !change.notMatched().isEmpty());
  }

  @Override
  public List<Field> getKeyFields() {
    return scanner.keyFields;
  }

  @Override
  public Predicate getTargetPredicate() {
    return targetPredicate;
  }

  @Override
  public boolean insertsRows() {
    return scanner.insertsRows;
  }

  @Override
  public int getSplitCount() {
    return isInDriver() ? 1 : query.toRdd().getNumPartitions();
  }

  private boolean isInDriver() {
    return query.executedPlan() instanceof LocalTableScanExec;
  }

  @Override
  public <T extends Serializable> List<T> scanRows(SourceSink.Factory<T> sinkFactory) {
    SplitScanner taskScanner = scanner;
    PartitionFunction<InternalRow, T> scan =
        rows -> taskScanner.scanSplit(rows, sinkFactory.createSink());
    if (isInDriver()) {
      return List.of(scan.computeResult(List.of(query.executedPlan().executeCollect()).iterator()));
    }
    return SQLExecution.withNewExecutionId(
        query, Option.apply("merge source"), () -> PartitionFunction.runJob(query.toRdd(), scan));
  }
}
