package io.tablelog.data.file;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Range;
import io.tablelog.core.file.DataFile;
import io.tablelog.data.engine.Sql;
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
import java.util.Optional;
import java.util.Set;
import java.util.function.LongConsumer;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;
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

  /** Checks the local {@code file} at {@code path}. Returns empty if DuckDB would misread it. */
  static Optional<LocalFile> openInPlace(DataFile file, Path path, ScanScope scope) {
    ParquetFooter footer = ParquetFooter.readFile(path);
    footer.checkRowCount(file);
    if (!Sql.canFormatPath(path)
        || footer.getMetadata().getSchema().stream()
            .anyMatch(LocalFile::hasInterpretedAnnotation)) {
      return Optional.empty();
    }
    return Optional.of(
        describeFile(
            file, path, footer, scope, List.of(Range.closedOpen(0L, footer.getRowCount()))));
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
        groups.add(ParquetFooter.removeIndexOffsets(group));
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
      FileMetaData metadata = selected.getMetadata().deepCopy();
      metadata.getSchema().replaceAll(LocalFile::replaceInterpretedAnnotation);
      Channels.newOutputStream(channel).write(ParquetFooter.encodeFooter(metadata));
    }
    return describeFile(source.file(), target, selected, scope, positionRanges);
  }

  /** DuckDB would parse such a field, whose type in the table is a plain string or struct. */
  private static boolean hasInterpretedAnnotation(SchemaElement element) {
    LogicalType logical = element.getLogicalType();
    return element.getConverted_type() == ConvertedType.JSON
        || (logical != null && (logical.isSetJSON() || logical.isSetVARIANT()));
  }

  private static SchemaElement replaceInterpretedAnnotation(SchemaElement element) {
    return hasInterpretedAnnotation(element)
        ? element
            .deepCopy()
            .setLogicalType(null)
            .setConverted_type(element.isSetType() ? ConvertedType.UTF8 : null)
        : element;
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
    FileRules.checkFieldIds(file, footer);
    FileRules.verifyChecksums(
        footer, FileRanges.ofFile(path), scope.findColumnIndexes(file, footer)::contains);
    Layout layout =
        new Layout(footer.getRoot(), footer.findColumnsWithMisleadingBounds(), file.hasFieldIds());
    return new LocalFile(path, LAYOUTS.intern(layout), positionRanges);
  }
}
