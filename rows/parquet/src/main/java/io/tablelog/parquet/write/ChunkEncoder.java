package io.tablelog.parquet.write;

import static java.util.Objects.requireNonNull;

import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.parquet.batch.BinaryVector;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.format.DictionaryPruning;
import io.tablelog.parquet.format.HybridEncoding;
import io.tablelog.parquet.format.ValueRules;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.parquet.format.BoundaryOrder;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DictionaryPageHeader;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.OffsetIndex;
import org.apache.parquet.format.PageEncodingStats;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.PageType;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one column chunk, a page at a time. Pages use a dictionary until it stops paying, and the
 * plain encoding from then on.
 */
final class ChunkEncoder {
  private final FileSchema.Leaf leaf;
  private final PageBuffer buffer;
  private final List<DataPage> pages = new ArrayList<>();
  private @Nullable ValueDictionary dictionary;
  private @Nullable EncodedPage dictionaryPage;
  private int dictionaryEncodedPageCount;
  private ValueStatistics statistics = ValueStatistics.EMPTY;
  private long entryCount;
  private long encodedByteCount;

  private record DataPage(
      EncodedPage content,
      int rowCount,
      long nullCount,
      Optional<ValueStatistics.EncodedBounds> bounds) {}

  /** A written chunk. It has no column index if a value is NaN. */
  record WrittenChunk(
      ColumnChunk metadata,
      ValueStatistics statistics,
      OffsetIndex offsetIndex,
      @Nullable ColumnIndex columnIndex) {}

  ChunkEncoder(FileSchema.Leaf leaf) {
    this.leaf = leaf;
    this.buffer = new PageBuffer(leaf);
  }

  PageBuffer getBuffer() {
    return buffer;
  }

  long getEncodedByteCount() {
    return encodedByteCount;
  }

  /** Returns the size in memory of the pages, the dictionary and the entries not yet encoded. */
  long getBufferedByteCount() {
    return encodedByteCount
        + buffer.getRetainedByteCount()
        + (dictionary == null ? 0 : dictionary.getByteCount());
  }

  /** Encodes the buffered entries, which must end with a whole row. */
  void finishPage() throws IOException {
    ScalarVector values = buffer.getValues();
    if (values.getSize() == 0) {
      return;
    }
    if (pages.isEmpty()
        && values.getType() != PrimitiveType.BOOLEAN
        && values.getNullCount() < values.getSize()) {
      dictionary = new ValueDictionary(values.getType());
    }
    int[] indexes = dictionary == null ? null : dictionary.encodeValues(values);
    if (indexes == null) {
      finishDictionary();
      addPlainPage(values);
    } else {
      addDictionaryEncodedPage(requireNonNull(dictionary).getValues(), indexes);
    }
    buffer.clearEntries();
  }

  /** Appends the chunk to {@code output}. This encoder must not be used afterwards. */
  WrittenChunk writeChunk(FileContent output) throws IOException {
    finishPage();
    finishDictionary();
    long offset = output.getByteCount();
    long uncompressedByteCount = 0;
    ColumnMetaData metadata = describeEncodings();
    if (dictionaryPage != null) {
      metadata.setDictionary_page_offset(offset);
      dictionaryPage.writeTo(output);
      uncompressedByteCount += dictionaryPage.getUncompressedByteCount();
    }
    metadata.setData_page_offset(output.getByteCount());
    OffsetIndex offsetIndex = new OffsetIndex();
    long rowIndex = 0;
    for (DataPage page : pages) {
      offsetIndex.addToPage_locations(
          new PageLocation(output.getByteCount(), page.content().getByteCount(), rowIndex));
      page.content().writeTo(output);
      uncompressedByteCount += page.content().getUncompressedByteCount();
      rowIndex += page.rowCount();
    }
    metadata
        .setType(leaf.physicalType())
        .setPath_in_schema(leaf.path())
        .setNum_values(entryCount)
        .setTotal_uncompressed_size(uncompressedByteCount)
        .setTotal_compressed_size(output.getByteCount() - offset)
        .setStatistics(statistics.toFooterStatistics(leaf));
    DictionaryPruning.disableFloatingPointPruning(metadata);
    return new WrittenChunk(
        new ColumnChunk(0).setMeta_data(metadata),
        statistics,
        offsetIndex,
        statistics.nanCount() > 0 ? null : createColumnIndex());
  }

  private void addPlainPage(ScalarVector values) throws IOException {
    checkStrings(values);
    ByteBuffer content = buffer.encodeLevels(values.getByteCount());
    PlainEncoding.encodeValues(values, leaf.physicalType(), content);
    addPage(
        Encoding.PLAIN,
        content,
        values instanceof BinaryVector binary
            ? ValueStatistics.computeStatistics(
                binary, index -> !binary.isNull(index), values.getNullCount())
            : computeNumberStatistics());
  }

