package io.tablelog.parquet.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.format.Bounds;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.store.ByteRange;
import io.tablelog.parquet.store.DamagedObjectException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/**
 * The bounds of one column's values in the rows at the positions [{@code start}, {@code end}).
 *
 * @param lower null if unknown
 * @param upper null if unknown
 */
public record PageBounds(int start, int end, @Nullable Value lower, @Nullable Value upper) {
  /**
   * Returns the bounds of all pages of a scalar column, or none unless the file has reliable page
   * indexes.
   */
  public static CompletableFuture<List<PageBounds>> readBounds(
      TableDefinition definition, OpenedFile source, Field field) {
    ParquetFooter footer = source.footer();
    List<RowGroup> groups = footer.getMetadata().getRow_groups();
    ParquetField column =
        footer.getRoot().findChild(field, definition, source.file().hasFieldIds()).orElse(null);
    if (column == null
        || !footer.getWriter().isTablelog()
        || !groups.stream().map(column::getChunk).allMatch(ColumnChunk::isSetColumn_index_offset)) {
      return completedFuture(List.of());
    }
    List<ByteRange> ranges =
        groups.stream()
            .map(column::getChunk)
            .flatMap(
                chunk ->
                    Stream.of(
                        PageIndexes.getOffsetIndexRange(chunk),
                        PageIndexes.getColumnIndexRange(chunk)))
            .toList();
    return DamagedObjectException.explainFailure(
        "Data file " + source.file().getPhysicalPath(),
        Futures.collectResults(source.ranges().readRanges(ranges))
            .thenApply(indexes -> parseIndexes(footer, column, field, indexes.iterator())));
  }

  public int getRowCount() {
    return end - start;
  }

  /** Returns the bounds of these rows together with those of {@code next}, which follow them. */
  public PageBounds joinBounds(PageBounds next) {
    return new PageBounds(
        start,
        next.end,
        lower == null || next.lower == null ? null : Comparators.min(lower, next.lower),
        upper == null || next.upper == null ? null : Comparators.max(upper, next.upper));
  }

  private static List<PageBounds> parseIndexes(
      ParquetFooter footer, ParquetField column, Field field, Iterator<ByteBuffer> indexes) {
    List<PageBounds> bounds = new ArrayList<>();
    int start = 0;
    for (RowGroup group : footer.getMetadata().getRow_groups()) {
      long groupStart = start;
      List<PageLocation> pages = PageIndexes.parseOffsetIndex(indexes.next());
      List<ColumnStatistics> statistics =
          footer.computePageStatistics(
              column, field.id(), PageIndexes.parseColumnIndex(indexes.next()));
      for (int index = 0; index < pages.size(); index++) {
        int end =
            Math.toIntExact(
                groupStart
                    + (index + 1 == pages.size()
                        ? group.getNum_rows()
                        : pages.get(index + 1).getFirst_row_index()));
        ColumnStatistics page = Bounds.truncateBounds(statistics.get(index), field.type());
        bounds.add(new PageBounds(start, end, page.lowerBound(), page.upperBound()));
        start = end;
      }
    }
    return bounds;
  }
}
