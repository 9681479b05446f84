package io.tablelog.flink.row;

import com.google.common.hash.Hashing;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.flink.types.RowKind;
import org.jspecify.annotations.Nullable;

/** The sum of the rows' hashes, which depends neither on their order nor on their files. */
public final class RowDigest {
  private static final long NULL_HASH = 0x2545F4914F6CDD1DL;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private RowDigest() {}

  public static long computeDigest(RowBatch rows) {
    long digest = 0;
    int[] columnIndexes = IntStream.range(0, rows.getFields().size()).toArray();
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      digest += hashColumns(rows, rowIndex, columnIndexes);
    }
    return digest;
  }

  /**
   * Returns the digest of a {@code ChangeRouter}'s batch. A retraction cancels the row that it
   * retracts, so the intermediate results of a query, which depend on timing, leave no trace.
   */
  public static long computeChangeDigest(RowBatch changes) {
    int kindIndex = changes.getFields().size() - 2;
    int[] columnIndexes =
        IntStream.range(0, changes.getFields().size())
            .filter(index -> index != kindIndex)
            .toArray();
    LongVector kinds = (LongVector) changes.getColumn(kindIndex);
    long digest = 0;
    for (int rowIndex = 0; rowIndex < changes.getRowCount(); rowIndex++) {
      long hash = hashColumns(changes, rowIndex, columnIndexes);
      digest +=
          switch (RowKind.fromByteValue((byte) kinds.getLong(rowIndex))) {
            case INSERT, UPDATE_AFTER -> hash;
            case DELETE, UPDATE_BEFORE -> -hash;
          };
    }
    return digest;
  }

  /** Returns a hash of some columns of a row, which is the same in every process. */
  public static long hashColumns(RowBatch rows, int rowIndex, int[] columnIndexes) {
    long hash = 0;
    for (int columnIndex : columnIndexes) {
      hash = combineHashes(hash, hashValue(rows.getColumn(columnIndex), rowIndex));
    }
    return hash;
  }

  private static long hashValue(ColumnVector column, int index) {
    if (column.isNull(index)) {
      return NULL_HASH;
    } else if (column instanceof LongVector numbers) {
      return numbers.getLong(index);
    } else if (column instanceof BinaryVector bytes) {
      return hashBytes(bytes.getBuffer(), bytes.getOffset(index), bytes.getLength(index));
    }
    return hashObject(column.getObject(index));
  }

  private static long hashObject(@Nullable Object value) {
    if (value == null) {
      return NULL_HASH;
    } else if (value instanceof byte[] bytes) {
      return hashBytes(bytes, 0, bytes.length);
    } else if (value instanceof List<?> elements) {
      return elements.stream().mapToLong(RowDigest::hashObject).reduce(0, RowDigest::combineHashes);
    } else if (value instanceof Map<?, ?> entries) {
      return entries.entrySet().stream()
          .mapToLong(
              entry -> combineHashes(hashObject(entry.getKey()), hashObject(entry.getValue())))
          .sum();
    }
    return Hashing.farmHashFingerprint64().hashUnencodedChars(value.toString()).asLong();
  }

  private static long hashBytes(byte[] bytes, int offset, int length) {
    return Hashing.farmHashFingerprint64().hashBytes(bytes, offset, length).asLong();
  }

  /** Not linear, so that the sum changes if two rows exchange a value. */
  private static long combineHashes(long first, long second) {
    long hash = (first + 1) * MULTIPLIER + second;
    hash = (hash ^ (hash >>> 32)) * MULTIPLIER;
    hash = (hash ^ (hash >>> 29)) * MULTIPLIER;
    return hash ^ (hash >>> 32);
  }
}
