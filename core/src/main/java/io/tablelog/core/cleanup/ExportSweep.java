package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.ExportRoot;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.core.state.Exports;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Deletes the objects of superseded Iceberg exports. An export uses only objects of its own
 * generation and those that its predecessor uses. So an object that one export does not use is used
 * by no later one, unless it is of a later generation.
 */
record ExportSweep(CleanupContext context, CleanupSnapshot snapshot) {
  /** A running server updates an export within minutes of a commit. */
  private static final Duration ABANDONMENT_AGE = Duration.ofDays(1);

  /** The holder of a new lease replaces an outdated export within this time, unless it cannot. */
  private static final Duration REPLACEMENT_TIMEOUT = Duration.ofMinutes(30);

  CompletableFuture<Void> sweepExports() {
    return sweepExports(context.options().fullSweep());
  }

  CompletableFuture<Void> sweepExports(boolean includesDeleteFiles) {
    if (!hasBeenExported(snapshot.state().getHeader())) {
      return completedFuture(null);
    }
    return CleanupContext.runInOrder(Exports.ICEBERG_FORMATS, this::sweepFormat)
        .thenCompose(unused -> includesDeleteFiles ? sweepDeleteFiles() : completedFuture(null));
  }

  static boolean hasBeenExported(TableHeader header) {
    return header.getExportLeaseTimestampMs() != 0 || header.getExportsCount() > 0;
  }

  private CompletableFuture<Void> sweepFormat(int icebergFormat) {
    List<ExportReference> currentExports = snapshot.state().getHeader().getExportsList();
    ExportReference current = Exports.getExport(currentExports, icebergFormat);
    return listObjects(ExportKeys.getFormatPrefix(icebergFormat))
        .thenCompose(
            objects ->
                CompletableFuture.allOf(
                    deleteUnusedObjects(objects, getOldestExport(snapshot.state(), icebergFormat)),
                    withdrawIfAbandoned(objects, current),
                    withdrawIfStalled(current),
                    withdrawIfDamaged(objects, current)));
  }

  private static ExportReference getOldestExport(TableState state, int icebergFormat) {
    List<ExportReference> oldestExports =
        state.getLeases().values().stream()
            .filter(lease -> lease.getHolder().getKind() == LeaseHolder.Kind.EXPORT)
            .min(LeaseIds.OPENING_ORDER)
            .map(Lease::getPinnedExportsList)
            .orElse(state.getHeader().getExportsList());
    return Exports.getExport(oldestExports, icebergFormat);
  }

  /** Deletes nothing if the root of {@code oldest} is unreadable. */
  private CompletableFuture<Void> deleteUnusedObjects(
      List<ObjectInfo> objects, ExportReference oldest) {
    if (!oldest.hasRoot()) {
      return deleteObjects(objects, oldest.getGeneration(), Set.of());
    }
    return Exports.findRoot(oldest, context.engine().getParts())
        .thenCompose(
            root ->
                root.isEmpty()
                    ? completedFuture(null)
                    : deleteObjects(objects, oldest.getGeneration(), listKeys(oldest, root.get())));
  }

  private static Set<String> listCurrentKeys(ExportReference export, ExportRoot root) {
    Set<String> keys = new HashSet<>();
    keys.add(export.getRoot().getKey());
    keys.add(root.getSnapshots(root.getSnapshotsCount() - 1).getManifestListKey());
    ExportKeys.listManifests(root.getSegmentsList())
        .forEach(manifest -> keys.add(manifest.getKey()));
    return keys;
  }

  private Set<String> listKeys(ExportReference export, ExportRoot root) {
    Set<String> keys = listCurrentKeys(export, root);
    root.getHistoryKeysMap().entrySet().stream()
        .filter(lastUse -> lastUse.getValue() >= snapshot.retention().getVersion())
        .forEach(lastUse -> keys.add(lastUse.getKey()));
    return keys;
  }

  private CompletableFuture<Void> deleteObjects(
      List<ObjectInfo> objects, long throughGeneration, Set<String> usedKeys) {
    return context
        .deleter()
        .deleteOrphans(
            objects.stream()
                .filter(object -> getGeneration(object) <= throughGeneration)
                .filter(object -> !usedKeys.contains(object.key()))
                .toList());
  }

  /**
   * Manifests hold column bounds, which must not outlast their files. A withdrawal makes garbage of
   * an export of an expired version, and of the objects of a publication that never finished.
   */
  private CompletableFuture<?> withdrawIfAbandoned(
      List<ObjectInfo> objects, ExportReference current) {
    Instant cutoff = context.scheduler().getWallTime().minus(ABANDONMENT_AGE);
    boolean isAbandoned =
        current.hasRoot()
            ? current.getVersion() < snapshot.retention().getVersion()
                && isOlderThan(current.getTimestampMs(), ABANDONMENT_AGE)
            : objects.stream()
                .filter(object -> getGeneration(object) == current.getGeneration() + 1)
                .anyMatch(object -> object.lastModified().isBefore(cutoff));
    if (!isAbandoned) {
      return completedFuture(false);
    }
    return withdrawExport(current)
        .thenCompose(unused -> context.engine().confirmHead())
        .thenApply(head -> getOldestExport(head, current.getIcebergFormat()))
        .thenCompose(
            oldest ->
                oldest.getGeneration() > current.getGeneration()
                    ? deleteUnusedObjects(objects, oldest)
                    : completedFuture(null));
  }

