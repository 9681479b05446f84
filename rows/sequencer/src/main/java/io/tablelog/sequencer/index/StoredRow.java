package io.tablelog.sequencer.index;

import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.deletion.DeletedPositions;

/**
 * A live row, or a delete marker if {@code file} is a marker file.
 *
 * @param keyNumber the number of the row's key in the {@link KeySet} of the search
 * @param deletedPositions the content of the file's current vector
 * @param rowId the row id, or {@link #NO_ROW_ID}
 * @param sequence the value of the sequence column, or {@link #NO_SEQUENCE}
 */
public record StoredRow(
    int keyNumber,
    DataFile file,
    DeletedPositions deletedPositions,
    int position,
    long rowId,
    long sequence) {
  /** Stands for a null, and for every value in a table without a sequence column. */
  public static final long NO_SEQUENCE = Long.MIN_VALUE;

  /** Stands for the id that an unfinished upgrade has yet to assign, above all existing ones. */
  public static final long NO_ROW_ID = Long.MAX_VALUE;

  public StoredRow withRowId(long newRowId) {
    return new StoredRow(keyNumber, file, deletedPositions, position, newRowId, sequence);
  }
}
