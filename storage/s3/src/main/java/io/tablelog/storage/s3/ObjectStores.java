package io.tablelog.storage.s3;

import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.net.URI;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Opens the store that a location names. */
public final class ObjectStores {
  private static final Pattern S3_LOCATION =
      Pattern.compile("s3a?://([^/]*)/?(.*)", Pattern.DOTALL);

  /** Path libraries turn {@code s3://bucket} into {@code s3:/bucket}, which is a relative path. */
  private static final Pattern URI_PREFIX =
      Pattern.compile("(?i)\\s*([a-z][a-z0-9+.-]+:/|s3[an]?:)");

  private ObjectStores() {}

  /** Opens {@code location} with the S3 settings of this process's environment. */
  public static ObjectStore openStore(String location) {
    return openStore(location, System.getenv());
  }

  /**
   * Opens a store without I/O. The caller closes it.
   *
   * @param location a directory, a {@code file:} URI, or {@code s3://bucket/prefix} with that
   *     scheme or {@code s3a}
   * @param environment the variables for {@link S3Settings#fromEnvironment}, and any {@code
   *     fs.s3a.*} settings
   * @throws IllegalArgumentException if the location or the S3 settings are invalid
   */
  public static ObjectStore openStore(String location, Map<String, String> environment) {
    Matcher s3Location = S3_LOCATION.matcher(location);
    if (s3Location.matches()) {
      String bucket = s3Location.group(1);
      try {
        return new S3ObjectStore(
            S3Settings.fromEnvironment(S3aSettings.translateSettings(environment, bucket)),
            bucket,
            s3Location.group(2));
      } catch (StorageException e) {
        throw new IllegalArgumentException(
            "Invalid location \"" + location + "\": " + e.getMessage(), e);
      }
    }
    if (location.startsWith("file:")) {
      return new LocalObjectStore(Path.of(URI.create(location)));
    }
    if (location.isBlank()
        || location.contains("://")
        || URI_PREFIX.matcher(location).lookingAt()) {
      throw new IllegalArgumentException(
          "Invalid location \"" + location + "\": expected a directory or s3://bucket/prefix");
    }
    return new LocalObjectStore(Path.of(location));
  }

  /**
   * Opens an S3 location that a job also reaches through Hadoop's S3A file system. Unlike in {@link
   * #openStore}, every {@code fs.s3a.*} setting of {@code environment} overrides the variables.
   *
   * @throws IllegalArgumentException if the store could not behave as that file system does
   */
  public static ObjectStore openS3aStore(String location, Map<String, String> environment) {
    Matcher s3Location = S3_LOCATION.matcher(location);
    if (!s3Location.matches()) {
      throw new IllegalArgumentException(
          "Invalid location \"" + location + "\": expected s3a://bucket/prefix");
    }
    return openStore(location, S3aSettings.prioritizeSettings(environment, s3Location.group(1)));
  }

  /** Returns whether {@code location} has the scheme {@code s3} or {@code s3a}. */
  public static boolean isS3Location(String location) {
    return S3_LOCATION.matcher(location).matches();
  }
}
