package io.tablelog.parquet.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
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

  /** Writes the size of each value, and then one vector for each child of the type. */
  @Override
  void serializeValues(BatchCodec codec) {
    List<ColumnVector> children = createChildVectors();
    for (Object value : values) {
      Collection<?> items = List.of();
      if (value instanceof Map<?, ?> entries) {
        items =
            entries.entrySet().stream()
                .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
                .toList();
      } else if (value != null) {
        items = (Collection<?>) value;
      }
      codec.reserveBytes(Integer.BYTES).putInt(items.size());
      Iterator<ColumnVector> targets = Iterators.cycle(children);
      items.forEach(item -> targets.next().appendObject(item));
    }
    children.forEach(child -> child.serializeVector(codec));
  }

  @Override
  void deserializeValues(ByteBuffer input, int count) {
    int[] itemCounts = new int[count];
    Arrays.setAll(itemCounts, index -> input.getInt());
    List<ColumnVector> children = createChildVectors();
    children.forEach(child -> child.deserializeVector(input));
    int itemIndex = 0;
    for (int itemCount : itemCounts) {
      List<@Nullable Object> items = new ArrayList<>(itemCount);
      for (; items.size() < itemCount; itemIndex++) {
        items.add(children.get(itemIndex % children.size()).getObject(itemIndex / children.size()));
      }
      encodeObject(isNull(size) ? null : assembleValue(items));
    }
  }

  private Object assembleValue(List<@Nullable Object> items) {
    if (!(type instanceof MapType)) {
      return items;
    }
    Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
    for (int index = 0; index < items.size(); index += 2) {
      entries.put(items.get(index), items.get(index + 1));
    }
    return entries;
  }

  private List<ColumnVector> createChildVectors() {
    return type.getChildren().stream().map(child -> createVector(child.type())).toList();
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
