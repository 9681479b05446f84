package io.tablelog.planner.engine;

import com.google.common.collect.Iterables;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.read.DataFileReader;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Evaluates a predicate on the rows of a file. It reads only the pages of the predicate's columns.
 */
public final class PredicateFilter {
  private final List<Field> columns;
  private final BatchFilter filter;

  private interface BatchFilter {
    BitSet filterRows(RowBatch batch);
  }

  private interface ValueFilter {
    boolean acceptsValue(ColumnVector values, int row);
  }

  public PredicateFilter(Schema schema, BoundPredicate predicate) {
    columns = predicate.getFieldIds().stream().map(schema::getField).toList();
    filter = compilePredicate(predicate);
  }

  /** Returns those of {@code positions} whose rows match. Thread-safe. */
  public RoaringBitmap selectRows(TargetFile file, RoaringBitmap positions) {
    RoaringBitmap selected = new RoaringBitmap();
    DataFileReader reader = file.openRows(columns, positions);
    for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
      filter.filterRows(batch).stream().forEach(row -> selected.add(reader.getPosition(row)));
    }
    return selected;
  }

  private BatchFilter compilePredicate(BoundPredicate predicate) {
    if (predicate instanceof BoundPredicate.Leaf leaf) {
      int columnIndex = Iterables.indexOf(columns, column -> column.id() == leaf.fieldId());
      ValueFilter valueFilter = compileLeaf(leaf, columns.get(columnIndex).type());
      return batch -> {
        ColumnVector values = batch.getColumn(columnIndex);
        BitSet rows = new BitSet();
        for (int row = 0; row < batch.getRowCount(); row++) {
          if (valueFilter.acceptsValue(values, row)) {
            rows.set(row);
          }
        }
        return rows;
      };
    }
    List<BatchFilter> children =
        ((BoundPredicate.Junction) predicate)
            .children().stream().map(this::compilePredicate).toList();
    boolean isConjunction = predicate instanceof BoundPredicate.And;
    BiConsumer<BitSet, BitSet> combine = isConjunction ? BitSet::and : BitSet::or;
    return batch -> {
      BitSet rows = new BitSet();
      rows.set(0, batch.getRowCount(), isConjunction);
      children.forEach(child -> combine.accept(rows, child.filterRows(batch)));
      return rows;
    };
  }

  private static ValueFilter compileLeaf(BoundPredicate.Leaf leaf, Type type) {
    if (leaf instanceof BoundPredicate.IsNull isNull) {
      return (values, row) -> values.isNull(row) != isNull.negated();
    }
    if (leaf instanceof BoundPredicate.In in) {
      ScalarVector constants =
          createConstants(
              type, in.values().stream().filter(value -> fitsVector(type, value)).toList());
      return (values, row) ->
          !values.isNull(row)
              && containsValue(constants, (ScalarVector) values, row) != in.negated();
    }
    if (leaf instanceof BoundPredicate.InBuckets in) {
      return (values, row) ->
          !values.isNull(row) && in.acceptsValue(((ScalarVector) values).getValue(row));
    }
    BoundPredicate.Comparison comparison = (BoundPredicate.Comparison) leaf;
    if (!fitsVector(type, comparison.value())) {
      boolean acceptsAll =
          comparison.operator().acceptsComparison(-comparison.value().toBigInteger().signum());
      return (values, row) -> acceptsAll && !values.isNull(row);
    }
    ScalarVector constant = createConstants(type, List.of(comparison.value()));
    return (values, row) ->
        !values.isNull(row)
            && comparison
                .operator()
                .acceptsComparison(((ScalarVector) values).compareValues(row, constant, 0));
  }

  /** A predicate's constant may exceed the 64 bits in which a vector holds a number. */
  private static boolean fitsVector(Type type, Value value) {
    return type.isFloatingPoint()
        || !(ScalarVector.createVector(type) instanceof LongVector)
        || value.toBigInteger().bitLength() < Long.SIZE;
  }

  private static boolean containsValue(ScalarVector sorted, ScalarVector values, int row) {
    for (int low = 0, high = sorted.getSize(); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = sorted.compareValues(middle, values, row);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return false;
  }

  private static ScalarVector createConstants(Type type, List<Value> values) {
    ScalarVector constants = ScalarVector.createVector(type);
    for (Value value : values) {
      if (constants instanceof LongVector longs) {
        longs.appendLong(
            type.isFloatingPoint() ? Double.doubleToLongBits(value.toDouble()) : value.toLong());
      } else {
        // The upper limit of a prefix need not be valid UTF-8, so it is not converted to a string.
        byte[] bytes =
            type instanceof DecimalType
                ? BinaryVector.encodeDecimal(value.toBigInteger())
                : value.toBytes();
        ((BinaryVector) constants).appendBytes(bytes, 0, bytes.length);
      }
    }
    return constants;
  }
}
