package io.tablelog.parquet.read;

import io.tablelog.parquet.store.ByteRange;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ColumnIndex;
import org.apache.parquet.format.PageLocation;
import org.apache.parquet.format.Util;

/** Locates and parses the two page indexes of a column chunk. */
final class PageIndexes {
  private PageIndexes() {}

  static ByteRange getOffsetIndexRange(ColumnChunk chunk) {
    return ByteRange.ofLength(chunk.getOffset_index_offset(), chunk.getOffset_index_length());
  }

  static ByteRange getColumnIndexRange(ColumnChunk chunk) {
    return ByteRange.ofLength(chunk.getColumn_index_offset(), chunk.getColumn_index_length());
  }

  static List<PageLocation> parseOffsetIndex(ByteBuffer bytes) {
    try {
      return Util.readOffsetIndex(openStream(bytes)).getPage_locations();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static ColumnIndex parseColumnIndex(ByteBuffer bytes) {
    try {
      return Util.readColumnIndex(openStream(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static InputStream openStream(ByteBuffer bytes) {
    return new ByteArrayInputStream(bytes.array(), bytes.arrayOffset(), bytes.remaining());
  }
}
