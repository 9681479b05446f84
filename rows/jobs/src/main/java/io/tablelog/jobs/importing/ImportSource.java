package io.tablelog.jobs.importing;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.format.ParquetTypes;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ListPage;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectKeys;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The Parquet files below a directory.
 *
 * @param directory the absolute path or URI, without a trailing slash
 * @param files with keys relative to {@code directory}
 */
public record ImportSource(String directory, List<ObjectInfo> files) {
  private static final String FIRST_LOG_KEY = LogFile.getKey(1);
  private static final String SUCCESS_MARKER = "_SUCCESS";
  private static final int LISTING_CONCURRENCY = 32;

  /**
   * Lists a directory or an {@code s3://} prefix.
   *
   * @throws IllegalArgumentException if it has no data file, or overlaps a table whose log could
   *     remove or delete its files
   */
  public static ImportSource listDirectory(FileStores stores, String location) {
    try (ObjectStore store = stores.openDirectory(resolveSymbolicLinks(location))) {
      String directory = store.getLocation("").replaceFirst("/$", "");
      checkAncestors(stores, directory);
      List<ObjectInfo> objects = listObjects(store);
      for (ObjectInfo object : objects) {
        String key = "/" + object.key();
        checkArgument(
            !key.endsWith("/" + FIRST_LOG_KEY), "%s contains a Tablelog table", directory);
        TableFormat.checkObject(directory, directory + key);
      }
      List<ObjectInfo> files =
          objects.stream().filter(object -> HivePaths.isDataFile(object.key())).toList();
      checkArgument(!files.isEmpty(), "%s contains no data files", directory);
      checkArgument(
          !TableFormat.hasDeltaFileNames(Lists.transform(files, ObjectInfo::key))
              || hasSuccessMarker(stores, directory, objects),
          "Cannot import %s: its files are named like those of a Delta table, which may hold deleted or uncommitted rows; read the table with its own engine, and insert the rows. If every file is live, create an empty file %s in the directory",
          directory,
          SUCCESS_MARKER);
      return new ImportSource(directory, files);
    }
  }

