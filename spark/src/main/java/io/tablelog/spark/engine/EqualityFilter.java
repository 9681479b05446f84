package io.tablelog.spark.engine;

import com.google.common.collect.Iterables;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;

/**
 * Discards the rows of a batch that fail an equality or an IN list among a predicate's conjuncts.
 * Spark generates new code for each statement, which is slow until the JVM has compiled it, so a
 * selective DELETE should show it few rows.
 */
record EqualityFilter(List<BoundPredicate.In> conjuncts) implements Serializable {
  static final EqualityFilter NONE = new EqualityFilter(List.of());

  static EqualityFilter of(BoundPredicate predicate) {
    List<BoundPredicate.In> conjuncts = new ArrayList<>();
    for (BoundPredicate conjunct :
        predicate instanceof BoundPredicate.And and ? and.children() : List.of(predicate)) {
      if (conjunct instanceof BoundPredicate.In in && !in.negated()) {
        conjuncts.add(in);
      }
    }
    return new EqualityFilter(conjuncts);
  }

  /**
   * Stores the indexes of the rows that may match in {@code rowIndexes}, and returns their count.
   */
  int selectRows(RowBatch batch, int[] rowIndexes) {
    int rowCount = batch.getRowCount();
    for (int index = 0; index < rowCount; index++) {
      rowIndexes[index] = index;
    }
    for (BoundPredicate.In conjunct : conjuncts) {
      int column = Iterables.indexOf(batch.getFields(), field -> field.id() == conjunct.fieldId());
      rowCount =
          retainRows(
              (ScalarVector) batch.getColumn(column), conjunct.values(), rowIndexes, rowCount);
    }
    return rowCount;
  }

  private static int retainRows(
      ScalarVector column, List<Value> sortedValues, int[] rowIndexes, int rowCount) {
    if (sortedValues.size() >= rowCount) {
      return rowCount;
    }
    ScalarVector values = ScalarVector.createVector(column.getType());
    sortedValues.forEach(value -> values.appendObject(value.toObject(column.getType())));
    int retainedCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rowIndexes[index];
      if (!column.isNull(row) && containsValue(values, column, row)) {
        rowIndexes[retainedCount++] = row;
      }
    }
    return retainedCount;
  }

  private static boolean containsValue(ScalarVector sortedValues, ScalarVector column, int row) {
    for (int low = 0, high = sortedValues.getSize(); low < high; ) {
      int middle = (low + high) >>> 1;
      int order = column.compareValues(row, sortedValues, middle);
      if (order == 0) {
        return true;
      } else if (order < 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return false;
  }
}