  private void addDictionaryEncodedPage(ScalarVector dictionaryValues, int[] indexes)
      throws IOException {
    int bitWidth = Math.max(1, HybridEncoding.getBitWidth(dictionaryValues.getSize() - 1));
    ByteBuffer content =
        buffer.encodeLevels(1L + HybridEncoding.getMaxByteCount(indexes.length, bitWidth));
    HybridEncoding.encodeValues(indexes, indexes.length, bitWidth, content.put((byte) bitWidth));
    dictionaryEncodedPageCount++;
    if (dictionaryValues instanceof BinaryVector binary) {
      // Each distinct value is compared once.
      boolean[] isUsed = new boolean[binary.getSize()];
      for (int index : indexes) {
        isUsed[index] = true;
      }
      addPage(
          Encoding.RLE_DICTIONARY,
          content,
          ValueStatistics.computeStatistics(
              binary, index -> isUsed[index], buffer.getValues().getNullCount()));
    } else {
      addPage(Encoding.RLE_DICTIONARY, content, computeNumberStatistics());
    }
  }

  private ValueStatistics computeNumberStatistics() {
    return ValueStatistics.computeStatistics(
        (LongVector) buffer.getValues(), buffer.getValues().getNullCount());
  }

  private void addPage(Encoding encoding, ByteBuffer content, ValueStatistics pageStatistics)
      throws IOException {
    if (pageStatistics.minimum() != null && pageStatistics.maximum() != null) {
      ValueRules.checkValue(leaf.field().type(), pageStatistics.minimum());
      ValueRules.checkValue(leaf.field().type(), pageStatistics.maximum());
    }
    int pageEntryCount = buffer.getValues().getSize();
    PageHeader header =
        new PageHeader()
            .setType(PageType.DATA_PAGE)
            .setData_page_header(
                new DataPageHeader(pageEntryCount, encoding, Encoding.RLE, Encoding.RLE));
    EncodedPage page = EncodedPage.compressPage(header, content);
    pages.add(
        new DataPage(
            page,
            buffer.getRowCount(),
            pageStatistics.nullCount(),
            pageStatistics.encodeBounds(leaf)));
    statistics = statistics.mergeWith(pageStatistics);
    entryCount += pageEntryCount;
    encodedByteCount += page.getByteCount();
  }

  private void finishDictionary() throws IOException {
    if (dictionary != null && dictionaryEncodedPageCount > 0) {
      ScalarVector values = dictionary.getValues();
      checkStrings(values);
      ByteBuffer content =
          ByteBuffer.allocate((int) values.getByteCount()).order(ByteOrder.LITTLE_ENDIAN);
      PlainEncoding.encodeValues(values, leaf.physicalType(), content);
      PageHeader header =
          new PageHeader()
              .setType(PageType.DICTIONARY_PAGE)
              .setDictionary_page_header(
                  new DictionaryPageHeader(values.getSize(), Encoding.PLAIN));
      dictionaryPage = EncodedPage.compressPage(header, content);
      encodedByteCount += dictionaryPage.getByteCount();
    }
    dictionary = null;
  }

  private static void checkStrings(ScalarVector values) {
    if (values.getType() == PrimitiveType.STRING && values instanceof BinaryVector strings) {
      for (int index = 0; index < strings.getSize(); index++) {
        ValueRules.checkString(
            strings.getBuffer(), strings.getOffset(index), strings.getLength(index));
      }
    }
  }

  /** From the page counts, readers learn whether the dictionary holds every value. */
  private ColumnMetaData describeEncodings() {
    ColumnMetaData metadata = new ColumnMetaData().setCodec(CompressionCodec.ZSTD);
    metadata.addToEncodings(Encoding.PLAIN);
    metadata.addToEncodings(Encoding.RLE);
    if (dictionaryEncodedPageCount > 0) {
      metadata.addToEncodings(Encoding.RLE_DICTIONARY);
      metadata.addToEncoding_stats(
          new PageEncodingStats(PageType.DICTIONARY_PAGE, Encoding.PLAIN, 1));
      metadata.addToEncoding_stats(
          new PageEncodingStats(
              PageType.DATA_PAGE, Encoding.RLE_DICTIONARY, dictionaryEncodedPageCount));
    }
    if (dictionaryEncodedPageCount < pages.size()) {
      metadata.addToEncoding_stats(
          new PageEncodingStats(
              PageType.DATA_PAGE, Encoding.PLAIN, pages.size() - dictionaryEncodedPageCount));
    }
    return metadata;
  }

  private ColumnIndex createColumnIndex() {
    ColumnIndex index = new ColumnIndex().setBoundary_order(BoundaryOrder.UNORDERED);
    for (DataPage page : pages) {
      index.addToNull_pages(page.bounds().isEmpty());
      index.addToNull_counts(page.nullCount());
      index.addToMin_values(
          ByteBuffer.wrap(page.bounds().map(bounds -> bounds.lower()).orElse(new byte[0])));
      index.addToMax_values(
          ByteBuffer.wrap(page.bounds().map(bounds -> bounds.upper()).orElse(new byte[0])));
    }
    return index;
  }
}
