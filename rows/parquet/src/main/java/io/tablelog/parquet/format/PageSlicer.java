package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.parquet.column.values.rle.RunLengthBitPackingHybridDecoder;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeader;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.Encoding;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.PageType;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Type;

/**
 * Splits a large data page of plain values into small uncompressed pages, so that a reader of many
 * columns never holds a large decoded page of each.
 */
public final class PageSlicer {
  private static final int MIN_PAGE_BYTE_COUNT = 4 << 20;
  private static final int SLICE_BYTE_COUNT = 1 << 20;
  private static final int MAX_SLICE_ENTRY_COUNT = 1 << 16;

  private final LeafColumn column;
  private final InputStream input;
  private final Levels repetitionLevels;
  private final Levels definitionLevels;
  private int unreadEntryCount;
  private int unreadByteCount;

  /** Opens a page for which {@link #isSliceable} is true. */
  public PageSlicer(StoredPage page, CompressionCodec codec, LeafColumn column) throws IOException {
    this.column = column;
    this.input = new BufferedInputStream(page.openBody(codec), 1 << 16);
    this.unreadEntryCount = page.getValueCount();
    this.unreadByteCount = page.header().getUncompressed_page_size();
    DataPageHeaderV2 version2 = page.header().getData_page_header_v2();
    this.repetitionLevels =
        version2 == null
            ? readLevels(column.maxRepetitionLevel())
            : new Levels(
                column.maxRepetitionLevel(),
                readBytes(version2.getRepetition_levels_byte_length()));
    this.definitionLevels =
        version2 == null
            ? readLevels(column.maxDefinitionLevel())
            : new Levels(
                column.maxDefinitionLevel(),
                readBytes(version2.getDefinition_levels_byte_length()));
  }

  public static boolean isSliceable(StoredPage page, LeafColumn column) {
    PageHeader header = page.header();
    if (header.getUncompressed_page_size() < MIN_PAGE_BYTE_COUNT
        || page.getValueCount() <= 1
        || column.field().element().getType() == Type.BOOLEAN) {
      return false;
    }
    if (header.isSetData_page_header_v2()) {
      return header.getData_page_header_v2().getEncoding() == Encoding.PLAIN;
    }
    DataPageHeader data = header.getData_page_header();
    return data.getEncoding() == Encoding.PLAIN
        && (column.maxRepetitionLevel() == 0 || data.getRepetition_level_encoding() == Encoding.RLE)
        && (column.maxDefinitionLevel() == 0
            || data.getDefinition_level_encoding() == Encoding.RLE);
  }

  public boolean hasRemaining() {
    return unreadEntryCount > 0;
  }

  /** Returns the next entries. A row may continue in the next slice. */
  public StoredPage readSlice() throws IOException {
    ByteArrayOutputStream values = new ByteArrayOutputStream();
    int entryCount = 0;
    while (unreadEntryCount > 0
        && entryCount < MAX_SLICE_ENTRY_COUNT
        && values.size() < SLICE_BYTE_COUNT) {
      repetitionLevels.decodeLevel(entryCount);
      if (definitionLevels.decodeLevel(entryCount) == column.maxDefinitionLevel()) {
        copyValue(values);
      }
      entryCount++;
      unreadEntryCount--;
    }
    if (unreadEntryCount == 0) {
      // Reaching the end makes the codec verify its checksum.
      try (input) {
        input.skipNBytes(unreadByteCount);
        checkArgument(input.read() < 0, "a page is longer than its header declares");
      }
    }
    ByteBuffer repetitions = repetitionLevels.encodeLevels(entryCount);
    ByteBuffer definitions = definitionLevels.encodeLevels(entryCount);
    byte[] body = new byte[repetitions.limit() + definitions.limit() + values.size()];
    ByteBuffer.wrap(body).put(repetitions).put(definitions).put(values.toByteArray());
    DataPageHeaderV2 header =
        new DataPageHeaderV2()
            .setNum_values(entryCount)
            .setEncoding(Encoding.PLAIN)
            .setRepetition_levels_byte_length(repetitions.limit())
            .setDefinition_levels_byte_length(definitions.limit())
            .setIs_compressed(false);
    return new StoredPage(
        new PageHeader(PageType.DATA_PAGE_V2, body.length, body.length)
            .setData_page_header_v2(header),
        body);
  }

  private void copyValue(ByteArrayOutputStream values) throws IOException {
    SchemaElement element = column.field().element();
    int byteCount =
        switch (element.getType()) {
          case INT32, FLOAT -> Integer.BYTES;
          case INT64, DOUBLE -> Long.BYTES;
          case INT96 -> Long.BYTES + Integer.BYTES;
          case FIXED_LEN_BYTE_ARRAY -> element.getType_length();
          case BYTE_ARRAY -> {
            byte[] length = readBytes(Integer.BYTES);
            values.write(length);
            yield decodeLength(length);
          }
          case BOOLEAN -> throw new IllegalStateException("A boolean page is not sliceable");
        };
    values.write(readBytes(byteCount));
  }

  /** In a page of version 1, the levels follow their length. */
  private Levels readLevels(int maxLevel) throws IOException {
    return new Levels(
        maxLevel, readBytes(maxLevel == 0 ? 0 : decodeLength(readBytes(Integer.BYTES))));
  }

  private static int decodeLength(byte[] bytes) {
    return Integer.reverseBytes(Ints.fromByteArray(bytes));
  }

  private byte[] readBytes(int byteCount) throws IOException {
    checkArgument(byteCount >= 0 && byteCount <= unreadByteCount, "a page is truncated");
    unreadByteCount -= byteCount;
    byte[] bytes = new byte[byteCount];
    checkArgument(input.readNBytes(bytes, 0, byteCount) == byteCount, "a page is truncated");
    return bytes;
  }

  /** Decodes the levels of the page, and encodes those of one slice. */
  private static final class Levels {
    private final int bitWidth;
    private final RunLengthBitPackingHybridDecoder decoder;
    private final int[] sliceLevels;

    Levels(int maxLevel, byte[] encoding) {
      bitWidth = HybridEncoding.getBitWidth(maxLevel);
      decoder = new RunLengthBitPackingHybridDecoder(bitWidth, new ByteArrayInputStream(encoding));
      sliceLevels = new int[maxLevel == 0 ? 0 : MAX_SLICE_ENTRY_COUNT];
    }

    @CanIgnoreReturnValue
    int decodeLevel(int entryIndex) throws IOException {
      if (bitWidth == 0) {
        return 0;
      }
      sliceLevels[entryIndex] = decoder.readInt();
      return sliceLevels[entryIndex];
    }

    ByteBuffer encodeLevels(int entryCount) {
      ByteBuffer output =
          ByteBuffer.allocate(HybridEncoding.getMaxByteCount(entryCount, bitWidth))
              .order(ByteOrder.LITTLE_ENDIAN);
      if (bitWidth > 0) {
        HybridEncoding.encodeValues(sliceLevels, entryCount, bitWidth, output);
      }
      return output.flip();
    }
  }
}
