package io.tablelog.iceberg.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.tablelog.client.BatchId;
import io.tablelog.iceberg.metadata.WriteOnlyView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.util.JsonUtil;

/**
 * A commit request that has the form of an append.
 *
 * @param snapshots a chain that starts at the write-only snapshot
 */
public record AppendRequest(
    List<JsonNode> snapshots, Optional<BatchId> batchId, CommitRequirements requirements) {
  private static final String PROPERTY_PREFIX = "tablelog.";
  static final String WRITER_ID = "tablelog.writer-id";
  static final String BATCH = "tablelog.batch";
  private static final String SPARK_EPOCH = "spark.sql.streaming.epochId";

  /** Throws {@link IllegalArgumentException} for any other request. */
  public static AppendRequest parseRequest(JsonNode body) {
    checkArgument(body.path("updates").isArray(), "The request has no list of updates");
    List<JsonNode> snapshots = new ArrayList<>();
    long lastId = WriteOnlyView.SNAPSHOT_ID;
    long mainId = lastId;
    for (JsonNode update : body.path("updates")) {
      String action = update.path("action").asText();
      switch (action) {
        case "add-snapshot" -> {
          JsonNode snapshot = update.path("snapshot");
          String operation = snapshot.path("summary").path("operation").asText();
          checkArgument(
              operation.equals("append"),
              "This catalog accepts only appends, not operation=%s",
              operation);
          checkArgument(
              snapshot.path("parent-snapshot-id").asLong() == lastId,
              "An append must have parent-snapshot-id=%s",
              lastId);
          lastId = JsonUtil.getLong("snapshot-id", snapshot);
          snapshots.add(snapshot);
        }
        case "set-snapshot-ref" -> {
          checkArgument(
              update.path("ref-name").asText().equals("main"),
              "This catalog accepts only appends to the branch main");
          mainId = JsonUtil.getLong("snapshot-id", update);
        }
        case "set-statistics" -> {}
        default ->
            throw new IllegalArgumentException(
                "This catalog accepts only appends, not action=" + action);
      }
    }
    checkArgument(
        mainId == lastId, "This catalog accepts only appends that become the head of main");
    List<Optional<BatchId>> batchIds =
        snapshots.stream()
            .map(snapshot -> parseBatchId(snapshot.path("summary")))
            .distinct()
            .toList();
    checkArgument(batchIds.size() <= 1, "The snapshots of one request must have one batch id");
    return new AppendRequest(
        snapshots,
        batchIds.isEmpty() ? Optional.empty() : batchIds.get(0),
        CommitRequirements.parseRequest(body));
  }

  /** Returns the directory, in the warehouse, of the table that the client has written to. */
  public String getTableDirectory(String warehouseLocation) {
    String location = getManifestList();
    int end = location.indexOf('/', warehouseLocation.length());
    checkArgument(
        location.startsWith(warehouseLocation) && end > 0,
        "%s is outside the table's location",
        location);
    return location.substring(warehouseLocation.length(), end);
  }

  Optional<SparkEpoch> findEpoch() {
    return parseEpoch(snapshots.get(0).path("summary"));
  }

  /** Returns the locations of the other manifest lists than {@link #getManifestList}. */
  List<String> listEarlierManifestLists() {
    return snapshots.stream()
        .map(snapshot -> JsonUtil.getString("manifest-list", snapshot))
        .filter(location -> !location.equals(getManifestList()))
        .distinct()
        .toList();
  }

  /** Returns the location of the last snapshot's manifest list, which covers the earlier ones. */
  String getManifestList() {
    return JsonUtil.getString("manifest-list", Iterables.getLast(snapshots));
  }

  private static Optional<BatchId> parseBatchId(JsonNode summary) {
    checkArgument(
        !summary.has("flink.job-id"),
        "Iceberg's Flink sink could not restore from this catalog; use Tablelog's Flink connector");
    summary.fieldNames().forEachRemaining(AppendRequest::checkPropertyName);
    boolean isNamed = summary.has(WRITER_ID) || summary.has(BATCH);
    checkArgument(
        !isNamed || !(summary.has(SPARK_EPOCH) || summary.has("kafka.connect.commit-id")),
        "A streaming sink cannot set %s or %s",
        WRITER_ID,
        BATCH);
    return isNamed
        ? Optional.of(
            BatchId.of(JsonUtil.getString(WRITER_ID, summary), parseNumber(BATCH, summary)))
        : parseEpoch(summary).map(SparkEpoch::getBatchId);
  }

  /** An append with a misspelled batch id would add its rows again in a rerun. */
  private static void checkPropertyName(String name) {
    checkArgument(
        !Ascii.toLowerCase(name).startsWith(PROPERTY_PREFIX)
            || name.equals(WRITER_ID)
            || name.equals(BATCH),
        "Unknown snapshot property %s; the prefix '%s' is reserved for %s and %s",
        name,
        PROPERTY_PREFIX,
        WRITER_ID,
        BATCH);
  }

  private static Optional<SparkEpoch> parseEpoch(JsonNode summary) {
    return summary.has(SPARK_EPOCH)
        ? Optional.of(
            new SparkEpoch(
                JsonUtil.getString("spark.sql.streaming.queryId", summary),
                parseNumber(SPARK_EPOCH, summary),
                summary.path("added-records").asLong()))
        : Optional.empty();
  }

  private static long parseNumber(String property, JsonNode summary) {
    String text = JsonUtil.getString(property, summary);
    checkArgument(Longs.tryParse(text) != null, "%s=%s is not an integer", property, text);
    return Long.parseLong(text);
  }
}