  private static String resolveSymbolicLinks(String location) {
    if (location.contains("://") && !location.startsWith("file:")) {
      return location;
    }
    Path path = location.startsWith("file:") ? Path.of(URI.create(location)) : Path.of(location);
    checkArgument(Files.isDirectory(path), "%s is not a directory", location);
    try {
      Path directory = path.toRealPath();
      checkEntries(directory);
      return directory.toString();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Refuses the entries that a listing would follow or omit. */
  private static void checkEntries(Path directory) throws IOException {
    try (Stream<Path> entries =
        Files.find(
            directory,
            Integer.MAX_VALUE,
            (path, attributes) -> attributes.isSymbolicLink() || !isDecodable(path))) {
      Path entry =
          entries
              .filter(path -> HivePaths.isDataFile(directory.relativize(path).toString()))
              .findFirst()
              .orElse(null);
      checkArgument(
          entry == null || isDecodable(entry),
          "Cannot import %s: the name %s is not valid in the locale's encoding; give it a UTF-8 name, and use a UTF-8 locale",
          directory,
          entry);
      // The target of a link may belong to a table whose cleanup deletes it, or be listed twice.
      checkArgument(
          entry == null,
          "Cannot import %s: %s is a symbolic link, whose target its owner may delete; replace it with a copy or a hard link",
          directory,
          entry);
    }
  }

  /** Returns whether the text of {@code path}, which becomes its key, denotes the same file. */
  private static boolean isDecodable(Path path) {
    try {
      return Path.of(path.toString()).equals(path);
    } catch (InvalidPathException e) {
      return false;
    }
  }

  private static boolean hasSuccessMarker(
      FileStores stores, String directory, List<ObjectInfo> objects) {
    return objects.stream().anyMatch(object -> ("/" + object.key()).endsWith("/" + SUCCESS_MARKER))
        || listAncestors(directory).stream()
            .map(ancestor -> stores.resolveLocation(ancestor + SUCCESS_MARKER))
            .anyMatch(
                marker ->
                    Transfers.awaitResult(marker.store().headObject(marker.key())).isPresent());
  }

  /** Returns the locations above {@code directory}, each with a trailing slash. */
  private static List<String> listAncestors(String directory) {
    int start = directory.startsWith("/") ? 0 : directory.indexOf("://") + 3;
    return IntStream.range(start, directory.length())
        .filter(index -> directory.charAt(index) == '/')
        .mapToObj(index -> directory.substring(0, index + 1))
        .toList();
  }

  private static void checkAncestors(FileStores stores, String directory) {
    for (String ancestor : listAncestors(directory)) {
      FileStores.StoredFile log = stores.resolveLocation(ancestor + FIRST_LOG_KEY);
      checkArgument(
          Transfers.awaitResult(log.store().headObject(log.key())).isEmpty(),
          "%s is inside the Tablelog table at %s",
          directory,
          ancestor);
      FileStores.StoredFile marker =
          stores.resolveLocation(ancestor + MigrationSources.OWNER_MARKER_NAME);
      checkArgument(
          !hasObject(marker),
          "%s is inside %s, which a Tablelog table has adopted, and whose files its cleanup may delete",
          directory,
          ancestor);
      Transfers.runConcurrently(
              TableFormat.listMetadataPrefixes(),
              LISTING_CONCURRENCY,
              prefix ->
                  log.store().listObjects(stores.resolveLocation(ancestor + prefix).key(), ""))
          .stream()
          .flatMap(page -> page.objects().stream())
          .forEach(
              object -> TableFormat.checkObject(directory, log.store().getLocation(object.key())));
    }
  }

  /** A role may have the right to list {@code file}, but not to read it. */
  private static boolean hasObject(FileStores.StoredFile file) {
    try {
      return Transfers.awaitResult(file.store().headObject(file.key())).isPresent();
    } catch (StorageException failure) {
      if (failure.isRetryable() || file.findLocalPath().isPresent()) {
        throw failure;
      }
      return Transfers.awaitResult(file.store().listObjects(file.key(), "")).objects().stream()
          .anyMatch(object -> object.key().equals(file.key()));
    }
  }

  /** Lists each child directory concurrently when the first page shows that there are more. */
  private static List<ObjectInfo> listObjects(ObjectStore store) {
    List<ObjectInfo> objects = new ArrayList<>();
    ListPage page = Transfers.awaitResult(store.listObjects("", ""));
    objects.addAll(page.objects());
    if (!page.truncated()) {
      return objects;
    }
    // The directories divide the remaining keys into ranges, which also cover top-level files.
    List<String> starts = new ArrayList<>(List.of(objects.get(objects.size() - 1).key()));
    List<String> directories = Transfers.awaitResult(store.listDirectories(""));
    int stride = Math.max(1, directories.size() / LISTING_CONCURRENCY);
    for (int index = 0; index < directories.size(); index += stride) {
      if (ObjectKeys.ORDER.compare(directories.get(index), starts.get(starts.size() - 1)) > 0) {
        starts.add(directories.get(index));
      }
    }
    Transfers.runConcurrently(
            IntStream.range(0, starts.size()).boxed().toList(),
            LISTING_CONCURRENCY,
            index ->
                listRange(
                    store,
                    starts.get(index),
                    index + 1 < starts.size() ? starts.get(index + 1) : null))
        .forEach(objects::addAll);
    return objects;
  }

  private static CompletableFuture<List<ObjectInfo>> listRange(
      ObjectStore store, String afterKey, @Nullable String throughKey) {
    List<ObjectInfo> objects = new ArrayList<>();
    return Listings.visitRange(store, "", afterKey, throughKey, objects::addAll)
        .thenApply(unused -> objects);
  }

  /**
   * Makes a rerun on the same files a duplicate. With other files, or a {@code timeZone} that gives
   * them other partition values, the location is refused.
   */
  String deriveWriterId(FileStores stores, TableDefinition definition, Optional<ZoneId> timeZone) {
    Hasher hasher = Hashing.murmur3_128().newHasher().putString(directory, UTF_8);
    files.forEach(file -> hasher.putString("\n" + file.key(), UTF_8).putLong(file.byteCount()));
    return "import-"
        + hasher.hash()
        + timeZone.map(zone -> deriveTimeZoneSuffix(stores, definition, zone)).orElse("");
  }

  /**
   * Returns a suffix for {@link #deriveWriterId} that identifies the partition values that {@code
   * timeZone} gives the files. It is empty if they equal those of UTC.
   */
  private String deriveTimeZoneSuffix(
      FileStores stores, TableDefinition definition, ZoneId timeZone) {
    StringBuilder values = new StringBuilder();
    // Files are imported only under the first specification, and a rerun may follow a change.
    PartitionSpec spec = definition.getPartitioning().specs().get(0);
    for (Field field : spec.listIdentityColumns(definition.getSchema())) {
      if (field.type() != PrimitiveType.TIMESTAMP) {
        continue;
      }
      Map<ObjectInfo, String> shiftedValues = new LinkedHashMap<>();
      for (ObjectInfo file : files) {
        HivePaths.findShiftedTimestamp(
                file.key(), definition.getImportedNames(field.id()), timeZone)
            .ifPresent(instant -> shiftedValues.put(file, instant.toString()));
      }
      // The zone does not apply to a file that stores the column. The first footer usually decides.
      if (shiftedValues.keySet().stream()
          .map(file -> Transfers.awaitResult(readFooter(stores, file)).getRoot())
          .anyMatch(
              root -> root.findChild(field, definition, /* hasFieldIds= */ false).isEmpty())) {
        shiftedValues.forEach((file, value) -> values.append(file.key()).append(value));
      }
    }
    return values.isEmpty() ? "" : "-" + ImportJournal.hashText(values.toString());
  }

  private CompletableFuture<ParquetFooter> readFooter(FileStores stores, ObjectInfo file) {
    FileStores.StoredFile stored = stores.resolveLocation(directory + "/" + file.key());
    return ParquetFooter.readObject(stored.store(), stored.key(), file.byteCount());
  }

  /** Derives a definition from the newest file's columns and from the directory names. */
  public TableDefinition inferDefinition(FileStores stores) {
    ObjectInfo newest = Collections.max(files, Comparator.comparing(ObjectInfo::lastModified));
    List<Field> fields = new ArrayList<>();
    Transfers.awaitResult(readFooter(stores, newest))
        .getRoot()
        .children()
        .forEach(column -> fields.add(ParquetTypes.convertField(column)));
    boolean hasFieldIds =
        !fields.isEmpty() && streamFields(fields).allMatch(field -> field.id() > 0);
    int lastId = streamFields(fields).mapToInt(Field::id).max().orElse(0);
    Map<String, Set<String>> texts = new LinkedHashMap<>();
    for (ObjectInfo file : files) {
      HivePaths.parsePartitionTexts(file.key())
          .forEach(
              (name, text) -> texts.computeIfAbsent(name, unused -> new HashSet<>()).add(text));
    }
    for (Map.Entry<String, Set<String>> column : texts.entrySet()) {
      if (Field.findByName(fields, column.getKey()).isEmpty()) {
        fields.add(
            new Field(++lastId, column.getKey(), HivePaths.inferType(column.getValue()), true));
      }
    }
    return TableDefinition.createDefinition(
        hasFieldIds ? new Schema(fields) : Schema.createWithNewIds(fields),
        List.copyOf(texts.keySet()));
  }

  private static Stream<Field> streamFields(List<Field> fields) {
    return fields.stream()
        .flatMap(
            field -> Stream.concat(Stream.of(field), streamFields(field.type().getChildren())));
  }
}
