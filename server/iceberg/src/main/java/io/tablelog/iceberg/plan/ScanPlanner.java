package io.tablelog.iceberg.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.RetiredNameProto;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FilePage;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.state.BatchScopes;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.iceberg.deletes.DeleteEntries;
import io.tablelog.iceberg.deletes.VectorConverter;
import io.tablelog.iceberg.export.ExportResources;
import io.tablelog.iceberg.export.PlanLeases;
import io.tablelog.iceberg.export.ReaderProfile;
import io.tablelog.iceberg.metadata.CatalogNames;
import io.tablelog.iceberg.metadata.IcebergLayout;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.expressions.Expression;

/** Plans a scan from the file index, one page for each request. */
public final class ScanPlanner {
  /** A larger response waits for the memory and the processors that scans share. */
  private static final int MAX_SMALL_RESPONSE_BYTE_COUNT = 512 << 10;

  private static final int HEAD_STALENESS_MS = 1_000;
  private static final int MAX_LAYOUT_COUNT = 256;

  /** A valid request, as a read of the index and the encoder of its result. */
  private record BoundScan(PageRequest page, ReadRequest request, PlanEncoder encoder) {}

  private record LayoutKey(TableEngine engine, TableDefinitionProto definition) {}

  private final int icebergFormat;
  private final PlanDeletes deletes;
  private final SharedPlans sharedPlans = new SharedPlans(MAX_SMALL_RESPONSE_BYTE_COUNT);
  private final Cache<LayoutKey, IcebergLayout> layouts =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_LAYOUT_COUNT)
          .expireAfterAccess(Duration.ofMinutes(1))
          .build();
  private final Executor smallPlanExecutor;
  private final Executor scanExecutor;

  public ScanPlanner(ExportResources resources, PlanLeases leases, int icebergFormat) {
    this.icebergFormat = icebergFormat;
    this.deletes = new PlanDeletes(resources, leases);
    this.smallPlanExecutor = resources.threads().planners();
    this.scanExecutor = resources.scheduler().getScanExecutor();
  }

  /** Answers a PlanTableScanRequest. */
  public CompletableFuture<byte[]> planScan(
      PlannedTable table, byte[] request, ReaderProfile reader, RequestContext context) {
    ScanRequest scan = ScanRequest.parsePlanRequest(request).withTaskLabel(table.getTaskLabel());
    return scan.hasSnapshotId()
        ? planPage(
            table,
            scan.withSnapshotId(table.resolveSnapshotId(scan.getSnapshotId())),
            true,
            reader,
            context)
        : table
            .engine()
            .confirmHead()
            .thenCompose(
                head -> {
                  checkUnambiguousHead(table, head.getHeader());
                  return sharePage(
                      new PageRequest(
                          table.engine(),
                          head,
                          scan.withSnapshotId(head.getVersion()),
                          true,
                          reader),
                      context);
                });
  }

  /** A request without a snapshot does not say which table and columns its client has loaded. */
  private static void checkUnambiguousHead(PlannedTable table, TableHeader head) {
    String name = table.name();
    CatalogNames.requireTable(table.engine().getName(), MigrationSources.isReadable(head));
    Schema schema = TableDefinitionCodec.decodeDefinition(head.getDefinition()).getSchema();
    if (head.getIncarnation() > 1
        || table.hasPredecessor()
        || head.getDefinition().getRetiredNamesList().stream()
            .anyMatch(retired -> !retired.getIsPhysical() && isReused(retired, schema))) {
      throw new UnsupportedPlanException(
          "A plan of table %s needs 'snapshot-id', because the table or a column has the name of an earlier one. Call useSnapshot, or plan from manifests"
              .formatted(name));
    }
  }

  private static boolean isReused(RetiredNameProto retired, Schema schema) {
    return schema.getFieldsById().values().stream()
        .anyMatch(
            field ->
                field.id() != retired.getFieldId()
                    && field.name().equalsIgnoreCase(retired.getName())
                    && schema.getParentId(field.id()) == retired.getParentFieldId());
  }

  /** Answers a FetchScanTasksRequest. */
  public CompletableFuture<byte[]> fetchTasks(
      PlannedTable table, byte[] request, ReaderProfile reader, RequestContext context) {
    ScanRequest scan = ScanRequest.parseTasksRequest(request);
    table.checkTaskLabel(scan.getTaskLabel());
    return planPage(table, scan, false, reader, context);
  }

  private CompletableFuture<byte[]> planPage(
      PlannedTable table,
      ScanRequest scan,
      boolean isFirstPage,
      ReaderProfile reader,
      RequestContext context) {
    TableEngine engine = table.engine();
    // A plan depends on the current head only if its names refer to the current schema.
    return engine
        .findState()
        .filter(known -> scan.usesSnapshotSchema())
        .map(CompletableFuture::completedFuture)
        .orElseGet(engine::confirmHead)
        .thenCompose(
            head -> sharePage(new PageRequest(engine, head, scan, isFirstPage, reader), context));
  }

  private CompletableFuture<byte[]> sharePage(PageRequest page, RequestContext context) {
    return sharedPlans.sharePlan(page.getKey(), () -> computePage(page, context));
  }

  private CompletableFuture<byte[]> computePage(PageRequest page, RequestContext context) {
    TableEngine engine = page.engine();
    ReadRequest headRequest = ReadRequest.newBuilder().setMaxStalenessMs(HEAD_STALENESS_MS).build();
    return engine
        .readSnapshot(
            ReadRequest.newBuilder().setVersion(page.scan().getSnapshotId()).build(), context)
        .thenCompose(
            version ->
                engine
                    .readSnapshot(headRequest, context)
                    .thenApplyAsync(head -> bindScan(page, version, head), smallPlanExecutor))
        .thenCompose(bound -> readPage(bound, context));
  }

  private CompletableFuture<byte[]> readPage(BoundScan scan, RequestContext context) {
    return scan.page()
        .engine()
        .readSnapshot(scan.request(), context)
        .thenCompose(page -> admitPage(scan, page, context));
  }

  private CompletableFuture<byte[]> admitPage(
      BoundScan scan, ReadResponse page, RequestContext context) {
    if (scan.encoder().estimateByteCount(page) <= MAX_SMALL_RESPONSE_BYTE_COUNT) {
      return encodePage(scan, page, context, smallPlanExecutor);
    }
    CompletableFuture<Void> admission = context.admitScan();
    // A waiting request has no memory for its page, so it reads the page again.
    return admission.isDone()
        ? encodePage(scan, page, context, scanExecutor)
        : admission.thenCompose(unused -> readPage(scan, context));
  }

  private CompletableFuture<byte[]> encodePage(
      BoundScan scan, ReadResponse page, RequestContext context, Executor executor) {
    FileList files = FileList.fromBytes(page.getFiles());
    IcebergLayout layout = scan.encoder().layout();
    return deletes
        .prepareFiles(scan.page(), files, layout)
        .thenApplyAsync(
            vectors -> {
              context.checkCancellation();
              return scan.encoder()
                  .encodePage(
                      new FilePage(files, page.getResumeToken()),
                      DeleteEntries.describeForPlan(
                          VectorConverter.listFilesWithVectors(files), vectors, layout));
            },
            executor);
  }

  private BoundScan bindScan(PageRequest page, ReadResponse version, ReadResponse head) {
    TableEngine engine = page.engine();
    ScanRequest scan = page.scan();
    ReadRequest.Builder request = ReadRequest.newBuilder().setVersion(scan.getSnapshotId());
    CatalogNames.requireTable(engine.getName(), version.getExists() && head.getExists());
    // Only a request by the snapshot's own schema may reach across a replacement.
    long firstIncarnation =
        scan.usesSnapshotSchema()
            ? BatchScopes.getScope(head.getIncarnation(), page.head().getHeader())
                .getFirstIncarnation()
            : head.getIncarnation();
    checkArgument(
        version.getIncarnation() >= firstIncarnation,
        "Table %s was replaced after snapshot-id=%s; load it again",
        engine.getName(),
        version.getVersion());
    IcebergLayout layout = createLayout(engine, version);
    ScanColumns columns =
        new ScanColumns(
            layout.getSchema(),
            (scan.usesSnapshotSchema() ? layout : createLayout(engine, head)).getSchema(),
            scan.isCaseSensitive());
    // A task is a whole file, so the client applies the projection.
    scan.findSelectedNames().ifPresent(columns::checkSelection);
    Function<io.tablelog.core.file.DataFile, DataFile> converter = layout.createFileConverter();
    Optional<Set<Integer>> statisticsIds = scan.findStatisticsNames().map(columns::resolveIds);
    request.getStatisticsBuilder().addAllFieldIds(statisticsIds.orElse(Set.of()));
    Expression filter =
        FloatLiterals.rewriteFilter(
            new FilterParser(layout.getSchema()).parseFilter(scan.getFilterJson()), columns);
    request
        .setResumeToken(scan.getResumeToken())
        .setPredicate(
            PredicateCodec.encodePredicate(
                FilterConverter.convertFilter(filter, columns)
                    .bindToSchema(layout.getDefinition().getSchema())));
    return new BoundScan(
        page,
        request.build(),
        new PlanEncoder(
            scan,
            layout.getSpecs().stream()
                .map(
                    spec ->
                        ResidualFilters.createFilters(filter, columns, spec.identitySourceIds()))
                .toList(),
            layout,
            converter.andThen(
                file -> statisticsIds.map(ids -> retainStatistics(file, ids)).orElse(file)),
            PartitionFilters.createFilter(filter, columns, layout.getSpecs()),
            page.isFirstPage()));
  }

  private IcebergLayout createLayout(TableEngine engine, ReadResponse version) {
    return layouts.get(
        new LayoutKey(engine, version.getDefinition()),
        key ->
            new IcebergLayout(
                TableDefinitionCodec.decodeDefinition(key.definition()),
                engine.getStore(),
                icebergFormat));
  }

  private static DataFile retainStatistics(DataFile file, Set<Integer> fieldIds) {
    return fieldIds.isEmpty() ? file.copyWithoutStats() : file.copyWithStats(fieldIds);
  }
}
