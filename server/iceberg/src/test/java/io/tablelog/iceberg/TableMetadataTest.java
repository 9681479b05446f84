package io.tablelog.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks the metadata on which engines' caches and maintenance commands depend. */
final class TableMetadataTest extends CatalogFixture {
  @BeforeEach
  void createTable() {
    table = client.createTable(TABLE, DEFINITION);
    appendFiles(0, 3, 1);
  }

  @Test
  void exportsALocationWithoutObjects() {
    BaseTable loaded = loadTable(server);
    String root = table.getObjectStore().getLocation("");

    assertThat(listKeys(""))
        .isNotEmpty()
        .noneMatch(key -> (root + key).startsWith(loaded.location()));
    assertThat(loaded.properties().get(TableProperties.WRITE_METADATA_LOCATION))
        .startsWith("read-only-catalog://");
  }

  @Test
  void keepsTheUuidsOfEarlierReleases() {
    String root = table.getObjectStore().getLocation("");

    assertThat(loadTable(server).uuid())
        .isEqualTo(UUID.nameUUIDFromBytes((root + "#1").getBytes(UTF_8)));
    assertThat(exportStandalone().uuid())
        .isEqualTo(UUID.nameUUIDFromBytes((root + "iceberg/#1").getBytes(UTF_8)).toString());
  }

  @Test
  void usesEachSchemaIdForOneSchema() {
    List<BaseTable> loads = new ArrayList<>(List.of(loadTable(server)));
    long version = table.alterTable(SchemaChange.addColumn("score", PrimitiveType.INT)).version();
    loads.add(loadTable(server));
    appendFiles(0, 21, 100);
    table.alterTable(SchemaChange.addColumn("rank", PrimitiveType.INT));
    loads.add(loadTable(server));
    loads.add(startLoad(server, TABLE + ":v" + version, 2).join());

    Map<Integer, Types.StructType> schemasById = new HashMap<>();
    for (BaseTable loaded : loads) {
      loaded
          .schemas()
          .forEach(
              (id, schema) ->
                  assertThat(schemasById.computeIfAbsent(id, unused -> schema.asStruct()))
                      .isEqualTo(schema.asStruct()));
    }
    assertThat(schemasById).hasSize(3);
  }

  /** Iceberg's rewrite_table_path copies only the files whose snapshot is in the table. */
  @Test
  void attributesEveryFileOfAStandaloneExportToItsSnapshot() throws IOException {
    TableMetadata exported = exportStandalone();
    FileIO io = loadTable(server).io();

    List<Object> snapshotIds = new ArrayList<>();
    for (ManifestFile manifest : exported.currentSnapshot().allManifests(io)) {
      try (var entries =
          new DataFileStream<GenericRecord>(
              io.newInputFile(manifest.path()).newStream(), new GenericDatumReader<>())) {
        entries.forEach(entry -> snapshotIds.add(entry.get("snapshot_id")));
      }
    }
    assertThat(snapshotIds).hasSize(3).containsOnly(exported.currentSnapshot().snapshotId());
  }

  private TableMetadata exportStandalone() {
    table.alterTable(SchemaChange.setProperty("retention", "36500d"));
    return LoadTableResponseParser.fromJson(
            new String(server.exportTable(TABLE, 2, false).join().json(), UTF_8))
        .tableMetadata();
  }
}
