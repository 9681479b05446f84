package io.tablelog.parquet.read;

import com.google.common.collect.Streams;
import io.tablelog.core.runtime.Futures;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.store.ByteRange;
import io.tablelog.parquet.store.RangeReader.RangeStream;
import io.tablelog.parquet.store.Transfers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.RowGroup;
import org.roaringbitmap.RoaringBitmap;

/** The pages of one row group that hold selected rows. Creating it starts to fetch them. */
final class RowGroupPages {
  /** A denser selection has a row in nearly every page, unless it is one contiguous range. */
  private static final int MIN_ROWS_PER_SELECTED_ROW = 4;

  private final OpenedFile source;
  private final RowGroup group;
  private final int firstPosition;
  private final int endPosition;
  private final List<LeafReader> leaves;
  private final RoaringBitmap selection;
  private final List<ColumnChunk> chunks;
  private final CompletableFuture<List<List<PageRun>>> runsByLeaf;

  /**
   * Consecutive pages, whose rows have the positions from {@code firstPosition} to {@code
   * endPosition}, exclusive.
   */
  record PageRun(RangeStream pages, int firstPosition, int endPosition) {}

  private record PageRange(ByteRange bytes, int firstPosition, int endPosition) {}

  RowGroupPages(
      OpenedFile source,
      RowGroup group,
      int firstPosition,
      List<LeafReader> leaves,
      RoaringBitmap selection) {
    this.source = source;
    this.group = group;
    this.firstPosition = firstPosition;
    this.endPosition = firstPosition + (int) group.getNum_rows();
    this.leaves = leaves;
    this.selection = selection;
    this.chunks = leaves.stream().map(leaf -> leaf.getColumn().field().getChunk(group)).toList();
    this.runsByLeaf = selectRanges().thenApply(this::openRanges);
  }

  long getSelectedRowCount() {
    return selection.rangeCardinality(firstPosition, endPosition);
  }

  /** Returns the size of the leaves' column chunks, of which fewer bytes may be fetched. */
  long getByteCount() {
    return chunks.stream()
        .mapToLong(chunk -> chunk.getMeta_data().getTotal_compressed_size())
        .sum();
  }

  /** Moves each leaf's reader to this row group. */
  void openLeaves() throws IOException {
    List<List<PageRun>> runs = Transfers.awaitResult(runsByLeaf);
    for (int index = 0; index < leaves.size(); index++) {
      leaves.get(index).openChunk(group, runs.get(index));
    }
  }

  private CompletableFuture<List<List<PageRange>>> selectRanges() {
    if (getSelectedRowCount() * MIN_ROWS_PER_SELECTED_ROW > group.getNum_rows()
        || !source.footer().getWriter().hasReliableOffsetIndexes()
        || !chunks.stream().allMatch(ColumnChunk::isSetOffset_index_offset)) {
      return CompletableFuture.completedFuture(
          chunks.stream()
              .map(
                  chunk ->
                      List.of(
                          new PageRange(
                              FileRanges.getChunkRange(chunk.getMeta_data()),
                              firstPosition,
                              endPosition)))
              .toList());
    }
    List<ByteRange> indexRanges = chunks.stream().map(PageIndexes::getOffsetIndexRange).toList();
    return Futures.collectResults(source.ranges().readRanges(indexRanges))
        .thenApply(
            indexes -> Streams.zip(chunks.stream(), indexes.stream(), this::selectPages).toList());
  }

  private List<PageRange> selectPages(ColumnChunk chunk, ByteBuffer offsetIndex) {
    List<PageLocation> pages = PageIndexes.parseOffsetIndex(offsetIndex);
    List<PageRange> ranges = new ArrayList<>();
    long chunkOffset = FileRanges.getChunkRange(chunk.getMeta_data()).offset();
    if (chunkOffset < pages.get(0).getOffset()) {
      ByteRange dictionary = new ByteRange(chunkOffset, pages.get(0).getOffset());
      ranges.add(new PageRange(dictionary, firstPosition, firstPosition));
    }
    for (int index = 0; index < pages.size(); index++) {
      PageLocation page = pages.get(index);
      int start = firstPosition + (int) page.getFirst_row_index();
      int end =
          index + 1 == pages.size()
              ? endPosition
              : firstPosition + (int) pages.get(index + 1).getFirst_row_index();
      if (selection.rangeCardinality(start, end) > 0) {
        long offset = page.getOffset();
        if (!ranges.isEmpty() && ranges.get(ranges.size() - 1).bytes().end() == offset) {
          PageRange previous = ranges.remove(ranges.size() - 1);
          offset = previous.bytes().offset();
          start = previous.firstPosition();
        }
        ranges.add(
            new PageRange(
                new ByteRange(offset, page.getOffset() + page.getCompressed_page_size()),
                start,
                end));
      }
    }
    return ranges;
  }

  private List<List<PageRun>> openRanges(List<List<PageRange>> rangesByLeaf) {
    Iterator<RangeStream> streams =
        source
            .ranges()
            .openRanges(rangesByLeaf.stream().flatMap(List::stream).map(PageRange::bytes).toList())
            .iterator();
    List<List<PageRun>> runs = new ArrayList<>();
    for (List<PageRange> ranges : rangesByLeaf) {
      List<PageRun> leafRuns = new ArrayList<>();
      ranges.forEach(
          range ->
              leafRuns.add(
                  new PageRun(streams.next(), range.firstPosition(), range.endPosition())));
      runs.add(leafRuns);
    }
    return runs;
  }
}
