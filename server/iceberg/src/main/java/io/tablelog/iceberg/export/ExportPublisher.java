package io.tablelog.iceberg.export;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.Entry;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.StatisticsPolicy;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.SnapshotHistory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to merge a table's commits into its base export, and does so. It publishes only what
 * a load has asked for. Thread-safe.
 */
final class ExportPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(ExportPublisher.class);

  /** Until a publication, each load writes the added files again, and each reader parses them. */
  private static final int MAX_RECENT_FILE_COUNT = 1_000;

  /** Until a publication, the first load on each server replays these changes. */
  private static final int MAX_CHANGED_FILE_COUNT = 100_000;

  private static final Duration MAX_INTERVAL = Duration.ofMinutes(1);

  /** Another server waits this much longer, in case the preferred one is at work. */
  private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(10);

  /** A publication that no load needs waits this many times as long as the last one took. */
  private static final int PAUSE_RATIO = 4;

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(80);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final ExportedTable table;
  private final ExportRegistry registry;
  private final ExportPacer pacer;
  private CompletableFuture<Void> running = completedFuture(null);
  private long checkedNanos;

  // Only the running task changes these.
  private volatile long baseVersion;
  private boolean isBehind;
  private long caughtUpNanos;
  private long notDueNanos;
  private long pauseEndNanos;

  ExportPublisher(ExportedTable table, ExportRegistry registry, ExportPacer pacer) {
    this.pacer = pacer;
    this.table = table;
    this.registry = registry;
    this.pauseEndNanos = table.getNanoTime();
    this.checkedNanos = pauseEndNanos - CHECK_INTERVAL.toNanos();
  }

  /**
   * Returns whether the base export may lack a version that the loads of {@code served} asked for.
   */
  boolean mayLack(ServedExport served) {
    return baseVersion < getRequestedVersion(served);
  }

  /** Starts a publication in the background if one is due. */
  synchronized void publishIfDue(TableState head, ServedExport served) {
    if (running.isDone()
        && table.hasElapsed(checkedNanos, CHECK_INTERVAL)
        && (mayLack(served) || registry.isExpiring(head))) {
      checkedNanos = table.getNanoTime();
      running =
          startTask(() -> checkAndPublish(head, served))
              .exceptionallyCompose(
                  failure -> {
                    LOG.warn(
                        "The Iceberg export of table={} failed",
                        table.name(),
                        Futures.unwrapFailure(failure));
                    return table.resources().scheduler().completeAfter(RETRY_DELAY);
                  });
    }
  }

  /** Starts a publication, or returns the running task, after which the caller may need another. */
  synchronized CompletableFuture<Void> publishNow() {
    if (running.isDone()) {
      running = startTask(() -> publishExport(Long.MAX_VALUE));
    }
    return running;
  }

  private static long getRequestedVersion(ServedExport served) {
    return served.export().getVersion() + (served.largeCommitTime().isPresent() ? 1 : 0);
  }

  private CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, table.resources().threads().publications());
  }

  private void checkAndPublish(TableState head, ServedExport served) {
    long requestedVersion = getRequestedVersion(served);
    long version = registry.findExport(head).map(Export::getVersion).orElse(requestedVersion);
    if (version != baseVersion || !isBehind) {
      caughtUpNanos = table.getNanoTime();
      notDueNanos = caughtUpNanos;
    }
    baseVersion = version;
    isBehind = version < requestedVersion;
    if (registry.isExpiring(head) || (isBehind && served.largeCommitTime().isPresent())) {
      publishExport(Long.MAX_VALUE);
    } else if (!isBehind || !isDue(served.export())) {
      notDueNanos = table.getNanoTime();
    } else if (registry.isPreferredPublisher(head)
        || table.hasElapsed(notDueNanos, TAKEOVER_DELAY)) {
      // The vectors of a loaded version have been read or converted.
      publishExport(requestedVersion);
    }
  }

  private boolean isDue(Export loaded) {
    if (!table.hasElapsed(pauseEndNanos, Duration.ZERO)) {
      return false;
    }
    if (loaded.recentFiles().size() >= MAX_RECENT_FILE_COUNT
        || table.hasElapsed(caughtUpNanos, MAX_INTERVAL)) {
      return true;
    }
    List<Entry> entries = table.readEntries(baseVersion, loaded.getVersion());
    return entries.size() < loaded.getVersion() - baseVersion
        || ExportedTable.countChangedFiles(entries) >= MAX_CHANGED_FILE_COUNT;
  }

  /** Publishes the head, or {@code maxVersion} if the base export can be brought to that. */
  private void publishExport(long maxVersion) {
    long startNanos = table.getNanoTime();
    registry.replaceExport(
        (previous, head, output) -> {
          boolean reachesMaxVersion =
              previous.filter(base -> base.getVersion() < maxVersion).isPresent()
                  && maxVersion < head.getVersion()
                  && maxVersion >= head.getHeader().getRetention().getVersion();
          List<Export> exports =
              exportVersions(
                  previous,
                  reachesMaxVersion ? table.readHeader(maxVersion) : head.getHeader(),
                  output);
          if (maxVersion < Long.MAX_VALUE) {
            pacer.recordExport(output.getWriteCount());
          }
          return exports;
        });
    long elapsedNanos = table.getNanoTime() - startNanos;
    pauseEndNanos =
        table.getNanoTime() + Math.min(PAUSE_RATIO * elapsedNanos, MAX_INTERVAL.toNanos());
    LOG.debug(
        "Published an Iceberg export of table={} duration_ms={}",
        table.name(),
        Duration.ofNanos(elapsedNanos).toMillis());
  }

  private List<Export> exportVersions(
      Optional<Export> previous, TableHeader target, ExportFiles output) {
    if (previous.isEmpty()) {
      table.invalidateDeleteFiles();
    }
    long firstVersion =
        table.differsFromPublishedExport()
            ? target.getVersion()
            : VersionSteps.selectFirstVersion(target);
    Export first =
        previous.orElseGet(
            () ->
                new ExportBuilder(table, firstVersion, SnapshotHistory.EMPTY, output).exportAll());
    if (first.getVersion() == target.getVersion()) {
      return List.of(first);
    }
    List<Entry> entries = table.readEntries(first.getVersion(), target.getVersion() - 1);
    List<Export> exports =
        new ArrayList<>(
            new VersionSteps(table, output)
                .exportEach(first, VersionSteps.canExportEach(entries) ? entries : List.of()));
    Export last = exports.get(exports.size() - 1);
    ExportBuilder builder = new ExportBuilder(table, target.getVersion(), last.history(), output);
    exports.add(
        namesMoreStatistics(target, first) ? builder.exportAll() : builder.mergeChanges(last));
    return exports;
  }

  /** Returns whether the table's properties now ask for statistics that {@code export} may lack. */
  private static boolean namesMoreStatistics(TableHeader header, Export export) {
    TableDefinition definition = TableDefinitionCodec.decodeDefinition(header.getDefinition());
    return !StatisticsPolicy.listFieldIds(export.layout().getDefinition(), 0)
        .containsAll(StatisticsPolicy.listFieldIds(definition, 0));
  }
}
