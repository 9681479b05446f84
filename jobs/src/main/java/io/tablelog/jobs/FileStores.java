package io.tablelog.jobs;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Finds the store of a data file, which is outside the table if the file was imported. */
public final class FileStores implements AutoCloseable {
  private static final Pattern ABSOLUTE_PATH = Pattern.compile("(/|s3://[^/]+/)(.+)");

  private final Map<String, String> environment;
  private final Map<String, ObjectStore> storesByRoot = new ConcurrentHashMap<>();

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
  }

  /** Resolves the path of a {@link DataFile} of the table whose root is {@code tableStore}. */
  public StoredFile resolvePath(ObjectStore tableStore, String path) {
    return ABSOLUTE_PATH.matcher(path).matches()
        ? resolveLocation(path)
        : new StoredFile(tableStore, path);
  }

  /** Resolves an absolute path or an {@code s3://} URI. The store retries transient errors. */
  public StoredFile resolveLocation(String location) {
    Matcher matcher = ABSOLUTE_PATH.matcher(location);
    checkArgument(matcher.matches(), "'%s' is not an absolute path or an s3:// URI", location);
    ObjectStore store =
        storesByRoot.computeIfAbsent(
            matcher.group(1),
            root ->
                new HedgingObjectStore(
                    ObjectStores.openStore(root, environment), SystemScheduler.getInstance()));
    return new StoredFile(store, matcher.group(2));
  }

  /** Opens a directory or URI with the same S3 settings. The caller closes it. */
  public ObjectStore openDirectory(String location) {
    return ObjectStores.openStore(location, environment);
  }

  @Override
  public void close() {
    storesByRoot.values().forEach(ObjectStore::close);
  }
}
