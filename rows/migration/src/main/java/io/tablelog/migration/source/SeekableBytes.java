package io.tablelog.migration.source;

import java.io.ByteArrayInputStream;

/** The content of a metadata object, which both formats' libraries read as a seekable stream. */
public final class SeekableBytes extends ByteArrayInputStream {
  public SeekableBytes(byte[] content) {
    super(content);
  }

  public synchronized long getPosition() {
    return pos;
  }

  public synchronized void setPosition(long position) {
    pos = (int) Math.min(position, count);
  }
}
