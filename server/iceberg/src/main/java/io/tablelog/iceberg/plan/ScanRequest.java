package io.tablelog.iceberg.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.util.JsonUtil;

/**
 * A PlanTableScanRequest. A plan task is the same request plus a position, so any server can
 * continue it.
 */
record ScanRequest(ObjectNode json) {
  private static final String RESUME_TOKEN = "resume-token";
  private static final String USE_SNAPSHOT_SCHEMA = "use-snapshot-schema";

  /** A plan has all matching files, which satisfies any "min-rows-requested". */
  private static final Set<String> SUPPORTED_FIELDS =
      Set.of(
          "snapshot-id",
          "select",
          "filter",
          "case-sensitive",
          USE_SNAPSHOT_SCHEMA,
          "stats-fields",
          "min-rows-requested",
          RESUME_TOKEN);

  ScanRequest {
    json.forEachEntry(
        (name, value) ->
            checkArgument(
                value.isNull() || SUPPORTED_FIELDS.contains(name),
                "This catalog does not support '%s' in a plan request",
                name));
    checkArgument(
        json.hasNonNull("snapshot-id"),
        "A plan request needs 'snapshot-id', because the table may have changed since it was loaded. Call useSnapshot, or set scan-planning-mode=client");
  }

  static ScanRequest parsePlanRequest(byte[] body) {
    return new ScanRequest(RequestBodies.parseObject(body));
  }

  /** Parses a FetchScanTasksRequest. */
  static ScanRequest parseTasksRequest(byte[] body) {
    return parsePlanRequest(
        JsonUtil.getString("plan-task", RequestBodies.parseObject(body))
            .getBytes(StandardCharsets.UTF_8));
  }

  long getSnapshotId() {
    return JsonUtil.getLong("snapshot-id", json);
  }

  String getFilterJson() {
    return json.hasNonNull("filter") ? json.get("filter").toString() : "true";
  }

  boolean isCaseSensitive() {
    return !json.hasNonNull("case-sensitive") || JsonUtil.getBool("case-sensitive", json);
  }

  boolean usesSnapshotSchema() {
    return json.hasNonNull(USE_SNAPSHOT_SCHEMA) && JsonUtil.getBool(USE_SNAPSHOT_SCHEMA, json);
  }

  Optional<List<String>> findSelectedNames() {
    return Optional.ofNullable(JsonUtil.getStringListOrNull("select", json));
  }

  Optional<List<String>> findStatisticsNames() {
    return Optional.ofNullable(JsonUtil.getStringListOrNull("stats-fields", json));
  }

  ByteString getResumeToken() {
    return ByteString.copyFrom(Base64.getDecoder().decode(json.path(RESUME_TOKEN).asText("")));
  }

  /** Returns the plan task that continues at {@code resumeToken}, despite later schema changes. */
  String formatPlanTask(byte[] resumeToken) {
    return json.deepCopy().put(USE_SNAPSHOT_SCHEMA, true).put(RESUME_TOKEN, resumeToken).toString();
  }
}
