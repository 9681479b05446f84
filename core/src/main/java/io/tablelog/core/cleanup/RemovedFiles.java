package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.log.LogFile;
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

  private final CleanupContext context;
  private final Predicate<String> isEligible;
  private final Map<String, Removal> removalsByPath = new LinkedHashMap<>();
  private final SortedSet<Long> restoreSequences;

  /** The caller adds every chain object from its first up to the snapshot's cleanup progress. */
  RemovedFiles(CleanupContext context, CleanupSnapshot snapshot, Predicate<String> isEligible) {
    this.context = context;
    this.isEligible = isEligible;
    this.restoreSequences = new TreeSet<>(snapshot.state().getHeader().getRestoreSequencesList());
  }

  int countFiles() {
    return removalsByPath.size();
  }

  /** Adds the removals of {@code file}'s entries in (afterVersion, throughVersion]. */
  CompletableFuture<Void> addRemovals(LogFile file, long afterVersion, long throughVersion) {
    if (!listRestores(file).isEmpty()) {
      restoreSequences.add(file.getSequence());
    }
    return CleanupContext.runInOrder(
        file.getEntries().stream()
            .filter(entry -> entry.getVersion() > afterVersion)
            .filter(entry -> entry.getVersion() <= throughVersion)
            .toList(),
        entry ->
            context.visitFiles(
                entry.getData().getRemoved(),
                removed -> {
                  String path = removed.getPath();
                  if (isEligible.test(path)) {
                    removalsByPath.put(
                        path, new Removal(entry.getVersion(), removed.getByteCount()));
                  }
                }));
  }

  /** Deletes the files collected since the last call. */
  CompletableFuture<Void> deleteFiles() {
    if (removalsByPath.isEmpty()) {
      return completedFuture(null);
    }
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
