package io.tablelog.server.iceberg;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.FileSet;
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

/** Writes one export, from the file index or from an earlier export and the log. Blocks. */
final class ExportBuilder {
  /** Every export rewrites the growing manifest, so it is closed at this size. */
  private static final int MAX_RECENT_FILE_COUNT = 2_000;

  private static final int MAX_MANIFEST_FILE_COUNT = 16_000;
  private static final int MAX_PENDING_MANIFEST_COUNT = 16;

  private final TableEngine engine;
  private final ReadResponse version;
  private final IcebergLayout layout;
  private final long leaseId;
  private final ExportFiles files;
  private final Executor encoders;
  private final List<Manifest> fullManifests = new ArrayList<>();
  private final Queue<CompletableFuture<Manifest>> pendingManifests = new ArrayDeque<>();

  /** {@code version} must include its definition, and the lease must pin it. */
  ExportBuilder(TableEngine engine, ReadResponse version, long leaseId, Executor encoders) {
    this.engine = engine;
    this.version = version;
    this.layout =
        new IcebergLayout(TableDefinition.fromProto(version.getDefinition()), engine.getStore());
    this.leaseId = leaseId;
    this.files =
        new ExportFiles(
            engine.getStore(), new Upload(leaseId, 1), engine.getParts().getScheduler());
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
      ReadResponse page = engine.read(request.setResumeToken(token).build()).join();
      addManifest(() -> Manifest.write(FileList.fromBytes(page.getFiles()), layout, files));
      token = page.getResumeToken();
    } while (!token.isEmpty());
    return finish(List.of());
  }

  /** Reuses the manifests of {@code previous}, which has the same lease, that lost no file. */
  Export exportChanges(Export previous) {
    Set<DataFile> added = new TreeSet<>(previous.recentFiles());
    Set<String> removedLocations = new HashSet<>();
    collectChanges(previous.version().getVersion(), added, removedLocations);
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
      return finish(FileList.of(added));
    }
    for (List<DataFile> group : Lists.partition(List.copyOf(added), MAX_MANIFEST_FILE_COUNT)) {
      addManifest(() -> Manifest.write(group, layout, files));
    }
    return finish(List.of());
  }

  private void collectChanges(
      long afterVersion, Set<DataFile> added, Set<String> removedLocations) {
    ChangesRequest.Builder request =
        ChangesRequest.newBuilder()
            .setAfterVersion(afterVersion)
            .setThroughVersion(version.getVersion());
    while (request.getAfterVersion() < request.getThroughVersion()) {
      ChangesResponse page = engine.readChanges(request.build()).join();
      for (TimestampedEntry entry : page.getEntriesList()) {
        for (DataFile removed : loadFiles(entry.getEntry().getData().getRemoved())) {
          if (!added.remove(removed)) {
            removedLocations.add(layout.getLocation(removed));
          }
        }
        Iterables.addAll(added, loadFiles(entry.getEntry().getData().getAdded()));
      }
      request.setAfterVersion(page.getThroughVersion());
    }
  }

  private Iterable<DataFile> loadFiles(FileSet set) {
    return Iterables.concat(FileSets.load(set, engine.getParts(), part -> true).join());
  }

  private void addManifest(Supplier<Manifest> writer) {
    if (pendingManifests.size() == MAX_PENDING_MANIFEST_COUNT) {
      fullManifests.add(pendingManifests.remove().join());
    }
    pendingManifests.add(CompletableFuture.supplyAsync(writer, encoders));
  }

  private Export finish(List<DataFile> recentFiles) {
    pendingManifests.forEach(manifest -> fullManifests.add(manifest.join()));
    fullManifests.removeIf(manifest -> manifest.getFileCount() == 0);
    List<Manifest> manifests = new ArrayList<>(fullManifests);
    if (!recentFiles.isEmpty()) {
      manifests.add(Manifest.write(recentFiles, layout, files));
    }
    long fileCount = manifests.stream().mapToLong(Manifest::getFileCount).sum();
    checkState(
        fileCount == version.getFileCount(),
        "The export of version=%s has %s files, expected %s",
        version.getVersion(),
        fileCount,
        version.getFileCount());
    Export export =
        new Export(
            version,
            layout,
            leaseId,
            List.copyOf(fullManifests),
            recentFiles,
            SnapshotWriter.write(
                version, engine.getStore().getLocation(""), layout, manifests, files));
    files.awaitWrites();
    return export;
  }
}
