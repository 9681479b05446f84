package io.tablelog.iceberg;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.BatchScopes;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.deletes.SharedDeleteWriter;
import io.tablelog.iceberg.deletes.VectorConverter;
import io.tablelog.iceberg.export.ExportCommitter;
import io.tablelog.iceberg.export.ExportResources;
import io.tablelog.iceberg.export.ExportThreads;
import io.tablelog.iceberg.export.ExportedTable;
import io.tablelog.iceberg.export.MisreadFileSearch;
import io.tablelog.iceberg.export.PlanLeases;
import io.tablelog.iceberg.export.PlanOnlyLoads;
import io.tablelog.iceberg.export.ReaderProfile;
import io.tablelog.iceberg.export.StandaloneExport;
import io.tablelog.iceberg.export.TableExporter;
import io.tablelog.iceberg.metadata.LoadResponse;
import io.tablelog.iceberg.plan.ScanPlanner;
import io.tablelog.parquet.store.FileStores;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** One server's tables as Iceberg tables, in each Iceberg format. Thread-safe. */
public final class IcebergCatalog implements AutoCloseable {
  /** How often a server calls {@link #updateExports}. */
  public static final Duration UPDATE_INTERVAL = Duration.ofMillis(100);

  private static final Duration EXPORTER_IDLE_TIMEOUT = Duration.ofMinutes(80);
  private static final int MAX_EXPORTER_COUNT = 10_000;

  private record ExporterKey(ExportedTable table, boolean isShared) {}

  private final ExportResources resources;
  private final FileStores fileStores;
  private final PlanLeases planLeases = new PlanLeases();
  private final PlanOnlyLoads planOnlyLoads = new PlanOnlyLoads(planLeases);
  private final LoadingCache<ExporterKey, TableExporter> exporters =
      CacheBuilder.newBuilder()
          .expireAfterAccess(EXPORTER_IDLE_TIMEOUT)
          .maximumSize(MAX_EXPORTER_COUNT)
          .build(CacheLoader.from(key -> new TableExporter(key.table(), key.isShared())));

  /** {@code environment} has the S3 settings for imported files. */
  public IcebergCatalog(
      String serverAddress,
      EnginePool pool,
      ExportCommitter committer,
      Scheduler scheduler,
      Map<String, String> environment) {
    ExportThreads threads = ExportThreads.createPools();
    fileStores = new FileStores(environment);
    resources =
        new ExportResources(
            serverAddress,
            pool,
            committer,
            scheduler,
            threads,
            new VectorConverter(threads.encoders()),
            new SharedDeleteWriter(threads.encoders()),
            new MisreadFileSearch(fileStores));
  }

  /**
   * Confirms the head first. What a load returns follows from the log up to there, so a client
   * never sees an older version after a newer one, whichever servers it asks.
   */
  public CompletableFuture<LoadResponse> loadTable(
      TableReference reference,
      int icebergFormat,
      ReaderProfile reader,
      Duration maxStaleness,
      RequestContext context) {
    ExportedTable table =
        new ExportedTable(
            resources,
            reference.table(),
            icebergFormat,
            reader.readsSharedObjectsOfManifests(icebergFormat));
    TableEngine engine = resources.pool().getEngine(reference.table());
    if (reference.selector().isEmpty()) {
      return engine.runAtHead(
          head -> {
            table.checkState(head);
            return reader.plansOnServer()
                ? planOnlyLoads.loadHead(table, head)
                : getExporter(table, head).loadHead(head, maxStaleness, context);
          });
    }
    return selectVersion(table, reference.selector().get(), context)
        .thenCompose(
            version ->
                engine.runAtHead(head -> loadVersion(table, head, version, reader, context)));
  }

  /**
   * Fails as {@link #loadTable} does if the table or its version is missing, but exports nothing.
   */
  public CompletableFuture<Void> checkTable(
      TableReference reference, int icebergFormat, RequestContext context) {
    ExportedTable table =
        new ExportedTable(
            resources, reference.table(), icebergFormat, /* sharesDeleteObjects= */ false);
    TableEngine engine = resources.pool().getEngine(reference.table());
    if (reference.selector().isEmpty()) {
      return engine.confirmHead().thenAccept(table::checkState);
    }
    return selectVersion(table, reference.selector().get(), context)
        .thenAcceptBoth(
            engine.confirmHead(),
            (version, head) -> {
              checkIncarnation(table, head, version);
              table.checkState(head);
            });
  }

  /** Writes a {@link StandaloneExport}. Other engines may commit to it, so it shares no object. */
  public CompletableFuture<LoadResponse> exportTable(
      String name, int icebergFormat, boolean acceptsAllFiles) {
    return CompletableFuture.supplyAsync(
        () ->
            StandaloneExport.exportHead(
                new ExportedTable(resources, name, icebergFormat, /* sharesDeleteObjects= */ false),
                acceptsAllFiles),
        resources.threads().versions());
  }

  public ScanPlanner createPlanner(int icebergFormat) {
    return new ScanPlanner(resources, planLeases, icebergFormat);
  }

  /**
   * Starts the publications that are due for the versions that this server's loads have asked for.
   */
  public void updateExports() {
    exporters.asMap().values().forEach(TableExporter::publishIfDue);
  }

  @Override
  public void close() {
    resources.threads().close();
    fileStores.close();
  }

  private CompletableFuture<Long> selectVersion(
      ExportedTable table, ReadRequest selector, RequestContext context) {
    return resources
        .pool()
        .getEngine(table.name())
        .readSnapshot(selector, context)
        .thenCompose(
            selected -> {
              if (!selected.getExists()) {
                throw new ServiceException(
                    ServiceException.Code.VERSION_UNAVAILABLE,
                    "version=%d is not available; table %s did not exist then"
                        .formatted(selected.getVersion(), table.name()));
              }
              return table
                  .checkFiles(selected.getVersion(), context)
                  .thenApply(unused -> selected.getVersion());
            });
  }

  private CompletableFuture<LoadResponse> loadVersion(
      ExportedTable table,
      TableState head,
      long version,
      ReaderProfile reader,
      RequestContext context) {
    checkIncarnation(table, head, version);
    table.checkState(head);
    return reader.plansOnServer()
        ? planOnlyLoads.loadVersion(table, version)
        : getExporter(table, head).loadVersion(head, version, context);
  }

  private static void checkIncarnation(ExportedTable table, TableState head, long version) {
    long firstVersion = BatchScopes.getScope(head.getHeader()).getFirstIncarnation();
    if (version < firstVersion) {
      throw new ServiceException(
          ServiceException.Code.VERSION_UNAVAILABLE,
          "version=%d is not available; table %s was created in version %d"
              .formatted(version, table.name(), firstVersion));
    }
  }

  private TableExporter getExporter(ExportedTable table, TableState head) {
    return exporters.getUnchecked(
        new ExporterKey(
            table,
            TableFormats.getVersion(head.getHeader().getFormat()) >= 2
                && !table.differsFromPublishedExport()));
  }
}