  /**
   * Each new lease pins the version of an export that nobody replaces, so that it never expires.
   */
  private CompletableFuture<?> withdrawIfStalled(ExportReference current) {
    if (!current.hasRoot() || current.getVersion() == snapshot.state().getVersion()) {
      return completedFuture(false);
    }
    List<Long> openingSequences =
        snapshot.state().getLeases().values().stream()
            .filter(lease -> lease.getPinnedExportsList().contains(current))
            .map(Lease::getOpenedSequence)
            .toList();
    return Futures.mapConcurrently(
            openingSequences, CleanupContext.CONCURRENCY, context.engine().getLog()::readFile)
        .thenApply(
            openings ->
                openings.stream()
                    .map(LogFile::body)
                    .anyMatch(
                        opening ->
                            opening.getVersion() > current.getVersion()
                                && isOlderThan(opening.getTimestampMs(), REPLACEMENT_TIMEOUT)))
        .thenCompose(isStalled -> isStalled ? withdrawExport(current) : completedFuture(false));
  }

  /** A timestamp far in the future came from a wrong clock, and must not postpone erasure. */
  private boolean isOlderThan(long timestampMs, Duration age) {
    return Math.abs(context.scheduler().getWallTime().toEpochMilli() - timestampMs)
        > age.toMillis();
  }

  /** Servers never read their manifests, so they would keep listing one that the store has lost. */
  private CompletableFuture<?> withdrawIfDamaged(
      List<ObjectInfo> objects, ExportReference current) {
    if (!current.hasRoot()) {
      return completedFuture(false);
    }
    return Exports.findRoot(current, context.engine().getParts())
        .thenCompose(
            root ->
                root.isPresent() ? isIntact(objects, current, root.get()) : completedFuture(false))
        .thenCompose(
            isIntact ->
                isIntact ? completedFuture(false) : withdrawNewest(current.getIcebergFormat()));
  }

  private CompletableFuture<Boolean> isIntact(
      List<ObjectInfo> objects, ExportReference export, ExportRoot root) {
    Set<String> intactKeys =
        objects.stream()
            .filter(
                object ->
                    root.getByteCountsOrDefault(object.key(), object.byteCount())
                        == object.byteCount())
            .map(ObjectInfo::key)
            .collect(Collectors.toSet());
    boolean hasManifests = intactKeys.containsAll(listKeys(export, root));
    return hasManifests && context.options().fullSweep()
        ? new DeleteFileCheck(context, export, root).hasAllDeleteFiles()
        : completedFuture(hasManifests);
  }

  /**
   * On a busy table, a damaged export has a successor by the end of the check, with the same
   * damage.
   */
  private CompletableFuture<Boolean> withdrawNewest(int icebergFormat) {
    return context
        .engine()
        .confirmHead()
        .thenApply(head -> Exports.getExport(head.getHeader().getExportsList(), icebergFormat))
        .thenCompose(newest -> newest.hasRoot() ? withdrawExport(newest) : completedFuture(false));
  }

  CompletableFuture<Boolean> withdrawExport(ExportReference current) {
    return context.commitRecord(
        LogRecord.newBuilder().setPublishExport(Exports.createWithdrawal(current)));
  }

  /** A delete file is garbage once its Puffin object is gone, because no path is added again. */
  private CompletableFuture<Void> sweepDeleteFiles() {
    return context
        .engine()
        .getStore()
        .listDirectories(ExportKeys.DELETES_PREFIX)
        .thenCompose(
            directories ->
                Futures.mapConcurrently(
                    directories, CleanupContext.CONCURRENCY, this::sweepDirectory))
        .thenAccept(unused -> {});
  }

  private CompletableFuture<Void> sweepDirectory(String directory) {
    return context
        .engine()
        .getStore()
        .headObject(ExportKeys.getPuffinKey(directory))
        .thenCompose(
            puffin ->
                puffin.isPresent()
                    ? completedFuture(List.<ObjectInfo>of())
                    : listObjects(ExportKeys.DELETES_PREFIX + directory + "/"))
        .thenApply(
            objects ->
                objects.stream()
                    .filter(object -> ExportKeys.isDeleteFile(object.key()))
                    .collect(Collectors.toMap(ObjectInfo::key, ObjectInfo::byteCount)))
        .thenCompose(sizes -> context.deleter().deleteObjects(ObjectDeleter.Kind.ORPHAN, sizes));
  }

  /** An object that Tablelog did not name is of no generation that has ended. */
  private static long getGeneration(ObjectInfo object) {
    return ExportKeys.parseGeneration(object.key()).orElse(Long.MAX_VALUE);
  }

  private CompletableFuture<List<ObjectInfo>> listObjects(String prefix) {
    List<ObjectInfo> objects = new ArrayList<>();
    return context
        .visitListing(
            prefix,
            page -> {
              objects.addAll(page);
              return completedFuture(null);
            })
        .thenApply(unused -> objects);
  }
}
