package io.tablelog.server.iceberg;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.schema.TableDefinition;
import java.io.IOException;
import java.util.Base64;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.exceptions.NoSuchTableException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.expressions.ExpressionParser;
import org.apache.iceberg.util.JsonUtil;

/**
 * Plans a scan from the file index, one page for each request. A plan task is the original request
 * plus its version and position, so any server can continue it.
 */
final class ScanPlanner {
  private static final String SNAPSHOT_ID = "snapshot-id";
  private static final String RESUME_TOKEN = "resume-token";

  private ScanPlanner() {}

  /** Answers a PlanTableScanRequest. */
  static String planScan(TableEngine engine, JsonNode request) {
    if (!request.isObject() || request.hasNonNull("start-snapshot-id")) {
      throw new IllegalArgumentException(
          "Expected a JSON object without start-snapshot-id; incremental scans are not supported");
    }
    return planPage(engine, (ObjectNode) request, true);
  }

  /** Answers a FetchScanTasksRequest. */
  static String fetchTasks(TableEngine engine, JsonNode request) throws IOException {
    JsonNode task = JsonUtil.mapper().readTree(JsonUtil.getString("plan-task", request));
    if (!task.has(SNAPSHOT_ID)) {
      throw new IllegalArgumentException("plan-task was not issued by this catalog");
    }
    return planPage(engine, (ObjectNode) task, false);
  }

  private static String planPage(TableEngine engine, ObjectNode scan, boolean isFirstPage) {
    ReadRequest.Builder request = ReadRequest.newBuilder();
    if (scan.hasNonNull(SNAPSHOT_ID)) {
      request.setVersion(JsonUtil.getLong(SNAPSHOT_ID, scan));
    }
    ReadResponse version = engine.read(request.build()).join();
    if (!version.getExists()) {
      throw new NoSuchTableException("Table does not exist: default.%s", engine.getName());
    }
    IcebergLayout layout =
        new IcebergLayout(TableDefinition.fromProto(version.getDefinition()), engine.getStore());
    JsonNode filter = scan.hasNonNull("filter") ? scan.get("filter") : BooleanNode.TRUE;
    request
        .setVersion(version.getVersion())
        .setResumeToken(
            ByteString.copyFrom(Base64.getDecoder().decode(scan.path(RESUME_TOKEN).asText())))
        .setPredicate(
            convertFilter(filter, layout, scan.path("case-sensitive").asBoolean(true))
                .bind(layout.getDefinition().getSchema())
                .toProto());
    ReadResponse page = engine.read(request.build()).join();
    scan.put(SNAPSHOT_ID, version.getVersion())
        .put(RESUME_TOKEN, Base64.getEncoder().encodeToString(page.getResumeToken().toByteArray()));
    return JsonUtil.generate(
        json -> {
          json.writeStartObject();
          if (isFirstPage) {
            json.writeStringField("status", "completed");
            json.writeStringField("plan-id", Long.toString(version.getVersion()));
          }
          if (!page.getResumeToken().isEmpty()) {
            json.writeArrayFieldStart("plan-tasks");
            json.writeString(scan.toString());
            json.writeEndArray();
          }
          writeTasks(json, FileList.fromBytes(page.getFiles()), layout, filter.toString());
          json.writeEndObject();
        },
        false);
  }

  private static Predicate convertFilter(
      JsonNode filter, IcebergLayout layout, boolean caseSensitive) {
    try {
      return FilterConverter.convert(
          ExpressionParser.fromJson(filter.toString()), layout.getSchema(), caseSensitive);
    } catch (ValidationException unbound) {
      // A literal's JSON form does not always give its type. The client applies the whole filter.
      return Predicates.alwaysTrue();
    }
  }

  private static void writeTasks(
      JsonGenerator json, FileList files, IcebergLayout layout, String filter) throws IOException {
    json.writeArrayFieldStart("file-scan-tasks");
    for (DataFile file : files) {
      json.writeStartObject();
      json.writeFieldName("data-file");
      ContentFileParser.toJson(layout.convertFile(file), layout.getSpec(), json);
      // The field is optional, but without it Spark fails and pyiceberg counts unfiltered rows.
      json.writeFieldName("residual-filter");
      json.writeRawValue(filter);
      json.writeEndObject();
    }
    json.writeEndArray();
  }
}
