package io.tablelog.bench.peers;

import com.google.common.base.Suppliers;
import java.io.IOException;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.iceberg.CatalogProperties;
import org.apache.iceberg.exceptions.NotFoundException;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;
import org.apache.iceberg.io.SeekableInputStream;

/** Reads and writes each metadata file with one request, and enables the manifest cache. */
final class IcebergFileIo implements FileIO {
  private static final long serialVersionUID = 1;

  private final transient BlockingStore store;

  IcebergFileIo(BlockingStore store) {
    this.store = store;
  }

  @Override
  public Map<String, String> properties() {
    return Map.of(
        CatalogProperties.IO_MANIFEST_CACHE_ENABLED, "true",
        CatalogProperties.IO_MANIFEST_CACHE_EXPIRATION_INTERVAL_MS, "0",
        CatalogProperties.IO_MANIFEST_CACHE_MAX_TOTAL_BYTES, Long.toString(1L << 30));
  }

  @Override
  public InputFile newInputFile(String location) {
    return newInputFile(location, -1);
  }

  @Override
  public InputFile newInputFile(String location, long knownLength) {
    Supplier<InputFile> content =
        Suppliers.memoize(
            () ->
                new InMemoryInputFile(
                    location,
                    store
                        .readObject(location)
                        .orElseThrow(() -> new NotFoundException("No object at %s", location))));
    return new InputFile() {
      @Override
      public long getLength() {
        return knownLength >= 0 ? knownLength : content.get().getLength();
      }

      @Override
      public SeekableInputStream newStream() {
        return content.get().newStream();
      }

      @Override
      public String location() {
        return location;
      }

      @Override
      public boolean exists() {
        return store.findObject(location).isPresent();
      }
    };
  }

  @Override
  public OutputFile newOutputFile(String location) {
    return new OutputFile() {
      /** Iceberg's file names are unique, so no request checks for an existing object. */
      @Override
      public PositionOutputStream create() {
        return createOrOverwrite();
      }

      @Override
      public PositionOutputStream createOrOverwrite() {
        return new UploadStream(location);
      }

      @Override
      public String location() {
        return location;
      }

      @Override
      public InputFile toInputFile() {
        return newInputFile(location);
      }
    };
  }

  @Override
  public void deleteFile(String location) {
    store.deleteObject(location);
  }

  private final class UploadStream extends PositionOutputStream {
    private final ObjectBuffer buffer;

    UploadStream(String location) {
      buffer = new ObjectBuffer(store, location);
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
}
