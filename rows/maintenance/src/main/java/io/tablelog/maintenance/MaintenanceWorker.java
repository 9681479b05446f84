package io.tablelog.maintenance;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.service.TableNames;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.jobs.compaction.Compactors;
import io.tablelog.jobs.compaction.LocalGroupCopier;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts, purges and cleans the tables of a warehouse. It holds nothing that the tables lack, so
 * any number of workers may run, and each may die or pause at any time. They share a table's
 * partitions through its log.
 */
public final class MaintenanceWorker implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MaintenanceWorker.class);

  /** A table's task mostly waits for a server, the store or the copier's threads. */
  private static final int CONCURRENT_TABLE_COUNT = 16;

  private static final int CONCURRENT_CLEANUP_COUNT = 4;

  /** The delay of a task is this fraction of the time for which its table has been idle. */
  private static final int IDLE_TIME_PER_DELAY = 4;

  private static final int MAX_DELAY_INTERVAL_COUNT = 12;
  private static final Duration MIN_CLEANUP_DELAY = Duration.ofMinutes(5);
  private static final Duration MAX_CLEANUP_DELAY = Duration.ofHours(6);
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(2);

  private final Catalog catalog;
  private final WorkerSettings settings;
  private final FileStores fileStores;
  private final LocalGroupCopier copier;
  private final Map<String, TableMaintenance> tables = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService rewriteExecutor =
      createExecutor("tablelog-rewrite-%d", CONCURRENT_TABLE_COUNT);
  private final ScheduledExecutorService batchExecutor =
      createExecutor("tablelog-batch-%d", 3 * CONCURRENT_TABLE_COUNT);
  private final ScheduledExecutorService cleanupExecutor =
      createExecutor("tablelog-cleanup-%d", CONCURRENT_CLEANUP_COUNT);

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
      throw failures.get(0);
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
    return new PurgeJob(catalog, name, OptionalLong.empty(), options, fileStores, copier)
        .runPurge(priorityFilter);
  }

  /**
   * Like {@link #purgeTable}, but is complete once everything that was deleted up to {@code
   * version} is erased, whatever has been deleted since.
   *
   * @param version usually the {@link PurgeResult#version} of an incomplete purge
   */
  public PurgeResult resumePurge(
      String name, long version, Predicate priorityFilter, CleanupOptions options)
      throws InterruptedException {
    return new PurgeJob(catalog, name, OptionalLong.of(version), options, fileStores, copier)
        .runPurge(priorityFilter);
  }

  /**
   * Deletes the standalone Iceberg exports of table {@code name}, which keep a purge incomplete.
   * That destroys any table that another catalog has registered from them.
   */
  public void deleteStandaloneExports(String name) {
    new StandaloneExports(catalog.getObjectStore()).deleteExports(catalog.resolveDirectory(name));
  }

  /** Maintains the tables in the background until {@link #close}. Failed work is repeated. */
  public void startMaintenance() {
    var unused =
        rewriteExecutor.scheduleWithFixedDelay(
            this::discoverTables, 0, settings.interval().toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Returns the status of each table that this worker has found, dropped ones included. */
  public List<MaintenanceStatus> listStatuses() {
    return tables.values().stream().flatMap(table -> table.findStatus().stream()).toList();
  }

  /** Abandons the running work, whose files cleanup deletes later. */
  @Override
  public void close() {
    cleanupExecutor.shutdownNow();
    batchExecutor.shutdownNow();
    rewriteExecutor.shutdownNow();
    var unused = Uninterruptibles.awaitTerminationUninterruptibly(rewriteExecutor, CLOSE_TIMEOUT);
    unused = Uninterruptibles.awaitTerminationUninterruptibly(batchExecutor, CLOSE_TIMEOUT);
    fileStores.close();
  }

  private List<RuntimeException> maintainOnce(String name) {
    TableMaintenance table = tables.computeIfAbsent(name, this::createMaintenance);
    List<RuntimeException> failures = new ArrayList<>();
    runTask(table, table::rewriteDueFiles).ifPresent(failures::add);
    if (settings.runsCleanup()) {
      runTask(table, table::runCleanup).ifPresent(failures::add);
    }
    return failures;
  }

  private void discoverTables() {
    try {
      listNames().stream().filter(name -> !tables.containsKey(name)).forEach(this::startTable);
    } catch (RuntimeException e) {
      if (!rewriteExecutor.isShutdown()) {
        LOG.warn("Cannot list the warehouse: {}", e.getMessage());
      }
    }
  }

  private void startTable(String name) {
    TableMaintenance table = createMaintenance(name);
    tables.put(name, table);
    rewriteExecutor.execute(() -> rewriteRepeatedly(table));
    if (settings.runsCleanup()) {
      cleanupExecutor.execute(() -> cleanRepeatedly(table));
    }
  }

  private void rewriteRepeatedly(TableMaintenance table) {
    var unused = runTask(table, () -> table.rewriteUrgentFiles(batchExecutor));
    Duration interval = settings.interval();
    Duration delay =
        table
            .findStepDelay()
            .filter(
                stepDelay ->
                    table.getIdleTime().compareTo(interval) < 0
                        || stepDelay.compareTo(interval.dividedBy(2)) < 0)
            .orElse(computeDelay(table, interval, interval.multipliedBy(MAX_DELAY_INTERVAL_COUNT)));
    scheduleTask(rewriteExecutor, delay, () -> rewriteRepeatedly(table));
  }

  private void cleanRepeatedly(TableMaintenance table) {
    var unused = runTask(table, table::runCleanup);
    scheduleTask(
        cleanupExecutor,
        computeDelay(table, MIN_CLEANUP_DELAY, MAX_CLEANUP_DELAY),
        () -> cleanRepeatedly(table));
  }

  /** Logs and returns the failure of {@code task}, if any. */
  private Optional<RuntimeException> runTask(TableMaintenance table, Runnable task) {
    try {
      task.run();
      return Optional.empty();
    } catch (RuntimeException | OutOfMemoryError | StackOverflowError e) {
      if (!rewriteExecutor.isShutdown()) {
        table.recordFailure();
        LOG.warn("Maintenance of table {} failed: {}", table.getName(), e.toString());
      }
      return Optional.of(
          e instanceof RuntimeException failure ? failure : new TablelogException(e.toString(), e));
    }
  }

  private List<String> listNames() {
    return settings
        .tableName()
        .map(List::of)
        .orElseGet(
            () ->
                Transfers.awaitResult(catalog.getAsync().listTableDirectories()).stream()
                    .map(TableNames::referToDirectory)
                    .toList());
  }

  private TableMaintenance createMaintenance(String name) {
    return new TableMaintenance(catalog, name, this::createCompactor);
  }

  private Compactor createCompactor(Table table, CompactionScope scope) {
    CompactionOptions options = CompactionOptions.DEFAULT.withScope(scope);
    Compactor compactor =
        Compactors.createCompactor(table, fileStores, options, copier, ProgressListener.NONE);
    compactor.setInterval(settings.interval());
    return compactor;
  }

  private static Duration computeDelay(TableMaintenance table, Duration minimum, Duration maximum) {
    Duration delay = table.getIdleTime().dividedBy(IDLE_TIME_PER_DELAY);
    return Comparators.max(minimum, Comparators.min(delay, maximum));
  }

  private static void scheduleTask(
      ScheduledExecutorService executor, Duration delay, Runnable task) {
    var unused = executor.schedule(task, delay.toMillis(), TimeUnit.MILLISECONDS);
  }

  /**
   * The executor discards the tasks that arrive after its shutdown. A task that fails schedules no
   * successor, so its failure goes to the uncaught exception handler.
   */
  private static ScheduledExecutorService createExecutor(String nameFormat, int threadCount) {
    return new ScheduledThreadPoolExecutor(
        threadCount,
        new ThreadFactoryBuilder().setDaemon(true).setNameFormat(nameFormat).build(),
        new ThreadPoolExecutor.DiscardPolicy()) {
      @Override
      protected void afterExecute(Runnable task, Throwable failure) {
        if (task instanceof Future<?> future && future.isDone() && !isShutdown()) {
          Futures.getUnchecked(future);
        }
      }
    };
  }
}
