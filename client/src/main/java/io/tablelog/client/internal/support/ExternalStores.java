package io.tablelog.client.internal.support;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Multimaps;
import io.tablelog.core.cleanup.AdoptedFiles;
import io.tablelog.core.cleanup.UnlistedSourceFiles;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Opens the stores of absolute locations on demand, one for each bucket. Thread-safe. */
public final class ExternalStores implements AdoptedFiles, AutoCloseable {
  private static final Pattern ABSOLUTE_PATH =
      Pattern.compile("(/|s3://[^/]+/)(.+)", Pattern.DOTALL);

  private final Map<String, String> environment;
  private final Map<String, ObjectStore> storesByRoot = new ConcurrentHashMap<>();

  /** Takes the S3 settings from the {@code AWS_*} variables in {@code environment}. */
  public ExternalStores(Map<String, String> environment) {
    this.environment = Map.copyOf(environment);
  }

  /** Returns whether {@code path} is an absolute path or an {@code s3://} URI. */
  public static boolean isAbsolute(String path) {
    return ABSOLUTE_PATH.matcher(path).matches();
  }

  /**
   * Respells an {@code s3a://} or {@code file:} URI as the location that {@link #getStore} opens.
   */
  public static String normalizeLocation(String location) {
    return location.startsWith("file:")
        ? Path.of(URI.create(location)).toString()
        : location.replaceFirst("^s3a://", "s3://");
  }

  public static List<DataFile> normalizePaths(Collection<DataFile> files) {
    return files.stream().map(ExternalStores::normalizePath).toList();
  }

  /** Returns the key of {@code location} in its {@linkplain #getStore store}. */
  public static String getKey(String location) {
    return parseLocation(location).group(2);
  }

  /** Returns the store that holds {@code location}. It retries transient errors. */
  public ObjectStore getStore(String location) {
    return openRoot(parseLocation(location).group(1));
  }

  /** An object's key in a store that can change it. */
  public record WritableFile(ObjectStore store, String key) {}

  /**
   * Resolves {@code location} for a write or a deletion. A local store stages these under its root,
   * so that is the adopted directory which contains the file, or else the file's own directory.
   */
  public WritableFile resolveForWrite(String location) {
    if (!location.startsWith("/")) {
      return new WritableFile(getStore(location), getKey(location));
    }
    Path path = Path.of(location);
    Path parent = requireNonNull(path.getParent());
    Path root =
        Stream.iterate(parent, Objects::nonNull, Path::getParent)
            .filter(
                directory -> Files.exists(directory.resolve(MigrationSources.OWNER_MARKER_NAME)))
            .findFirst()
            .orElse(parent);
    return new WritableFile(openRoot(root.toString()), root.relativize(path).toString());
  }

  private ObjectStore openRoot(String location) {
    return storesByRoot.computeIfAbsent(
        location,
        root ->
            new HedgingObjectStore(
                ObjectStores.openStore(root, environment), SystemScheduler.getInstance()));
  }

  /** Resolves the symbolic links of a local {@code location}, which need not exist. */
  public static String resolveLinks(String location) {
    try {
      return location.startsWith("/") ? new File(location).getCanonicalPath() : location;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot resolve " + location + ": " + e, e);
    }
  }

  @Override
  public UnlistedSourceFiles.Directory getDirectory(String location) {
    String child = location + "/_";
    String key = getKey(child);
    return new UnlistedSourceFiles.Directory(
        getStore(child), key.substring(0, key.length() - 1), ExternalStores::resolveLinks);
  }

  /**
   * Deletes the files at the absolute {@code locations}, and ignores absent ones. Hadoop's checksum
   * of a local file goes with it, because it would keep a partition's directory.
   */
  @Override
  public CompletableFuture<Void> deleteFiles(List<String> locations) {
    List<String> checksums =
        locations.stream()
            .filter(location -> location.startsWith("/"))
            .map(location -> location.replaceFirst("/([^/]+)$", "/.$1.crc"))
            .filter(location -> new File(location).isFile())
            .toList();
    return CompletableFuture.allOf(
        Multimaps.index(
                Iterables.transform(Iterables.concat(checksums, locations), this::resolveForWrite),
                WritableFile::store)
            .asMap()
            .entrySet()
            .stream()
            .map(
                group ->
                    group
                        .getKey()
                        .deleteObjects(group.getValue().stream().map(WritableFile::key).toList()))
            .toArray(CompletableFuture<?>[]::new));
  }

  @Override
  public void close() {
    storesByRoot.values().forEach(ObjectStore::close);
  }

  private static DataFile normalizePath(DataFile file) {
    String path = file.getPhysicalPath();
    String normalized = normalizeLocation(path);
    return normalized.equals(path) ? file : file.toBuilder().setPath(normalized).build();
  }

  private static Matcher parseLocation(String location) {
    Matcher matcher = ABSOLUTE_PATH.matcher(location);
    checkArgument(matcher.matches(), "'%s' is not an absolute path or an s3:// URI", location);
    return matcher;
  }
}
