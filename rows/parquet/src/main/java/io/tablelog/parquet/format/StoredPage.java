package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.util.zip.CRC32;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.DataPageHeaderV2;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** A page of a column chunk, before decompression. */
public record StoredPage(PageHeader header, byte[] body) {
  private static final int MAX_PREALLOCATED_BYTE_COUNT = 8 << 20;

  /**
   * Reads the next page of {@code input}.
   *
   * @throws IllegalArgumentException if the page is truncated or differs from its checksum
   */
  public static StoredPage readPage(InputStream input) throws IOException {
    PageHeader header = Util.readPageHeader(input);
    int length = header.getCompressed_page_size();
    checkArgument(length >= 0, "a page has the size %s", length);
    // Reading all of it at once saves a copy, but a damaged size must not exhaust the heap.
    byte[] body = new byte[Math.min(length, MAX_PREALLOCATED_BYTE_COUNT)];
    boolean isFilled = input.readNBytes(body, 0, body.length) == body.length;
    if (body.length < length) {
      body = Bytes.concat(body, input.readNBytes(length - body.length));
    }
    checkArgument(isFilled && body.length == length, "a page is truncated");
    if (header.isSetCrc()) {
      CRC32 checksum = new CRC32();
      checksum.update(body);
      checkArgument(
          (int) checksum.getValue() == header.getCrc(),
          "a page has checksum %s, expected %s",
          checksum.getValue(),
          Integer.toUnsignedLong(header.getCrc()));
    }
    return new StoredPage(header, body);
  }

  /** Writes the uncompressed page to the start of {@code output}. */
  public void decompressBody(CompressionCodec codec, byte[] output) throws IOException {
    int levelsLength = getLevelsLength();
    int valuesLength = header.getUncompressed_page_size() - levelsLength;
    if (valuesLength > 0) {
      PageCodecs.decompressPage(getValuesCodec(codec), body, levelsLength, output, valuesLength);
    }
    if (levelsLength > 0) {
      System.arraycopy(output, 0, output, levelsLength, valuesLength);
      System.arraycopy(body, 0, output, 0, levelsLength);
    }
  }

  /** Returns the uncompressed page. It is decompressed as it is read, if the codec permits that. */
  InputStream openBody(CompressionCodec codec) throws IOException {
    int levelsLength = getLevelsLength();
    int valuesLength = header.getUncompressed_page_size() - levelsLength;
    return new SequenceInputStream(
        new ByteArrayInputStream(body, 0, levelsLength),
        valuesLength == 0
            ? InputStream.nullInputStream()
            : PageCodecs.openPage(getValuesCodec(codec), body, levelsLength, valuesLength));
  }

  /** A page of version 2 starts with its levels, which are never compressed. */
  private int getLevelsLength() {
    DataPageHeaderV2 version2 = header.getData_page_header_v2();
    return version2 == null
        ? 0
        : version2.getRepetition_levels_byte_length() + version2.getDefinition_levels_byte_length();
  }

  private CompressionCodec getValuesCodec(CompressionCodec chunkCodec) {
    DataPageHeaderV2 version2 = header.getData_page_header_v2();
    return version2 == null || version2.isIs_compressed()
        ? chunkCodec
        : CompressionCodec.UNCOMPRESSED;
  }

  /** Returns the number of the chunk's values, nulls included, that this page holds. */
  public int getValueCount() {
    if (header.isSetData_page_header_v2()) {
      return header.getData_page_header_v2().getNum_values();
    }
    return header.isSetData_page_header() ? header.getData_page_header().getNum_values() : 0;
  }
}
