package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.CRC32;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** A page of a column chunk, before decompression. */
record StoredPage(PageHeader header, byte[] body) {
  /**
   * Reads the next page of {@code input}.
   *
   * @throws IllegalArgumentException if the page is truncated or differs from its checksum
   */
  static StoredPage readPage(InputStream input) throws IOException {
    PageHeader header = Util.readPageHeader(input);
    byte[] body = input.readNBytes(header.getCompressed_page_size());
    checkArgument(body.length == header.getCompressed_page_size(), "a page is truncated");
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

  /** Returns the number of the chunk's values, nulls included, that this page holds. */
  int getValueCount() {
    if (header.isSetData_page_header_v2()) {
      return header.getData_page_header_v2().getNum_values();
    }
    return header.isSetData_page_header() ? header.getData_page_header().getNum_values() : 0;
  }
}
