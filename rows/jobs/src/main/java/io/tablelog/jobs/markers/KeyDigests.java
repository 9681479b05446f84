package io.tablelog.jobs.markers;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.format.RowLineage;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Computes the one-way digests by which delete markers keep working after a purge of their keys.
 */
public final class KeyDigests {
  /** The columns of a marker file that store the digest and the sequence value. */
  public static final List<Field> COLUMNS = List.of(RowLineage.ROW_ID, RowLineage.UPDATE_VERSION);

  private final List<Integer> columnsByFieldId;

  public KeyDigests(List<Field> keyFields) {
    columnsByFieldId =
        IntStream.range(0, keyFields.size())
            .boxed()
            .sorted(Comparator.comparingInt(column -> keyFields.get(column).id()))
            .toList();
  }

  /**
   * Returns the digest of the key in the first columns of {@code rows}. Widening a column keeps it.
   */
  public long computeDigest(RowBatch rows, int rowIndex) {
    Hasher hasher = Hashing.sha256().newHasher();
    for (int column : columnsByFieldId) {
      byte[] value = ((ScalarVector) rows.getColumn(column)).getValue(rowIndex).toBytes();
      hasher.putInt(value.length).putBytes(value);
    }
    return hasher.hash().asLong() & Long.MAX_VALUE;
  }
}
