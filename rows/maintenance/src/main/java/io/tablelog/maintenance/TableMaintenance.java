package io.tablelog.maintenance;

import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.service.TableNames;
import io.tablelog.jobs.compaction.CompactionBacklog;
import io.tablelog.jobs.compaction.CompactionResult;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.jobs.compaction.IncompleteCompactionException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The maintenance of one directory of the warehouse, which may hold a table, a dropped table or
 * neither. One thread may rewrite files while another cleans up, and any may read the status.
 */
final class TableMaintenance {
  private final Catalog catalog;
  private final String name;
  private final BiFunction<Table, CompactionScope, Compactor> createCompactor;
  private final AtomicLong removedFileCount = new AtomicLong();
  private final AtomicLong addedFileCount = new AtomicLong();
  private final AtomicLong addedByteCount = new AtomicLong();
  private final AtomicLong deletedObjectCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private volatile CompactionBacklog backlog = CompactionBacklog.EMPTY;
  private volatile long changedNanos = System.nanoTime();
  private volatile boolean hasFoundTable;
  private Optional<Duration> stepDelay = Optional.empty();
  private @Nullable LoadedTable loaded;
  private long version;

  private record LoadedTable(Table table, CompactionScope scope, Compactor compactor) {}

  TableMaintenance(
      Catalog catalog, String name, BiFunction<Table, CompactionScope, Compactor> createCompactor) {
    this.catalog = catalog;
    this.name = name;
    this.createCompactor = createCompactor;
  }

  String getName() {
    return TableNames.parseDirectoryReference(name).orElse(name);
  }

  /** Returns how long ago this worker last saw a new version. */
  Duration getIdleTime() {
    return Duration.ofNanos(System.nanoTime() - changedNanos);
  }

  void rewriteUrgentFiles(Executor batchExecutor) {
    stepDelay = Optional.empty();
    runCompactor(
        compactor -> {
          try {
            recordResult(compactor.startStep(batchExecutor));
            stepDelay = Optional.of(compactor.getStepDelay());
          } finally {
            backlog = compactor.getBacklog();
          }
        });
  }

  /** Returns the time until the next step, if {@link #rewriteUrgentFiles} has succeeded. */
  Optional<Duration> findStepDelay() {
    return stepDelay;
  }

  void rewriteDueFiles() {
    runCompactor(
        compactor -> {
          recordResult(compactor.runPass(Compactor.DEFAULT_BUSY_TIMEOUT));
          backlog = compactor.readBacklog();
        });
  }

  void runCleanup() {
    try {
      deletedObjectCount.addAndGet(
          catalog.cleanupTable(name, CleanupOptions.DEFAULT).countDeletedObjects());
      hasFoundTable = true;
    } catch (TableNotFoundException ignored) {
      // The directory never held a table.
    }
  }

  void recordFailure() {
    failureCount.incrementAndGet();
  }

  /** Returns empty until a table or a dropped table has been examined, or a task has failed. */
  Optional<MaintenanceStatus> findStatus() {
    return hasFoundTable || failureCount.get() > 0
        ? Optional.of(createStatus(backlog))
        : Optional.empty();
  }

  private MaintenanceStatus createStatus(CompactionBacklog current) {
    return new MaintenanceStatus(
        getName(),
        removedFileCount.get(),
        addedFileCount.get(),
        addedByteCount.get(),
        deletedObjectCount.get(),
        failureCount.get(),
        current.maxSmallFileCount(),
        current.duePartitionCount(),
        current.purgeByteCount(),
        current.purgeDeadline().map(Instant::toEpochMilli).orElse(null));
  }

  /** Runs {@code action}, unless there is no table. */
  private void runCompactor(Consumer<Compactor> action) {
    try {
      loadCompactor().ifPresent(action);
    } catch (IncompleteCompactionException e) {
      recordResult(e.getResult());
      throw e;
    } catch (TableNotFoundException | TableDroppedException e) {
      loaded = null;
      backlog = CompactionBacklog.EMPTY;
    }
  }

  /**
   * A table that has turned maintenance off still has an erasure deadline. One that follows a
   * source refuses every compaction.
   */
  private Optional<Compactor> loadCompactor() {
    Table table = loaded == null ? catalog.loadTable(name) : loaded.table();
    Snapshot head = table.getSnapshot();
    if (head.getVersion() != version) {
      version = head.getVersion();
      changedNanos = System.nanoTime();
    }
    if (head.findFollowedSource().isPresent()) {
      return Optional.empty();
    }
    CompactionScope scope =
        TableProperties.allowsMaintenance(head.getDefinition())
            ? CompactionScope.DUE
            : CompactionScope.DUE_PURGES;
    if (loaded == null || loaded.scope() != scope) {
      Compactor compactor = createCompactor.apply(table, scope);
      // The backlog is reported before the first copy, which may be long or may crash the process.
      backlog = compactor.readBacklog();
      hasFoundTable = true;
      loaded = new LoadedTable(table, scope, compactor);
    }
    return Optional.of(loaded.compactor());
  }

  private void recordResult(CompactionResult result) {
    removedFileCount.addAndGet(result.removed().fileCount());
    addedFileCount.addAndGet(result.added().fileCount());
    addedByteCount.addAndGet(result.added().byteCount());
  }
}
