package io.tablelog.core.file;

import java.io.Serializable;

/**
 * The rows that a commit or a batch changed, as opposed to the rows of the files that it touched.
 *
 * @param ignoredRowCount the changes that arrived too late to set all of their columns
 */
public record RowCounts(
    long insertedRowCount, long updatedRowCount, long deletedRowCount, long ignoredRowCount)
    implements Serializable {
  public static final RowCounts ZERO = new RowCounts(0, 0, 0, 0);

  public static RowCounts ofInserts(long rowCount) {
    return new RowCounts(rowCount, 0, 0, 0);
  }

  public RowCounts addCounts(RowCounts other) {
    return new RowCounts(
        insertedRowCount + other.insertedRowCount,
        updatedRowCount + other.updatedRowCount,
        deletedRowCount + other.deletedRowCount,
        ignoredRowCount + other.ignoredRowCount);
  }
}
