package io.tablelog.server.iceberg;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.schema.TableDefinition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** Writes one export, from the file index or from an earlier export and the log. Blocks. */
final class ExportBuilder {
  /** Every export rewrites the growing manifest, so it is closed at this size. */
  private static final int MAX_RECENT_FILE_COUNT = 2_000;

  private static final int MAX_MANIFEST_FILE_COUNT = 16_000;
  private static final int MAX_PENDING_MANIFEST_COUNT = 16;

  /** An incremental export holds the changed files in memory, and a full export does not. */
  private static final int MAX_CHANGED_FILE_COUNT = 500_000;

  /** Replaying a commit, which may need a GET, costs about as much as exporting this many files. */
  private static final int FILE_COUNT_PER_REPLAYED_COMMIT = 200;

  private static final int ALWAYS_REPLAYED_COMMIT_COUNT = 2_000;

  /** A write fails on this scheme before it uploads rows that no cleanup would delete. */
  private static final String UNWRITABLE_LOCATION = "read-only-catalog://tablelog/data";

  private final TableEngine engine;
  private final ReadResponse version;
  private final IcebergLayout layout;
  private final boolean standalone;
  private final ExportFiles files;
  private final Executor encoders;
  private final List<Manifest> fullManifests = new ArrayList<>();
  private final Queue<CompletableFuture<Manifest>> pendingManifests = new ArrayDeque<>();

  private ExportBuilder(
      TableEngine engine,
      ReadResponse version,
      UnaryOperator<String> createKey,
      boolean standalone,
      Executor encoders) {
    this.engine = engine;
    this.version = version;
    this.layout =
        new IcebergLayout(TableDefinition.fromProto(version.getDefinition()), engine.getStore());
    this.standalone = standalone;
    this.files = new ExportFiles(engine.getStore(), createKey, engine.getParts().getScheduler());
    this.encoders = encoders;
  }

  /**
   * Exports {@code version}, which must include its definition and which {@code lease} must pin.
   * The objects form an upload that no commit consumes, so cleanup deletes them with the lease.
   *
   * @param previous an earlier export under the same lease, or null for a full export
   */
  static Export exportVersion(
      TableEngine engine,
      ReadResponse version,
      ExportLease lease,
      @Nullable Export previous,
      Executor encoders) {
    ExportBuilder builder =
        new ExportBuilder(
            engine, version, new Upload(lease.getId(), 1)::createMetadataKey, false, encoders);
    List<DataFile> recentFiles =
        previous == null ? builder.exportAll() : builder.exportChanges(previous);
    byte[] response = builder.finishExport(recentFiles);
    return new Export(
        version, builder.layout, lease, List.copyOf(builder.fullManifests), recentFiles, response);
  }

  /** Writes a {@link StandaloneExport} of {@code version}, and returns its load response. */
  static byte[] exportStandalone(TableEngine engine, ReadResponse version, Executor encoders) {
    ExportBuilder builder =
        new ExportBuilder(
            engine, version, name -> StandaloneExport.PREFIX + "metadata/" + name, true, encoders);
    return builder.finishExport(builder.exportAll());
  }

  /**
   * Writes one manifest for each page of the sorted index, so each covers a partition range.
   * Returns the files of the growing manifest, as {@link #exportChanges} does.
   */
  private List<DataFile> exportAll() {
    ReadRequest.Builder request =
        ReadRequest.newBuilder()
            .setVersion(version.getVersion())
            .setPredicate(BoundPredicate.ALWAYS_TRUE.toProto());
    ByteString token = ByteString.EMPTY;
    do {
      ReadResponse page = engine.readSnapshot(request.setResumeToken(token).build()).join();
      addManifest(() -> Manifest.writeManifest(FileList.fromBytes(page.getFiles()), layout, files));
      token = page.getResumeToken();
    } while (!token.isEmpty());
    return List.of();
  }

  /**
   * Reuses the manifests of {@code previous}, which has the same lease, that lost no file, unless a
   * full export is necessary or cheaper.
   */
  private List<DataFile> exportChanges(Export previous) {
    long commitCount = version.getVersion() - previous.version().getVersion();
    if (!layout.canReuseManifestsOf(previous.layout())
        || commitCount
            > ALWAYS_REPLAYED_COMMIT_COUNT
                + version.getFileCount() / FILE_COUNT_PER_REPLAYED_COMMIT) {
      return exportAll();
    }
    Set<DataFile> added = new TreeSet<>(previous.recentFiles());
    Set<String> removedLocations = new HashSet<>();
    return collectChanges(previous.version().getVersion(), added, removedLocations)
        ? applyChanges(previous, added, removedLocations)
        : exportAll();
  }

