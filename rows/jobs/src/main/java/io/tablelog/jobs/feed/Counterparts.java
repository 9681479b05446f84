package io.tablelog.jobs.feed;

import com.google.common.hash.Hashing;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Matches the rows of a split with the other side of their commit. Every batch starts with the
 * {@link FeedColumns#listMatchedColumns}.
 */
final class Counterparts {
  /** What the other side has for a row. */
  enum Match {
    /** No row with its id, or one with another key in a feed without preimages. */
    NONE,
    /** The row with another update version. */
    UPDATE,
    COPY
  }

  private static final int ROW_ID_INDEX = 0;
  private static final int VERSION_INDEX = 1;
  private static final int FIRST_KEY_INDEX = 2;

  /** Up to this many counterparts are indexed in full, which saves a pass over the split's rows. */
  private static final long MAX_UNFILTERED_ROW_COUNT = 1 << 18;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long NULL_HASH = 0x2545F4914F6CDD1DL;

  private final int keyColumnCount;
  private final RowVersions versions;

  /** The hash of each row's key, in place of a version. Empty in a feed with preimages. */
  private final RowVersions keyHashes;

  /** Indexes at least those counterparts of {@code split} that share an id with one of its rows. */
  Counterparts(RowSource source, FeedColumns columns, ChangeSplit split) {
    keyColumnCount = columns.keyColumns().size();
    List<Field> matchedColumns = columns.listMatchedColumns();
    long splitRowCount = FileRows.sumRowCounts(split.files());
    long counterpartCount = FileRows.sumRowCounts(split.counterparts());
    boolean indexesAll = counterpartCount <= Math.max(2 * splitRowCount, MAX_UNFILTERED_ROW_COUNT);
    RowVersions splitRows = new RowVersions(splitRowCount);
    if (!indexesAll) {
      visitRows(
          source.openRows(split.files(), matchedColumns.subList(0, FIRST_KEY_INDEX)),
          (batch, index) -> splitRows.putVersion(getLong(batch, ROW_ID_INDEX, index), 0));
    }
    versions = new RowVersions(indexesAll ? counterpartCount : splitRowCount);
    keyHashes = new RowVersions(indexesAll ? counterpartCount : splitRowCount);
    visitRows(
        source.openRows(split.counterparts(), matchedColumns),
        (batch, index) -> {
          if (indexesAll
              || splitRows.findVersion(getLong(batch, ROW_ID_INDEX, index)) != RowVersions.ABSENT) {
            addRow(batch, index);
          }
        });
  }

  Match matchRow(RowBatch batch, int index) {
    if (!hasLineage(batch, index)) {
      return Match.NONE;
    }
    long rowId = getLong(batch, ROW_ID_INDEX, index);
    long version = versions.findVersion(rowId);
    if (version == RowVersions.ABSENT) {
      return Match.NONE;
    } else if (version == getLong(batch, VERSION_INDEX, index)) {
      return Match.COPY;
    }
    return keyColumnCount == 0 || keyHashes.findVersion(rowId) == hashKey(batch, index)
        ? Match.UPDATE
        : Match.NONE;
  }

  private void addRow(RowBatch batch, int index) {
    long rowId = getLong(batch, ROW_ID_INDEX, index);
    versions.putVersion(rowId, getLong(batch, VERSION_INDEX, index));
    if (keyColumnCount > 0) {
      keyHashes.putVersion(rowId, hashKey(batch, index));
    }
  }

  /** Only the two images of one row are compared, so 63 bits suffice for any number of rows. */
  private long hashKey(RowBatch batch, int index) {
    long hash = 0;
    for (int offset = 0; offset < keyColumnCount; offset++) {
      hash = (hash + hashValue(batch.getColumn(FIRST_KEY_INDEX + offset), index)) * HASH_MULTIPLIER;
      hash = (hash ^ (hash >>> 32)) * HASH_MULTIPLIER;
      hash ^= hash >>> 29;
    }
    return hash & Long.MAX_VALUE;
  }

  private static long hashValue(ColumnVector column, int index) {
    if (column.isNull(index)) {
      return NULL_HASH;
    }
    return column instanceof BinaryVector bytes
        ? Hashing.farmHashFingerprint64()
            .hashBytes(bytes.getBuffer(), bytes.getOffset(index), bytes.getLength(index))
            .asLong()
        : ((LongVector) column).getLong(index);
  }

  private static void visitRows(RowSource.BatchReader rows, ObjIntConsumer<RowBatch> consumer) {
    for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
      for (int index = 0; index < batch.getRowCount(); index++) {
        if (hasLineage(batch, index)) {
          consumer.accept(batch, index);
        }
      }
    }
  }

  /** A table has rows without lineage until its upgrade to format version 2 ends. */
  private static boolean hasLineage(RowBatch batch, int index) {
    return !batch.getColumn(ROW_ID_INDEX).isNull(index)
        && !batch.getColumn(VERSION_INDEX).isNull(index);
  }

  private static long getLong(RowBatch batch, int columnIndex, int index) {
    return ((LongVector) batch.getColumn(columnIndex)).getLong(index);
  }
}
