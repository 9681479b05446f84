package io.tablelog.maintenance;

import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.compaction.CompactionBacklog;
import io.tablelog.jobs.compaction.CompactionResult;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.jobs.compaction.IncompleteCompactionException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The maintenance of one directory of the warehouse, which may hold a table, a dropped table or
 * neither. One thread may rewrite files while another cleans up, and any may read the status.
 */
final class TableMaintenance {
  private final Catalog catalog;
  private final String name;
  private final Function<Table, Compactor> createCompactor;
  private final AtomicLong removedFileCount = new AtomicLong();
  private final AtomicLong addedFileCount = new AtomicLong();
  private final AtomicLong addedByteCount = new AtomicLong();
  private final AtomicLong deletedObjectCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private volatile CompactionBacklog backlog = CompactionBacklog.EMPTY;
  private volatile long changedNanos = System.nanoTime();
  private volatile boolean hasFoundTable;
  private boolean hasMoreWork;
  private @Nullable LoadedTable loaded;
  private long version;

  private record LoadedTable(Table table, Compactor compactor) {}

  TableMaintenance(Catalog catalog, String name, Function<Table, Compactor> createCompactor) {
    this.catalog = catalog;
    this.name = name;
    this.createCompactor = createCompactor;
  }

  String getName() {
    return name;
  }

  /** Returns how long ago this worker last saw a new version. */
  Duration getIdleTime() {
    return Duration.ofNanos(System.nanoTime() - changedNanos);
  }

  void rewriteUrgentFiles() {
    hasMoreWork = false;
    runCompactor(
        compactor -> {
          try {
            recordResult(compactor.runStep());
            hasMoreWork = compactor.hasMoreWork();
          } finally {
            backlog = compactor.getBacklog();
          }
        });
  }

  /** Returns whether {@link #rewriteUrgentFiles} succeeded, and should run again at once. */
  boolean hasMoreWork() {
    return hasMoreWork;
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

  /** Returns empty unless the directory is known to hold a table, or to have held one. */
  Optional<MaintenanceStatus> findStatus() {
    return hasFoundTable ? Optional.of(createStatus(backlog)) : Optional.empty();
  }

  private MaintenanceStatus createStatus(CompactionBacklog current) {
    return new MaintenanceStatus(
        name,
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

  /** Runs {@code action}, unless there is no table or it has turned maintenance off. */
  private void runCompactor(Consumer<Compactor> action) {
    try {
      if (loaded == null) {
        Table table = catalog.loadTable(name);
        loaded = new LoadedTable(table, createCompactor.apply(table));
      }
      LoadedTable current = loaded;
      Snapshot head = current.table().getSnapshot();
      hasFoundTable = true;
      if (head.getVersion() != version) {
        version = head.getVersion();
        changedNanos = System.nanoTime();
      }
      if (TableProperties.allowsMaintenance(head.getDefinition())) {
        action.accept(current.compactor());
        return;
      }
    } catch (IncompleteCompactionException e) {
      recordResult(e.getResult());
      throw e;
    } catch (TableNotFoundException | TableDroppedException e) {
      loaded = null;
    }
    backlog = CompactionBacklog.EMPTY;
  }

  private void recordResult(CompactionResult result) {
    removedFileCount.addAndGet(result.removed().fileCount());
    addedFileCount.addAndGet(result.added().fileCount());
    addedByteCount.addAndGet(result.added().byteCount());
  }
}
