package io.tablelog.spark.read;

import java.util.Arrays;
import org.apache.spark.sql.types.Decimal;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarArray;
import org.apache.spark.sql.vectorized.ColumnarMap;
import org.apache.spark.unsafe.types.UTF8String;

/** A view of some rows of a vector. Row {@code i} is row {@code rowIndexes[i]} of that vector. */
final class SelectedColumnVector extends ColumnVector {
  private final ColumnVector values;
  private final int[] rowIndexes;
  private final ColumnVector[] members;

  SelectedColumnVector(ColumnVector values, int[] rowIndexes) {
    super(values.dataType());
    this.values = values;
    this.rowIndexes = rowIndexes;
    this.members = new ColumnVector[type instanceof StructType struct ? struct.size() : 0];
    Arrays.setAll(
        members, ordinal -> new SelectedColumnVector(values.getChild(ordinal), rowIndexes));
  }

  /** The reader owns the values. */
  @Override
  public void close() {}

  /** Includes rows that are not selected, so it may be true in error. */
  @Override
  public boolean hasNull() {
    return values.hasNull();
  }

  /** Includes rows that are not selected, so it is an upper bound. */
  @Override
  public int numNulls() {
    return values.numNulls();
  }

  @Override
  public ColumnVector getChild(int ordinal) {
    return members[ordinal];
  }

  @Override
  public Decimal getDecimal(int row, int precision, int scale) {
    return values.getDecimal(rowIndexes[row], precision, scale);
  }

  @Override
  public boolean isNullAt(int row) {
    return values.isNullAt(rowIndexes[row]);
  }

  @Override
  public boolean getBoolean(int row) {
    return values.getBoolean(rowIndexes[row]);
  }

  @Override
  public byte getByte(int row) {
    return values.getByte(rowIndexes[row]);
  }

  @Override
  public short getShort(int row) {
    return values.getShort(rowIndexes[row]);
  }

  @Override
  public int getInt(int row) {
    return values.getInt(rowIndexes[row]);
  }

  @Override
  public long getLong(int row) {
    return values.getLong(rowIndexes[row]);
  }

  @Override
  public float getFloat(int row) {
    return values.getFloat(rowIndexes[row]);
  }

  @Override
  public double getDouble(int row) {
    return values.getDouble(rowIndexes[row]);
  }

  @Override
  public UTF8String getUTF8String(int row) {
    return values.getUTF8String(rowIndexes[row]);
  }

  @Override
  public byte[] getBinary(int row) {
    return values.getBinary(rowIndexes[row]);
  }

  @Override
  public ColumnarArray getArray(int row) {
    return values.getArray(rowIndexes[row]);
  }

  @Override
  public ColumnarMap getMap(int row) {
    return values.getMap(rowIndexes[row]);
  }
}
