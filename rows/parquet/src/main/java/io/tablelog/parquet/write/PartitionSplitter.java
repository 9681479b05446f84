package io.tablelog.parquet.write;

import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Groups the rows of a batch by partition, and keeps their order within each. */
public final class PartitionSplitter {
  private final Schema schema;
  private final List<PartitionField> partitionFields;
  private final int[] columnIndexes;

  /**
   * Receives the rows at {@code indexes[start, end)}, or at {@code [start, end)} without indexes.
   */
  @FunctionalInterface
  public interface RowSink<E extends Exception> {
    void writeRows(
        Partition partition, RowBatch batch, int @Nullable [] indexes, int start, int end) throws E;
  }

  public PartitionSplitter(TableDefinition definition) {
    this.schema = definition.getSchema();
    this.partitionFields = definition.getPartitionSpec().fields();
    this.columnIndexes =
        partitionFields.stream()
            .mapToInt(field -> schema.getFields().indexOf(schema.getField(field.sourceId())))
            .toArray();
  }

  /** Splits a batch that is not empty. */
  public <E extends Exception> void splitBatch(RowBatch batch, RowSink<E> sink) throws E {
    ScalarVector[] keys = getKeys(batch);
    int rowCount = batch.getRowCount();
    int equalCount = keys.length == 0 ? rowCount : 1;
    while (equalCount < rowCount && haveEqualKeys(keys, 0, equalCount)) {
      equalCount++;
    }
    if (equalCount == rowCount) {
      sink.writeRows(createPartition(keys, 0), batch, null, 0, rowCount);
      return;
    }
    int[] nextRows = linkEqualRows(keys, rowCount);
    boolean[] isWritten = new boolean[rowCount];
    int[] indexes = new int[rowCount];
    for (int first = 0; first < rowCount; first++) {
      if (!isWritten[first]) {
        int count = 0;
        for (int row = first; row >= 0; row = nextRows[row]) {
          isWritten[row] = true;
          indexes[count++] = row;
        }
        sink.writeRows(createPartition(keys, first), batch, indexes, 0, count);
      }
    }
  }

  boolean isInSamePartition(RowBatch batch, int row, int otherRow) {
    for (int index = 0; index < columnIndexes.length; index++) {
      ScalarVector source = (ScalarVector) batch.getColumn(columnIndexes[index]);
      PartitionField field = partitionFields.get(index);
      if (source.isNull(row) != source.isNull(otherRow)) {
        return false;
      }
      if (!source.isNull(row)
          && !source.isIdentical(row, source, otherRow)
          && !haveEqualResults(field, source, row, otherRow)) {
        return false;
      }
    }
    return true;
  }

  private static boolean haveEqualResults(
      PartitionField field, ScalarVector source, int row, int otherRow) {
    return (field.transformsLongs() && source instanceof LongVector longs)
        ? field.applyTransform(longs.getLong(row)) == field.applyTransform(longs.getLong(otherRow))
        : field
            .applyTransform(source.getValue(row))
            .equals(field.applyTransform(source.getValue(otherRow)));
  }

  private ScalarVector[] getKeys(RowBatch batch) {
    ScalarVector[] keys = new ScalarVector[columnIndexes.length];
    for (int index = 0; index < keys.length; index++) {
      ScalarVector source = (ScalarVector) batch.getColumn(columnIndexes[index]);
      PartitionField field = partitionFields.get(index);
      keys[index] =
          field.isIdentity() ? source : transformColumn(field, source, batch.getRowCount());
    }
    return keys;
  }

  /** Returns a vector whose {@link ScalarVector#getValue} gives each row's partition value. */
  private static ScalarVector transformColumn(
      PartitionField field, ScalarVector source, int rowCount) {
    ScalarVector keys =
        ScalarVector.createVector(
            field.transformsLongs() ? PrimitiveType.BIGINT : PrimitiveType.BINARY);
    for (int row = 0; row < rowCount; row++) {
      if (source.isNull(row)) {
        keys.appendNull();
      } else if (keys instanceof LongVector longs) {
        longs.appendLong(field.applyTransform(((LongVector) source).getLong(row)));
      } else {
        byte[] encoding = field.applyTransform(source.getValue(row)).toBytes();
        ((BinaryVector) keys).appendBytes(encoding, 0, encoding.length);
      }
    }
    return keys;
  }

  /** Returns for each row the index of the next row with the same key, or -1. */
  private static int[] linkEqualRows(ScalarVector[] keys, int rowCount) {
    int[] nextRows = new int[rowCount];
    int[] slots = new int[Integer.highestOneBit(rowCount) * 4];
    Arrays.fill(slots, -1);
    for (int row = rowCount - 1; row >= 0; row--) {
      int hash = 0;
      for (ScalarVector key : keys) {
        hash = 31 * hash + (key.isNull(row) ? 0 : key.hashValue(row));
      }
      int slot = hash & (slots.length - 1);
      while (slots[slot] >= 0 && !haveEqualKeys(keys, row, slots[slot])) {
        slot = (slot + 1) & (slots.length - 1);
      }
      nextRows[row] = slots[slot];
      slots[slot] = row;
    }
    return nextRows;
  }

  private static boolean haveEqualKeys(ScalarVector[] keys, int row, int otherRow) {
    for (ScalarVector key : keys) {
      if (key.isNull(row) != key.isNull(otherRow)
          || (!key.isNull(row) && !key.isIdentical(row, key, otherRow))) {
        return false;
      }
    }
    return true;
  }

  private Partition createPartition(ScalarVector[] keys, int row) {
    Partition partition = Partition.EMPTY;
    for (int index = 0; index < keys.length; index++) {
      PartitionField field = partitionFields.get(index);
      Value value = keys[index].isNull(row) ? null : keys[index].getValue(row);
      if (value != null) {
        field.checkResult(value, schema);
      }
      partition = partition.appendValue(field, value);
    }
    return partition;
  }
}
