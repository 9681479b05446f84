package io.tablelog.server.iceberg;

import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.state.TableState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one table's newest export, and writes the next on demand. Thread-safe; methods block.
 *
 * <p>Consecutive exports share a lease, which protects their objects and pins their versions. It is
 * renewed only while clients load the table. It is replaced periodically, by a full export in the
 * background, so that cleanup can reclaim superseded manifests and advance retention.
 */
final class TableExporter {
  /** A loaded snapshot stays readable for the timeout minus the renewal period. */
  static final Duration LEASE_TIMEOUT = Duration.ofMinutes(70);

  private static final Logger LOG = LoggerFactory.getLogger(TableExporter.class);
  private static final Duration RENEWAL_PERIOD = Duration.ofMinutes(10);
  private static final Duration REPLACEMENT_PERIOD = Duration.ofHours(1);

  private final EnginePool pool;
  private final String table;
  private final Scheduler scheduler;
  private final Executor encoders;
  private final Executor replacements;

  private volatile @Nullable Export newest;
  private volatile long renewedNanos;
  private long replacedNanos;
  private @Nullable CompletableFuture<Export> replacement;

  TableExporter(
      EnginePool pool,
      String table,
      Scheduler scheduler,
      Executor encoders,
      Executor replacements) {
    this.pool = pool;
    this.table = table;
    this.scheduler = scheduler;
    this.encoders = encoders;
    this.replacements = replacements;
  }

  /**
   * Returns an export that includes every commit acknowledged before this call. So a client never
   * sees an older version after a newer one, whichever servers it asks.
   */
  Export exportHead() {
    TableState head = pool.getEngine(table).confirmHead().join();
    requireTable(head.getHeader().hasDefinition());
    Export export = newest;
    return export != null && isCurrent(export, head) ? export : update(head);
  }

  private boolean isCurrent(Export export, TableState head) {
    return export.version().getVersion() >= head.getVersion()
        && !isClosed(export.leaseId(), head)
        && !hasElapsed(renewedNanos, RENEWAL_PERIOD);
  }

  /** The callers that wait meanwhile share the next export. */
  private synchronized Export update(TableState head) {
    Export export = newest;
    if (export != null && isCurrent(export, head)) {
      return export;
    }
    if (replacement != null && replacement.isDone()) {
      Export replaced = replacement.exceptionally(this::logFailure).join();
      replacement = null;
      if (replaced != null && (export == null || replaced.leaseId() > export.leaseId())) {
        export = replaced;
        renewedNanos = replacedNanos;
      }
    }
    export =
        export != null && keepLeaseOpen(export.leaseId(), head)
            ? exportChanges(export, head)
            : null;
    if (export == null) {
      newest = null;
      replacedNanos = scheduler.getNanoTime();
      renewedNanos = replacedNanos;
      export = exportAll();
    }
    newest = export;
    return export;
  }

  /** Returns null if the manifests of {@code previous} do not fit the newest version. */
  private @Nullable Export exportChanges(Export previous, TableState head) {
    TableEngine engine = pool.getEngine(table);
    ReadResponse version =
        readNewestVersion(engine, Math.max(head.getVersion(), previous.version().getVersion()));
    if (version.getVersion() == previous.version().getVersion()) {
      return previous;
    }
    // A manifest stores the names and types of the partition columns.
    List<Field> partitionFields =
        TableDefinition.fromProto(version.getDefinition()).getPartitionFields();
    if (version.getIncarnation() != previous.version().getIncarnation()
        || !partitionFields.equals(previous.layout().getDefinition().getPartitionFields())) {
      return null;
    }
    if (replacement == null && hasElapsed(replacedNanos, REPLACEMENT_PERIOD)) {
      replacedNanos = scheduler.getNanoTime();
      replacement = CompletableFuture.supplyAsync(this::exportAll, replacements);
    }
    return new ExportBuilder(engine, version, previous.leaseId(), encoders).exportChanges(previous);
  }

  private Export exportAll() {
    OpenLease.Builder open =
        OpenLease.newBuilder()
            .setOwner("iceberg export")
            .setTimeoutMs(LEASE_TIMEOUT.toMillis())
            .setPinsVersion(true);
    CommitResponse opened = commitRecord(LogRecord.newBuilder().setOpenLease(open));
    TableEngine engine = pool.getEngine(table);
    ReadResponse version =
        engine
            .read(ReadRequest.newBuilder().setVersion(opened.getAccepted().getVersion()).build())
            .join();
    requireTable(version.getExists());
    return new ExportBuilder(engine, version, opened.getAccepted().getLeaseId(), encoders)
        .exportAll();
  }

  private boolean keepLeaseOpen(long leaseId, TableState head) {
    if (isClosed(leaseId, head)) {
      return false;
    }
    if (!hasElapsed(renewedNanos, RENEWAL_PERIOD)) {
      return true;
    }
    long sentNanos = scheduler.getNanoTime();
    boolean renewed =
        commitRecord(
                LogRecord.newBuilder().setRenewLease(RenewLease.newBuilder().setLeaseId(leaseId)))
            .hasAccepted();
    if (renewed) {
      renewedNanos = sentNanos;
    }
    return renewed;
  }

  private static boolean isClosed(long leaseId, TableState head) {
    return leaseId <= head.getHeader().getLastLeaseId() && !head.getLeases().containsKey(leaseId);
  }

  private ReadResponse readNewestVersion(TableEngine engine, long minimumVersion) {
    ReadResponse version =
        engine
            .read(
                ReadRequest.newBuilder()
                    .setMinimumVersion(minimumVersion)
                    .setMaxStalenessMs(Long.MAX_VALUE)
                    .build())
            .join();
    requireTable(version.getExists());
    return version;
  }

  private CommitResponse commitRecord(LogRecord.Builder record) {
    return pool.commit(CommitRequest.newBuilder().setTable(table).setRecord(record).build()).join();
  }

  private boolean hasElapsed(long startNanos, Duration period) {
    return scheduler.getNanoTime() - startNanos >= period.toNanos();
  }

  private void requireTable(boolean exists) {
    if (!exists) {
      throw new NoSuchTableException("Table does not exist: default.%s", table);
    }
  }

  private @Nullable Export logFailure(Throwable failure) {
    LOG.warn("The periodic full export of table={} failed", table, failure);
    return null;
  }
}
