package io.tablelog.migration.delta;

import io.delta.kernel.defaults.engine.fileio.FileIO;
import io.delta.kernel.defaults.engine.fileio.InputFile;
import io.delta.kernel.defaults.engine.fileio.OutputFile;
import io.delta.kernel.defaults.engine.fileio.SeekableInputStream;
import io.delta.kernel.internal.util.Utils;
import io.delta.kernel.utils.CloseableIterator;
import io.delta.kernel.utils.FileStatus;
import io.tablelog.migration.source.SeekableBytes;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.storage.ObjectInfo;
import java.io.DataInputStream;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.util.Optional;

/** Gives Delta Kernel read access to a log through Tablelog's stores. */
record LogFileIo(SourceStorage storage) implements FileIO {
  @Override
  public CloseableIterator<FileStatus> listFrom(String path) {
    String directory = path.substring(0, path.lastIndexOf('/'));
    String firstName = path.substring(directory.length() + 1);
    return Utils.toCloseableIterator(
        storage.listDirectory(directory, firstName.substring(0, firstName.length() - 1)).stream()
            .filter(object -> object.key().compareTo(firstName) >= 0)
            .map(object -> createStatus(directory + "/" + object.key(), object))
            .iterator());
  }

  @Override
  public FileStatus getFileStatus(String path) throws IOException {
    return createStatus(
        path, storage.findObject(path).orElseThrow(() -> new FileNotFoundException(path)));
  }

  @Override
  public String resolvePath(String path) {
    return path;
  }

  @Override
  public InputFile newInputFile(String path, long byteCount) {
    return new LogInput(this, path);
  }

  @Override
  public Optional<String> getConf(String key) {
    return Optional.empty();
  }

  @Override
  public boolean mkdirs(String path) {
    throw createReadOnlyException(path);
  }

  @Override
  public OutputFile newOutputFile(String path) {
    throw createReadOnlyException(path);
  }

  @Override
  public boolean delete(String path) {
    throw createReadOnlyException(path);
  }

  @Override
  public void copyFileAtomically(String sourcePath, String targetPath, boolean overwrites) {
    throw createReadOnlyException(targetPath);
  }

  static UnsupportedOperationException createReadOnlyException(String path) {
    return new UnsupportedOperationException("Delta Kernel may not change " + path);
  }

  private static FileStatus createStatus(String path, ObjectInfo object) {
    return FileStatus.of(path, object.byteCount(), object.lastModified().toEpochMilli());
  }

  private record LogInput(LogFileIo io, String path) implements InputFile {
    @Override
    public long length() throws IOException {
      return io.getFileStatus(path).getSize();
    }

    @Override
    public SeekableInputStream newStream() throws IOException {
      SeekableBytes content =
          new SeekableBytes(
              io.storage.findContent(path).orElseThrow(() -> new FileNotFoundException(path)));
      return new SeekableInputStream() {
        @Override
        public long getPos() {
          return content.getPosition();
        }

        @Override
        public void seek(long position) {
          content.setPosition(position);
        }

        @Override
        public int read() {
          return content.read();
        }

        @Override
        public int read(byte[] target, int offset, int length) {
          return content.read(target, offset, length);
        }

        @Override
        public void readFully(byte[] target, int offset, int length) throws IOException {
          new DataInputStream(content).readFully(target, offset, length);
        }
      };
    }
  }
}
