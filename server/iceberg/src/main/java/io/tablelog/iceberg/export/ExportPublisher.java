package io.tablelog.iceberg.export;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.Entry;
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

/** Decides when to merge a table's commits into its base export, and does so. Thread-safe. */
final class ExportPublisher {
  private static final Logger LOG = LoggerFactory.getLogger(ExportPublisher.class);

  /** Until a publication, each load writes the added files again, and each reader parses them. */
  private static final int MAX_UNPUBLISHED_FILE_COUNT = 1_000;

  private static final Duration MAX_INTERVAL = Duration.ofMinutes(1);

  /** Another server waits this much longer, in case the preferred one is at work. */
  private static final Duration TAKEOVER_DELAY = Duration.ofSeconds(10);

  /** A publication that no load needs waits this many times as long as the last one took. */
  private static final int PAUSE_RATIO = 4;

  private static final Duration CHECK_INTERVAL = Duration.ofMillis(80);
  private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

  private final ExportedTable table;
  private final ExportRegistry registry;
  private CompletableFuture<Void> running = completedFuture(null);
  private long checkedNanos;

  // Only the running task changes these.
  private volatile long baseVersion;
  private boolean isBehind;
  private long caughtUpNanos;
  private long notDueNanos;
  private long pauseEndNanos;

  ExportPublisher(ExportedTable table, ExportRegistry registry) {
    this.table = table;
    this.registry = registry;
    this.pauseEndNanos = table.getNanoTime();
    this.checkedNanos = pauseEndNanos - CHECK_INTERVAL.toNanos();
  }

  /** Starts a publication in the background if one is due. */
  synchronized void publishIfDue(TableState head) {
    if (running.isDone()
        && table.hasElapsed(checkedNanos, CHECK_INTERVAL)
        && (head.getVersion() > baseVersion || registry.isExpiring(head))) {
      checkedNanos = table.getNanoTime();
      running =
          startTask(() -> checkAndPublish(head))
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
      running = startTask(this::publishExport);
    }
    return running;
  }

  /**
   * Returns whether a publication that has been due since {@code dueNanos} is this server's job.
   */
  boolean mayPublish(TableState head, long dueNanos) {
    return registry.isPreferredPublisher(head) || table.hasElapsed(dueNanos, TAKEOVER_DELAY);
  }

  private CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, table.resources().threads().publications());
  }

  private void checkAndPublish(TableState head) {
    Optional<Export> base = registry.findExport(head);
    long version = base.map(Export::getVersion).orElse(head.getVersion());
    if (version != baseVersion || !isBehind) {
      caughtUpNanos = table.getNanoTime();
      notDueNanos = caughtUpNanos;
    }
    baseVersion = version;
    isBehind = version < head.getVersion();
    if (!registry.isExpiring(head) && !(isBehind && isDue(base.orElseThrow(), head))) {
      notDueNanos = table.getNanoTime();
    } else if (mayPublish(head, notDueNanos)) {
      publishExport();
    }
  }

  private boolean isDue(Export base, TableState head) {
    List<Entry> entries = table.readEntries(base.getVersion(), head.getVersion());
    if (LargeCommits.countSmallEntries(table, base, entries)
        < head.getVersion() - base.getVersion()) {
      return true;
    }
    return table.hasElapsed(pauseEndNanos, Duration.ZERO)
        && (ExportedTable.countChangedFiles(entries) >= MAX_UNPUBLISHED_FILE_COUNT
            || table.hasElapsed(caughtUpNanos, MAX_INTERVAL));
  }

  private void publishExport() {
    long startNanos = table.getNanoTime();
    registry.replaceExport(this::exportVersions);
    long elapsedNanos = table.getNanoTime() - startNanos;
    pauseEndNanos =
        table.getNanoTime() + Math.min(PAUSE_RATIO * elapsedNanos, MAX_INTERVAL.toNanos());
    LOG.debug(
        "Published an Iceberg export of table={} duration_ms={}",
        table.name(),
        Duration.ofNanos(elapsedNanos).toMillis());
  }

  private List<Export> exportVersions(
      Optional<Export> previous, TableState head, ExportFiles output) {
    if (previous.isEmpty()) {
      table.invalidateDeleteFiles();
    }
    long firstVersion = VersionSteps.selectFirstVersion(head.getHeader());
    Export first =
        previous.orElseGet(
            () ->
                new ExportBuilder(table, firstVersion, SnapshotHistory.EMPTY, output).exportAll());
    if (first.getVersion() == head.getVersion()) {
      return List.of(first);
    }
    List<Entry> entries = table.readEntries(first.getVersion(), head.getVersion() - 1);
    List<Export> exports =
        new ArrayList<>(
            new VersionSteps(table, output)
                .exportEach(first, VersionSteps.canExportEach(entries) ? entries : List.of()));
    Export last = exports.get(exports.size() - 1);
    ExportBuilder builder = new ExportBuilder(table, head.getVersion(), last.history(), output);
    exports.add(
        namesMoreStatistics(head, first) ? builder.exportAll() : builder.mergeChanges(last));
    return exports;
  }

  /** Returns whether the table's properties now ask for statistics that {@code export} may lack. */
  private static boolean namesMoreStatistics(TableState head, Export export) {
    TableDefinition definition =
        TableDefinitionCodec.decodeDefinition(head.getHeader().getDefinition());
    return !StatisticsPolicy.listFieldIds(export.layout().getDefinition(), 0)
        .containsAll(StatisticsPolicy.listFieldIds(definition, 0));
  }
}
