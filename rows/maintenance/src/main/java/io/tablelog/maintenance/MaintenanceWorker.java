package io.tablelog.maintenance;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.internal.catalog.FormerDrops;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.TableNames;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.StorageFailures;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.jobs.compaction.Compactors;
import io.tablelog.jobs.compaction.LocalGroupCopier;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.StorageException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;

/**
 * Compacts, purges and cleans the tables of a warehouse. It holds nothing that the tables lack, so
 * any number of workers may run, and each may die or pause at any time. They share a table's files
 * through its log.
 */
public final class MaintenanceWorker implements AutoCloseable {
  /** A table's task mostly waits for a server, the store or the copier's threads. */
  private static final int CONCURRENT_TABLE_COUNT = 16;

  private final Catalog catalog;
  private final WorkerSettings settings;
  private final FileStores fileStores;
  private final LocalGroupCopier copier;
  private final Map<String, TableMaintenance> tables = new ConcurrentSkipListMap<>();
  private final MaintenanceScheduler scheduler;

  /** Creates a worker that does nothing yet. It does not close {@code catalog}. */
  public MaintenanceWorker(Catalog catalog, WorkerSettings settings) {
    this.catalog = catalog;
    this.settings = settings;
    this.fileStores = new FileStores(settings.environment());
    this.copier =
        new LocalGroupCopier(
            fileStores,
            WriterOptions.DEFAULT.withTemporaryDirectory(settings.temporaryDirectory()),
            settings.threadCount(),
            ProgressListener.NONE);
    this.scheduler = new MaintenanceScheduler(catalog, settings, tables, this::createMaintenance);
  }

  /**
   * Does all the work that is due, and returns the tables' statuses.
   *
   * @throws RuntimeException the first failure, after all other work is done
   */
  @CanIgnoreReturnValue
  public List<MaintenanceStatus> runOnce() {
    List<RuntimeException> failures =
        Transfers.runOnThreads(listNames(), CONCURRENT_TABLE_COUNT, this::maintainOnce).stream()
            .flatMap(List::stream)
            .toList();
    if (!failures.isEmpty()) {
      throw failures.get(0) instanceof StorageException failure
          ? StorageFailures.translateFailure(failure)
          : failures.get(0);
    }
    List<MaintenanceStatus> statuses = listStatuses();
    if (statuses.isEmpty()) {
      // Throws, because the table does not exist.
      settings.tableName().ifPresent(catalog::loadTable);
    }
    return statuses;
  }

  /**
   * Erases everything that has been deleted so far: rewrites the files that have deleted rows or
   * dropped columns, and erases all that the retention allows. It waits for a retention of up to a
   * minute. The table may have been dropped, or have turned maintenance off.
   *
   * @param priorityFilter selects the files that are rewritten first
   * @param options selects the retention, as for {@link Catalog#cleanupTable}
   */
  public PurgeResult purgeTable(String name, Predicate priorityFilter, CleanupOptions options)
      throws InterruptedException {
    Optional<FormerDrops.Drop> drop = FormerDrops.findDropOfFreeName(catalog, name);
    if (drop.isPresent()) {
      // The directory's current table was not named, so it keeps its retention.
      return resumePurge(
          TableNames.referToDirectory(drop.get().directory()),
          drop.get().version(),
          Predicates.alwaysTrue(),
          CleanupOptions.DEFAULT);
    }
    return runPurge(
        name, OptionalLong.empty(), priorityFilter, options, /* coversOnlyDirectory= */ false);
  }

  /**
   * Like {@link #purgeTable}, but is complete once everything that was deleted up to {@code
   * version} is erased, whatever has been deleted since.
   *
   * @param name must be {@code DIRECTORY/} if another table may have had the name at that version.
   *     The purge still covers the tables that were dropped with that name
   * @param version usually the {@link PurgeResult#version} of an incomplete purge
   */
  public PurgeResult resumePurge(
      String name, long version, Predicate priorityFilter, CleanupOptions options)
      throws InterruptedException {
    return runPurge(
        name, OptionalLong.of(version), priorityFilter, options, /* coversOnlyDirectory= */ false);
  }

