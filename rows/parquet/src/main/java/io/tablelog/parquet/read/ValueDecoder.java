package io.tablelog.parquet.read;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.format.LeafColumn;
import io.tablelog.parquet.format.ParquetTypes;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import org.apache.parquet.bytes.ByteBufferInputStream;
import org.apache.parquet.column.ValuesType;
import org.apache.parquet.column.values.ValuesReader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * Decodes a column's non-null values into a vector of the table's type, which may be wider. It
 * decodes the plain encoding in bulk, and leaves the others to parquet-java.
 */
final class ValueDecoder {
  private static final long JULIAN_DAY_OF_EPOCH = 2_440_588;
  private static final long MICROS_PER_DAY = 86_400_000_000L;

  private final LeafColumn column;
  private final SchemaElement element;
  private final long microsPerUnit;

  ValueDecoder(LeafColumn column) {
    this.column = column;
    this.element = column.field().element();
    this.microsPerUnit = ParquetTypes.getMicrosPerUnit(element);
  }

  void decodeValues(Encoding encoding, ByteBuffer input, int count, ScalarVector target)
      throws IOException {
    ScalarVector stored = target;
    if (target.getType() instanceof DecimalType && !hasSameRepresentation(target)) {
      stored =
          ScalarVector.createVector(isByteArray() ? PrimitiveType.BINARY : PrimitiveType.BIGINT);
    }
    if (encoding != Encoding.PLAIN) {
      decodeWithLibrary(encoding, input, count, stored);
    } else if (stored instanceof BinaryVector binary) {
      decodePlainByteArrays(input, count, binary);
    } else {
      decodePlainNumbers(input, count, (LongVector) stored);
    }
    if (!stored.getType().equals(target.getType())) {
      convertDecimals(stored, target);
    }
  }

  private boolean isByteArray() {
    return element.getType() == Type.BYTE_ARRAY || element.getType() == Type.FIXED_LEN_BYTE_ARRAY;
  }

  private boolean hasSameRepresentation(ScalarVector decimals) {
    return decimals instanceof LongVector
        ? !isByteArray()
        : element.getType() == Type.FIXED_LEN_BYTE_ARRAY
            && element.getType_length() == BinaryVector.DECIMAL_BYTE_COUNT;
  }

  private static void convertDecimals(ScalarVector stored, ScalarVector target) {
    int scale = ((DecimalType) target.getType()).scale();
    for (int index = 0; index < stored.getSize(); index++) {
      target.appendObject(
          stored instanceof BinaryVector binary
              ? new BigDecimal(binary.getBigInteger(index), scale)
              : BigDecimal.valueOf(((LongVector) stored).getLong(index), scale));
    }
  }

  private void decodePlainByteArrays(ByteBuffer input, int count, BinaryVector target) {
    boolean hasLengths = element.getType() == Type.BYTE_ARRAY;
    for (int index = 0; index < count; index++) {
      int length = hasLengths ? input.getInt() : element.getType_length();
      int offset = input.position();
      input.position(offset + length);
      target.appendBytes(input.array(), input.arrayOffset() + offset, length);
    }
  }

  private void decodePlainNumbers(ByteBuffer input, int count, LongVector target) {
    Type type = element.getType();
    if (type == Type.INT64 && microsPerUnit == 1) {
      target.appendLongs(input.asLongBuffer(), count);
      return;
    }
    long integerMask = getIntegerMask();
    for (int index = 0; index < count; index++) {
      switch (type) {
        case BOOLEAN ->
            target.appendLong((input.get(input.position() + index / 8) >> (index % 8)) & 1);
        case INT32 -> target.appendLong(input.getInt() & integerMask);
        case INT64 -> target.appendLong(Math.multiplyExact(input.getLong(), microsPerUnit));
        case INT96 ->
            target.appendLong(
                input.getLong() / 1000 + (input.getInt() - JULIAN_DAY_OF_EPOCH) * MICROS_PER_DAY);
        case FLOAT -> target.appendDouble(input.getFloat());
        case DOUBLE -> target.appendLong(input.getLong());
        case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> throw createTypeError(target);
      }
    }
  }

  private void decodeWithLibrary(
      Encoding encoding, ByteBuffer input, int count, ScalarVector target) throws IOException {
    ValuesReader reader =
        org.apache.parquet.column.Encoding.valueOf(encoding.name())
            .getValuesReader(column.createDescriptor(), ValuesType.VALUES);
    reader.initFromPage(count, ByteBufferInputStream.wrap(input.slice()));
    long integerMask = getIntegerMask();
    for (int index = 0; index < count; index++) {
      if (target instanceof LongVector numbers) {
        switch (element.getType()) {
          case BOOLEAN -> numbers.appendLong(reader.readBoolean() ? 1 : 0);
          case INT32 -> numbers.appendLong(reader.readInteger() & integerMask);
          case INT64 -> numbers.appendLong(Math.multiplyExact(reader.readLong(), microsPerUnit));
          case FLOAT -> numbers.appendDouble(reader.readFloat());
          case DOUBLE -> numbers.appendDouble(reader.readDouble());
          case INT96, BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY -> throw createTypeError(target);
        }
      } else {
        byte[] bytes = reader.readBytes().getBytesUnsafe();
        ((BinaryVector) target).appendBytes(bytes, 0, bytes.length);
      }
    }
  }

  private long getIntegerMask() {
    return ParquetTypes.isUnsigned(element) ? 0xFFFF_FFFFL : -1;
  }

  private IllegalArgumentException createTypeError(ScalarVector target) {
    return new IllegalArgumentException(
        "column '%s' has Parquet type %s, which cannot be read as %s"
            .formatted(column.columnName(), element.getType(), target.getType()));
  }
}
