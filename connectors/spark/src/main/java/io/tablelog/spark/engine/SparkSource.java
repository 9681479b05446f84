package io.tablelog.spark.engine;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterators;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Value;
import io.tablelog.planner.engine.KeyHashes;
import io.tablelog.planner.engine.Source;
import io.tablelog.planner.engine.SourceSink;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.convert.SparkValues;
import io.tablelog.spark.read.ReadSet;
import java.io.Serializable;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.Attribute;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.catalyst.types.DataTypeUtils;
import org.apache.spark.sql.execution.LocalTableScanExec;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.types.StructType;
import org.jspecify.annotations.Nullable;
import scala.Option;

/** The source of a merge. A row's encoding is that of {@link UnsafeRow}. */
abstract class SparkSource implements Source {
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

  private SparkSource(CompiledChange compiled) {
    UnaryOperator<Expression> binder = Expressions.createBinder(compiled.sourceColumns);
    JoinKeys keys = compiled.keys;
    targetPredicate = compiled.matchable;
    scanner =
        new SplitScanner(
            DataTypeUtils.fromAttributes(
                Seqs.collect(
                    compiled.sourceColumns.stream().map(column -> column.withNullability(true)))),
            binder.apply(keys.getSourceFilter()),
            keys.listKeyFields(),
            keys.listSourceValues().stream().map(binder).toList(),
            keys.findSourceHash().map(binder).orElse(null),
            !compiled.change.notMatched().isEmpty());
  }

  /** Plans the source query of {@code compiled}, and adds what it reads to {@code reads}. */
  static Source ofQuery(CompiledChange compiled, ReadSet reads) {
    QueryExecution query =
        reads.planQuery(
            Expressions.projectColumns(
                compiled.change.source().orElseThrow(), compiled.sourceColumns.stream()));
    return new SparkSource(compiled) {
      @Override
      public int getSplitCount() {
        return isInDriver() ? 1 : query.toRdd().getNumPartitions();
      }

      @Override
      <T extends Serializable> List<T> scanSplits(PartitionFunction<InternalRow, T> scan) {
        if (isInDriver()) {
          return List.of(
              scan.computeResult(List.of(query.executedPlan().executeCollect()).iterator()));
        }
        return SQLExecution.withNewExecutionId(
            query,
            Option.apply("merge source"),
            () -> PartitionFunction.runJob(query.toRdd(), scan));
      }

      private boolean isInDriver() {
        return query.executedPlan() instanceof LocalTableScanExec;
      }
    };
  }

  /** Returns a source of {@code rows}, whose {@code columns} include those of {@code compiled}. */
  static Source ofRows(CompiledChange compiled, List<Attribute> columns, List<byte[]> rows) {
    return new SparkSource(compiled) {
      @Override
      public int getSplitCount() {
        return 1;
      }

      @Override
      <T extends Serializable> List<T> scanSplits(PartitionFunction<InternalRow, T> scan) {
        UnsafeProjection projection =
            UnsafeProjection.create(
                Seqs.collect(
                    compiled.sourceColumns.stream().map(Expressions.createBinder(columns))));
        UnsafeRow input = new UnsafeRow(columns.size());
        return List.of(
            scan.computeResult(
                Iterators.transform(
                    rows.iterator(),
                    bytes -> {
                      input.pointTo(bytes, bytes.length);
                      return projection.apply(input);
                    })));
      }
    };
  }

  abstract <T extends Serializable> List<T> scanSplits(PartitionFunction<InternalRow, T> scan);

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
  public <T extends Serializable> List<T> scanRows(SourceSink.Factory<T> sinkFactory) {
    SplitScanner taskScanner = scanner;
    return scanSplits(rows -> taskScanner.scanSplit(rows, sinkFactory.createSink()));
  }
}
