package io.tablelog.sequencer.index;

import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of one scalar column of a {@link KeySegment}.
 *
 * @param codes the values, or their indexes in {@code dictionary}; arbitrary for a null
 * @param dictionary the distinct values of a column of byte strings, and otherwise null
 */
record PackedColumn(PackedLongs codes, BitSet nulls, @Nullable ScalarVector dictionary) {
  boolean hasValue(int rowIndex, ScalarVector values, int valueIndex) {
    long code = codes.getLong(rowIndex);
    return !nulls.get(rowIndex)
        && (dictionary == null
            ? code == ((LongVector) values).getLong(valueIndex)
            : dictionary.isIdentical((int) code, values, valueIndex));
  }

  long getLong(int rowIndex, long nullValue) {
    return nulls.get(rowIndex) ? nullValue : codes.getLong(rowIndex);
  }

  long getByteCount() {
    return codes.getByteCount()
        + nulls.size() / Byte.SIZE
        + (dictionary == null ? 0 : dictionary.getByteCount());
  }

  static final class Builder {
    private final long[] codes;
    private final BitSet nulls = new BitSet();
    private final KeySet distinctValues;
    private final RowBatch buffer;
    private int size;

    Builder(Field field, int rowCount) {
      codes = new long[rowCount];
      distinctValues = new KeySet(List.of(field));
      buffer = new RowBatch(List.of(field));
    }

    void addValues(ColumnVector values, int start, int end) {
      buffer.clearRows();
      buffer.getColumn(0).appendRange(values, start, end);
      buffer.finishRows(end - start);
      for (int index = start; index < end; index++, size++) {
        if (values.isNull(index)) {
          nulls.set(size);
        } else {
          codes[size] =
              values instanceof LongVector longs
                  ? longs.getLong(index)
                  : distinctValues.addKey(buffer, index - start);
        }
      }
    }

    PackedColumn build() {
      // A null takes the code of a value, so that it does not widen the range.
      long nullCode = codes[Math.min(nulls.nextClearBit(0), size - 1)];
      nulls.stream().forEach(index -> codes[index] = nullCode);
      ScalarVector dictionary = null;
      if (buffer.getColumn(0) instanceof BinaryVector) {
        dictionary = ScalarVector.createVector(buffer.getColumn(0).getType());
        dictionary.appendRange(
            distinctValues.getKeys().getColumn(0), 0, distinctValues.getKeyCount());
      }
      return new PackedColumn(new PackedLongs(size, index -> codes[index]), nulls, dictionary);
    }
  }
}
