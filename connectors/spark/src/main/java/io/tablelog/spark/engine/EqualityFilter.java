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
 * Discards most rows of a batch that fail an equality or an IN list among a predicate's conjuncts.
 * Spark generates new code for each statement, which is slow until the JVM has compiled it, so a
 * selective DELETE should show it few rows.
 */
record EqualityFilter(List<BoundPredicate.In> conjuncts) implements Serializable {
  static final EqualityFilter NONE = new EqualityFilter(List.of());

  private static final int HASH_BIT_COUNT = 1 << 16;

  static EqualityFilter of(BoundPredicate predicate) {
    List<BoundPredicate.In> conjuncts = new ArrayList<>();
    for (BoundPredicate conjunct :
        predicate instanceof BoundPredicate.And and ? and.children() : List.of(predicate)) {
      // Equal floating-point values may have different hashes.
      if (conjunct instanceof BoundPredicate.In in && !in.negated() && !in.floatingPoint()) {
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

  /** Tests one bit for each row, because a search would mispredict a branch for most rows. */
  private static int retainRows(
      ScalarVector column, List<Value> values, int[] rowIndexes, int rowCount) {
    if (values.size() >= rowCount) {
      return rowCount;
    }
    ScalarVector vector = ScalarVector.createVector(column.getType());
    long[] hashBits = new long[HASH_BIT_COUNT / Long.SIZE];
    for (int index = 0; index < values.size(); index++) {
      vector.appendObject(values.get(index).toObject(column.getType()));
      int bit = vector.hashValue(index) & (HASH_BIT_COUNT - 1);
      hashBits[bit / Long.SIZE] |= 1L << bit;
    }
    int retainedCount = 0;
    for (int index = 0; index < rowCount; index++) {
      int row = rowIndexes[index];
      int bit = column.hashValue(row) & (HASH_BIT_COUNT - 1);
      if ((hashBits[bit / Long.SIZE] & (1L << bit)) != 0 && !column.isNull(row)) {
        rowIndexes[retainedCount++] = row;
      }
    }
    return retainedCount;
  }
}
