package io.tablelog.core.cleanup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileOwnership;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.Retention;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FileIndex;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Finds the objects under a table's adopted roots that no retained or future version lists. They
 * may hold deleted rows, or belong to someone else, so only the operator can delete them.
 */
public final class UnlistedSourceFiles {
  /** The content of Hadoop's checksum of a local file holds no values. */
  private static final Pattern CHECKSUM_KEY = Pattern.compile("(.*/)?\\.[^/]*\\.crc");

  /**
   * The objects whose keys in {@code store} start with {@code prefix}.
   *
   * @param resolveLinks gives all locations of one file the same spelling
   */
  public record Directory(ObjectStore store, String prefix, UnaryOperator<String> resolveLinks) {
    /** The result is empty if {@code key}, which is relative to the prefix, is absent. */
    CompletableFuture<String> readText(String key) {
      return store
          .getObject(prefix + key)
          .thenApply(object -> object.map(stored -> new String(stored.bytes(), UTF_8)).orElse(""));
    }
  }

  private final TableEngine engine;
  private final TableState head;
  private final UnaryOperator<String> resolveLinks;

  /** A collision can only hide an unlisted object, and never names a listed one. */
  private final ImmutableLongArray.Builder listedHashes = ImmutableLongArray.builder();

  private final Set<String> listedDirectories = new HashSet<>();

  private UnlistedSourceFiles(
      TableEngine engine, TableState head, UnaryOperator<String> resolveLinks) {
    this.resolveLinks = resolveLinks;
    this.engine = engine;
    this.head = head;
  }

  /**
   * Passes each such object's location to {@code visitor}, one at a time. It omits a source's fence
   * and owner marker, a warehouse under the root, and a directory that another table has adopted.
   *
   * @param resolveLinks gives all locations of one file the same spelling
   * @param findImporters yields the other tables that may list files under a root. No file can be
   *     imported from a root that has its marker.
   * @param commitVisitor gets the Delta commit files instead, which must be emptied and not
   *     deleted, if the root still has the fence and this table's marker
   */
  public static CompletableFuture<Void> visitFiles(
      TableEngine engine,
      String warehouseLocation,
      Function<String, Directory> openRoot,
      Function<String, CompletableFuture<List<TableEngine>>> findImporters,
      UnaryOperator<String> resolveLinks,
      Consumer<String> visitor,
      Consumer<String> commitVisitor) {
    return engine
        .confirmHead()
        .thenCompose(
            head -> {
              List<MigrationSource> sources = listLatestSources(head.getHeader());
              UnlistedSourceFiles search = new UnlistedSourceFiles(engine, head, resolveLinks);
              return sources.isEmpty()
                  ? completedFuture(null)
                  : search
                      .readListedHashes()
                      .thenCompose(
                          hashes ->
                              CleanupContext.runInOrder(
                                  sources,
                                  source ->
                                      search.searchRoot(
                                          source,
                                          openRoot.apply(source.getRoot()),
                                          warehouseLocation,
                                          hashes,
                                          findImporters,
                                          visitor,
                                          commitVisitor)));
            });
  }

  private CompletableFuture<Void> searchRoot(
      MigrationSource source,
      Directory root,
      String warehouseLocation,
      long[] ownHashes,
      Function<String, CompletableFuture<List<TableEngine>>> findImporters,
      Consumer<String> visitor,
      Consumer<String> commitVisitor) {
    return RootOwnership.readMarker(engine, head.getHeader(), source, root)
        .thenCompose(
            ownership -> {
              if (ownership == RootOwnership.OTHER_TABLE) {
                return completedFuture(null);
              }
              CompletableFuture<long[]> hashes =
                  ownership == RootOwnership.NO_MARKER
                      ? findImporters
                          .apply(source.getRoot())
                          .thenCompose(importers -> addListedHashes(ownHashes, importers))
                      : completedFuture(ownHashes);
              Consumer<String> fileVisitor = selectVisitor(ownership, source, visitor);
              return hashes.thenCompose(
                  listed ->
                      visitUnlisted(
                          source, root, warehouseLocation, listed, fileVisitor, commitVisitor));
            });
  }

