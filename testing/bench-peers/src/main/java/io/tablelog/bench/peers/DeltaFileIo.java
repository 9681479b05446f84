package io.tablelog.bench.peers;

import io.delta.kernel.defaults.engine.fileio.FileIO;
import io.delta.kernel.defaults.engine.fileio.InputFile;
import io.delta.kernel.defaults.engine.fileio.OutputFile;
import io.delta.kernel.defaults.engine.fileio.PositionOutputStream;
import io.delta.kernel.defaults.engine.fileio.SeekableInputStream;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import io.tablelog.storage.ObjectInfo;
import java.io.EOFException;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileAlreadyExistsException;
import java.util.Optional;

/** Delta Kernel's storage: commits with a conditional PUT, and reads a small file with one GET. */
final class DeltaFileIo implements FileIO {
  /** Larger files are read in ranges. */
  private static final int MAX_WHOLE_READ_BYTE_COUNT = 8 << 20;

  private static final int MIN_RANGE_BYTE_COUNT = 1 << 20;

  private final BlockingStore store;

  DeltaFileIo(BlockingStore store) {
    this.store = store;
  }

  @Override
  public CloseableIterator<FileStatus> listFrom(String location) {
    return Utils.toCloseableIterator(store.listFrom(location)).map(DeltaFileIo::createStatus);
  }

  @Override
  public FileStatus getFileStatus(String location) throws IOException {
    return createStatus(
        store.findObject(location).orElseThrow(() -> new FileNotFoundException(location)));
  }

  @Override
  public String resolvePath(String location) {
    return location;
  }

  @Override
  public boolean mkdirs(String location) {
    return true;
  }

  @Override
  public InputFile newInputFile(String location, long knownLength) {
    return new InputFile() {
      @Override
      public long length() throws IOException {
        return knownLength > 0 ? knownLength : getFileStatus(location).getSize();
      }

      @Override
      public String path() {
        return location;
      }

      @Override
      public SeekableInputStream newStream() throws IOException {
        if (knownLength > MAX_WHOLE_READ_BYTE_COUNT) {
          return new DownloadStream(location, knownLength, new byte[0]);
        }
        byte[] bytes =
            store.readObject(location).orElseThrow(() -> new FileNotFoundException(location));
        return new DownloadStream(location, bytes.length, bytes);
      }
    };
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return new OutputFile() {
      @Override
      public String path() {
        return location;
      }

      /** Only checkpoints are streamed, and all checkpoints of one version are equivalent. */
      @Override
      public PositionOutputStream create(boolean putIfAbsent) {
        return new UploadStream(new ObjectBuffer(store, location));
      }

      @Override
      public void writeAtomically(CloseableIterator<String> lines, boolean overwrite)
          throws IOException {
        byte[] bytes =
            (String.join("\n", lines.toInMemoryList()) + "\n").getBytes(StandardCharsets.UTF_8);
        if (overwrite) {
          store.writeObject(location, bytes);
        } else if (!store.createIfAbsent(location, bytes)) {
          throw new FileAlreadyExistsException(location);
        }
      }
    };
  }

  @Override
  public boolean delete(String location) {
    store.deleteObject(location);
    return true;
  }

  @Override
  public Optional<String> getConf(String name) {
    return Optional.empty();
  }

  @Override
  public void copyFileAtomically(String source, String target, boolean overwrite) {
    throw new UnsupportedOperationException("Only catalog-managed tables copy commit files");
  }

  private static FileStatus createStatus(ObjectInfo object) {
    return FileStatus.of(
        BlockingStore.ROOT + object.key(),
        object.byteCount(),
        object.lastModified().toEpochMilli());
  }

  private static final class UploadStream extends PositionOutputStream {
    private final ObjectBuffer buffer;

    UploadStream(ObjectBuffer buffer) {
      this.buffer = buffer;
    }

    @Override
    public long getPos() {
      return buffer.size();
    }

    @Override
    public void write(int value) {
      buffer.write(value);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
      buffer.write(bytes, offset, length);
    }

    @Override
    public void close() throws IOException {
      buffer.close();
    }
  }

  private final class DownloadStream extends SeekableInputStream {
    private final String location;
    private final long objectLength;
    private byte[] buffer;
    private long bufferPosition;
    private long position;

    DownloadStream(String location, long objectLength, byte[] initialBytes) {
      this.location = location;
      this.objectLength = objectLength;
      this.buffer = initialBytes;
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void seek(long newPosition) {
      position = newPosition;
    }

    @Override
    public int read() {
      byte[] single = new byte[1];
      return read(single, 0, 1) < 0 ? -1 : single[0] & 0xff;
    }

    @Override
    public int read(byte[] target, int offset, int length) {
      if (position >= objectLength) {
        return -1;
      }
      if (position < bufferPosition || position >= bufferPosition + buffer.length) {
        bufferPosition = position;
        buffer = store.readRange(location, position, Math.max(length, MIN_RANGE_BYTE_COUNT));
      }
      int start = (int) (position - bufferPosition);
      int count = Math.min(length, buffer.length - start);
      System.arraycopy(buffer, start, target, offset, count);
      position += count;
      return count;
    }

    @Override
    public void readFully(byte[] target, int offset, int length) throws IOException {
      if (readNBytes(target, offset, length) < length) {
        throw new EOFException(location);
      }
    }
  }
}