  /**
   * Like {@link #resumePurge}, but omits the tables that were dropped with the same name in other
   * directories. It needs no access to the catalog if {@code name} is {@code DIRECTORY/}.
   */
  public PurgeResult resumeDirectoryPurge(
      String name, long version, Predicate priorityFilter, CleanupOptions options)
      throws InterruptedException {
    return runPurge(
        name, OptionalLong.of(version), priorityFilter, options, /* coversOnlyDirectory= */ true);
  }

  private PurgeResult runPurge(
      String name,
      OptionalLong version,
      Predicate priorityFilter,
      CleanupOptions options,
      boolean coversOnlyDirectory)
      throws InterruptedException {
    try {
      return new PurgeJob(catalog, name, version, options, fileStores, copier, coversOnlyDirectory)
          .runPurge(priorityFilter);
    } catch (StorageException | ServiceException failure) {
      throw StorageFailures.translateFailure(failure);
    }
  }

  /** Returns whether {@link #deleteStandaloneExports} has anything to delete. */
  public boolean hasStandaloneExports(String name) {
    return StorageFailures.callTranslated(
        () ->
            new StandaloneExports(catalog.getObjectStore())
                .findDelay(catalog.resolveDirectory(name))
                .isPresent());
  }

  /**
   * Deletes the standalone Iceberg exports of table {@code name}, which keep a purge incomplete.
   * That destroys any table that another catalog has registered from them. A table that was dropped
   * with that name in another directory needs a call with its {@code DIRECTORY/}.
   */
  public void deleteStandaloneExports(String name) {
    try {
      new StandaloneExports(catalog.getObjectStore()).deleteExports(catalog.resolveDirectory(name));
    } catch (StorageException failure) {
      throw StorageFailures.translateFailure(failure);
    }
  }

  /** Maintains the tables in the background until {@link #close}. Failed work is repeated. */
  public void startMaintenance() {
    scheduler.startScheduling();
  }

  /**
   * Returns the status of each table that this worker has examined, dropped ones included. In the
   * background, it forgets a table that stays idle and has no purge backlog.
   */
  public List<MaintenanceStatus> listStatuses() {
    return tables.values().stream().flatMap(table -> table.findStatus().stream()).toList();
  }

  /** Abandons the running work, whose files cleanup deletes later. */
  @Override
  public void close() {
    scheduler.close();
    fileStores.close();
  }

  private List<RuntimeException> maintainOnce(String name) {
    TableMaintenance table = tables.computeIfAbsent(name, this::createMaintenance);
    List<RuntimeException> failures = new ArrayList<>();
    table.runTask(table::rewriteDueFiles).ifPresent(failures::add);
    if (settings.runsCleanup()) {
      table.runTask(table::runCleanup).ifPresent(failures::add);
    }
    return failures;
  }

  private List<String> listNames() {
    if (settings.tableName().isEmpty()) {
      return Transfers.awaitResult(catalog.getAsync().listTableDirectories());
    }
    return Stream.concat(
            NamedDirectories.listDirectories(catalog, settings, new HashSet<>()).stream(),
            tables.keySet().stream())
        .distinct()
        .toList();
  }

  private TableMaintenance createMaintenance(String name) {
    return new TableMaintenance(
        catalog, name, settings.tableName().orElse(name), this::createCompactor);
  }

  private Compactor createCompactor(Table table) {
    CompactionOptions options = CompactionOptions.DEFAULT.withScope(CompactionScope.DUE);
    Compactor compactor =
        Compactors.createCompactor(table, fileStores, options, copier, ProgressListener.NONE);
    compactor.setInterval(settings.interval());
    compactor.obeyMaintenanceProperty();
    return compactor;
  }
}