  private CompletableFuture<Void> visitUnlisted(
      MigrationSource source,
      Directory root,
      String warehouseLocation,
      long[] hashes,
      Consumer<String> visitor,
      Consumer<String> commitVisitor) {
    return DeltaLogOwnership.hasFencedLog(engine, head.getHeader(), source, root)
        .thenCompose(
            hasFencedLog -> {
              Consumer<String> dispatcher =
                  location ->
                      (hasFencedLog && MigrationSources.isCommitFile(source, location)
                              ? commitVisitor
                              : visitor)
                          .accept(location);
              return listNestedRoots(root)
                  .thenCompose(
                      nestedRoots ->
                          visitRoot(
                              source, root, nestedRoots, warehouseLocation, hashes, dispatcher));
            });
  }

  /** Yields the sorted union of {@code ownHashes} and those of the files of {@code importers}. */
  private CompletableFuture<long[]> addListedHashes(long[] ownHashes, List<TableEngine> importers) {
    ImmutableLongArray.Builder union = ImmutableLongArray.builder().addAll(ownHashes);
    return CleanupContext.runInOrder(
            importers.stream().filter(other -> !other.getName().equals(engine.getName())).toList(),
            other ->
                other
                    .confirmHead()
                    .thenCompose(
                        state ->
                            new UnlistedSourceFiles(other, state, resolveLinks).readListedHashes())
                    .thenAccept(union::addAll))
        .thenApply(unused -> union.build().stream().sorted().toArray());
  }

  /** The original of a copied table may list the objects that the copy does not. */
  private Consumer<String> selectVisitor(
      RootOwnership ownership, MigrationSource source, Consumer<String> visitor) {
    return location -> {
      if (ownership == RootOwnership.OTHER_LOCATION) {
        throw new IllegalStateException(RootOwnership.describeOtherLocation(engine, source));
      }
      visitor.accept(location);
    };
  }

  /**
   * Returns the key prefixes of the subdirectories that have an owner marker. That takes a listing
   * of its own, because a directory's files can precede its marker.
   */
  private static CompletableFuture<List<String>> listNestedRoots(Directory root) {
    List<String> prefixes = new ArrayList<>();
    String markerKey = root.prefix() + MigrationSources.OWNER_MARKER_NAME;
    return Listings.visitRange(
            root.store(),
            root.prefix(),
            "",
            null,
            objects ->
                objects.stream()
                    .map(ObjectInfo::key)
                    .filter(
                        key ->
                            key.endsWith("/" + MigrationSources.OWNER_MARKER_NAME)
                                && !key.equals(markerKey))
                    .forEach(key -> prefixes.add(getDirectory(key) + "/")))
        .thenApply(unused -> prefixes);
  }

  /** Returns the last adopted source of each root. */
  private static List<MigrationSource> listLatestSources(TableHeader header) {
    Map<String, MigrationSource> sourcesByRoot = new LinkedHashMap<>();
    header.getSourcesList().stream()
        .filter(FileOwnership::ownsRoot)
        .forEach(source -> sourcesByRoot.put(source.getRoot(), source));
    return List.copyOf(sourcesByRoot.values());
  }

