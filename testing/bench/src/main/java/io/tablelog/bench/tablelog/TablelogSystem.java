package io.tablelog.bench.tablelog;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.bench.driver.SystemSettings;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.driver.TableClient;
import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.LogEntry;
import io.tablelog.bench.history.Preload;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.bench.workload.TableGroup;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.client.Change;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Tablelog, through table servers or in direct mode. */
final class TablelogSystem implements SystemUnderTest {
  /** The number of connections to each server that the clients of one role share. */
  private static final int CATALOGS_PER_ROLE = 4;

  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(6);
  private static final int READ_ONLY_CATALOG_KEY = -1;
  private static final int CLEANUP_CATALOG_KEY = -2;
  private static final int WARM_UP_CATALOG_KEY = -3;

  private final SystemSettings settings;
  private final Map<Integer, Catalog> catalogs = new ConcurrentHashMap<>();
  private final Map<String, Table> cleanupTables = new ConcurrentHashMap<>();
  private final AtomicInteger clientCount = new AtomicInteger();
  private final Queue<SuspendableScheduler> schedulers = new ConcurrentLinkedQueue<>();

  TablelogSystem(SystemSettings settings) {
    this.settings = settings;
  }

  @Override
  public Preload preloadTable(String tableName, TableGroup group, long seed) {
    return new Preloader(group, seed).preloadTable(settings.store(), tableName);
  }

  /** A key lookup reads the whole index, and successive ones go to different servers. */
  @Override
  public void warmTable(String tableName) {
    if (settings.servers().isEmpty()) {
      return;
    }
    Catalog catalog =
        catalogs.computeIfAbsent(
            WARM_UP_CATALOG_KEY,
            key -> createBuilder(settings.store()).setDirectFallback(false).build());
    Table table = catalog.loadTable(tableName);
    Futures.collectResults(
            Stream.generate(() -> table.planScanAsync(Predicates.equal("key", 0.5), Duration.ZERO))
                .limit(4L * settings.servers().size())
                .toList())
        .join();
  }

  @Override
  public TableClient connectClient(String tableName, ClientRole role) {
    SuspendableScheduler scheduler = new SuspendableScheduler();
    schedulers.add(scheduler);
    Catalog catalog;
    if (!settings.servers().isEmpty()) {
      catalog =
          getCatalog(
              role.ordinal() * CATALOGS_PER_ROLE
                  + clientCount.getAndIncrement() % CATALOGS_PER_ROLE);
    } else if (role == ClientRole.DASHBOARD) {
      catalog = getCatalog(READ_ONLY_CATALOG_KEY);
    } else {
      // Direct writers that shared a catalog would share its commit loop, as if it were a server.
      catalog =
          catalogs.computeIfAbsent(
              clientCount.getAndIncrement(),
              key -> createBuilder(settings.store()).setScheduler(scheduler).build());
    }
    return new TablelogClient(
        catalog.loadTable(tableName, scheduler).getAsync(), scheduler, settings.maxStaleness());
  }

  @Override
  public void runCleanup(String tableName) {
    Catalog catalog =
        catalogs.computeIfAbsent(
            CLEANUP_CATALOG_KEY, key -> createBuilder(settings.cleanupStore()).build());
    cleanupTables
        .computeIfAbsent(tableName, catalog::loadTable)
        .runCleanup(
            CleanupOptions.DEFAULT.withRetention(
                Seconds.toDuration(settings.cleanup().retentionS())));
  }

  @Override
  public FinalState readFinalState(String tableName, long preloadVersion) {
    Table table = getCatalog(READ_ONLY_CATALOG_KEY).loadTable(tableName);
    Snapshot head = table.getSnapshot();
    FileDigest files = BenchSchema.computeDigest(head.iterateFiles(Predicates.alwaysTrue()));
    List<LogEntry> log = new ArrayList<>();
    for (Change change :
        table.readChanges(preloadVersion, head.getVersion(), Predicates.alwaysTrue())) {
      BatchId batch = change.entry().batch();
      log.add(
          new LogEntry(
              change.entry().version(),
              new BatchName(batch.writerId(), batch.batchNumber()),
              BenchSchema.computeDigest(change.addedFiles()),
              BenchSchema.computeDigest(change.removedFiles())));
    }
    return new FinalState(head.getVersion(), files, log);
  }

  @Override
  public long loadFullIndex(String tableName) {
    return Iterables.size(
        getCatalog(READ_ONLY_CATALOG_KEY)
            .loadTable(tableName)
            .getSnapshot()
            .iterateFiles(Predicates.alwaysTrue()));
  }

  @Override
  public void stopClients() {
    schedulers.forEach(scheduler -> scheduler.setSuspended(true));
  }

  @Override
  public void close() {
    schedulers.forEach(scheduler -> scheduler.setSuspended(false));
    ExecutorService closers =
        Executors.newFixedThreadPool(16, new ThreadFactoryBuilder().setDaemon(true).build());
    catalogs.values().forEach(catalog -> closers.execute(catalog::close));
    // An overloaded table can take minutes to release the leases, which expire in any case.
    MoreExecutors.shutdownAndAwaitTermination(closers, CLOSE_TIMEOUT);
  }

  private Catalog getCatalog(int key) {
    return catalogs.computeIfAbsent(key, unused -> createBuilder(settings.store()).build());
  }

  private CatalogBuilder createBuilder(ObjectStore store) {
    CatalogBuilder builder =
        Catalog.builder()
            .setObjectStore(store)
            .setServers(
                settings.servers().isEmpty()
                    ? List.of(CatalogBuilder.NO_SERVERS)
                    : settings.servers())
            .setLeaseTimeout(Seconds.toDuration(settings.cleanup().leaseTimeoutS()));
    settings.readServerCount().ifPresent(builder::setReadServerCount);
    return builder;
  }
}
