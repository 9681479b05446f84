package io.tablelog.server.iceberg;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.responses.LoadTableResponse;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;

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

  private final TableEngine engine;
  private final ReadResponse version;
  private final IcebergLayout layout;
  private final ExportLease lease;
  private final ExportFiles files;
  private final Executor encoders;
  private final List<Manifest> fullManifests = new ArrayList<>();
  private final Queue<CompletableFuture<Manifest>> pendingManifests = new ArrayDeque<>();

  /** {@code version} must include its definition, and the lease must pin it. */
  ExportBuilder(TableEngine engine, ReadResponse version, ExportLease lease, Executor encoders) {
    this.engine = engine;
    this.version = version;
    this.layout =
        new IcebergLayout(TableDefinition.fromProto(version.getDefinition()), engine.getStore());
    this.lease = lease;
    this.files =
        new ExportFiles(
            engine.getStore(), new Upload(lease.getId(), 1), engine.getParts().getScheduler());
    this.encoders = encoders;
  }

  /** Writes one manifest for each page of the sorted index, so each covers a partition range. */
  Export exportAll() {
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
    return finishExport(List.of());
  }

  /**
   * Reuses the manifests of {@code previous}, which has the same lease, that lost no file, unless a
   * full export is necessary or cheaper.
   */
  Export exportChanges(Export previous) {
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

  private Export applyChanges(Export previous, Set<DataFile> added, Set<String> removedLocations) {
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
      return finishExport(FileList.of(added));
    }
    for (List<DataFile> group : Lists.partition(List.copyOf(added), MAX_MANIFEST_FILE_COUNT)) {
      addManifest(() -> Manifest.writeManifest(group, layout, files));
    }
    return finishExport(List.of());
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

  private Export finishExport(List<DataFile> recentFiles) {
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
    TableMetadata metadata =
        SnapshotWriter.writeSnapshot(
            version,
            header.getImportLocationsCount() > 0,
            engine.getStore().getLocation(""),
            layout,
            manifests,
            files);
    String response =
        LoadTableResponseParser.toJson(
            LoadTableResponse.builder().withTableMetadata(metadata).build());
    files.awaitWrites();
    return new Export(
        version, layout, lease, List.copyOf(fullManifests), recentFiles, response.getBytes(UTF_8));
  }
}
