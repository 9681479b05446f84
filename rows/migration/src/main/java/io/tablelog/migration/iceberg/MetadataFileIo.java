package io.tablelog.migration.iceberg;

import static java.util.Objects.requireNonNull;

import io.tablelog.migration.source.SeekableBytes;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.StorageException;
import java.io.ByteArrayOutputStream;
import java.util.Map;
import org.apache.iceberg.exceptions.ForbiddenException;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.util.PropertyUtil;
import org.jspecify.annotations.Nullable;

/**
 * Gives Iceberg's library access through Tablelog's stores. Only a fence writes. Public, because
 * catalogs load it by name.
 */
public final class MetadataFileIo implements FileIO {
  /** Precedes the name of each environment variable in a catalog's properties. */
  static final String ENVIRONMENT_PREFIX = "tablelog.environment.";

  private static final long serialVersionUID = 1;

  private transient @Nullable SourceStorage storage;

  public MetadataFileIo() {}

  MetadataFileIo(SourceStorage storage) {
    this.storage = storage;
  }

  @Override
  public void initialize(Map<String, String> properties) {
    storage =
        new SourceStorage(
            new FileStores(PropertyUtil.propertiesWithPrefix(properties, ENVIRONMENT_PREFIX)));
  }

  @Override
  public InputFile newInputFile(String location) {
    return new MetadataInput(requireNonNull(storage), location);
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return new MetadataOutput(requireNonNull(storage), location);
  }

  @Override
  public void deleteFile(String location) {
    throw new UnsupportedOperationException("A migration may not delete " + location);
  }

  @Override
  public void close() {
    requireNonNull(storage).stores().close();
  }

  private record MetadataInput(SourceStorage storage, String location) implements InputFile {
    @Override
    public long getLength() {
      return storage.findObject(location).orElseThrow(this::createNotFoundException).byteCount();
    }

    @Override
    public boolean exists() {
      return storage.findObject(location).isPresent();
    }

    @Override
    public SeekableInputStream newStream() {
      SeekableBytes content =
          new SeekableBytes(
              storage.findContent(location).orElseThrow(this::createNotFoundException));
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
      };
    }

    /** Catalogs retry every other exception. */
    private NotFoundException createNotFoundException() {
      return new NotFoundException("metadata file %s does not exist", location);
    }
  }

  /** A catalog gives each metadata file a new random name. */
  private record MetadataOutput(SourceStorage storage, String location) implements OutputFile {
    @Override
    public PositionOutputStream create() {
      ByteArrayOutputStream content = new ByteArrayOutputStream();
      return new PositionOutputStream() {
        @Override
        public long getPos() {
          return content.size();
        }

        @Override
        public void write(int value) {
          content.write(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
          content.write(bytes, offset, length);
        }

        @Override
        public void close() {
          try {
            storage.putContent(location, content.toByteArray());
          } catch (IllegalArgumentException | StorageException e) {
            if (e instanceof StorageException failure && failure.isRetryable()) {
              throw e;
            }
            // A REST catalog, which writes the file itself, reports a denied location with this
            // type.
            throw new ForbiddenException(e, "cannot write metadata file: %s", e.getMessage());
          }
        }
      };
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
      return create();
    }

    @Override
    public InputFile toInputFile() {
      return new MetadataInput(storage, location);
    }
  }
}
