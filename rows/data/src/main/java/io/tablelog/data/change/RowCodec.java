package io.tablelog.data.change;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.Type;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a row as the sequence of its values. Each starts with a byte that tells null from a
 * value; byte strings, lists and maps then have their lengths. Numbers are zigzag varints, so that
 * more rows fit in memory. Not thread-safe.
 */
final class RowCodec {
  private static final int MAX_NUMBER_BYTE_COUNT = 10;

  private ByteBuffer buffer = ByteBuffer.allocate(1024);

  byte[] encodeRow(RowBatch batch, int rowIndex) {
    buffer.clear();
    for (int column = 0; column < batch.getFields().size(); column++) {
      encodeValue(batch.getColumn(column), rowIndex);
    }
    byte[] row = new byte[buffer.position()];
    buffer.get(0, row);
    return row;
  }

  /** Appends the next value of {@code row} to {@code target}. */
  static void decodeValue(ByteBuffer row, ColumnVector target) {
    if (row.get() == 0) {
      target.appendNull();
    } else if (target instanceof LongVector longs) {
      longs.appendLong(readNumber(row));
    } else if (target instanceof BinaryVector bytes) {
      int length = (int) readNumber(row);
      bytes.appendBytes(row.array(), row.arrayOffset() + row.position(), length);
      row.position(row.position() + length);
    } else {
      target.appendObject(decodeNested(row, target.getType()));
    }
  }

  private static Object decodeNested(ByteBuffer row, Type type) {
    List<ColumnVector> children = createChildVectors(type);
    List<@Nullable Object> elements = new ArrayList<>();
    for (int index = 0, count = (int) readNumber(row); index < count; index++) {
      ColumnVector child = children.get(index % children.size());
      decodeValue(row, child);
      elements.add(child.getObject(child.getSize() - 1));
    }
    if (!(type instanceof MapType)) {
      return elements;
    }
    Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
    for (int index = 0; index < elements.size(); index += 2) {
      entries.put(elements.get(index), elements.get(index + 1));
    }
    return entries;
  }

  private void encodeValue(ColumnVector column, int index) {
    reserveBytes(1 + MAX_NUMBER_BYTE_COUNT);
    buffer.put((byte) (column.isNull(index) ? 0 : 1));
    if (column.isNull(index)) {
      return;
    }
    if (column instanceof LongVector longs) {
      writeNumber(longs.getLong(index));
    } else if (column instanceof BinaryVector bytes) {
      writeNumber(bytes.getLength(index));
      reserveBytes(bytes.getLength(index));
      buffer.put(bytes.getBuffer(), bytes.getOffset(index), bytes.getLength(index));
    } else {
      encodeNested(requireNonNull(column.getObject(index)), column.getType());
    }
  }

  /** Encodes a struct's members, a list's elements, or a map's keys and values in turn. */
  private void encodeNested(Object value, Type type) {
    List<?> elements =
        value instanceof Map<?, ?> entries
            ? entries.entrySet().stream()
                .flatMap(entry -> Stream.of(entry.getKey(), entry.getValue()))
                .toList()
            : (List<?>) value;
    writeNumber(elements.size());
    List<ColumnVector> children = createChildVectors(type);
    for (int index = 0; index < elements.size(); index++) {
      ColumnVector child = children.get(index % children.size());
      child.appendObject(elements.get(index));
      encodeValue(child, child.getSize() - 1);
    }
  }

  private static List<ColumnVector> createChildVectors(Type type) {
    return type.getChildren().stream()
        .map(child -> ColumnVector.createVector(child.type()))
        .toList();
  }

  private void writeNumber(long number) {
    long bits = (number << 1) ^ (number >> 63);
    for (; bits >>> 7 != 0; bits >>>= 7) {
      buffer.put((byte) (bits | 0x80));
    }
    buffer.put((byte) bits);
  }

  private static long readNumber(ByteBuffer row) {
    long bits = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = row.get();
      bits |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (bits >>> 1) ^ -(bits & 1);
      }
    }
  }

  private void reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      buffer = ByteBuffer.allocate(2 * buffer.position() + byteCount).put(buffer.flip());
    }
  }
}
