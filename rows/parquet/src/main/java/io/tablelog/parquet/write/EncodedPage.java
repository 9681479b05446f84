package io.tablelog.parquet.write;

import io.tablelog.parquet.format.PageCodecs;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;

/** A compressed page with its serialized header. */
record EncodedPage(byte[] header, byte[] body, int uncompressedBodyLength) {
  /** Compresses {@code content} up to its position, and adds sizes and a checksum to the header. */
  static EncodedPage compressPage(PageHeader header, ByteBuffer content) throws IOException {
    int length = content.arrayOffset() + content.position();
    byte[] body = PageCodecs.compressPage(content.array(), length);
    CRC32 checksum = new CRC32();
    checksum.update(body);
    ByteArrayOutputStream headerBytes = new ByteArrayOutputStream();
    Util.writePageHeader(
        header
            .setUncompressed_page_size(length)
            .setCompressed_page_size(body.length)
            .setCrc((int) checksum.getValue()),
        headerBytes);
    return new EncodedPage(headerBytes.toByteArray(), body, length);
  }

  int getByteCount() {
    return header.length + body.length;
  }

  int getUncompressedByteCount() {
    return header.length + uncompressedBodyLength;
  }

  void writeTo(FileContent output) {
    output.appendBytes(header);
    output.appendBytes(body);
  }
}
