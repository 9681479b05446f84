package io.tablelog.server.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tablelog.core.message.ReadResponse;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.LocationProviders;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;

/** Writes the manifest list and the metadata of an Iceberg table that has one snapshot. */
final class SnapshotWriter implements TableOperations {
  static final int FORMAT_VERSION = 2;

  private final ExportFiles files;
  private final long snapshotId;
  private TableMetadata metadata;

  private SnapshotWriter(ExportFiles files, long snapshotId, TableMetadata metadata) {
    this.files = files;
    this.snapshotId = snapshotId;
    this.metadata = metadata;
  }

  /** Returns the metadata of {@code version}, whose number is the snapshot id. */
  static TableMetadata writeSnapshot(
      ReadResponse version,
      boolean hasImports,
      String tableLocation,
      IcebergLayout layout,
      List<Manifest> manifests,
      ExportFiles files) {
    SnapshotWriter writer =
        new SnapshotWriter(
            files,
            version.getVersion(),
            createEmptyMetadata(version, hasImports, tableLocation, layout));
    AppendFiles append = new BaseTable(writer, tableLocation, report -> {}).newFastAppend();
    manifests.forEach(manifest -> append.appendManifest(manifest.file()));
    append.commit();
    String location = files.allocateLocation(".metadata.json");
    String json = TableMetadataParser.toJson(writer.metadata);
    files.writeFile(location, json.getBytes(UTF_8));
    return TableMetadataParser.fromJson(location, json);
  }

  private static TableMetadata createEmptyMetadata(
      ReadResponse version, boolean hasImports, String tableLocation, IcebergLayout layout) {
    return TableMetadata.buildFromEmpty(FORMAT_VERSION)
        .assignUUID(
            UUID.nameUUIDFromBytes((tableLocation + "#" + version.getIncarnation()).getBytes(UTF_8))
                .toString())
        .setLocation(tableLocation)
        .setCurrentSchema(layout.getSchema(), layout.getDefinition().getLastFieldId())
        .setDefaultPartitionSpec(layout.getSpec())
        .setDefaultSortOrder(SortOrder.unsorted())
        .setProperties(layout.createProperties(hasImports))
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
    metadata = next;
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
