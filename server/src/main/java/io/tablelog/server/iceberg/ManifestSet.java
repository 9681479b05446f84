package io.tablelog.server.iceberg;

import com.google.common.collect.Lists;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The data manifests of an export, or its delete manifests. Immutable.
 *
 * @param manifests ends with the manifest of {@code recentFiles}, if there are any
 * @param recentFiles the files of the one manifest that is still growing
 */
record ManifestSet(List<Manifest> manifests, List<DataFile> recentFiles) {
  static final ManifestSet EMPTY = new ManifestSet(List.of(), List.of());

  long getFileCount() {
    return manifests.stream().mapToLong(Manifest::getFileCount).sum();
  }

  /** Derives a set from an earlier one, and reuses the manifests that lose no file. Blocks. */
  static final class Builder {
    /** Every change rewrites the growing manifest, so it is closed at this size. */
    private static final int MAX_RECENT_FILE_COUNT = 2_000;

    private static final int MAX_MANIFEST_FILE_COUNT = 16_000;
    private static final int MAX_PENDING_MANIFEST_COUNT = 16;

    private final ManifestSet previous;
    private final Function<List<DataFile>, Manifest> writeManifest;
    private final IcebergLayout layout;
    private final ExportFiles files;
    private final Executor encoders;
    private final Map<String, DataFile> recentFilesByPath = new HashMap<>();
    private final Set<String> removedLocations = new HashSet<>();
    private final List<Manifest> manifests = new ArrayList<>();
    private final Queue<CompletableFuture<Manifest>> pendingManifests = new ArrayDeque<>();
    private boolean hasChanges;

    Builder(
        ManifestSet previous,
        Function<List<DataFile>, Manifest> writeManifest,
        IcebergLayout layout,
        ExportFiles files,
        Executor encoders) {
      this.previous = previous;
      this.writeManifest = writeManifest;
      this.layout = layout;
      this.files = files;
      this.encoders = encoders;
      previous.recentFiles.forEach(file -> recentFilesByPath.put(file.getPhysicalPath(), file));
    }

    /** Adds {@code sortedFiles} as one manifest. */
    void addManifest(List<DataFile> sortedFiles) {
      if (!sortedFiles.isEmpty()) {
        hasChanges = true;
        startManifest(() -> writeManifest.apply(sortedFiles));
      }
    }

    void addFile(DataFile file) {
      hasChanges = true;
      recentFilesByPath.put(file.getPhysicalPath(), file);
    }

    void removeFile(DataFile file) {
      hasChanges = true;
      if (recentFilesByPath.remove(file.getPhysicalPath()) == null) {
        removedLocations.add(layout.getLocation(file));
      }
    }

    /** Returns the number of added and removed files that this builder holds in memory. */
    int countChangedFiles() {
      return recentFilesByPath.size() + removedLocations.size();
    }

    ManifestSet build() {
      if (!hasChanges) {
        return previous;
      }
      reuseClosedManifests();
      List<DataFile> recentFiles = recentFilesByPath.values().stream().sorted().toList();
      Lists.partition(recentFiles, MAX_MANIFEST_FILE_COUNT).forEach(this::addManifest);
      pendingManifests.forEach(manifest -> manifests.add(manifest.join()));
      manifests.removeIf(manifest -> manifest.getFileCount() == 0);
      // The copy keeps the decoded pages, which the files are views of, from staying in memory.
      return new ManifestSet(
          List.copyOf(manifests),
          recentFiles.size() < MAX_RECENT_FILE_COUNT ? FileList.of(recentFiles) : List.of());
    }

    private void reuseClosedManifests() {
      long[] removedHashes = Manifest.hashLocations(removedLocations);
      int closedCount = previous.manifests.size() - (previous.recentFiles.isEmpty() ? 0 : 1);
      for (Manifest manifest : previous.manifests.subList(0, closedCount)) {
        if (manifest.mayContainAny(removedHashes)) {
          startManifest(() -> manifest.removeFiles(removedLocations, layout, files));
        } else {
          manifests.add(manifest);
        }
      }
    }

    private void startManifest(Supplier<Manifest> writer) {
      if (pendingManifests.size() == MAX_PENDING_MANIFEST_COUNT) {
        manifests.add(pendingManifests.remove().join());
      }
      pendingManifests.add(CompletableFuture.supplyAsync(writer, encoders));
    }
  }
}