  private CompletableFuture<Void> visitRoot(
      MigrationSource source,
      Directory directory,
      List<String> nestedRoots,
      String warehouseLocation,
      long[] listedHashes,
      Consumer<String> visitor) {
    String rootPrefix = source.getRoot() + "/";
    Set<String> guardLocations = MigrationSources.listGuardLocations(source);
    boolean containsWarehouse = warehouseLocation.startsWith(rootPrefix);
    return Listings.visitRange(
        directory.store(),
        directory.prefix(),
        "",
        null,
        objects -> {
          for (ObjectInfo object : objects) {
            String location = rootPrefix + object.key().substring(directory.prefix().length());
            boolean hasContent =
                object.byteCount() > 0 && !CHECKSUM_KEY.matcher(object.key()).matches();
            if ((hasContent || namesUnlistedPartition(location, rootPrefix, listedHashes))
                && nestedRoots.stream().noneMatch(object.key()::startsWith)
                && !guardLocations.contains(location)
                && !MigrationSources.isFenceMetadata(source, location)
                && !(containsWarehouse && location.startsWith(warehouseLocation))
                && Arrays.binarySearch(listedHashes, hashPath(location)) < 0) {
              visitor.accept(location);
            }
          }
        });
  }

  /**
   * The name of a directory such as {@code customer=ann} is a value, even above an empty object.
   */
  private boolean namesUnlistedPartition(String location, String rootPrefix, long[] listedHashes) {
    String directory = getDirectory(location.replace("_$folder$", "/"));
    return directory.indexOf('=', rootPrefix.length()) >= 0
        && Arrays.binarySearch(listedHashes, hashPath(directory)) < 0;
  }

  private static String getDirectory(String location) {
    return location.substring(0, Math.max(0, location.lastIndexOf('/')));
  }

  /** A retained version lists a file if the head does, or if a retained entry has removed it. */
  private CompletableFuture<long[]> readListedHashes() {
    Retention retention = head.getHeader().getRetention();
    return addFiles(head.files())
        .thenCompose(unused -> addDroppedFiles(head.getHeader()))
        .thenCompose(
            unused ->
                new GarbageChain(engine.getLog())
                    .visitObjects(
                        retention.getSequence(),
                        head.getSequence(),
                        file ->
                            CleanupContext.runInOrder(
                                file.getEntries().stream()
                                    .filter(entry -> entry.getVersion() > retention.getVersion())
                                    .toList(),
                                this::addRemovedFiles)))
        .thenCompose(unused -> engine.confirmHead())
        .thenApply(
            current -> {
              // A file that was added again may have left the log through a redaction meanwhile.
              if (current.position().restoreBoundVersion() != head.position().restoreBoundVersion()
                  || current.getHeader().getIncarnation() != head.getHeader().getIncarnation()
                  || !current
                      .getHeader()
                      .getSourcesList()
                      .equals(head.getHeader().getSourcesList())) {
                throw new IllegalStateException(
                    "Table %s was restored, created or migrated during the search; repeat the search"
                        .formatted(engine.getName()));
              }
              long[] hashes = listedHashes.build().toArray();
              Arrays.sort(hashes);
              return hashes;
            });
  }

  private CompletableFuture<Void> addDroppedFiles(TableHeader header) {
    return new DroppedIncarnations(engine)
        .findLastHeader(header)
        .thenCompose(
            last ->
                last.isEmpty()
                    ? completedFuture(null)
                    : engine
                        .runAtVersion(last.get().getVersion(), version -> addFiles(version.files()))
                        .thenCompose(unused -> addDroppedFiles(last.get())));
  }

  private CompletableFuture<Void> addFiles(FileIndex files) {
    return files.visitFiles(StatisticsSelection.NONE, this::addFile);
  }

  private CompletableFuture<Void> addRemovedFiles(Entry entry) {
    return FileSets.loadFiles(entry.getData().getRemoved(), engine.getParts(), part -> true)
        .thenAccept(lists -> Iterables.concat(lists).forEach(this::addFile));
  }

  private synchronized void addFile(DataFile file) {
    if (file.findUpload() == null) {
      listedHashes.add(hashPath(file.getPhysicalPath()));
      String directory = getDirectory(file.getPhysicalPath());
      while (directory.contains("=") && listedDirectories.add(directory)) {
        listedHashes.add(hashPath(directory));
        directory = getDirectory(directory);
      }
    }
  }

  private long hashPath(String path) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(resolveLinks.apply(path)).asLong();
  }
}
