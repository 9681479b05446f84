package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import org.apache.parquet.format.CompressionCodec;
import org.apache.parquet.format.Type;

/** A dictionary of byte arrays that is too large for the heap, in a mapped temporary file. */
public final class MappedDictionary {
  /** Decoding a dictionary in the heap takes up to three times its size. */
  private static final long MIN_PAGE_BYTE_COUNT = Runtime.getRuntime().maxMemory() / 16;

  private final ByteBuffer page;

  /** The position of each value's length, and then the end of the last value. */
  private final int[] offsets;

  private int maxValueLength;

  /** Decompresses a page for which {@link #isNeeded} is true. */
  public MappedDictionary(StoredPage stored, CompressionCodec codec) throws IOException {
    int length = stored.header().getUncompressed_page_size();
    int valueCount = stored.header().getDictionary_page_header().getNum_values();
    checkArgument(
        valueCount >= 0 && valueCount <= length / Integer.BYTES,
        "a dictionary of %s bytes has %s values",
        length,
        valueCount);
    try (FileChannel file = PageCodecs.createTemporaryFile();
        InputStream input = stored.openBody(codec)) {
      long actualLength = input.transferTo(Channels.newOutputStream(file));
      checkArgument(
          actualLength == length, "a page has %s bytes, expected %s", actualLength, length);
      page = file.map(FileChannel.MapMode.READ_ONLY, 0, length).order(ByteOrder.LITTLE_ENDIAN);
    }
    offsets = new int[valueCount + 1];
    for (int id = 0; id < valueCount; id++) {
      int remaining = length - offsets[id] - Integer.BYTES;
      int valueLength = remaining < 0 ? -1 : page.getInt(offsets[id]);
      checkArgument(valueLength >= 0 && valueLength <= remaining, "a page is truncated");
      offsets[id + 1] = offsets[id] + Integer.BYTES + valueLength;
      maxValueLength = Math.max(maxValueLength, valueLength);
    }
  }

  public static boolean isNeeded(StoredPage dictionaryPage, LeafColumn column) {
    return column.field().element().getType() == Type.BYTE_ARRAY
        && dictionaryPage.header().getUncompressed_page_size() >= MIN_PAGE_BYTE_COUNT;
  }

  public int getSize() {
    return offsets.length - 1;
  }

  public int getMaxValueLength() {
    return maxValueLength;
  }

  /** Returns a copy of the value {@code id}, in the plain encoding. */
  public ByteBuffer readValue(int id) {
    byte[] bytes = new byte[offsets[id + 1] - offsets[id]];
    page.get(offsets[id], bytes);
    return ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN);
  }
}
