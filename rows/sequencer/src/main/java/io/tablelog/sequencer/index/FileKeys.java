package io.tablelog.sequencer.index;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** The keys of those rows of one file that were live when it was read, or of its markers. */
final class FileKeys {
  /** Covers the objects of a file or a page, and limits the number of pages in a budget. */
  static final int OVERHEAD_BYTE_COUNT = 2048;

  /** A row's position, its link, and up to four buckets of {@link KeyHashTable}. */
  private static final int ROW_OVERHEAD_BYTE_COUNT = 6 * Integer.BYTES;

  final List<Page> pages = new ArrayList<>();
  final boolean holdsMarkers;
  DataFile file;
  RoaringBitmap deletedPositions;
  long reservedByteCount;
  boolean isEvicted;

  FileKeys(DataFile file, RoaringBitmap deletedPositions) {
    this.file = file;
    this.deletedPositions = deletedPositions;
    this.holdsMarkers = MarkerFiles.isMarkerFile(file);
  }

  /** Up to {@link RowBatch#TARGET_ROW_COUNT} rows of the file. */
  final class Page {
    /** The key columns, any sequence column, and the row id. */
    final RowBatch rows;

    private final int[] positions;

    /** Copies {@code batch}, which {@code reader} has just returned. */
    Page(DataFileReader reader, RowBatch batch) {
      rows = new RowBatch(batch.getFields());
      rows.appendRange(batch, 0, batch.getRowCount());
      positions = new int[batch.getRowCount()];
      Arrays.setAll(positions, reader::getPosition);
    }

    long getByteCount() {
      return OVERHEAD_BYTE_COUNT
          + rows.getByteCount()
          + (long) positions.length * ROW_OVERHEAD_BYTE_COUNT;
    }

    boolean isEvicted() {
      return isEvicted;
    }

    /** Once true, this stays true: a file whose vector shrinks is evicted. */
    boolean isObsolete(int rowIndex) {
      return isEvicted || (!holdsMarkers && deletedPositions.contains(positions[rowIndex]));
    }

    StoredRow describeRow(int rowIndex, KeySet keys, int keyNumber) {
      int rowIdColumn = rows.getFields().size() - 1;
      int sequenceColumn = keys.getKeys().getFields().size();
      LongVector sequences = (LongVector) rows.getColumn(sequenceColumn);
      LongVector rowIds = (LongVector) rows.getColumn(rowIdColumn);
      return new StoredRow(
          keyNumber,
          file,
          deletedPositions,
          positions[rowIndex],
          rowIds.isNull(rowIndex) ? StoredRow.NO_ROW_ID : rowIds.getLong(rowIndex),
          sequenceColumn == rowIdColumn || sequences.isNull(rowIndex)
              ? StoredRow.NO_SEQUENCE
              : sequences.getLong(rowIndex));
    }
  }
}
