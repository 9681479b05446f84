package io.tablelog.parquet.batch;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.schema.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Structs, lists or maps, as objects that the vector does not copy and nobody may modify. */
public final class NestedVector extends ColumnVector {
  private static final int OBJECT_BYTE_COUNT = 32;

  private final List<@Nullable Object> values = new ArrayList<>();
  private int measuredCount;
  private long measuredByteCount;

  NestedVector(Type type) {
    super(type);
  }

  @Override
  public long getByteCount() {
    while (measuredCount < size) {
      measuredByteCount += estimateByteCount(values.get(measuredCount++));
    }
    return measuredByteCount;
  }

  private static long estimateByteCount(@Nullable Object value) {
    long byteCount = OBJECT_BYTE_COUNT;
    if (value instanceof String text) {
      byteCount += text.length();
    } else if (value instanceof byte[] bytes) {
      byteCount += bytes.length;
    } else if (value instanceof Collection<?> elements) {
      for (Object element : elements) {
        byteCount += estimateByteCount(element);
      }
    } else if (value instanceof Map<?, ?> entries) {
      byteCount += estimateByteCount(entries.keySet()) + estimateByteCount(entries.values());
    }
    return byteCount;
  }

  @Override
  public void clearValues() {
    super.clearValues();
    values.clear();
    measuredCount = 0;
    measuredByteCount = 0;
  }

  @Override
  Object decodeObject(int index) {
    return requireNonNull(values.get(index));
  }

  @Override
  void encodeObject(@Nullable Object value) {
    values.add(value);
    size++;
  }

  @Override
  void appendPlaceholder() {
    encodeObject(null);
  }

  @Override
  void copyRange(ColumnVector source, int start, int end) {
    for (int index = start; index < end; index++) {
      encodeObject(source.getObject(index));
    }
  }

  @Override
  void copySelection(ColumnVector source, int[] indexes, int start, int end) {
    for (int offset = start; offset < end; offset++) {
      encodeObject(indexes[offset] < 0 ? null : source.getObject(indexes[offset]));
    }
  }
}
