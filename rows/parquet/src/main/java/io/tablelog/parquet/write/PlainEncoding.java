package io.tablelog.parquet.write;

import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.ScalarVector;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.apache.parquet.format.Type;

/** Parquet's plain encoding, of data pages, dictionaries and bounds. */
final class PlainEncoding {
  private PlainEncoding() {}

  /** Encodes the non-null values, in at most {@link ScalarVector#getByteCount} bytes. */
  static void encodeValues(ScalarVector values, Type physicalType, ByteBuffer output) {
    if (values instanceof BinaryVector binary) {
      encodeByteArrays(binary, physicalType == Type.BYTE_ARRAY, output);
    } else if (physicalType == Type.BOOLEAN) {
      encodeBooleans((LongVector) values, output);
    } else {
      encodeNumbers((LongVector) values, physicalType, output);
    }
  }

  /** Encodes a bound. Parquet requires a lower bound of zero to be -0.0. */
  static byte[] encodeBound(Value bound, Type physicalType, boolean isLower) {
    ByteBuffer output = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    switch (physicalType) {
      case BOOLEAN -> output.put((byte) bound.toLong());
      case INT32 -> output.putInt((int) bound.toLong());
      case INT64, INT96 -> output.putLong(bound.toLong());
      case FLOAT ->
          output.putFloat(isLower && bound.toDouble() == 0 ? -0f : (float) bound.toDouble());
      case DOUBLE -> output.putDouble(isLower && bound.toDouble() == 0 ? -0d : bound.toDouble());
      case BYTE_ARRAY -> {
        return bound.toBytes();
      }
      case FIXED_LEN_BYTE_ARRAY -> {
        return BinaryVector.encodeDecimal(bound.toBigInteger());
      }
    }
    return Arrays.copyOf(output.array(), output.position());
  }

  private static void encodeByteArrays(BinaryVector values, boolean hasLengths, ByteBuffer output) {
    for (int index = 0; index < values.getSize(); index++) {
      if (!values.isNull(index)) {
        if (hasLengths) {
          output.putInt(values.getLength(index));
        }
        output.put(values.getBuffer(), values.getOffset(index), values.getLength(index));
      }
    }
  }

  private static void encodeNumbers(LongVector values, Type physicalType, ByteBuffer output) {
    for (int index = 0; index < values.getSize(); index++) {
      if (values.isNull(index)) {
        continue;
      }
      if (physicalType == Type.INT32) {
        output.putInt((int) values.getLong(index));
      } else if (physicalType == Type.FLOAT) {
        output.putFloat((float) values.getDouble(index));
      } else {
        output.putLong(values.getLong(index));
      }
    }
  }

  private static void encodeBooleans(LongVector values, ByteBuffer output) {
    byte[] bits = new byte[(values.getSize() - values.getNullCount() + 7) / 8];
    int count = 0;
    for (int index = 0; index < values.getSize(); index++) {
      if (!values.isNull(index)) {
        bits[count / 8] |= (byte) (values.getLong(index) << (count % 8));
        count++;
      }
    }
    output.put(bits);
  }
}
