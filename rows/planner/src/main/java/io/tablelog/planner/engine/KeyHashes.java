package io.tablelog.planner.engine;

import com.google.common.hash.Hashing;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Hashes keys that consist of plain columns, from their values or from Parquet's primitives. */
public final class KeyHashes {
  /** The hash of a null in a key. */
  public static final long NULL_HASH = 0x5851F42D4C957F2DL;

  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private KeyHashes() {}

  /** Returns the hash of the key that has {@code values} in {@code keyFields}. */
  public static long hashValues(List<Field> keyFields, @Nullable Value[] values) {
    long hash = 0;
    for (int index = 0; index < values.length; index++) {
      hash = combineHashes(hash, hashValue(keyFields.get(index).type(), values[index]));
    }
    return hash;
  }

  /** Appends one column's hash to {@code prefixHash}, which is 0 before the first column. */
  public static long combineHashes(long prefixHash, long columnHash) {
    return Long.rotateLeft(prefixHash * MULTIPLIER, 31) + columnHash;
  }

  public static long hashBytes(byte[] bytes, int offset, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, offset, length).asLong();
  }

  /** Gives -0.0 the hash of 0.0, and all NaNs one hash. */
  public static long hashDouble(double value) {
    return Double.doubleToLongBits(value + 0.0);
  }

  /** The hash of an integer, a boolean, a date, a timestamp or a decimal is its low 64 bits. */
  private static long hashValue(Type type, @Nullable Value value) {
    if (value == null) {
      return NULL_HASH;
    }
    if (type == PrimitiveType.STRING || type == PrimitiveType.BINARY) {
      return hashBytes(value.toBytes(), 0, value.getByteCount());
    }
    return type.isFloatingPoint() ? hashDouble(value.toDouble()) : value.toBigInteger().longValue();
  }
}
