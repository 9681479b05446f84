package io.tablelog.parquet.read;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Type;
import io.tablelog.parquet.batch.ColumnVector;
import io.tablelog.parquet.format.LeafColumn;
import io.tablelog.parquet.format.PageSlicer;
import io.tablelog.parquet.format.StoredPage;
import io.tablelog.parquet.read.RowGroupPages.PageRun;
import io.tablelog.parquet.store.RangeReader.RangeStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * A forward cursor over the entries of one Parquet column. An entry has a repetition level, a
 * definition level and possibly a value. Pages that it skips are not decompressed.
 */
final class LeafReader {
  private final LeafColumn column;
  private final DecodedPage page;
  private final Deque<PageRun> runs = new ArrayDeque<>(1);
  private ColumnMetaData chunk = new ColumnMetaData();
  private long chunkRowCount;
  private @Nullable StoredPage pendingPage;
  private @Nullable PageSlicer slicer;
  private long unreadEntryCount;
  private int entryIndex;

  /** The position of the first row that starts at or after {@link #entryIndex}. */
  private int rowPosition;

  /** Creates a reader that converts the column's values to {@code type}. */
  LeafReader(LeafColumn column, Type type) {
    this.column = column;
    this.page = new DecodedPage(column, type);
  }

  LeafColumn getColumn() {
    return column;
  }

  void openChunk(RowGroup group, List<PageRun> chunkRuns) throws IOException {
    chunk = column.getChunkMetadata(group);
    chunkRowCount = group.getNum_rows();
    unreadEntryCount = chunk.getNum_values();
    runs.clear();
    runs.addAll(chunkRuns);
    startRun();
    StoredPage first = StoredPage.readPage(runs.element().pages());
    if (first.header().isSetDictionary_page_header()) {
      page.decodeDictionary(first, chunk.getCodec());
    } else {
      pendingPage = first;
    }
  }

  /** Estimates the size of a decoded row. A dictionary may repeat a long value in every row. */
  long estimateRowByteCount() {
    return (chunk.getTotal_uncompressed_size()
            + chunk.getNum_values() * page.getMaxDictionaryValueLength())
        / chunkRowCount;
  }

  /** Appends the values at {@code positions[start, end)} of a column without repetition. */
  void readValues(int[] positions, int start, int end, ColumnVector target) throws IOException {
    for (int first = start, next; first < end; first = next) {
      seekRow(positions[first]);
      int pagePosition = rowPosition - entryIndex;
      int found = Arrays.binarySearch(positions, first, end, pagePosition + page.getEntryCount());
      next = found < 0 ? -found - 1 : found;
      page.copyValues(positions, first, next, pagePosition, target);
    }
  }

  /** Moves to the first entry of the row at {@code position}. */
  void seekRow(int position) throws IOException {
    while (position >= runs.element().endPosition()) {
      runs.remove();
      startRun();
    }
    if (column.maxRepetitionLevel() > 0) {
      while (getRepetitionLevel() > 0 || rowPosition < position) {
        skipEntry();
      }
      return;
    }
    int pagePosition = rowPosition - entryIndex;
    int entryCount = page.getEntryCount();
    while (position >= pagePosition + entryCount) {
      pagePosition += entryCount;
      StoredPage stored = readPage(position - pagePosition);
      checkArgument(stored != null, "column '%s' ends early", column.columnName());
      entryCount = stored.getValueCount();
      if (position < pagePosition + entryCount) {
        page.decodeEntries(stored, chunk.getCodec());
      }
    }
    entryIndex = position - pagePosition;
    rowPosition = position;
  }

  /** Returns the level of the current entry, or 0 after the last of consecutive pages. */
  int getRepetitionLevel() throws IOException {
    return loadEntry() ? page.getRepetitionLevel(entryIndex) : 0;
  }

  int getDefinitionLevel() throws IOException {
    requireEntry();
    return page.getDefinitionLevel(entryIndex);
  }

  /** Returns the value of the current entry, and moves to the next. */
  @Nullable Object readObject() throws IOException {
    skipEntry();
    return page.getObject(entryIndex - 1);
  }

  void skipEntry() throws IOException {
    requireEntry();
    if (page.getRepetitionLevel(entryIndex++) == 0) {
      rowPosition++;
    }
  }

  private void requireEntry() throws IOException {
    checkArgument(loadEntry(), "column '%s' ends early", column.columnName());
  }

  /** Decodes the next page after the last entry of this one, because a row may continue there. */
  private boolean loadEntry() throws IOException {
    while (entryIndex == page.getEntryCount()) {
      StoredPage stored = readPage(0);
      if (stored == null) {
        return false;
      }
      page.decodeEntries(stored, chunk.getCodec());
      entryIndex = 0;
    }
    return true;
  }

  private void startRun() {
    page.clearEntries();
    pendingPage = null;
    slicer = null;
    entryIndex = 0;
    rowPosition = runs.element().firstPosition();
  }

  /**
   * Returns the next page, or the next slice of a large one. A page of at most {@code
   * skippedEntryCount} entries is returned whole, because the caller will not decode it.
   */
  private @Nullable StoredPage readPage(int skippedEntryCount) throws IOException {
    if (slicer == null || !slicer.hasRemaining()) {
      slicer = null;
      StoredPage stored = readStoredPage();
      if (stored == null
          || stored.getValueCount() <= skippedEntryCount
          || !PageSlicer.isSliceable(stored, column)) {
        return stored;
      }
      slicer = new PageSlicer(stored, chunk.getCodec(), column);
    }
    return slicer.readSlice();
  }

  private @Nullable StoredPage readStoredPage() throws IOException {
    StoredPage stored = pendingPage;
    pendingPage = null;
    if (stored == null) {
      RangeStream input = runs.element().pages();
      if (unreadEntryCount == 0 || !input.hasRemaining()) {
        return null;
      }
      stored = StoredPage.readPage(input);
    }
    unreadEntryCount -= stored.getValueCount();
    return stored;
  }
}
