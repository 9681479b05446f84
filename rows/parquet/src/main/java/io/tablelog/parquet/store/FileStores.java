package io.tablelog.parquet.store;

import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;

/** Finds the store of a data file, which is outside the table if the file was imported. */
public final class FileStores implements AutoCloseable {
  private final Map<String, String> environment;
  private final ExternalStores stores;

  /** An object's store and key. */
  public record StoredFile(ObjectStore store, String key) {
    /** Returns the path at which the file can be read directly, if its store is a directory. */
    public Optional<Path> findLocalPath() {
      String location = store.getLocation(key);
      return location.startsWith("/") ? Optional.of(Path.of(location)) : Optional.empty();
    }
  }

  /** Creates stores on demand, with the S3 settings of the {@code AWS_*} variables given. */
  public FileStores(Map<String, String> environment) {
    this.environment = Map.copyOf(environment);
    this.stores = new ExternalStores(environment);
  }

  public Map<String, String> getEnvironment() {
    return environment;
  }

  /** Resolves the path of a {@link DataFile} of the table whose root is {@code tableStore}. */
  public StoredFile resolvePath(ObjectStore tableStore, String path) {
    return ExternalStores.isAbsolute(path)
        ? resolveLocation(path)
        : new StoredFile(tableStore, path);
  }

  /** Resolves an absolute path or an {@code s3://} URI. The store retries transient errors. */
  public StoredFile resolveLocation(String location) {
    return new StoredFile(stores.getStore(location), ExternalStores.getKey(location));
  }

  /** Like {@link #resolveLocation}, for a store that can change the object. */
  public StoredFile resolveForWrite(String location) {
    ExternalStores.WritableFile file = stores.resolveForWrite(location);
    return new StoredFile(file.store(), file.key());
  }

  /** Opens a directory or URI with the same S3 settings. The caller closes it. */
  public ObjectStore openDirectory(String location) {
    return ObjectStores.openStore(location, environment);
  }

  @Override
  public void close() {
    stores.close();
  }
}
