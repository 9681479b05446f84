package io.tablelog.jobs.feed;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.store.WorkingMemory;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/**
 * Holds the rows of a group of splits in memory, for which it reads each page once. Thread-safe
 * once it is loaded.
 */
final class SharedRows implements RowSource {
  /** The limit on the decoded rows of a group, which the log's sizes only estimate. */
  static final long MAX_BYTE_COUNT = Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 16);

  private static final int THREAD_COUNT = 32;

  /** The fetched bytes of the files that the process's groups are decoding. */
  private static final WorkingMemory FETCHED_BYTES =
      new WorkingMemory(Runtime.getRuntime().maxMemory() / 8);

  /** A reader holds about one row group of a larger file. */
  private static final long MAX_FETCHED_FILE_BYTE_COUNT = 64 << 20;

  private final Map<FileRows, Selection> selections = new HashMap<>();

  /** What decides the values of a file's rows. A migration may describe a path in another way. */
  private record FileKey(
      String path,
      long byteCount,
      Partition partition,
      OptionalLong firstRowId,
      OptionalLong addedVersion) {
    static FileKey of(DataFile file) {
      return new FileKey(
          file.getPhysicalPath(),
          file.getByteCount(),
          file.getPartition(),
          file.getAttributes().firstRowId(),
          file.getAttributes().addedVersion());
    }
  }

  /** The rows that any split needs from one file. */
  private static final class LoadedFile {
    final DataFile file;
    final RoaringBitmap positions = new RoaringBitmap();
    boolean hasNewRows;
    @Nullable RowBatch rows;

    LoadedFile(DataFile file) {
      this.file = file;
    }
  }

  private record Selection(LoadedFile source, RoaringBitmap positions) {}

  private SharedRows() {}

  /** Reads the rows of {@code splits}, or returns null if they exceed {@code maxByteCount}. */
  static @Nullable SharedRows loadRows(
      TableReader reader, FeedColumns columns, List<ChangeSplit> splits, long maxByteCount) {
    Set<FileRows> allRows = new LinkedHashSet<>();
    Set<FileRows> newRows = new LinkedHashSet<>();
    for (ChangeSplit split : splits) {
      allRows.addAll(split.files());
      allRows.addAll(split.counterparts());
      if (!split.isBefore()) {
        newRows.addAll(split.files());
      }
    }
    SharedRows result = new SharedRows();
    Map<FileKey, LoadedFile> files = new LinkedHashMap<>();
    ChangedPositions.readPositions(reader.getVectorReader(), allRows)
        .forEach(
            (rows, positions) -> {
              LoadedFile file =
                  files.computeIfAbsent(
                      FileKey.of(rows.file()), key -> new LoadedFile(rows.file()));
              file.positions.or(positions);
              file.hasNewRows |= newRows.contains(rows);
              result.selections.put(rows, new Selection(file, positions));
            });
    AtomicLong remainingByteCount = new AtomicLong(maxByteCount);
    List<Field> oldColumns = columns.listReadColumns(/* isBefore= */ true);
    List<Field> newColumns = columns.listReadColumns(/* isBefore= */ false);
    List<Boolean> outcomes =
        Transfers.runOnThreads(
            List.copyOf(files.values()),
            THREAD_COUNT,
            file ->
                loadFile(
                    reader, file, file.hasNewRows ? newColumns : oldColumns, remainingByteCount));
    return outcomes.contains(false) ? null : result;
  }

  private static boolean loadFile(
      TableReader reader, LoadedFile file, List<Field> columns, AtomicLong remainingByteCount) {
    try (WorkingMemory.Allocation unused =
        FETCHED_BYTES.allocateBytes(
            Math.min(file.file.getByteCount(), MAX_FETCHED_FILE_BYTE_COUNT))) {
      if (remainingByteCount.get() < 0) {
        return false;
      }
      DataFileReader input =
          Transfers.awaitResult(reader.openFile(file.file, columns, file.positions));
      RowBatch rows = new RowBatch(columns);
      for (RowBatch batch = input.readBatch(); batch != null; batch = input.readBatch()) {
        if (remainingByteCount.addAndGet(-batch.getByteCount()) < 0) {
          return false;
        }
        rows.appendRange(batch, 0, batch.getRowCount());
      }
      file.rows = rows;
      return true;
    }
  }

  @Override
  public BatchReader openRows(List<FileRows> files, List<Field> columns) {
    return new SelectionReader(
        files.stream().filter(selections::containsKey).map(selections::get).iterator(), columns);
  }

  private static final class SelectionReader implements BatchReader {
    private final Iterator<Selection> remainingSelections;
    private final RowBatch batch;
    private final int[] rowIndexes = new int[RowBatch.TARGET_ROW_COUNT];
    private @Nullable LoadedFile source;
    private IntIterator positions = new RoaringBitmap().getIntIterator();

    SelectionReader(Iterator<Selection> selections, List<Field> columns) {
      remainingSelections = selections;
      batch = new RowBatch(columns);
    }

    @Override
    public @Nullable RowBatch readBatch() {
      batch.clearRows();
      while (batch.getRowCount() < rowIndexes.length && advanceSelection()) {
        copyRows(requireNonNull(source));
      }
      return batch.getRowCount() == 0 ? null : batch;
    }

    private boolean advanceSelection() {
      if (!positions.hasNext() && remainingSelections.hasNext()) {
        Selection next = remainingSelections.next();
        source = next.source();
        positions = next.positions().getIntIterator();
      }
      return positions.hasNext();
    }

    private void copyRows(LoadedFile file) {
      int rowCount = 0;
      int previousPosition = -1;
      while (rowCount < rowIndexes.length - batch.getRowCount() && positions.hasNext()) {
        int position = positions.next();
        rowIndexes[rowCount] =
            rowCount > 0 && position == previousPosition + 1
                ? rowIndexes[rowCount - 1] + 1
                : file.positions.rank(position) - 1;
        previousPosition = position;
        rowCount++;
      }
      RowBatch rows = requireNonNull(file.rows);
      for (int index = 0; index < batch.getFields().size(); index++) {
        int sourceIndex = FeedColumns.findIndex(rows.getFields(), batch.getFields().get(index));
        batch
            .getColumn(index)
            .appendSelection(rows.getColumn(sourceIndex), rowIndexes, 0, rowCount);
      }
      batch.finishRows(rowCount);
    }
  }
}
