package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.Dictionary;
import org.apache.parquet.column.Encoding;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.DataPage;
import org.apache.parquet.column.page.DataPageV1;
import org.apache.parquet.column.page.DataPageV2;
import org.apache.parquet.column.page.DictionaryPage;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Util;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.jspecify.annotations.Nullable;

/**
 * Streams the values of one column chunk, a page at a time. parquet-java decodes the pages; its
 * file reader is not used, because that needs Hadoop.
 */
final class ColumnChunkReader implements PageReader, Closeable {
  private final ColumnMetaData chunk;
  private final ColumnDescriptor column;
  private final InputStream input;
  private @Nullable StoredPage pendingPage;
  private int pageIndex = -1;

  /** Opens a chunk for one pass over its values. */
  ColumnChunkReader(FileRanges file, LeafColumn leaf, RowGroup rowGroup) throws IOException {
    this.chunk = leaf.getChunkMetadata(rowGroup);
    this.column = leaf.createDescriptor();
    this.input = file.openChunk(chunk);
  }

  /** Reads every page of {@code chunk}, without decoding it, if the first has a checksum. */
  static void verifyChecksums(FileRanges file, ColumnMetaData chunk) throws IOException {
    try (InputStream input = file.openChunk(chunk)) {
      if (!Util.readPageHeader(input).isSetCrc()) {
        return;
      }
    }
    try (InputStream input = file.openChunk(chunk)) {
      long valueCount = 0;
      while (valueCount < chunk.getNum_values()) {
        valueCount += StoredPage.readPage(input).getValueCount();
      }
    }
  }

  ColumnReader openValues() {
    return new ColumnReaderImpl(column, this, new PrimitiveConverter() {}, null);
  }

  /**
   * Passes each non-null value of an integer or byte array column to {@code visitor}, in the
   * encoding of a statistic, with the index of its data page.
   */
  void visitValues(ObjIntConsumer<byte[]> visitor) {
    ColumnReader values = openValues();
    for (long index = 0; index < chunk.getNum_values(); index++) {
      if (values.getCurrentDefinitionLevel() == column.getMaxDefinitionLevel()) {
        visitor.accept(encodeValue(values), pageIndex);
      }
      values.consume();
    }
  }

  /** Passes each value at least once, and reads only the dictionary if that holds all of them. */
  void visitDistinctValues(Consumer<byte[]> visitor) throws IOException {
    DictionaryPage page = hasCompleteBinaryDictionary() ? readDictionaryPage() : null;
    if (page == null) {
      visitValues((bytes, unused) -> visitor.accept(bytes));
      return;
    }
    Dictionary dictionary = page.getEncoding().initDictionary(column, page);
    for (int id = 0; id <= dictionary.getMaxId(); id++) {
      visitor.accept(dictionary.decodeToBinary(id).getBytesUnsafe());
    }
  }

  private boolean hasCompleteBinaryDictionary() {
    return column.getPrimitiveType().getPrimitiveTypeName().javaType == Binary.class
        && chunk.getEncoding_statsSize() > 1
        && chunk.getEncoding_stats().stream()
            .filter(pages -> pages.getPage_type() != PageType.DICTIONARY_PAGE)
            .allMatch(pages -> convertEncoding(pages.getEncoding()).usesDictionary());
  }

  /** Returns the current integer or byte array, in the encoding of a statistic. */
  static byte[] encodeValue(ColumnReader values) {
    return switch (values.getDescriptor().getPrimitiveType().getPrimitiveTypeName()) {
      case INT32 -> ByteBuffer.allocate(4).order(LITTLE_ENDIAN).putInt(values.getInteger()).array();
      case INT64 -> ByteBuffer.allocate(8).order(LITTLE_ENDIAN).putLong(values.getLong()).array();
      default -> values.getBinary().getBytesUnsafe();
    };
  }

  @Override
  public long getTotalValueCount() {
    return chunk.getNum_values();
  }

  @Override
  public @Nullable DictionaryPage readDictionaryPage() {
    try {
      StoredPage page = readStoredPage();
      PageHeader header = page.header();
      if (!header.isSetDictionary_page_header()) {
        pendingPage = page;
        return null;
      }
      return new DictionaryPage(
          BytesInput.from(decompressPage(page)),
          header.getDictionary_page_header().getNum_values(),
          convertEncoding(header.getDictionary_page_header().getEncoding()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public DataPage readPage() {
    try {
      StoredPage page;
      // The caller reads a level from every page, and pyarrow can write one without values.
      do {
        page = readStoredPage();
        pageIndex++;
      } while (page.getValueCount() == 0);
      return page.header().isSetData_page_header_v2() ? readPageV2(page) : readPageV1(page);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private StoredPage readStoredPage() throws IOException {
    StoredPage page = pendingPage == null ? StoredPage.readPage(input) : pendingPage;
    pendingPage = null;
    return page;
  }

  private DataPage readPageV1(StoredPage page) throws IOException {
    PageHeader header = page.header();
    checkArgument(header.isSetData_page_header(), "a page has type %s", header.getType());
    DataPageHeader data = header.getData_page_header();
    return new DataPageV1(
        BytesInput.from(decompressPage(page)),
        data.getNum_values(),
        header.getUncompressed_page_size(),
        null,
        convertEncoding(data.getRepetition_level_encoding()),
        convertEncoding(data.getDefinition_level_encoding()),
        convertEncoding(data.getEncoding()));
  }

  private DataPage readPageV2(StoredPage page) throws IOException {
    DataPageHeaderV2 data = page.header().getData_page_header_v2();
    byte[] body = decompressPage(page);
    int repetitionLength = data.getRepetition_levels_byte_length();
    int levelsLength = repetitionLength + data.getDefinition_levels_byte_length();
    return DataPageV2.uncompressed(
        data.getNum_rows(),
        data.getNum_nulls(),
        data.getNum_values(),
        BytesInput.from(body, 0, repetitionLength),
        BytesInput.from(body, repetitionLength, data.getDefinition_levels_byte_length()),
        convertEncoding(data.getEncoding()),
        BytesInput.from(body, levelsLength, body.length - levelsLength),
        null);
  }

  private static Encoding convertEncoding(org.apache.parquet.format.Encoding encoding) {
    return Encoding.valueOf(encoding.name());
  }

  private byte[] decompressPage(StoredPage page) throws IOException {
    byte[] body = new byte[page.header().getUncompressed_page_size()];
    page.decompressBody(chunk.getCodec(), body);
    return body;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
