package io.tablelog.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import io.tablelog.core.format.MisreadFile;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.apache.iceberg.util.JsonUtil;

/**
 * The answer to a load.
 *
 * @param etag a quoted entity tag that no other response has
 * @param json a LoadTableResult
 * @param misreadFile the most severe one in its snapshots
 * @param decimalFieldIds the decimal columns that Polars would prune by their bounds
 * @param reusedNameSchemaIds the schemas with a name that another field has in the current one
 * @param variants the responses derived from this one, which concurrent loads share
 */
public record LoadResponse(
    String etag,
    byte[] json,
    MisreadFile misreadFile,
    List<Integer> decimalFieldIds,
    List<Integer> reusedNameSchemaIds,
    Map<String, LoadResponse> variants) {
  /** Exceeds the id of every schema in a {@link SnapshotHistory}. */
  private static final int UNUSED_SCHEMA_ID = Integer.MAX_VALUE;

  private static final String PLANNING_MODE = "scan-planning-mode";

  /** Returns a response that overrides the client's planning mode. */
  public LoadResponse selectServerPlanning() {
    return createVariant(
        "server", result -> result.putObject("config").put(PLANNING_MODE, "server"));
  }

  /**
   * Returns a response whose client requests no plan of a current snapshot with an id up to {@code
   * maxId}. The client plans from manifests if any snapshot has such an id. If it must plan on the
   * server, a copy of the current snapshot with the id {@code qualifyId} gives becomes current.
   */
  public LoadResponse avoidPlansUpTo(long maxId, LongUnaryOperator qualifyId) {
    return createVariant(
        "after-" + maxId,
        result -> {
          ObjectNode metadata = result.withObjectProperty("metadata");
          ArrayNode snapshots = metadata.withArrayProperty("snapshots");
          long currentId = metadata.get("current-snapshot-id").asLong();
          if (!result.path("config").has(PLANNING_MODE)) {
            if (Iterables.any(
                snapshots, snapshot -> snapshot.get("snapshot-id").asLong() <= maxId)) {
              result.putObject("config").put(PLANNING_MODE, "client");
            }
          } else if (currentId <= maxId) {
            long id = qualifyId.applyAsLong(currentId);
            ObjectNode copy = snapshots.get(snapshots.size() - 1).deepCopy();
            snapshots.add(copy.put("snapshot-id", id));
            metadata.put("current-snapshot-id", id).withObject("/refs/main").put("snapshot-id", id);
            metadata
                .withArrayProperty("snapshot-log")
                .addObject()
                .put("snapshot-id", id)
                .set("timestamp-ms", metadata.get("last-updated-ms"));
          }
        });
  }

  /**
   * Returns a response for pyiceberg, through which Polars loads. Polars 1.44 decodes an absent
   * decimal bound as zero and a negative one without its sign, but it ignores the bounds of a
   * column that has another type in any schema. So the response lists such a schema, which no
   * snapshot uses.
   */
  public LoadResponse disableDecimalPruning() {
    if (decimalFieldIds.isEmpty()) {
      return this;
    }
    return createVariant(
        "pyiceberg",
        result -> {
          ArrayNode fields =
              result
                  .withObjectProperty("metadata")
                  .withArrayProperty("schemas")
                  .addObject()
                  .put("type", "struct")
                  .put("schema-id", UNUSED_SCHEMA_ID)
                  .putArray("fields");
          for (int fieldId : decimalFieldIds) {
            fields
                .addObject()
                .put("id", fieldId)
                .put("name", "unused_" + fieldId)
                .put("required", false)
                .put("type", "binary");
          }
          result.get("metadata").get("partition-specs").forEach(this::replaceDecimalIdentities);
        });
  }

  /**
   * Polars rejects the identity partition values of a column that has another type in any schema.
   * On a decimal, truncate[1] is the same function, and Polars does not read its values.
   */
  private void replaceDecimalIdentities(JsonNode spec) {
    for (JsonNode field : spec.get("fields")) {
      if (field.get("transform").asText().equals("identity")
          && decimalFieldIds.contains(field.get("source-id").asInt())) {
        ((ObjectNode) field).put("transform", "truncate[1]");
      }
    }
  }

  /**
   * Returns a response without the snapshots of {@code reusedNameSchemaIds}, because pyiceberg 0.11
   * binds their filters to the current schema. They stay in the snapshot log, so that a lookup by
   * timestamp finds no older snapshot in their stead.
   */
  public LoadResponse omitReusedNameSnapshots() {
    if (reusedNameSchemaIds.isEmpty()) {
      return this;
    }
    return createVariant(
        "names",
        result ->
            Iterables.removeIf(
                result.get("metadata").get("snapshots"),
                snapshot -> reusedNameSchemaIds.contains(snapshot.get("schema-id").asInt())));
  }

  /** Returns a response with only the snapshot that a branch refers to. */
  public LoadResponse retainCurrentSnapshot() {
    return createVariant(
        "refs",
        result -> {
          JsonNode metadata = result.get("metadata");
          Iterables.removeIf(
              metadata.get("snapshots"),
              snapshot -> !snapshot.get("snapshot-id").equals(metadata.get("current-snapshot-id")));
        });
  }

  private LoadResponse createVariant(String name, Consumer<ObjectNode> editor) {
    return variants.computeIfAbsent(name, unused -> encodeVariant(name, editor));
  }

  private LoadResponse encodeVariant(String name, Consumer<ObjectNode> editor) {
    ObjectNode result = JsonUtil.parse(new String(json, UTF_8), node -> (ObjectNode) node);
    editor.accept(result);
    return new LoadResponse(
        '"' + name + "/" + etag.substring(1),
        result.toString().getBytes(UTF_8),
        misreadFile,
        decimalFieldIds,
        reusedNameSchemaIds,
        new ConcurrentHashMap<>());
  }
}
