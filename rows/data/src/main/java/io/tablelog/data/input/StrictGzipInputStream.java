package io.tablelog.data.input;

import com.google.common.io.CountingInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;

/**
 * Decompresses a whole file. The JDK's stream ends without an error at a damaged header of any
 * member but the first, which would drop the rest of a concatenated file.
 */
final class StrictGzipInputStream extends GZIPInputStream {
  private static final int BUFFER_BYTE_COUNT = 1 << 16;
  private static final int TRAILER_BYTE_COUNT = 8;

  private final CountingInputStream file;

  /** The offset in the file after the bytes that the inflater was given. */
  private long bufferEndOffset;

  StrictGzipInputStream(InputStream file) throws IOException {
    this(new CountingInputStream(file));
  }

  private StrictGzipInputStream(CountingInputStream file) throws IOException {
    super(file, BUFFER_BYTE_COUNT);
    this.file = file;
  }

  @Override
  protected void fill() throws IOException {
    super.fill();
    bufferEndOffset = file.getCount();
  }

  @Override
  public int read(byte[] target, int offset, int length) throws IOException {
    int byteCount = super.read(target, offset, length);
    if (byteCount < 0
        && (file.read() >= 0
            || file.getCount() > bufferEndOffset - inf.getRemaining() + TRAILER_BYTE_COUNT)) {
      throw new ZipException("Invalid bytes follow a complete gzip member");
    }
    return byteCount;
  }
}
