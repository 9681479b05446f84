package io.tablelog.spark.parquet;

import static java.util.Objects.requireNonNull;

import java.io.Closeable;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.page.PageReadStore;
import org.apache.parquet.filter2.compat.FilterCompat;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.BlockMetaData;
import org.apache.parquet.hadoop.metadata.ColumnPath;
import org.apache.parquet.internal.column.columnindex.OffsetIndexBuilder;
import org.apache.parquet.internal.filter2.columnindex.ColumnIndexFilter;
import org.apache.parquet.internal.filter2.columnindex.RowRanges;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/** The pages of a file that hold the rows of one split that may match a filter. */
final class RowSelection implements Closeable {
  /** After a skip, Spark 4.1's decoders of the delta encodings return wrong values. */
  @SuppressWarnings("deprecation") // Writers of format version 1 still use these encodings.
  private static final Set<Encoding> SKIPPABLE_ENCODINGS =
      Set.of(
          Encoding.PLAIN,
          Encoding.PLAIN_DICTIONARY,
          Encoding.RLE_DICTIONARY,
          Encoding.RLE,
          Encoding.BIT_PACKED);

  private final ParquetFileReader file;
  private final Queue<SelectedRows> remainingGroups = new ArrayDeque<>();

  private final List<RowInterval> positions = new ArrayList<>();

  private record SelectedRows(int rowGroupIndex, RowRanges rows) {}

  /**
   * Selects rows of {@code file}, which has only row groups that are keys of {@code intervals}.
   *
   * @param columns must include those of {@code filter}
   */
  RowSelection(
      ParquetFileReader file,
      MessageType columns,
      FilterCompat.Filter filter,
      IdentityHashMap<BlockMetaData, RowInterval> intervals) {
    this.file = file;
    file.setRequestedSchema(columns);
    Set<ColumnPath> paths =
        columns.getPaths().stream().map(ColumnPath::get).collect(Collectors.toSet());
    List<BlockMetaData> groups = file.getRowGroups();
    for (int index = 0; index < groups.size(); index++) {
      RowRanges rows = toRanges(requireNonNull(intervals.get(groups.get(index))));
      if (FilterCompat.isFilteringRequired(filter) && canSkipRows(groups.get(index))) {
        rows =
            RowRanges.intersection(
                rows,
                ColumnIndexFilter.calculateRowRanges(
                    filter,
                    new ValidatedPageIndexes(
                        file.getColumnIndexStore(index), groups.get(index).getRowCount()),
                    paths,
                    groups.get(index).getRowCount()));
      }
      if (rows.rowCount() > 0) {
        remainingGroups.add(new SelectedRows(index, rows));
        long groupStart = groups.get(index).getRowIndexOffset();
        rows.getRanges()
            .forEach(
                range ->
                    positions.add(
                        new RowInterval(groupStart + range.from, groupStart + range.to + 1)));
      }
    }
  }

  /** RowRanges has no public constructor, but can be made from the only page of an index. */
  private static RowRanges toRanges(RowInterval rows) {
    OffsetIndexBuilder pages = OffsetIndexBuilder.getBuilder();
    pages.add(0, 0, rows.start());
    return RowRanges.create(rows.end(), IntStream.of(0).iterator(), pages.build());
  }

  /** Returns the positions of the selected rows in the file. */
  List<RowInterval> getPositions() {
    return positions;
  }

  /**
   * Returns the rows of a split, by row group. A split that covers a share of the file's bytes has
   * the same share of its rows, so that several tasks can read one row group. A row group that
   * cannot be divided belongs to the split that has its first row.
   */
  static IdentityHashMap<BlockMetaData, RowInterval> findIntervals(
      List<BlockMetaData> groups, long fileByteCount, long offset, long length) {
    long fileRowCount = groups.stream().mapToLong(BlockMetaData::getRowCount).sum();
    long start = scaleOffset(offset, fileRowCount, fileByteCount);
    long end = scaleOffset(offset + length, fileRowCount, fileByteCount);
    IdentityHashMap<BlockMetaData, RowInterval> intervals = new IdentityHashMap<>();
    for (BlockMetaData group : groups) {
      long rowCount = group.getRowCount();
      if (canSkipRows(group)) {
        if (Math.max(start, 0) < Math.min(end, rowCount)) {
          intervals.put(group, new RowInterval(Math.max(start, 0), Math.min(end, rowCount)));
        }
      } else if (start <= 0 && 0 < end && rowCount > 0) {
        intervals.put(group, new RowInterval(0, rowCount));
      }
      start -= rowCount;
      end -= rowCount;
    }
    return intervals;
  }

  private static boolean canSkipRows(BlockMetaData group) {
    return group.getColumns().stream()
        .allMatch(
            chunk ->
                chunk.getOffsetIndexReference() != null
                    && SKIPPABLE_ENCODINGS.containsAll(chunk.getEncodings()));
  }

  private static long scaleOffset(long offset, long rowCount, long byteCount) {
    return BigInteger.valueOf(offset)
        .multiply(BigInteger.valueOf(rowCount))
        .divide(BigInteger.valueOf(byteCount))
        .longValueExact();
  }

  long getRemainingRowCount() {
    return remainingGroups.stream().mapToLong(group -> group.rows().rowCount()).sum();
  }

  /** Fetches the selected pages of the next row group, or returns null after the last. */
  @Nullable PageReadStore readNextRowGroup() throws IOException {
    SelectedRows next = remainingGroups.poll();
    return next == null ? null : file.readFilteredRowGroup(next.rowGroupIndex(), next.rows());
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
