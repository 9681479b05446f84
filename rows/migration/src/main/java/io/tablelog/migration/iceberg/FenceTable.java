package io.tablelog.migration.iceberg;

import static com.google.common.base.Preconditions.checkState;

import java.util.Map;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.Catalog;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** An Iceberg table on which every read and write fails, and which holds a fenced source's name. */
final class FenceTable {
  /** No file system has this scheme, which clients name in their errors. */
  private static final String LOCATION = "adopted-by-tablelog://fence/";

  /** No client has this class. Some catalogs would refuse a data location outside the table's. */
  private static final String LOCATION_PROVIDER = "AdoptedByTablelog";

  private FenceTable() {}

  static boolean isFenceTable(TableMetadata metadata) {
    return LOCATION_PROVIDER.equals(
        metadata.properties().get(TableProperties.WRITE_LOCATION_PROVIDER_IMPL));
  }

  /**
   * Idempotent. A new data file fails on the location provider, which a replacement keeps. A scan,
   * and a commit of files that were written earlier, fail on its manifest list.
   *
   * @param location the table's location, or null for the catalog's default
   */
  static void createTable(Catalog catalog, TableIdentifier name, @Nullable String location) {
    Table table =
        catalog.tableExists(name)
            ? catalog.loadTable(name)
            : catalog.createTable(
                name,
                new Schema(
                    Types.NestedField.required(1, "adopted_by_tablelog", Types.BooleanType.get())),
                PartitionSpec.unpartitioned(),
                location,
                Map.of(
                    TableProperties.FORMAT_VERSION, "2",
                    TableProperties.WRITE_LOCATION_PROVIDER_IMPL, LOCATION_PROVIDER,
                    TableProperties.GC_ENABLED, "false"));
    TableOperations operations = ((HasTableOperations) table).operations();
    TableMetadata metadata = operations.current();
    checkState(
        isFenceTable(metadata), "Cannot create the fence, because Iceberg table %s exists", name);
    if (metadata.currentSnapshot() == null) {
      Snapshot snapshot =
          SnapshotParser.fromJson(
              """
              {"snapshot-id": 1, "sequence-number": 1, "timestamp-ms": %s, "schema-id": %s,
               "summary": {"operation": "append"}, "manifest-list": "%smanifests.avro"}"""
                  .formatted(metadata.lastUpdatedMillis(), metadata.currentSchemaId(), LOCATION));
      operations.commit(
          metadata,
          TableMetadata.buildFrom(metadata)
              .setBranchSnapshot(snapshot, SnapshotRef.MAIN_BRANCH)
              .build());
    }
  }
}
