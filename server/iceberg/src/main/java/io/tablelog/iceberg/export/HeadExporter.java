package io.tablelog.iceberg.export;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.Entry;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.export.ServedExport.LargeCommit;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.LoadResponse;
import io.tablelog.iceberg.metadata.MetadataEncoder;
import io.tablelog.iceberg.metadata.SnapshotHistory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Adds the commits since the base export, on demand. One update is encoded at a time, but it does
 * not wait for the writes of the one before, so a load waits for one round of writes. Thread-safe.
 */
final class HeadExporter {
  private static final Duration LEASE_PERIOD = Duration.ofMinutes(10);

  private final ExportedTable table;
  private final ExportRegistry registry;
  private volatile Optional<ServedExport> newest = Optional.empty();
  private CompletableFuture<Optional<ServedExport>> running = completedFuture(Optional.empty());

  /** Only the running update uses this. */
  private @Nullable ExportLease lease;

  HeadExporter(ExportedTable table, ExportRegistry registry) {
    this.table = table;
    this.registry = registry;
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
        CompletableFuture.supplyAsync(
            () -> updateExport(head), table.resources().threads().requests());
    return running;
  }

  private boolean isCurrent(ServedExport served, TableState head) {
    return isReusable(served, head)
        && served.retainedVersion() >= head.getHeader().getRetention().getVersion()
        && (served.export().getVersion() >= head.getVersion() || served.largeCommit().isPresent());
  }

  private boolean isReusable(ServedExport served, TableState head) {
    return served.lease().isUsable(head)
        && served.generation() >= registry.getGeneration(head)
        && !served.response().isCompletedExceptionally();
  }

  private Optional<ServedExport> updateExport(TableState confirmed) {
    TableState head =
        table
            .getEngine()
            .findState()
            .filter(known -> known.getSequence() > confirmed.getSequence())
            .orElse(confirmed);
    table.checkState(head);
    while (lease == null || !lease.isUsable(head)) {
      lease = ExportLease.openLease(table, LEASE_PERIOD);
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
    if (smallCount == entries.size() && previous.getVersion() + smallCount < head.getVersion()) {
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
    CompletableFuture<?> previousWrites =
        reusable.map(ServedExport::response).orElse(completedFuture(response));
    return Optional.of(
        new ServedExport(
            export,
            lease,
            generation,
            retainedVersion,
            entries.stream().skip(smallCount).findFirst().map(this::describeLargeCommit),
            CompletableFuture.allOf(previousWrites, output.awaitWrites())
                .thenApply(unused -> response)));
  }

  /** The snapshots of a busy table's loads stay out of the history, which they would soon fill. */
  private Export applyEntries(
      Export base, Export previous, List<Entry> entries, ExportFiles output) {
    long version = previous.getVersion() + entries.size();
    boolean exportsEach =
        !previous.history().endsWithGap()
            && version - base.getVersion() < SnapshotHistory.MAX_SNAPSHOT_COUNT
            && VersionSteps.canExportEach(entries);
    return exportsEach || entries.isEmpty()
        ? new VersionSteps(table, output).exportEach(previous, entries).get(entries.size())
        : new ExportBuilder(table, version, base.history(), output)
            .appendChanges(previous, entries);
  }

  private LargeCommit describeLargeCommit(Entry entry) {
    return new LargeCommit(
        Instant.ofEpochMilli(table.readTimestampMs(entry.getVersion())), table.getNanoTime());
  }
}
