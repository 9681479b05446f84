package io.tablelog.planner.engine;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.read.DataFileReader;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Hashes keys that consist of plain columns. -0.0 has the hash of 0.0, and all NaNs have one. */
public final class KeyHashes {
  private static final long NULL_HASH = 0x5851F42D4C957F2DL;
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

  /** Implements {@link RowEngine#scanKeys}, with the hashes of {@link #hashValues}. */
  public static void scanColumns(
      TargetFile file,
      List<Field> keyFields,
      RoaringBitmap positions,
      RowEngine.KeyConsumer consumer) {
    DataFileReader reader = file.openRows(keyFields, positions);
    long[] hashes = {};
    for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
      int rowCount = batch.getRowCount();
      hashes = Longs.ensureCapacity(hashes, rowCount, 0);
      Arrays.fill(hashes, 0);
      for (int column = 0; column < keyFields.size(); column++) {
        hashColumn(batch.getColumn(column), hashes);
      }
      reportHashes(reader, hashes, rowCount, consumer);
    }
  }

  private static void reportHashes(
      DataFileReader reader, long[] hashes, int rowCount, RowEngine.KeyConsumer consumer) {
    for (int row = 0; row < rowCount; row++) {
      consumer.acceptKey(reader.getPosition(row), hashes[row]);
    }
  }

  private static void hashColumn(ColumnVector column, long[] hashes) {
    int rowCount = column.getSize();
    if (column instanceof LongVector longs && !column.getType().isFloatingPoint()) {
      for (int row = 0; row < rowCount; row++) {
        hashes[row] =
            combineHashes(hashes[row], longs.isNull(row) ? NULL_HASH : longs.getLong(row));
      }
    } else if (column instanceof BinaryVector bytes && !(column.getType() instanceof DecimalType)) {
      for (int row = 0; row < rowCount; row++) {
        long hash =
            bytes.isNull(row)
                ? NULL_HASH
                : hashBytes(bytes.getBuffer(), bytes.getOffset(row), bytes.getLength(row));
        hashes[row] = combineHashes(hashes[row], hash);
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        Value value = column.isNull(row) ? null : ((ScalarVector) column).getValue(row);
        hashes[row] = combineHashes(hashes[row], hashValue(column.getType(), value));
      }
    }
  }

  private static long combineHashes(long prefixHash, long columnHash) {
    return Long.rotateLeft(prefixHash * MULTIPLIER, 31) + columnHash;
  }

  private static long hashBytes(byte[] bytes, int offset, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, offset, length).asLong();
  }

  private static long hashValue(Type type, @Nullable Value value) {
    if (value == null) {
      return NULL_HASH;
    }
    if (type == PrimitiveType.STRING || type == PrimitiveType.BINARY) {
      return hashBytes(value.toBytes(), 0, value.getByteCount());
    }
    if (type instanceof DecimalType) {
      return value.toBigInteger().longValue();
    }
    return type.isFloatingPoint() ? Double.doubleToLongBits(value.toDouble()) : value.toLong();
  }
}
