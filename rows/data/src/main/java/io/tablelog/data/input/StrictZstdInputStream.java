package io.tablelog.data.input;

import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.ZstdIOException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.ReadableByteChannel;

/**
 * Decompresses a whole file. The stream of zstd-jni ends without an error inside the first block of
 * any frame but the first, which would drop the rest of a truncated file.
 */
final class StrictZstdInputStream extends InputStream {
  private static final int BUFFER_BYTE_COUNT = 1 << 16;

  private final ReadableByteChannel file;
  private final ZstdDecompressCtx context = new ZstdDecompressCtx();
  private final ByteBuffer input = ByteBuffer.allocateDirect(BUFFER_BYTE_COUNT).flip();
  private final ByteBuffer output = ByteBuffer.allocateDirect(BUFFER_BYTE_COUNT).flip();
  private boolean isAtEndOfFrame;

  StrictZstdInputStream(InputStream file) {
    this.file = Channels.newChannel(file);
  }

  @Override
  public synchronized int read() throws IOException {
    return fillOutput() ? Byte.toUnsignedInt(output.get()) : -1;
  }

  @Override
  public synchronized int read(byte[] target, int offset, int length) throws IOException {
    if (length > 0 && !fillOutput()) {
      return -1;
    }
    int byteCount = Math.min(length, output.remaining());
    output.get(target, offset, byteCount);
    return byteCount;
  }

  /** Returns false at the end of the file. */
  private boolean fillOutput() throws IOException {
    while (!output.hasRemaining()) {
      if (!input.hasRemaining()) {
        file.read(input.clear());
        input.flip();
      }
      boolean isAtEndOfFile = !input.hasRemaining();
      if (isAtEndOfFile && isAtEndOfFrame) {
        return false;
      }
      try {
        isAtEndOfFrame = context.decompressDirectByteBufferStream(output.clear(), input);
      } catch (ZstdException e) {
        throw (IOException) new ZstdIOException(e.getErrorCode(), e.getMessage()).initCause(e);
      } finally {
        output.flip();
      }
      if (isAtEndOfFile && !isAtEndOfFrame && !output.hasRemaining()) {
        throw new EOFException("The file ends inside a Zstandard frame");
      }
    }
    return true;
  }

  @Override
  public synchronized void close() throws IOException {
    try (context) {
      file.close();
    }
  }
}
