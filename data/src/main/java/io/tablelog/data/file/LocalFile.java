package io.tablelog.data.file;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Range;
import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.format.FileRules;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.read.OpenedFile;
import io.tablelog.parquet.read.StatisticsFilter;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;
import org.roaringbitmap.RoaringBitmap;

/**
 * A data file that DuckDB can read: in place if it is local, and otherwise a sparse download with
 * only the column chunks and row groups that a statement needs.
 *
 * @param positionRanges the positions of each row group that the local file has
 */
record LocalFile(Path path, Layout layout, List<Range<Long>> positionRanges) {
  /** Files with equal layouts are read by one scan. */
  record Layout(ParquetField root, Set<Integer> misleadingIndexes, boolean hasFieldIds) {}

  private static final Interner<Layout> LAYOUTS = Interners.newWeakInterner();

  /** Checks the local {@code file} at {@code path}. */
  static LocalFile openInPlace(DataFile file, Path path, ScanScope scope) {
    ParquetFooter footer = ParquetFooter.readFile(path);
    footer.checkRowCount(file);
    return describeFile(
        file, path, footer, scope, List.of(Range.closedOpen(0L, footer.getRowCount())));
  }

  static LocalFile downloadFile(OpenedFile source, Path target, ScanScope scope)
      throws IOException {
    ParquetFooter footer = source.footer();
    List<RowGroup> groups = new ArrayList<>();
    List<Range<Long>> positionRanges = new ArrayList<>();
    StatisticsFilter filter = new StatisticsFilter(scope.definition(), source, scope.predicate());
    long position = 0;
    for (RowGroup group : footer.getMetadata().getRow_groups()) {
      if (filter.mayMatch(group)) {
        groups.add(removeIndexOffsets(group));
        positionRanges.add(Range.closedOpen(position, position + group.getNum_rows()));
      }
      position += group.getNum_rows();
    }
    ParquetFooter selected = footer.withRowGroups(groups);
    try (FileChannel channel =
        FileChannel.open(
            target,
            StandardOpenOption.CREATE_NEW,
            StandardOpenOption.WRITE,
            StandardOpenOption.SPARSE)) {
      source
          .ranges()
          .copyRanges(
              selected.listChunkRanges(scope.findColumnIndexes(source.file(), footer)), channel);
      channel.position(footer.getByteCount());
      Channels.newOutputStream(channel).write(ParquetFooter.encodeFooter(selected.getMetadata()));
    }
    return describeFile(source.file(), target, selected, scope, positionRanges);
  }

  /**
   * Returns a copy without references to Bloom filters and page indexes, which are not downloaded.
   */
  private static RowGroup removeIndexOffsets(RowGroup group) {
    RowGroup copy = group.deepCopy();
    for (ColumnChunk chunk : copy.getColumns()) {
      chunk.unsetColumn_index_offset();
      chunk.unsetColumn_index_length();
      chunk.unsetOffset_index_offset();
      chunk.unsetOffset_index_length();
      chunk.getMeta_data().unsetBloom_filter_offset();
      chunk.getMeta_data().unsetBloom_filter_length();
    }
    return copy;
  }

  /** Passes the local row number of each of {@code positions} that this file has. */
  void translatePositions(RoaringBitmap positions, LongConsumer sink) {
    long localStart = 0;
    for (Range<Long> range : positionRanges) {
      long shift = localStart - range.lowerEndpoint();
      positions
          .selectRange(range.lowerEndpoint(), range.upperEndpoint())
          .forEach((int position) -> sink.accept(position + shift));
      localStart = range.upperEndpoint() + shift;
    }
  }

  private static LocalFile describeFile(
      DataFile file,
      Path path,
      ParquetFooter footer,
      ScanScope scope,
      List<Range<Long>> positionRanges) {
    FileRules.verifyChecksums(
        footer, FileRanges.ofFile(path), scope.findColumnIndexes(file, footer)::contains);
    Layout layout =
        new Layout(footer.getRoot(), footer.findColumnsWithMisleadingBounds(), file.hasFieldIds());
    return new LocalFile(path, LAYOUTS.intern(layout), positionRanges);
  }
}
