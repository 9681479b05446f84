package io.tablelog.server.iceberg;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.TableState;
import io.tablelog.server.request.RecordCommitter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one table's newest export, and writes the next on demand. Thread-safe.
 *
 * <p>Consecutive exports share a lease, which is renewed only while clients load the table. It is
 * replaced periodically, by a full export in the background, so that cleanup can reclaim superseded
 * manifests and advance retention.
 */
final class TableExporter {
  private static final Logger LOG = LoggerFactory.getLogger(TableExporter.class);
  private static final Duration REPLACEMENT_PERIOD = Duration.ofHours(1);

  private final EnginePool pool;
  private final RecordCommitter committer;
  private final String table;
  private final Scheduler scheduler;
  private final ExportThreads threads;

  private volatile @Nullable Export newest;
  private CompletableFuture<?> running = completedFuture(null);

  // Only the running update uses these.
  private long replacedNanos;
  private @Nullable CompletableFuture<Export> replacement;

  TableExporter(
      EnginePool pool,
      RecordCommitter committer,
      String table,
      Scheduler scheduler,
      ExportThreads threads) {
    this.pool = pool;
    this.committer = committer;
    this.table = table;
    this.scheduler = scheduler;
    this.threads = threads;
  }

  static void requireTable(String table, boolean exists) {
    if (!exists) {
      throw new NoSuchTableException("Table does not exist: default.%s", table);
    }
  }

  /**
   * Returns an export of {@code head} or of a later version. One update runs at a time, and reads
   * the newest version, so a caller waits for two at most.
   */
  synchronized CompletableFuture<Export> exportHead(TableState head) {
    Export export = newest;
    if (export != null
        && export.version().getVersion() >= head.getVersion()
        && export.lease().isFresh(head)) {
      return completedFuture(export);
    }
    if (!running.isDone()) {
      return running.thenComposeAsync(unused -> exportHead(head), scheduler);
    }
    CompletableFuture<Export> update =
        CompletableFuture.supplyAsync(() -> updateExport(head), threads.updates());
    running = update;
    return update;
  }

  /** Returns the converter under a fresh lease. Any export has one, however old its version. */
  CompletableFuture<PositionDeletes> getPositionDeletes(TableState head) {
    Export export = newest;
    return export != null && export.lease().isFresh(head)
        ? completedFuture(export.positionDeletes())
        : exportHead(head).thenApply(Export::positionDeletes);
  }

  private Export updateExport(TableState head) {
    Export export =
        takeReplacement(head)
            .or(() -> Optional.ofNullable(newest).filter(old -> old.lease().keepOpen(head)))
            .flatMap(previous -> exportChanges(previous, head))
            .orElse(null);
    if (export == null) {
      newest = null;
      replacedNanos = scheduler.getNanoTime();
      export = exportAll(threads.encoders());
    }
    newest = export;
    // A lease that pins the exported version holds no garbage.
    if (replacement == null
        && scheduler.getNanoTime() - replacedNanos >= REPLACEMENT_PERIOD.toNanos()
        && export.lease().getPinnedVersion() < export.version().getVersion()) {
      replacedNanos = scheduler.getNanoTime();
      replacement =
          CompletableFuture.supplyAsync(() -> exportAll(Runnable::run), threads.replacements());
    }
    return export;
  }

  private Optional<Export> takeReplacement(TableState head) {
    CompletableFuture<Export> finished = replacement;
    if (finished == null || !finished.isDone()) {
      return Optional.empty();
    }
    replacement = null;
    Export current = newest;
    return Optional.ofNullable(finished.exceptionally(this::logFailure).join())
        .filter(export -> current == null || export.lease().canReplace(current.lease()))
        .filter(export -> export.lease().keepOpen(head));
  }

  /** Returns empty if a drop has closed the lease of {@code previous}. */
  private Optional<Export> exportChanges(Export previous, TableState head) {
    ReadResponse version =
        readVersion(
            ReadRequest.newBuilder()
                .setMinimumVersion(Math.max(head.getVersion(), previous.version().getVersion()))
                .setMaxStalenessMs(Long.MAX_VALUE));
    if (version.getIncarnation() != previous.version().getIncarnation()) {
      return Optional.empty();
    }
    return Optional.of(
        version.getVersion() == previous.version().getVersion()
            ? previous
            : ExportBuilder.exportVersion(
                getEngine(), version, previous.lease(), previous, threads.encoders()));
  }

  private Export exportAll(Executor encoders) {
    long startNanos = scheduler.getNanoTime();
    ExportLease lease = new ExportLease(committer, table, scheduler);
    long leaseNanos = scheduler.getNanoTime() - startNanos;
    try {
      ReadResponse version =
          readVersion(ReadRequest.newBuilder().setVersion(lease.getPinnedVersion()));
      Export export = ExportBuilder.exportVersion(getEngine(), version, lease, null, encoders);
      LOG.info(
          "Full Iceberg export table={} version={} file_count={} duration_ms={} lease_ms={}",
          table,
          version.getVersion(),
          version.getFileCount(),
          Duration.ofNanos(scheduler.getNanoTime() - startNanos).toMillis(),
          Duration.ofNanos(leaseNanos).toMillis());
      return export;
    } catch (RuntimeException failure) {
      lease.releaseLease();
      throw failure;
    }
  }

  private ReadResponse readVersion(ReadRequest.Builder request) {
    ReadResponse version = getEngine().readSnapshot(request.build()).join();
    requireTable(table, version.getExists());
    return version;
  }

  private TableEngine getEngine() {
    return pool.getEngine(table);
  }

  private @Nullable Export logFailure(Throwable failure) {
    LOG.warn("The periodic full export of table={} failed", table, failure);
    return null;
  }
}
