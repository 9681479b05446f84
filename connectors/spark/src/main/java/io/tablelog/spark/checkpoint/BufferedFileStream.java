package io.tablelog.spark.checkpoint;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.apache.commons.io.function.IOSupplier;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager.CancellableFSDataOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a small file from memory when it is closed, and passes a large one to another stream.
 */
final class BufferedFileStream extends CancellableFSDataOutputStream {
  static final int MAX_BUFFERED_BYTE_COUNT = 8 << 20;

  private final Buffer buffer;
  private final Publisher publisher;

  private boolean isTerminated;

  @FunctionalInterface
  interface Publisher {
    void publishFile(byte[] content) throws IOException;
  }

  BufferedFileStream(Publisher publisher, IOSupplier<CancellableFSDataOutputStream> openLargeFile) {
    this(publisher, new Buffer(openLargeFile));
  }

  private BufferedFileStream(Publisher publisher, Buffer buffer) {
    super(buffer);
    this.buffer = buffer;
    this.publisher = publisher;
  }

  @Override
  public synchronized void cancel() {
    isTerminated = true;
    if (buffer.largeFile != null) {
      buffer.largeFile.cancel();
    }
  }

  @Override
  public synchronized void close() throws IOException {
    if (isTerminated) {
      return;
    }
    isTerminated = true;
    if (buffer.largeFile == null) {
      publisher.publishFile(buffer.memory.toByteArray());
    } else {
      buffer.largeFile.close();
    }
  }

  private static final class Buffer extends OutputStream {
    private final IOSupplier<CancellableFSDataOutputStream> openLargeFile;
    private final ByteArrayOutputStream memory = new ByteArrayOutputStream();
    private @Nullable CancellableFSDataOutputStream largeFile;

    Buffer(IOSupplier<CancellableFSDataOutputStream> openLargeFile) {
      this.openLargeFile = openLargeFile;
    }

    @Override
    public void write(int value) throws IOException {
      selectTarget(1).write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      selectTarget(length).write(bytes, offset, length);
    }

    private OutputStream selectTarget(int addedByteCount) throws IOException {
      if (largeFile == null && addedByteCount > MAX_BUFFERED_BYTE_COUNT - memory.size()) {
        largeFile = openLargeFile.get();
        memory.writeTo(largeFile);
      }
      return largeFile == null ? memory : largeFile;
    }
  }
}
