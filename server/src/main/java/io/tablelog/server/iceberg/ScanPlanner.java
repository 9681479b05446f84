package io.tablelog.server.iceberg;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonGenerator;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.FileList;
import io.tablelog.core.index.FilePage;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.schema.TableDefinition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.util.JsonUtil;

/** Plans a scan from the file index, one page for each request. */
final class ScanPlanner {
  /** Each task repeats the filter, so one page of the index may need many responses. */
  private static final int RESPONSE_BYTE_COUNT = 4 << 20;

  /** Bounds the memory and the processors that plans take from commits. */
  private final Semaphore permits =
      new Semaphore(Math.max(2, Runtime.getRuntime().availableProcessors() / 2), true);

  private final Function<TableEngine, PositionDeletes> getPositionDeletes;

  ScanPlanner(Function<TableEngine, PositionDeletes> getPositionDeletes) {
    this.getPositionDeletes = getPositionDeletes;
  }

  /** Answers a PlanTableScanRequest. Blocks. */
  byte[] planScan(TableEngine engine, byte[] request) {
    return planPage(engine, ScanRequest.parsePlanRequest(request), true);
  }

  /** Answers a FetchScanTasksRequest. Blocks. */
  byte[] fetchTasks(TableEngine engine, byte[] request) {
    return planPage(engine, ScanRequest.parseTasksRequest(request), false);
  }

  private byte[] planPage(TableEngine engine, ScanRequest scan, boolean isFirstPage) {
    ReadRequest.Builder request = ReadRequest.newBuilder().setVersion(scan.getSnapshotId());
    ReadResponse version = engine.readSnapshot(request.build()).join();
    ReadResponse head = engine.readSnapshot(ReadRequest.getDefaultInstance()).join();
    TableExporter.requireTable(engine.getName(), version.getExists() && head.getExists());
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
    scan.findSelectedNames().ifPresent(columns::resolveIds);
    Function<io.tablelog.core.file.DataFile, DataFile> converter = layout.createFileConverter();
    Optional<Set<Integer>> statisticsIds = scan.findStatisticsNames().map(columns::resolveIds);
    request.getStatisticsBuilder().addAllFieldIds(statisticsIds.orElse(Set.of()));
    request
        .setResumeToken(scan.getResumeToken())
        .setPredicate(
            FilterConverter.convertFilter(ExpressionParser.fromJson(scan.getFilterJson()), columns)
                .bindToSchema(layout.getDefinition().getSchema())
                .toProto());
    ReadResponse page = engine.readSnapshot(request.build()).join();
    FileList files = FileList.fromBytes(page.getFiles());
    return encodePage(
        scan,
        new FilePage(files, page.getResumeToken()),
        files.stream().anyMatch(file -> file.findDeletionVector().isPresent())
            ? getPositionDeletes.apply(engine).convertVectors(files, layout)
            : List.of(),
        layout,
        converter.andThen(
            file -> statisticsIds.map(ids -> retainStatistics(file, ids)).orElse(file)),
        isFirstPage);
  }

  private static IcebergLayout createLayout(TableEngine engine, ReadResponse version) {
    return new IcebergLayout(TableDefinition.fromProto(version.getDefinition()), engine.getStore());
  }

  private static DataFile retainStatistics(DataFile file, Set<Integer> fieldIds) {
    return fieldIds.isEmpty() ? file.copyWithoutStats() : file.copyWithStats(fieldIds);
  }

  private byte[] encodePage(
      ScanRequest scan,
      FilePage page,
      List<DeleteFile> deleteFiles,
      IcebergLayout layout,
      Function<io.tablelog.core.file.DataFile, DataFile> converter,
      boolean isFirstPage) {
    permits.acquireUninterruptibly();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonUtil.factory().createGenerator(output)) {
      json.writeStartObject();
      if (isFirstPage) {
        json.writeStringField("status", "completed");
        json.writeStringField("plan-id", Long.toString(scan.getSnapshotId()));
      }
      FileList files = page.files();
      String residual = scan.getFilterJson();
      int index = 0;
      int deleteCount = 0;
      json.writeArrayFieldStart("file-scan-tasks");
      while (index < files.size() && output.size() < RESPONSE_BYTE_COUNT) {
        io.tablelog.core.file.DataFile file = files.get(index++);
        int deleteIndex = file.findDeletionVector().isPresent() ? deleteCount++ : -1;
        writeTask(json, converter.apply(file), deleteIndex, layout, residual);
      }
      json.writeEndArray();
      json.writeArrayFieldStart("delete-files");
      for (DeleteFile deleteFile : deleteFiles.subList(0, deleteCount)) {
        ContentFileParser.toJson(deleteFile, layout.getSpec(), json);
      }
      json.writeEndArray();
      // A resume token is the sort key of the next file.
      byte[] token =
          index < files.size() ? files.get(index).getSortKey() : page.resumeToken().toByteArray();
      if (token.length > 0) {
        json.writeArrayFieldStart("plan-tasks");
        json.writeString(scan.formatPlanTask(token));
        json.writeEndArray();
      }
      json.writeEndObject();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    } finally {
      permits.release();
    }
    return output.toByteArray();
  }

  /** {@code deleteIndex} is an index into the response's delete files, or negative for none. */
  private static void writeTask(
      JsonGenerator json, DataFile file, int deleteIndex, IcebergLayout layout, String filter)
      throws IOException {
    json.writeStartObject();
    json.writeFieldName("data-file");
    ContentFileParser.toJson(file, layout.getSpec(), json);
    if (deleteIndex >= 0) {
      json.writeArrayFieldStart("delete-file-references");
      json.writeNumber(deleteIndex);
      json.writeEndArray();
    }
    // The field is optional, but without it Spark fails and pyiceberg counts unfiltered rows.
    json.writeFieldName("residual-filter");
    json.writeRawValue(filter);
    json.writeEndObject();
  }
}
