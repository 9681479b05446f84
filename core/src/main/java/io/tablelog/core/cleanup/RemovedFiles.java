package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.log.LogFile;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Collects the files that entries removed, and deletes those that no restore added again. */
final class RemovedFiles {
  private record Removal(long version, long byteCount) {}

  private record RemovedSet(long version, FileSet files) {}

  private final CleanupContext context;
  private final Predicate<String> isEligible;
  private final Map<String, Removal> removalsByPath = new LinkedHashMap<>();
  private final List<RemovedSet> unloadedSets = new ArrayList<>();
  private final SortedSet<Long> restoreSequences;
  private long fileCount;

  /** The caller adds every chain object from its first up to the snapshot's cleanup progress. */
  RemovedFiles(CleanupContext context, CleanupSnapshot snapshot, Predicate<String> isEligible) {
    this.context = context;
    this.isEligible = isEligible;
    this.restoreSequences = new TreeSet<>(snapshot.state().getHeader().getRestoreSequencesList());
  }

  /** Returns the number of added removals, eligible or not. */
  long getFileCount() {
    return fileCount;
  }

  /** Adds the removals of {@code file}'s entries in (afterVersion, throughVersion], without I/O. */
  void addRemovals(LogFile file, long afterVersion, long throughVersion) {
    if (!listRestores(file).isEmpty()) {
      restoreSequences.add(file.getSequence());
    }
    for (Entry entry : file.getEntries()) {
      FileSet removed = entry.getData().getRemoved();
      long version = entry.getVersion();
      if (version > afterVersion && version <= throughVersion && removed.getFileCount() > 0) {
        unloadedSets.add(new RemovedSet(version, removed));
        fileCount += removed.getFileCount();
      }
    }
  }

  /** Reads the added removals, and keeps only the eligible paths in memory. */
  CompletableFuture<Void> loadRemovals() {
    return CleanupContext.runInOrder(unloadedSets, this::loadSet).thenRun(unloadedSets::clear);
  }

  /** Deletes the files of all added removals. */
  CompletableFuture<Void> deleteFiles() {
    return loadRemovals()
        .thenCompose(unused -> removalsByPath.isEmpty() ? completedFuture(null) : deleteLoaded());
  }

  private CompletableFuture<Void> loadSet(RemovedSet set) {
    return context.visitFiles(
        set.files(),
        removed -> {
          String path = removed.getPath();
          if (isEligible.test(path)) {
            removalsByPath.put(path, new Removal(set.version(), removed.getByteCount()));
          }
        });
  }

  private CompletableFuture<Void> deleteLoaded() {
    return CleanupContext.runInOrder(List.copyOf(restoreSequences), this::excludeRestoredFiles)
        .thenCompose(
            unused ->
                context
                    .deleter()
                    .deleteObjects(
                        ObjectDeleter.Kind.REMOVED_FILE,
                        Maps.transformValues(removalsByPath, Removal::byteCount)))
        .thenRun(removalsByPath::clear);
  }

  private CompletableFuture<Void> excludeRestoredFiles(long sequence) {
    return context
        .engine()
        .getLog()
        .readFile(sequence)
        .thenCompose(
            file -> CleanupContext.runInOrder(listRestores(file), this::excludeAddedFiles));
  }

  private CompletableFuture<Void> excludeAddedFiles(Entry restore) {
    return context.visitFiles(
        restore.getData().getAdded(),
        added ->
            removalsByPath.computeIfPresent(
                added.getPath(),
                (path, removal) -> removal.version() < restore.getVersion() ? null : removal));
  }

  private static List<Entry> listRestores(LogFile file) {
    return file.getEntries().stream()
        .filter(entry -> entry.getData().getKind() == DataChange.Kind.RESTORE)
        .toList();
  }
}
