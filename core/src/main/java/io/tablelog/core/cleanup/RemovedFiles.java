package io.tablelog.core.cleanup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Maps;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.FileOwnership;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.TableVersion;
import io.tablelog.storage.ObjectInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Collects the files and vectors that entries removed and the inputs that they consumed, and finds
 * the objects that no retained version uses.
 */
final class RemovedFiles {
  private static final int MAX_ATTEMPT_COUNT = 4;

  private record Removal(long version, long byteCount, boolean isVector) {}

  private final CleanupContext context;

  private final Map<String, Removal> removalsByPath = new LinkedHashMap<>();
  private final RetainedVectors retainedVectors;
  private final List<Entry> unloadedEntries = new ArrayList<>();
  private final Map<Long, LogFile> logFilesByDropVersion = new LinkedHashMap<>();
  private final List<Long> restoreSequences;
  private final CleanupSnapshot snapshot;

  /** The uploads that members of groups have consumed, under leases that are still open. */
  private final List<Upload> inputs = new ArrayList<>();

  private long fileCount;

  RemovedFiles(CleanupContext context, CleanupSnapshot snapshot, RetainedVectors retainedVectors) {
    this.retainedVectors = retainedVectors;
    this.context = context;
    this.snapshot = snapshot;

    this.restoreSequences = snapshot.state().getHeader().getRestoreSequencesList();
  }

  /** Returns the number of added removals, also those of imported files. */
  long getFileCount() {
    return fileCount;
  }

  /** Adds the removals of {@code file}'s entries in (afterVersion, throughVersion], without I/O. */
  void addRemovals(LogFile file, long afterVersion, long throughVersion) {

    for (Entry entry : file.getEntries()) {
      FileSet removed = entry.getData().getRemoved();
      long version = entry.getVersion();
      if (version <= afterVersion || version > throughVersion) {
        continue;
      }
      if (removed.getFileCount() > 0) {
        unloadedEntries.add(entry);
        fileCount += removed.getFileCount();
      }
      if (entry.hasDrop()
          && snapshot.state().getHeader().getSourcesList().stream()
              .anyMatch(FileOwnership::ownsRoot)) {
        unloadedEntries.add(entry);
        logFilesByDropVersion.put(version, file);
      }
      for (GroupMember member : entry.getMembersList()) {
        // The sweep of a closed lease deletes its inputs with one listing.
        if (member.getUploadNumbersCount() > 0 && !snapshot.isClosed(member.getLeaseId())) {
          member
              .getUploadNumbersList()
              .forEach(number -> inputs.add(new Upload(member.getLeaseId(), number)));
          fileCount += member.getUploadNumbersCount();
        }
      }
    }
  }

  /** Yields the byte count of each object that the added removals leave unused, by key. */
  CompletableFuture<Map<String, Long>> findGarbage() {
    return CleanupContext.runInOrder(unloadedEntries, this::loadEntry)
        .thenRun(unloadedEntries::clear)
        .thenCompose(
            unused -> removalsByPath.isEmpty() ? completedFuture(null) : excludeUsedObjects())
        .thenCompose(unused -> addInputs())
        .thenApply(unused -> Maps.transformValues(removalsByPath, Removal::byteCount));
  }

  /** No version refers to an input, and no commit can consume its upload again. */
  private CompletableFuture<Void> addInputs() {
    Queue<ObjectInfo> objects = new ConcurrentLinkedQueue<>();
    return Futures.mapConcurrently(
            inputs,
            CleanupContext.CONCURRENCY,
            input ->
                context.visitListing(
                    input.createDataKey("", ""),
                    page -> {
                      objects.addAll(page);
                      return completedFuture(null);
                    }))
        .thenRun(
            () ->
                objects.stream()
                    .filter(object -> Upload.parseKey(object.key()).isPresent())
                    .forEach(
                        object ->
                            removalsByPath.put(
                                object.key(),
                                new Removal(0, object.byteCount(), /* isVector= */ false))));
  }

  /** A file whose vector or lineage {@code entry} replaces stays live. */
  private CompletableFuture<Void> loadEntry(Entry entry) {
    if (entry.hasDrop()) {
      return loadDrop(entry.getVersion(), 1);
    }
    DataChange change = entry.getData();
    Set<String> addedPaths = new HashSet<>();
    Set<DeletionVector.Part> keptParts = new HashSet<>();
    CompletableFuture<Void> additionsRead =
        change.getReplacedFileCount() == 0
            ? completedFuture(null)
            : context.visitFiles(
                change.getAdded(),
                added -> {
                  addedPaths.add(added.getPhysicalPath());
                  keptParts.addAll(added.listVectorParts());
                });
    return additionsRead.thenCompose(
        unused ->
            context.visitFiles(
                change.getRemoved(),
                removed -> addFile(removed, entry.getVersion(), addedPaths, keptParts)));
  }

