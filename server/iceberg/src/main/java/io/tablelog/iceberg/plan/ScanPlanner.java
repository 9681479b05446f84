package io.tablelog.iceberg.plan;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.RetiredNameProto;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FilePage;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.iceberg.export.ExportResources;
import io.tablelog.iceberg.metadata.CatalogNames;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.iceberg.metadata.VectorConverter;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.expressions.Expression;

/** Plans a scan from the file index, one page for each request. */
public final class ScanPlanner {
  /** A larger response waits for the memory and the processors that scans share. */
  private static final int MAX_SMALL_RESPONSE_BYTE_COUNT = 512 << 10;

  private static final int HEAD_STALENESS_MS = 1_000;

  /** A valid request, as a read of the index and the encoder of its result. */
  private record BoundScan(TableEngine engine, ReadRequest request, PlanEncoder encoder) {}

  private final int icebergFormat;
  private final VectorConverter vectors;
  private final Executor blockingExecutor;
  private final Executor smallPlanExecutor;
  private final Executor scanExecutor;

  public ScanPlanner(ExportResources resources, int icebergFormat) {
    this.icebergFormat = icebergFormat;
    this.vectors = resources.vectors();
    this.blockingExecutor = resources.threads().requests();
    this.smallPlanExecutor = resources.threads().planners();
    this.scanExecutor = resources.scheduler().getScanExecutor();
  }

  /** Answers a PlanTableScanRequest. */
  public CompletableFuture<byte[]> planScan(
      PlannedTable table, byte[] request, RequestContext context) {
    ScanRequest scan = ScanRequest.parsePlanRequest(request).withTaskLabel(table.getTaskLabel());
    return scan.hasSnapshotId()
        ? planPage(
            table,
            scan.withSnapshotId(table.resolveSnapshotId(scan.getSnapshotId())),
            true,
            context)
        : table
            .engine()
            .confirmHead()
            .thenCompose(
                head -> {
                  checkUnambiguousHead(table, head.getHeader());
                  return planPage(table, scan.withSnapshotId(head.getVersion()), true, context);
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
      PlannedTable table, byte[] request, RequestContext context) {
    ScanRequest scan = ScanRequest.parseTasksRequest(request);
    table.checkTaskLabel(scan.getTaskLabel());
    return planPage(table, scan, false, context);
  }

  private CompletableFuture<byte[]> planPage(
      PlannedTable table, ScanRequest scan, boolean isFirstPage, RequestContext context) {
    TableEngine engine = table.engine();
    // A plan depends on the current head only if its names refer to the current schema.
    ReadRequest.Builder headRequest = ReadRequest.newBuilder();
    if (scan.usesSnapshotSchema()) {
      headRequest.setMaxStalenessMs(HEAD_STALENESS_MS);
    }
    return engine
        .readSnapshot(ReadRequest.newBuilder().setVersion(scan.getSnapshotId()).build(), context)
        .thenCompose(
            version ->
                engine
                    .readSnapshot(headRequest.build(), context)
                    .thenApplyAsync(
                        head -> bindScan(engine, scan, isFirstPage, version, head),
                        smallPlanExecutor))
        .thenCompose(bound -> readPage(bound, context));
  }

  private CompletableFuture<byte[]> readPage(BoundScan scan, RequestContext context) {
    return scan.engine()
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
    var filesWithVectors = VectorConverter.listFilesWithVectors(files);
    CompletableFuture<List<DeleteFile>> conversion =
        filesWithVectors.isEmpty()
            ? CompletableFuture.completedFuture(List.of())
            : CompletableFuture.supplyAsync(
                () -> vectors.convertVectors(filesWithVectors, scan.encoder().layout()),
                blockingExecutor);
    return conversion.thenApplyAsync(
        deleteFiles -> {
          context.checkCancellation();
          return scan.encoder().encodePage(new FilePage(files, page.getResumeToken()), deleteFiles);
        },
        executor);
  }

  private BoundScan bindScan(
      TableEngine engine,
      ScanRequest scan,
      boolean isFirstPage,
      ReadResponse version,
      ReadResponse head) {
    ReadRequest.Builder request = ReadRequest.newBuilder().setVersion(scan.getSnapshotId());
    CatalogNames.requireTable(engine.getName(), version.getExists() && head.getExists());
    checkArgument(
        version.getIncarnation() == head.getIncarnation(),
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
        engine,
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
            isFirstPage));
  }

  private IcebergLayout createLayout(TableEngine engine, ReadResponse version) {
    return new IcebergLayout(
        TableDefinitionCodec.decodeDefinition(version.getDefinition()),
        engine.getStore(),
        icebergFormat);
  }

  private static DataFile retainStatistics(DataFile file, Set<Integer> fieldIds) {
    return fieldIds.isEmpty() ? file.copyWithoutStats() : file.copyWithStats(fieldIds);
  }
}
