package io.tablelog.storage.s3;

import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;

/** Opens the store that a location names. */
public final class ObjectStores {
  private static final String S3_SCHEME = "s3://";

  private ObjectStores() {}

  /** Opens {@code location} with the S3 settings of this process's environment. */
  public static ObjectStore openStore(String location) {
    return openStore(location, System.getenv());
  }

  /**
   * Opens a store without I/O. The caller closes it.
   *
   * @param location a directory, a {@code file:} URI or {@code s3://bucket/prefix}
   * @param environment the variables for {@link S3Settings#fromEnvironment}
   * @throws IllegalArgumentException if the location or the S3 settings are invalid
   */
  public static ObjectStore openStore(String location, Map<String, String> environment) {
    if (location.startsWith(S3_SCHEME)) {
      String[] bucketAndPrefix = location.substring(S3_SCHEME.length()).split("/", 2);
      String prefix = bucketAndPrefix.length == 2 ? bucketAndPrefix[1] : "";
      try {
        return new S3ObjectStore(
            S3Settings.fromEnvironment(environment), bucketAndPrefix[0], prefix);
      } catch (StorageException e) {
        throw new IllegalArgumentException(
            "Invalid location \"" + location + "\": " + e.getMessage(), e);
      }
    }
    if (location.startsWith("file:")) {
      return new LocalObjectStore(Path.of(URI.create(location)));
    }
    if (location.isBlank() || location.contains("://")) {
      throw new IllegalArgumentException(
          "Invalid location \"" + location + "\": expected a directory or s3://bucket/prefix");
    }
    return new LocalObjectStore(Path.of(location));
  }
}
