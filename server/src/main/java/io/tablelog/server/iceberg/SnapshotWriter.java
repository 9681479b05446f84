package io.tablelog.server.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.util.concurrent.MoreExecutors;
import io.tablelog.core.message.ReadResponse;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.util.JsonUtil;

/** Writes the manifest list and the metadata of an Iceberg table that has one snapshot. */
final class SnapshotWriter implements TableOperations {
  static final int FORMAT_VERSION = 2;

  private final ExportFiles files;
  private final long snapshotId;
  private final TableMetadata metadata;

  private SnapshotWriter(ExportFiles files, long snapshotId, TableMetadata metadata) {
    this.files = files;
    this.snapshotId = snapshotId;
    this.metadata = metadata;
  }

  /** Returns the metadata of {@code version}, whose number is the snapshot id. */
  static TableMetadata writeSnapshot(
      ReadResponse version,
      Map<String, String> properties,
      String tableLocation,
      IcebergLayout layout,
      List<Manifest> manifests,
      ExportFiles files) {
    TableMetadata empty = createEmptyMetadata(version, properties, tableLocation, layout);
    SnapshotWriter writer = new SnapshotWriter(files, version.getVersion(), empty);
    // A shutdown hook stops Iceberg's global thread pool while the server still drains.
    ExecutorService callerThread = MoreExecutors.newDirectExecutorService();
    AppendFiles append =
        new BaseTable(writer, tableLocation, report -> {})
            .newFastAppend()
            .scanManifestsWith(callerThread)
            .writeManifestsWith(callerThread, 1);
    manifests.forEach(manifest -> append.appendManifest(manifest.file()));
    String location = files.allocateLocation(".metadata.json");
    String json =
        TableMetadataParser.toJson(
            TableMetadata.buildFrom(empty)
                .setBranchSnapshot(convertToOverwrite(append.apply()), SnapshotRef.MAIN_BRANCH)
                .build());
    files.writeFile(location, json.getBytes(UTF_8));
    return TableMetadataParser.fromJson(location, json);
  }

  /**
   * Declares that the snapshot replaces one that is not available. An incremental reader would take
   * every row of a first append for a new row.
   */
  private static Snapshot convertToOverwrite(Snapshot append) {
    ObjectNode json = JsonUtil.parse(SnapshotParser.toJson(append), node -> (ObjectNode) node);
    json.put("parent-snapshot-id", 0)
        .withObjectProperty("summary")
        .put("operation", DataOperations.OVERWRITE);
    return SnapshotParser.fromJson(json.toString());
  }

  private static TableMetadata createEmptyMetadata(
      ReadResponse version,
      Map<String, String> properties,
      String tableLocation,
      IcebergLayout layout) {
    return TableMetadata.buildFromEmpty(FORMAT_VERSION)
        .assignUUID(
            UUID.nameUUIDFromBytes((tableLocation + "#" + version.getIncarnation()).getBytes(UTF_8))
                .toString())
        .setLocation(tableLocation)
        .setCurrentSchema(layout.getSchema(), layout.getDefinition().getLastFieldId())
        .setDefaultPartitionSpec(layout.getSpec())
        .setDefaultSortOrder(SortOrder.unsorted())
        .setProperties(properties)
        .discardChanges()
        .build();
  }

  @Override
  public TableMetadata current() {
    return metadata;
  }

  @Override
  public TableMetadata refresh() {
    return metadata;
  }

  @Override
  public void commit(TableMetadata base, TableMetadata next) {
    throw new UnsupportedOperationException("The snapshot is applied without a commit");
  }

  @Override
  public FileIO io() {
    return files;
  }

  @Override
  public String metadataFileLocation(String fileName) {
    return files.allocateLocation(".avro");
  }

  @Override
  public LocationProvider locationProvider() {
    return LocationProviders.locationsFor(metadata.location(), metadata.properties());
  }

  @Override
  public long newSnapshotId() {
    return snapshotId;
  }
}
