package io.tablelog.spark.checkpoint;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.apache.hadoop.fs.FSInputStream;

/** A file in memory, as the stream that Hadoop's readers require. */
final class SeekableBytes extends FSInputStream {
  private final ByteArrayInputStream input;
  private final long byteCount;

  SeekableBytes(byte[] content) {
    this.input = new ByteArrayInputStream(content);
    this.byteCount = content.length;
  }

  @Override
  public int read() {
    return input.read();
  }

  @Override
  public int read(byte[] target, int offset, int length) {
    return length == 0 ? 0 : input.read(target, offset, length);
  }

  @Override
  public int available() {
    return input.available();
  }

  @Override
  public long getPos() {
    return byteCount - input.available();
  }

  @Override
  public void seek(long position) throws IOException {
    input.reset();
    input.skipNBytes(position);
  }

  @Override
  public boolean seekToNewSource(long position) {
    return false;
  }
}
