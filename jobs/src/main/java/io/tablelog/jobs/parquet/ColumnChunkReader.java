package io.tablelog.jobs.parquet;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.github.luben.zstd.Zstd;
import com.google.common.io.ByteStreams;
import io.airlift.compress.Decompressor;
import io.airlift.compress.lz4.Lz4Decompressor;
import io.airlift.compress.lz4.Lz4HadoopStreams;
import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.function.ObjIntConsumer;
import java.util.zip.GZIPInputStream;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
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
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;
import org.apache.parquet.format.Util;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.PrimitiveType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type.Repetition;
import org.jspecify.annotations.Nullable;

/**
 * Streams the values of one column chunk, a page at a time. parquet-java decodes the pages; its
 * file reader is not used, because that needs Hadoop.
 */
final class ColumnChunkReader implements PageReader {
  private final ColumnMetaData chunk;
  private final InputStream input;
  private @Nullable PageHeader pendingHeader;
  private int pageIndex = -1;

  private ColumnChunkReader(ColumnMetaData chunk, InputStream input) {
    this.chunk = chunk;
    this.input = input;
  }

  /**
   * Passes each non-null value of an integer or byte array column to {@code visitor}, in the
   * encoding of a statistic, with the index of its data page.
   */
  static void visitValues(
      FileRanges file, LeafColumn leaf, ColumnMetaData chunk, ObjIntConsumer<byte[]> visitor)
      throws IOException {
    long offset =
        chunk.getDictionary_page_offset() > 0
            ? Math.min(chunk.getDictionary_page_offset(), chunk.getData_page_offset())
            : chunk.getData_page_offset();
    try (InputStream input = file.openRange(offset, chunk.getTotal_compressed_size())) {
      ColumnChunkReader pages = new ColumnChunkReader(chunk, input);
      ColumnReader values =
          new ColumnReaderImpl(describeColumn(leaf), pages, new PrimitiveConverter() {}, null);
      for (long index = 0; index < chunk.getNum_values(); index++) {
        if (values.getCurrentDefinitionLevel() == leaf.maxDefinitionLevel()) {
          visitor.accept(encodeValue(values, chunk.getType()), pages.pageIndex);
        }
        values.consume();
      }
    }
  }

  private static ColumnDescriptor describeColumn(LeafColumn leaf) {
    SchemaElement element = leaf.field().element();
    PrimitiveTypeName typeName =
        element.getType() == Type.BYTE_ARRAY
            ? PrimitiveTypeName.BINARY
            : PrimitiveTypeName.valueOf(element.getType().name());
    return new ColumnDescriptor(
        new String[] {leaf.columnName()},
        new PrimitiveType(
            Repetition.OPTIONAL, typeName, element.getType_length(), element.getName()),
        leaf.maxRepetitionLevel(),
        leaf.maxDefinitionLevel());
  }

  private static byte[] encodeValue(ColumnReader values, Type type) {
    return switch (type) {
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
      PageHeader header = Util.readPageHeader(input);
      if (!header.isSetDictionary_page_header()) {
        pendingHeader = header;
        return null;
      }
      return new DictionaryPage(
          readCompressed(header, 0),
          header.getDictionary_page_header().getNum_values(),
          convertEncoding(header.getDictionary_page_header().getEncoding()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public DataPage readPage() {
    try {
      PageHeader header = pendingHeader == null ? Util.readPageHeader(input) : pendingHeader;
      pendingHeader = null;
      pageIndex++;
      return header.isSetData_page_header_v2() ? readPageV2(header) : readPageV1(header);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private DataPage readPageV1(PageHeader header) throws IOException {
    checkArgument(header.isSetData_page_header(), "a page has type %s", header.getType());
    DataPageHeader data = header.getData_page_header();
    return new DataPageV1(
        readCompressed(header, 0),
        data.getNum_values(),
        header.getUncompressed_page_size(),
        null,
        convertEncoding(data.getRepetition_level_encoding()),
        convertEncoding(data.getDefinition_level_encoding()),
        convertEncoding(data.getEncoding()));
  }

  private DataPage readPageV2(PageHeader header) throws IOException {
    DataPageHeaderV2 data = header.getData_page_header_v2();
    byte[] repetitionLevels = readBytes(data.getRepetition_levels_byte_length());
    byte[] definitionLevels = readBytes(data.getDefinition_levels_byte_length());
    int levelsLength = repetitionLevels.length + definitionLevels.length;
    return DataPageV2.uncompressed(
        data.getNum_rows(),
        data.getNum_nulls(),
        data.getNum_values(),
        BytesInput.from(repetitionLevels),
        BytesInput.from(definitionLevels),
        convertEncoding(data.getEncoding()),
        data.isIs_compressed()
            ? readCompressed(header, levelsLength)
            : BytesInput.from(readBytes(header.getCompressed_page_size() - levelsLength)),
        null);
  }

  private static Encoding convertEncoding(org.apache.parquet.format.Encoding encoding) {
    return Encoding.valueOf(encoding.name());
  }

  private byte[] readBytes(int length) throws IOException {
    byte[] bytes = input.readNBytes(length);
    checkArgument(bytes.length == length, "a page is truncated");
    return bytes;
  }

  /** Reads and decompresses the rest of a page, of which {@code consumedLength} bytes are read. */
  private BytesInput readCompressed(PageHeader header, int consumedLength) throws IOException {
    byte[] bytes = readBytes(header.getCompressed_page_size() - consumedLength);
    int length = header.getUncompressed_page_size() - consumedLength;
    if (length == 0) {
      return BytesInput.empty();
    }
    return BytesInput.from(
        switch (chunk.getCodec()) {
          case UNCOMPRESSED -> bytes;
          case SNAPPY -> decompressBlock(new SnappyDecompressor(), bytes, length);
          case LZ4_RAW -> decompressBlock(new Lz4Decompressor(), bytes, length);
          case ZSTD -> Zstd.decompress(bytes, length);
          case GZIP -> readStream(new GZIPInputStream(new ByteArrayInputStream(bytes)), length);
          case LZ4 ->
              readStream(
                  new Lz4HadoopStreams().createInputStream(new ByteArrayInputStream(bytes)),
                  length);
          case BROTLI, LZO ->
              throw new IllegalArgumentException(
                  "values compressed with %s cannot be checked; write the file with another codec"
                      .formatted(chunk.getCodec()));
        });
  }

  private static byte[] decompressBlock(Decompressor decompressor, byte[] bytes, int length) {
    byte[] output = new byte[length];
    decompressor.decompress(bytes, 0, bytes.length, output, 0, length);
    return output;
  }

  private static byte[] readStream(InputStream stream, int length) throws IOException {
    try (stream) {
      byte[] output = new byte[length];
      ByteStreams.readFully(stream, output);
      return output;
    }
  }
}
