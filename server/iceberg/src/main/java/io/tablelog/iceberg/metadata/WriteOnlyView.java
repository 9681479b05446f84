package io.tablelog.iceberg.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tablelog.core.format.ExportManifest;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import org.apache.iceberg.ManifestContent;

/** The constant snapshot to which clients append. Its manifest is absent, so every scan fails. */
public final class WriteOnlyView {
  public static final long SNAPSHOT_ID = 1;
  public static final String MANIFEST_LIST_KEY = "iceberg_append.avro";
  public static final String MANIFEST_KEY = "empty/write-only-catalog--read-through-iceberg.avro";

  private WriteOnlyView() {}

  public static byte[] encodeManifestList(ObjectStore store) {
    var entry =
        new ManifestLists.ListEntry(
            store.getLocation(MANIFEST_KEY),
            1024,
            0,
            ManifestContent.DATA,
            SNAPSHOT_ID,
            SNAPSHOT_ID,
            1,
            1,
            /* partitions= */ null,
            /* hasRowIds= */ false);
    return ManifestLists.encodeList(
        List.of(ExportManifest.newBuilder().setListEntry(ManifestLists.encodeEntry(entry)).build()),
        SNAPSHOT_ID,
        2);
  }

  static void addSnapshots(ObjectNode metadata, IcebergLayout layout, List<JsonNode> appended) {
    ArrayNode snapshots = metadata.putArray("snapshots");
    snapshots
        .addObject()
        .put("snapshot-id", SNAPSHOT_ID)
        .put("sequence-number", SNAPSHOT_ID)
        .put("timestamp-ms", 1)
        .put("manifest-list", layout.getLocation(MANIFEST_LIST_KEY))
        .putObject("summary")
        .put("operation", "overwrite");
    snapshots.addAll(appended);
    metadata
        .put("current-snapshot-id", SNAPSHOT_ID)
        .put(
            "last-sequence-number",
            appended.stream()
                .mapToLong(snapshot -> snapshot.path("sequence-number").asLong())
                .reduce(SNAPSHOT_ID, Math::max))
        .putObject("refs")
        .putObject("main")
        .put("snapshot-id", SNAPSHOT_ID)
        .put("type", "branch");
  }
}