  private List<DataFile> applyChanges(
      Export previous, Set<DataFile> added, Set<String> removedLocations) {
    long[] removedHashes = Manifest.hashLocations(removedLocations);
    for (Manifest manifest : previous.fullManifests()) {
      if (manifest.mayContainAny(removedHashes)) {
        addManifest(() -> manifest.removeFiles(removedLocations, layout, files));
      } else {
        fullManifests.add(manifest);
      }
    }
    if (added.size() < MAX_RECENT_FILE_COUNT) {
      // The copy keeps the decoded pages, which the files are views of, from staying in memory.
      return FileList.of(added);
    }
    for (List<DataFile> group : Lists.partition(List.copyOf(added), MAX_MANIFEST_FILE_COUNT)) {
      addManifest(() -> Manifest.writeManifest(group, layout, files));
    }
    return List.of();
  }

  /** Returns false if too many files changed. */
  private boolean collectChanges(
      long afterVersion, Set<DataFile> added, Set<String> removedLocations) {
    ChangesRequest.Builder request =
        ChangesRequest.newBuilder()
            .setAfterVersion(afterVersion)
            .setThroughVersion(version.getVersion());
    while (request.getAfterVersion() < request.getThroughVersion()) {
      ChangesResponse page = engine.readChanges(request.build()).join();
      for (TimestampedEntry entry : page.getEntriesList()) {
        DataChange change = entry.getEntry().getData();
        long changedCount = change.getAdded().getFileCount() + change.getRemoved().getFileCount();
        if (changedCount + added.size() + removedLocations.size() > MAX_CHANGED_FILE_COUNT) {
          return false;
        }
        for (DataFile removed : loadFiles(change.getRemoved())) {
          if (!added.remove(removed)) {
            removedLocations.add(layout.getLocation(removed));
          }
        }
        Iterables.addAll(added, loadFiles(change.getAdded()));
      }
      request.setAfterVersion(page.getThroughVersion());
    }
    return true;
  }

  private Iterable<DataFile> loadFiles(FileSet set) {
    return Iterables.concat(FileSets.loadFiles(set, engine.getParts(), part -> true).join());
  }

  private void addManifest(Supplier<Manifest> writer) {
    if (pendingManifests.size() == MAX_PENDING_MANIFEST_COUNT) {
      fullManifests.add(pendingManifests.remove().join());
    }
    pendingManifests.add(CompletableFuture.supplyAsync(writer, encoders));
  }

  private byte[] finishExport(List<DataFile> recentFiles) {
    pendingManifests.forEach(manifest -> fullManifests.add(manifest.join()));
    fullManifests.removeIf(manifest -> manifest.getFileCount() == 0);
    List<Manifest> manifests = new ArrayList<>(fullManifests);
    if (!recentFiles.isEmpty()) {
      manifests.add(Manifest.writeManifest(recentFiles, layout, files));
    }
    long fileCount = manifests.stream().mapToLong(Manifest::getFileCount).sum();
    checkState(
        fileCount == version.getFileCount(),
        "The export of version=%s has %s files, expected %s",
        version.getVersion(),
        fileCount,
        version.getFileCount());
    TableHeader header =
        engine.runAtVersion(version.getVersion(), state -> completedFuture(state.header())).join();
    boolean hasImports = header.getImportLocationsCount() > 0;
    Map<String, String> properties = layout.createProperties(hasImports);
    if (!standalone) {
      properties.put(TableProperties.WRITE_DATA_LOCATION, UNWRITABLE_LOCATION);
    }
    String location = engine.getStore().getLocation(standalone ? StandaloneExport.PREFIX : "");
    TableMetadata metadata =
        SnapshotWriter.writeSnapshot(version, properties, location, layout, manifests, files);
    files.awaitWrites();
    Set<Integer> zeroDefaultIds = new HashSet<>(layout.getDefinition().getPartitionFieldIds());
    manifests.forEach(manifest -> zeroDefaultIds.removeAll(manifest.importedNullIds()));
    return LoadResponses.encodeResponse(metadata, hasImports ? zeroDefaultIds : Set.of());
  }
}
