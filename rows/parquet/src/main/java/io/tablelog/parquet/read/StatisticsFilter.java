package io.tablelog.parquet.read;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.format.Bounds;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.store.ByteRange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.roaringbitmap.RoaringBitmap;

/** Evaluates a predicate on the statistics of one file's row groups and pages. */
public final class StatisticsFilter {
  private final OpenedFile source;
  private final BoundPredicate predicate;
  private final Map<Field, ParquetField> columns = new LinkedHashMap<>();

  private record IndexedChunk(Field field, ColumnChunk chunk, long firstPosition, long rowCount) {}

  public StatisticsFilter(TableDefinition definition, OpenedFile source, BoundPredicate predicate) {
    this.source = source;
    this.predicate = predicate;
    Set<Integer> fieldIds = predicate.getFieldIds();
    for (Field field : definition.getSchema().getFields()) {
      if (fieldIds.contains(field.id()) && !field.type().isNested()) {
        source
            .footer()
            .getRoot()
            .findChild(field, definition, source.file().hasFieldIds())
            .ifPresent(column -> columns.put(field, column));
      }
    }
  }

  public boolean mayMatch(RowGroup group) {
    if (columns.isEmpty()) {
      return true;
    }
    ParquetFooter footer = source.footer().withRowGroups(List.of(group));
    DataFile.Builder rows = describeRows(group.getNum_rows());
    columns.forEach(
        (field, column) ->
            rows.addStatistics(
                Bounds.truncateBounds(footer.computeStatistics(column, field.id()), field.type())));
    return predicate.mayMatch(rows.build());
  }

  /** Returns the positions of the rows whose row group and pages may match. */
  CompletableFuture<RoaringBitmap> selectPositions() {
    RoaringBitmap positions = new RoaringBitmap();
    List<IndexedChunk> chunks = new ArrayList<>();
    long position = 0;
    for (RowGroup group : source.footer().getMetadata().getRow_groups()) {
      if (mayMatch(group)) {
        positions.add(position, position + group.getNum_rows());
        collectIndexedChunks(group, position, chunks);
      }
      position += group.getNum_rows();
    }
    List<ByteRange> ranges = new ArrayList<>();
    for (IndexedChunk indexed : chunks) {
      ranges.add(PageIndexes.getOffsetIndexRange(indexed.chunk()));
      ranges.add(PageIndexes.getColumnIndexRange(indexed.chunk()));
    }
    return Futures.collectResults(source.ranges().readRanges(ranges))
        .thenApply(List::iterator)
        .thenApply(
            indexes -> {
              chunks.forEach(
                  chunk ->
                      removePages(
                          chunk,
                          PageIndexes.parseOffsetIndex(indexes.next()),
                          PageIndexes.parseColumnIndex(indexes.next()),
                          positions));
              return positions;
            });
  }

  private void collectIndexedChunks(RowGroup group, long position, List<IndexedChunk> chunks) {
    // Other writers have stored wrong page bounds and null flags.
    if (source.footer().getWriter().isTablelog()) {
      columns.forEach(
          (field, column) -> {
            if (column.getChunk(group).isSetColumn_index_offset()) {
              chunks.add(
                  new IndexedChunk(field, column.getChunk(group), position, group.getNum_rows()));
            }
          });
    }
  }

  private void removePages(
      IndexedChunk chunk, List<PageLocation> pages, ColumnIndex bounds, RoaringBitmap positions) {
    List<ColumnStatistics> statistics =
        source
            .footer()
            .computePageStatistics(
                requireNonNull(columns.get(chunk.field())), chunk.field().id(), bounds);
    for (int index = 0; index < pages.size(); index++) {
      long start = pages.get(index).getFirst_row_index();
      long end =
          index + 1 == pages.size() ? chunk.rowCount() : pages.get(index + 1).getFirst_row_index();
      if (!predicate.mayMatch(
          describeRows(end - start)
              .addStatistics(Bounds.truncateBounds(statistics.get(index), chunk.field().type()))
              .build())) {
        positions.remove(chunk.firstPosition() + start, chunk.firstPosition() + end);
      }
    }
  }

  /** The one evaluator of predicates takes a file, so a range of rows is described as one. */
  private DataFile.Builder describeRows(long rowCount) {
    return DataFile.builder()
        .setPath("rows")
        .setPartition(source.file().getPartition())
        .setRowCount(rowCount);
  }
}
