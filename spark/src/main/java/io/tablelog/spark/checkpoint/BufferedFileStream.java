package io.tablelog.spark.checkpoint;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.function.Supplier;
import org.apache.spark.sql.execution.streaming.checkpointing.CheckpointFileManager.CancellableFSDataOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a small file from memory when it is closed, and passes a large one to another stream.
 */
final class BufferedFileStream extends CancellableFSDataOutputStream {
  static final int MAX_BUFFERED_BYTE_COUNT = 8 << 20;

  private final Buffer buffer;
  private final Publisher publisher;
  private final Runnable checkLargeFile;
  private boolean isTerminated;

  @FunctionalInterface
  interface Publisher {
    void publishFile(byte[] content) throws IOException;
  }

  /** {@code checkLargeFile} runs before a large file is published, and throws to cancel it. */
  BufferedFileStream(
      Publisher publisher,
      Supplier<CancellableFSDataOutputStream> openLargeFile,
      Runnable checkLargeFile) {
    this(publisher, new Buffer(openLargeFile), checkLargeFile);
  }

  private BufferedFileStream(Publisher publisher, Buffer buffer, Runnable checkLargeFile) {
    super(buffer);
    this.buffer = buffer;
    this.publisher = publisher;
    this.checkLargeFile = checkLargeFile;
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
      try {
        // Completes the upload of the temporary file, so that only its rename follows the check.
        buffer.largeFile.getWrappedStream().close();
        checkLargeFile.run();
        buffer.largeFile.close();
      } finally {
        buffer.largeFile.cancel();
      }
    }
  }

  private static final class Buffer extends OutputStream {
    private final Supplier<CancellableFSDataOutputStream> openLargeFile;
    private final ByteArrayOutputStream memory = new ByteArrayOutputStream();
    private @Nullable CancellableFSDataOutputStream largeFile;

    Buffer(Supplier<CancellableFSDataOutputStream> openLargeFile) {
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
