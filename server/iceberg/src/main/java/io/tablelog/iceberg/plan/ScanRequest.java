package io.tablelog.iceberg.plan;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.exceptions.NoSuchPlanTaskException;
import org.apache.iceberg.util.JsonUtil;

/**
 * A PlanTableScanRequest. A plan task is the same request plus a position, so any server can
 * continue it.
 */
record ScanRequest(ObjectNode json) {
  private static final String RESUME_TOKEN = "resume-token";
  private static final String TASK_LABEL = "table-directory";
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
          TASK_LABEL,
          RESUME_TOKEN);

  private static final Set<String> INCREMENTAL_FIELDS =
      Set.of("start-snapshot-id", "end-snapshot-id");

  ScanRequest {
    checkArgument(
        !json.hasNonNull("snapshot-id") || INCREMENTAL_FIELDS.stream().noneMatch(json::hasNonNull),
        "A plan request cannot have both 'snapshot-id' and a range of snapshots");
    json.forEachEntry(
        (name, value) -> {
          if (!value.isNull() && !SUPPORTED_FIELDS.contains(name)) {
            String message = "This catalog does not support '%s' in a plan request".formatted(name);
            throw INCREMENTAL_FIELDS.contains(name)
                ? new UnsupportedPlanException(message)
                : new IllegalArgumentException(message);
          }
        });
  }

  static ScanRequest parsePlanRequest(byte[] body) {
    return new ScanRequest(RequestBodies.parseObject(body));
  }

  /** Parses a FetchScanTasksRequest. */
  static ScanRequest parseTasksRequest(byte[] body) {
    String task = JsonUtil.getString("plan-task", RequestBodies.parseObject(body));
    try {
      ScanRequest scan = parsePlanRequest(task.getBytes(StandardCharsets.UTF_8));
      checkArgument(scan.hasSnapshotId() && !scan.getResumeToken().isEmpty());
      return scan;
    } catch (IllegalArgumentException malformed) {
      throw new NoSuchPlanTaskException(
          malformed, "The plan-task is not from a plan of this catalog");
    }
  }

  boolean hasSnapshotId() {
    return json.hasNonNull("snapshot-id");
  }

  ScanRequest withSnapshotId(long snapshotId) {
    return new ScanRequest(json.deepCopy().put("snapshot-id", snapshotId));
  }

  /** An empty {@code label} adds no field, which a server of an earlier release would refuse. */
  ScanRequest withTaskLabel(String label) {
    return label.isEmpty() ? this : new ScanRequest(json.deepCopy().put(TASK_LABEL, label));
  }

  String getTaskLabel() {
    return json.path(TASK_LABEL).asText("");
  }

  long getSnapshotId() {
    return JsonUtil.getLong("snapshot-id", json);
  }

  JsonNode getFilterJson() {
    return json.hasNonNull("filter") ? json.get("filter") : BooleanNode.TRUE;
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
