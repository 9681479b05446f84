package io.tablelog.sequencer.index;

import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.deletion.DeletedPositions;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * A live row, or a delete marker if {@code file} is a marker file.
 *
 * @param keyNumber the number of the row's key in the {@link KeySet} of the search
 * @param deletedPositions the content of the file's current vector
 * @param rowId the row id, or {@link #NO_ROW_ID}
 * @param sequence the value of the sequence column, or {@link #NO_SEQUENCE}
 * @param otherPositions the file's live rows of the key that this one precedes, or null. They have
 *     no objects of their own, because appends may repeat a key millions of times.
 */
public record StoredRow(
    int keyNumber,
    DataFile file,
    DeletedPositions deletedPositions,
    int position,
    long rowId,
    long sequence,
    @Nullable RoaringBitmap otherPositions) {
  /** Stands for a null, and for every value in a table without a sequence column. */
  public static final long NO_SEQUENCE = Long.MIN_VALUE;

  /** Stands for the id that an unfinished upgrade has yet to assign, above all existing ones. */
  public static final long NO_ROW_ID = Long.MAX_VALUE;

  public StoredRow withRowId(long newRowId) {
    return new StoredRow(
        keyNumber, file, deletedPositions, position, newRowId, sequence, otherPositions);
  }
}
