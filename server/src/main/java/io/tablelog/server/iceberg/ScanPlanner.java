package io.tablelog.server.iceberg;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.FileList;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.schema.TableDefinition;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.concurrent.Semaphore;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.util.JsonUtil;

/**
 * Plans a scan from the file index, one page for each request. A plan task is the original request
 * plus its version and position, so any server can continue it.
 */
final class ScanPlanner {
  private static final String SNAPSHOT_ID = "snapshot-id";
  private static final String RESUME_TOKEN = "resume-token";

  /** Each task repeats the filter, so one page of the index may need many responses. */
  private static final int RESPONSE_BYTE_COUNT = 4 << 20;

  /** Bounds the memory and the processors that plans take from commits. */
  private final Semaphore permits =
      new Semaphore(Math.max(2, Runtime.getRuntime().availableProcessors() / 2), true);

  /** Answers a PlanTableScanRequest. Blocks. */
  byte[] planScan(TableEngine engine, byte[] request) {
    ObjectNode scan = parseObject(request);
    checkArgument(
        !scan.hasNonNull("start-snapshot-id"),
        "Incremental scans (start-snapshot-id) are not supported");
    return planPage(engine, scan, true);
  }

  /** Answers a FetchScanTasksRequest. Blocks. */
  byte[] fetchTasks(TableEngine engine, byte[] request) {
    ObjectNode task =
        parseObject(JsonUtil.getString("plan-task", parseObject(request)).getBytes(UTF_8));
    checkArgument(task.has(SNAPSHOT_ID), "plan-task was not issued by this catalog");
    return planPage(engine, task, false);
  }

  private static ObjectNode parseObject(byte[] json) {
    try {
      JsonNode node = JsonUtil.mapper().readTree(json);
      checkArgument(node.isObject(), "Expected a JSON object");
      return (ObjectNode) node;
    } catch (IOException malformed) {
      throw new IllegalArgumentException("Malformed JSON: " + malformed.getMessage(), malformed);
    }
  }

  private byte[] planPage(TableEngine engine, ObjectNode scan, boolean isFirstPage) {
    ReadRequest.Builder request = ReadRequest.newBuilder();
    if (scan.hasNonNull(SNAPSHOT_ID)) {
      request.setVersion(JsonUtil.getLong(SNAPSHOT_ID, scan));
    }
    ReadResponse version = engine.readSnapshot(request.build()).join();
    TableExporter.requireTable(engine.getName(), version.getExists());
    IcebergLayout layout =
        new IcebergLayout(TableDefinition.fromProto(version.getDefinition()), engine.getStore());
    JsonNode filter = scan.hasNonNull("filter") ? scan.get("filter") : BooleanNode.TRUE;
    request
        .setVersion(version.getVersion())
        .setResumeToken(
            ByteString.copyFrom(Base64.getDecoder().decode(scan.path(RESUME_TOKEN).asText())))
        .setPredicate(
            FilterConverter.convertFilter(
                    ExpressionParser.fromJson(filter.toString()),
                    layout.getSchema(),
                    scan.path("case-sensitive").asBoolean(true))
                .bindToSchema(layout.getDefinition().getSchema())
                .toProto());
    ReadResponse page = engine.readSnapshot(request.build()).join();
    scan.put(SNAPSHOT_ID, version.getVersion());
    permits.acquireUninterruptibly();
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = JsonUtil.factory().createGenerator(output)) {
      json.writeStartObject();
      if (isFirstPage) {
        json.writeStringField("status", "completed");
        json.writeStringField("plan-id", Long.toString(version.getVersion()));
      }
      FileList files = FileList.fromBytes(page.getFiles());
      var converter = layout.createFileConverter();
      String residual = filter.toString();
      int index = 0;
      json.writeArrayFieldStart("file-scan-tasks");
      while (index < files.size() && output.size() < RESPONSE_BYTE_COUNT) {
        writeTask(json, converter.apply(files.get(index++)), layout, residual);
      }
      json.writeEndArray();
      // A resume token is the encoding of the next file.
      byte[] token =
          index < files.size() ? files.get(index).toBytes() : page.getResumeToken().toByteArray();
      if (token.length > 0) {
        json.writeArrayFieldStart("plan-tasks");
        json.writeString(scan.put(RESUME_TOKEN, token).toString());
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

  private static void writeTask(
      JsonGenerator json, DataFile file, IcebergLayout layout, String filter) throws IOException {
    json.writeStartObject();
    json.writeFieldName("data-file");
    ContentFileParser.toJson(file, layout.getSpec(), json);
    // The field is optional, but without it Spark fails and pyiceberg counts unfiltered rows.
    json.writeFieldName("residual-filter");
    json.writeRawValue(filter);
    json.writeEndObject();
  }
}
