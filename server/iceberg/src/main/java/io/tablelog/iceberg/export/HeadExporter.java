package io.tablelog.iceberg.export;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.Entry;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.LoadResponse;
import io.tablelog.iceberg.metadata.MetadataEncoder;
import io.tablelog.iceberg.metadata.SnapshotHistory;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Adds the commits since the base export, on demand. One update is encoded at a time, but it does
 * not wait for the writes of the one before, so a load waits for one round of writes. Thread-safe.
 */
final class HeadExporter {
  /** The number of changed vectors, on which the delay depends, grows during the wait. */
  private static final Duration MAX_WAIT_STEP = Duration.ofSeconds(1);

  private final ExportedTable table;
  private final ExportRegistry registry;
  private final ExportPacer pacer;
  private volatile Optional<ServedExport> newest = Optional.empty();
  private CompletableFuture<Optional<ServedExport>> running = completedFuture(Optional.empty());

  /** Only the running update uses this. */
  private @Nullable ExportLease lease;

  HeadExporter(ExportedTable table, ExportRegistry registry, ExportPacer pacer) {
    this.pacer = pacer;
    this.table = table;
    this.registry = registry;
  }

  /** Returns the newest export for which a load has asked. */
  Optional<ServedExport> findNewest() {
    return newest;
  }

  /**
   * Returns an export of {@code head} or of a later version, or else of the version before a large
   * commit. The result is empty if there is no base export, or if that is too far behind.
   */
  synchronized CompletableFuture<Optional<ServedExport>> exportHead(TableState head) {
    Optional<ServedExport> served = newest.filter(export -> isCurrent(export, head));
    if (served.isPresent()) {
      return completedFuture(served);
    }
    if (!running.isDone()) {
      return running.thenComposeAsync(
          result -> result.isEmpty() ? completedFuture(result) : exportHead(head),
          table.resources().scheduler());
    }
    running =
        Futures.repeatStep(() -> waitForPacer(head))
            .thenApplyAsync(unused -> updateExport(head), table.resources().threads().requests());
    return running;
  }

  /** Yields whether it has waited, and may have to wait again. */
  private CompletableFuture<Boolean> waitForPacer(TableState head) {
    if (!pacer.hasDebt()) {
      return completedFuture(false);
    }
    return CompletableFuture.supplyAsync(
            () -> pacer.getDelay(countChangedVectors(head)), table.resources().threads().requests())
        .thenCompose(
            delay ->
                delay.isZero()
                    ? completedFuture(false)
                    : table
                        .resources()
                        .scheduler()
                        .completeAfter(Comparators.min(delay, MAX_WAIT_STEP))
                        .thenApply(unused -> true));
  }

  private int countChangedVectors(TableState confirmed) {
    long version = getNewestState(confirmed).getVersion();
    long exportedVersion = newest.map(served -> served.export().getVersion()).orElse(version);
    Set<Long> pathHashes = new HashSet<>();
    for (Entry entry : table.readEntries(exportedVersion, version)) {
      if (entry.getData().getReplacedFileCount() > 0) {
        for (DataFile file : table.loadFiles(entry.getData().getAdded())) {
          if (ExportKeys.hasDeleteFile(file)) {
            pathHashes.add(file.computePathHash());
          }
        }
      }
    }
    return pathHashes.size();
  }

  private TableState getNewestState(TableState confirmed) {
    return table
        .getEngine()
        .findState()
        .filter(known -> known.getSequence() > confirmed.getSequence())
        .orElse(confirmed);
  }

  private boolean isCurrent(ServedExport served, TableState head) {
    return isReusable(served, head)
        && served.retainedVersion() >= head.getHeader().getRetention().getVersion()
        && (served.export().getVersion() >= head.getVersion()
            || served.largeCommitTime().isPresent());
  }

  private boolean isReusable(ServedExport served, TableState head) {
    return served.lease().isUsable(head)
        && served.generation() >= registry.getGeneration(head)
        && !served.response().isCompletedExceptionally();
  }

  private Optional<ServedExport> updateExport(TableState confirmed) {
    TableState head = getNewestState(confirmed);
    table.checkState(head);
    while (lease == null || !lease.isUsable(head)) {
      lease = ExportLease.openLease(table, ExportLease.LOAD_PERIOD);
      // The lease protects no base export that was superseded before it opened.
      head = table.confirmHead();
    }
    newest = deriveExport(head, lease);
    return newest;
  }

  private Optional<ServedExport> deriveExport(TableState head, ExportLease lease) {
    long generation = registry.getGeneration(head);
    Export base = registry.findExport(head).orElse(null);
    if (base == null) {
      return Optional.empty();
    }
    Optional<ServedExport> reusable = newest.filter(served -> isReusable(served, head));
    Export previous = reusable.map(ServedExport::export).orElse(base);
    List<Entry> entries = table.readEntries(previous.getVersion(), head.getVersion());
    int smallCount = LargeCommits.countSmallEntries(table, previous, entries);
    if ((smallCount == entries.size() || table.differsFromPublishedExport())
        && previous.getVersion() + smallCount < head.getVersion()) {
      return Optional.empty();
    }
    ExportFiles output = lease.createOutput();
    Export export = applyEntries(base, previous, entries.subList(0, smallCount), output);
    long retainedVersion = head.getHeader().getRetention().getVersion();
    SnapshotHistory history =
        export
            .history()
            .retainVersions(retainedVersion, Long.MAX_VALUE)
            .retainPartitionTypes(export.layout())
            .retainReadableSnapshots();
    LoadResponse response =
        new MetadataEncoder(export.layout(), head.getHeader(), history).writeReadOnlyTable(output);
    pacer.recordExport(output.getWriteCount());
    CompletableFuture<?> previousWrites =
        reusable.map(ServedExport::response).orElse(completedFuture(response));
    return Optional.of(
        new ServedExport(
            export,
            lease,
            generation,
            retainedVersion,
            entries.stream().skip(smallCount).findFirst().map(this::readCommitTime),
            CompletableFuture.allOf(previousWrites, output.awaitWrites())
                .thenApply(unused -> response)));
  }

  /** The snapshots of a busy table's loads stay out of the history, which they would soon fill. */
  private Export applyEntries(
      Export base, Export previous, List<Entry> entries, ExportFiles output) {
    long version = previous.getVersion() + entries.size();
    boolean exportsEach =
        !table.differsFromPublishedExport()
            && !previous.history().endsWithGap()
            && version - base.getVersion() < SnapshotHistory.MAX_SNAPSHOT_COUNT
            && VersionSteps.canExportEach(entries);
    return exportsEach || entries.isEmpty()
        ? new VersionSteps(table, output).exportEach(previous, entries).get(entries.size())
        : new ExportBuilder(table, version, base.history(), output)
            .appendChanges(previous, entries);
  }

  private Instant readCommitTime(Entry entry) {
    return Instant.ofEpochMilli(table.readTimestampMs(entry.getVersion()));
  }
}
