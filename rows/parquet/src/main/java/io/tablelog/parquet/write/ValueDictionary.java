package io.tablelog.parquet.write;

import io.tablelog.core.schema.Type;
import io.tablelog.parquet.batch.ScalarVector;
import org.jspecify.annotations.Nullable;

/** The distinct values of a column chunk, in a hash table with linear probing. */
final class ValueDictionary {
  private static final int MAX_BYTE_COUNT = 1 << 20;

  /** A first page that starts with this many values, nearly all distinct, is not tried further. */
  private static final int SAMPLE_VALUE_COUNT = 2048;

  private final ScalarVector values;

  /** An index of {@link #values} plus one, or 0 for an empty slot. */
  private int[] slots = new int[64];

  ValueDictionary(Type type) {
    this.values = ScalarVector.createVector(type);
  }

  ScalarVector getValues() {
    return values;
  }

  long getByteCount() {
    return values.getByteCount() + (long) slots.length * Integer.BYTES;
  }

  /**
   * Adds the non-null values of {@code page}, and returns their indexes. Returns null if the
   * dictionary grows too large, or would not make the chunk's first page smaller.
   */
  int @Nullable [] encodeValues(ScalarVector page) {
    boolean isFirstPage = values.getSize() == 0;
    int[] indexes = new int[page.getSize() - page.getNullCount()];
    int count = 0;
    for (int index = 0; index < page.getSize(); index++) {
      if (!page.isNull(index)) {
        int dictionaryIndex = addValue(page, index);
        if (dictionaryIndex < 0
            || (count == SAMPLE_VALUE_COUNT && isFirstPage && values.getSize() > count * 0.97)) {
          return null;
        }
        indexes[count++] = dictionaryIndex;
      }
    }
    return isFirstPage && values.getSize() > count * 0.6 ? null : indexes;
  }

  /** Returns the index of the value, or -1 if it is new and the dictionary is full. */
  private int addValue(ScalarVector page, int index) {
    // A constant column, such as a partition column or a delete file's path, needs no hash.
    if (values.getSize() == 1 && page.isIdentical(index, values, 0)) {
      return 0;
    }
    int slot = findSlot(page, index);
    if (slots[slot] != 0) {
      return slots[slot] - 1;
    }
    if (values.getByteCount() >= MAX_BYTE_COUNT) {
      return -1;
    }
    values.appendValue(page, index);
    slots[slot] = values.getSize();
    if (values.getSize() * 3 > slots.length) {
      slots = new int[slots.length * 4];
      for (int existing = 0; existing < values.getSize(); existing++) {
        slots[findSlot(values, existing)] = existing + 1;
      }
    }
    return values.getSize() - 1;
  }

  private int findSlot(ScalarVector source, int index) {
    int mask = slots.length - 1;
    int slot = source.hashValue(index) & mask;
    while (slots[slot] != 0 && !source.isIdentical(index, values, slots[slot] - 1)) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }
}