  /**
   * A drop lists no file, and a full sweep finds only leased ones. An interrupted pass may have
   * deleted the checkpoint before the drop, which the next attempt avoids.
   */
  private CompletableFuture<Void> loadDrop(long version, int attemptCount) {
    LogFile file = requireNonNull(logFilesByDropVersion.get(version));
    // Redaction follows the deletion of adopted files.
    if (file.body().hasRedaction()) {
      return completedFuture(null);
    }
    return Futures.recoverFailure(
        context
            .engine()
            .runAtSequence(
                file.getSequence() - 1, state -> addDroppedFiles(state.toVersion(), file, version)),
        DamagedPartException.class,
        damage ->
            attemptCount < MAX_ATTEMPT_COUNT
                ? loadDrop(version, attemptCount + 1)
                : CompletableFuture.failedFuture(damage));
  }

  private CompletableFuture<Void> addDroppedFiles(
      TableVersion before, LogFile file, long dropVersion) {
    TableVersion last = before;
    for (Entry entry : file.getEntries()) {
      if (entry.getVersion() < dropVersion) {
        last = last.applyEntry(entry, file.body().getTimestampMs());
      }
    }
    return last.files()
        .visitFiles(
            StatisticsSelection.NONE,
            dropped -> {
              String path = dropped.getPhysicalPath();
              if (FileOwnership.classifyPath(path, dropVersion, snapshot.state().getHeader())
                  == FileOwnership.ADOPTED) {
                removalsByPath.put(
                    path, new Removal(dropVersion, dropped.getByteCount(), /* isVector= */ false));
              }
            });
  }

  private void addFile(
      DataFile removed, long version, Set<String> addedPaths, Set<DeletionVector.Part> keptParts) {
    String path = removed.getPhysicalPath();
    if (!addedPaths.contains(path) && isOwned(path, version)) {
      removalsByPath.put(path, new Removal(version, removed.getByteCount(), /* isVector= */ false));
    }
    for (DeletionVector.Part part : removed.listVectorParts()) {
      if (isOwned(part.path(), version) && !keptParts.contains(part)) {
        removalsByPath.put(
            part.path(), new Removal(version, part.byteCount(), /* isVector= */ true));
      }
    }
  }

  private CompletableFuture<Void> excludeUsedObjects() {
    return CleanupContext.runInOrder(restoreSequences, this::excludeRestoredFiles)
        .thenCompose(unused -> excludeRetainedVectors());
  }

  private CompletableFuture<Void> excludeRetainedVectors() {
    if (removalsByPath.values().stream().noneMatch(Removal::isVector)) {
      return completedFuture(null);
    }
    return retainedVectors
        .loadUsage()
        .thenAccept(
            mayBeUsed ->
                removalsByPath
                    .entrySet()
                    .removeIf(
                        removal ->
                            removal.getValue().isVector() && mayBeUsed.test(removal.getKey())));
  }

  private CompletableFuture<Void> excludeRestoredFiles(long sequence) {
    return context
        .engine()
        .getLog()
        .readFile(sequence)
        .thenApply(this::excludeBeforeRedaction)
        .thenCompose(
            file -> CleanupContext.runInOrder(listRestores(file), this::excludeAddedFiles));
  }

  /**
   * A redacted restore no longer names the adopted files that it added again. The pass that
   * redacted it had deleted all garbage before it.
   */
  private LogFile excludeBeforeRedaction(LogFile restore) {
    if (restore.body().hasRedaction()) {
      removalsByPath
          .entrySet()
          .removeIf(
              removal ->
                  removal.getValue().version() <= restore.body().getVersion()
                      && FileOwnership.classifyPath(
                              removal.getKey(),
                              removal.getValue().version(),
                              snapshot.state().getHeader())
                          == FileOwnership.ADOPTED);
    }
    return restore;
  }

  private CompletableFuture<Void> excludeAddedFiles(Entry restore) {
    return context.visitFiles(
        restore.getData().getAdded(),
        added -> {
          for (String path : added.listObjectPaths()) {
            removalsByPath.computeIfPresent(
                path,
                (unused, removal) -> removal.version() < restore.getVersion() ? null : removal);
          }
        });
  }

  /**
   * Cleanup deletes a table-owned {@code path} even if its lease is open, because its upload cannot
   * be committed again.
   */
  private boolean isOwned(String path, long version) {
    return FileOwnership.classifyPath(path, version, snapshot.state().getHeader())
        != FileOwnership.EXTERNAL;
  }

  private static List<Entry> listRestores(LogFile file) {
    return file.getEntries().stream()
        .filter(entry -> entry.getData().getKind() == DataChange.Kind.RESTORE)
        .toList();
  }
}
