package io.tablelog.iceberg.write;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.TableAccess.Authorization;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.StagedObject;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.CatalogNames;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.iceberg.metadata.MetadataEncoder;
import io.tablelog.iceberg.metadata.WriteOnlyView;
import io.tablelog.parquet.store.FileStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Serves the write-only view of tables, and commits the appends to it. Thread-safe. */
public final class IcebergAppender implements AutoCloseable {
  private static final int THREAD_COUNT = 128;

  /** After this time a server writes the view's manifest list again, in case it has been lost. */
  private static final Duration MANIFEST_LIST_PERIOD = Duration.ofMinutes(10);

  private final EnginePool pool;
  private final AppendCommit.Context context;
  private final TableExecutors executors = new TableExecutors(THREAD_COUNT);
  private final Cache<String, Boolean> preparedTables =
      CacheBuilder.newBuilder().expireAfterWrite(MANIFEST_LIST_PERIOD).build();

  public IcebergAppender(EnginePool pool, AppendCommitter committer, Scheduler scheduler) {
    this.pool = pool;
    this.context =
        new AppendCommit.Context(
            committer,
            new StagingLeases(pool, committer, scheduler),
            new CopyLeases(committer),
            new FileStores(Map.of()),
            new ScratchDirectory(Path.of(System.getProperty("java.io.tmpdir"))),
            scheduler);
  }

  /** Yields the write-only view of {@code table}, as the body of a response. */
  public CompletableFuture<byte[]> loadTable(String table, String principal) {
    TableEngine engine = pool.getEngine(table);
    return engine.confirmHead().thenCompose(head -> createView(engine, head, principal, List.of()));
  }

  /**
   * Commits {@code request}, which has snapshots, and yields the body of the response. It fails
   * with {@link IllegalArgumentException} only if the request has not landed, and never will.
   */
  public CompletableFuture<byte[]> commitAppend(
      String table, Authorization authorization, AppendRequest request) {
    TableEngine engine = pool.getEngine(table);
    Executor executor = executors.getExecutor(engine.getName());
    return CompletableFuture.supplyAsync(
            () -> new AppendCommit(context, engine, authorization, request), executor)
        .thenCompose(commit -> commit.commitRequest(executor))
        .thenCompose(
            unused ->
                Futures.callOperation(
                        () ->
                            createView(
                                engine,
                                engine.findState().orElseThrow(),
                                authorization.caller().principal(),
                                request.snapshots()))
                    .exceptionally(
                        failure -> {
                          throw new IllegalStateException(
                              "The append is committed, but the table cannot be loaded: "
                                  + Futures.unwrapFailure(failure).getMessage(),
                              failure);
                        }));
  }

  @Override
  public void close() {
    executors.close();
    context.stores().close();
    context.scratch().close();
  }

  private CompletableFuture<byte[]> createView(
      TableEngine engine, TableState head, String principal, List<JsonNode> appended) {
    TableHeader header = head.getHeader();
    CatalogNames.requireTable(engine.getName(), header.hasDefinition());
    TableFormats.requireVersion2(
        header.getFormat(), engine.getName(), "An Iceberg client's append");
    checkArgument(
        MigrationSources.findSource(header).stream()
            .allMatch(source -> source.getPhase() == MigrationSource.Phase.ADOPTED),
        "Only migrate can change table %s; run adopt first",
        engine.getName());
    var layout =
        new IcebergLayout(
            TableDefinitionCodec.decodeDefinition(header.getDefinition()), engine.getStore(), 2);
    return context
        .stagingLeases()
        .acquireLease(engine.getName(), head, principal)
        .thenCombine(
            writeManifestList(engine),
            (leaseId, unused) ->
                MetadataEncoder.encodeWriteOnlyTable(
                    layout,
                    header,
                    StagedObject.getDirectory(leaseId, header.getIncarnation()),
                    context.scheduler().createUniqueId(),
                    appended));
  }

  private CompletableFuture<Void> writeManifestList(TableEngine engine) {
    return preparedTables.getIfPresent(engine.getName()) != null
        ? completedFuture(null)
        : engine
            .getStore()
            .putObject(
                WriteOnlyView.MANIFEST_LIST_KEY,
                WriteOnlyView.encodeManifestList(engine.getStore()))
            .thenRun(() -> preparedTables.put(engine.getName(), true));
  }
}
