package io.tablelog.conformance;

import static io.tablelog.conformance.Rows.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.migration.Migration;
import io.tablelog.migration.MigrationOptions;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.server.TableServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.MetricsModes;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.hadoop.HadoopTables;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Iceberg's Java reader on files that a migration or an Iceberg client has added. */
@Tag("slow")
class IcebergForeignFileTest extends IcebergAppendFixture {
  private static final String MILLISECONDS = "optional int64 seen (TIMESTAMP(MILLIS,true)) = 3;";
  private static final Instant TIME = Instant.parse("2026-06-01T00:00:00Z");

  @TempDir Path source;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void filtersAppendedMilliseconds(boolean isEarlierRelease) throws IOException {
    table.alterTable(SchemaChange.addColumn("seen", PrimitiveType.TIMESTAMP));
    view.refresh();
    beginAppend(writeFile(1, "a")).commit();
    assertThat(openReader("/iceberg").readRows(table)).hasSize(1);
    Path path =
        new ForeignFile("required int32 id = 1; " + MILLISECONDS)
            .addRow(row -> row.append("id", 2).append("seen", TIME.toEpochMilli()))
            .writeFile(source);
    if (isEarlierRelease) {
      try (Append append = table.beginAppend()) {
        String key = append.getFileAllocator().allocatePath();
        table.getObjectStore().uploadFile(key, path).join();
        append.addFile(
            ParquetFooter.readFile(path)
                .describeFile(table.getDefinition())
                .setPath(key)
                .addPartitionValue(2, null)
                .build());
        append.commitWithoutBatchId();
      }
    } else {
      beginAppend(stageFile(path, null)).commit();
    }

    IcebergReader reader = openReader("/iceberg");
    assertThat(reader.readRows(table, Expressions.equal("seen", TIME.toEpochMilli() * 1000)))
        .containsExactly(createRow(2, null, TIME));
    assertThat(
            reader.loadTable(table).properties().containsKey("read.parquet.vectorization.enabled"))
        .isEqualTo(isEarlierRelease);
    IcebergReader planner =
        new IcebergReader(
            openCatalog(server, "/iceberg", Map.of("header.X-Tablelog-Reader", "server-planning")));
    if (isEarlierRelease) {
      assertThatThrownBy(() -> planner.readRows(table)).hasMessageContaining("compact --all");
    } else {
      assertThat(planner.readRows(table)).hasSize(2);
    }
  }

  @Test
  void refusesAPartitionValueThatOnlyTheManifestHas() throws IOException {
    Path path = new ForeignFile("required int32 id = 1;", 1).writeFile(source);

    assertThatThrownBy(beginAppend(stageFile(path, "eu"))::commit)
        .hasMessageContaining("'tag' has a value only in the manifest");
    beginAppend(stageFile(path, null)).commit();
    assertThat(readIds()).containsExactly(1);
  }

  @Test
  void refusesAReplacedColumnButNotADroppedOne() throws IOException {
    table.alterTable(SchemaChange.addColumn("amount", PrimitiveType.INT));
    Path path =
        new ForeignFile("required int32 id = 1; optional int32 amount = 3;")
            .addRow(row -> row.append("id", 1).append("amount", 5))
            .writeFile(source);
    table.alterTable(SchemaChange.dropColumn("amount"));
    beginAppend(stageFile(path, null)).commit();
    table.alterTable(SchemaChange.addColumn("amount", PrimitiveType.STRING));

    assertThatThrownBy(beginAppend(stageFile(path, null))::commit)
        .hasMessageContaining("'amount' has been replaced");
    assertThat(readIds()).containsExactly(1);
  }

  @Test
  void keepsTheStatisticsOfAColumnThatHasJoinedThePartitioning() throws IOException {
    Path path = new ForeignFile("required int32 id = 1;", 1, 2).writeFile(source);
    table.alterTable(SchemaChange.setPartitioning("id"));

    beginAppend(stageFile(path, null)).commit();

    assertThat(table.getSnapshot().scanFiles(Predicates.equal("id", 3))).isEmpty();
  }

  @Test
  void mapsEveryNameOfAMigratedFile() throws IOException {
    Table migrated =
        migrateFile(
            "userid",
            "long",
            new ForeignFile("optional int64 userId; optional binary _change_type (STRING);")
                .addRow(row -> row.append("userId", 7L)));

    IcebergReader reader = openReader("/iceberg");
    assertThat(reader.readRows(migrated)).containsExactly(createRow(7L));
    assertThat(reader.loadTable(migrated).properties().get("schema.name-mapping.default"))
        .contains("_change_type");
  }

  @ParameterizedTest
  @ValueSource(strings = {"/iceberg", "/iceberg-v3"})
  void readsNoDroppedValueAtTheAlterationVersionOfACatchUp(String catalogPath) throws Exception {
    Path path =
        new ForeignFile("optional int32 id; optional binary note (STRING);")
            .addRow(row -> row.append("id", 1).append("note", "dropped"))
            .writeFile(source);
    Schema schema =
        new Schema(
            Types.NestedField.optional(1, "id", Types.IntegerType.get()),
            Types.NestedField.optional(2, "note", Types.StringType.get()));
    org.apache.iceberg.Table sourceTable =
        new HadoopTables(new Configuration())
            .create(
                schema,
                PartitionSpec.unpartitioned(),
                Map.of(
                    TableProperties.DEFAULT_NAME_MAPPING,
                    NameMappingParser.toJson(MappingUtil.create(schema))),
                source.toString());
    DataFile file =
        DataFiles.builder(sourceTable.spec())
            .withPath(path.toString())
            .withFileSizeInBytes(Files.size(path))
            .withRecordCount(1)
            .build();
    sourceTable.newAppend().appendFile(file).commit();
    var unused = migrateIcebergTable(sourceTable);
    sourceTable.newDelete().deleteFile(file).commit();
    sourceTable.updateSchema().deleteColumn("note").commit();
    sourceTable.updateSchema().addColumn("note", Types.StringType.get()).commit();
    Table migrated = migrateIcebergTable(sourceTable);
    long alterVersion = migrated.getSnapshot().getVersion() - 1;
    assertThatThrownBy(
            () ->
                migrated
                    .getSnapshotAt(alterVersion)
                    .scanFiles(Predicates.alwaysTrue())
                    .forEach(listed -> {}))
        .isInstanceOf(VersionUnavailableException.class);

    RESTCatalog reader = openReader(catalogPath).catalog();

    assertThatThrownBy(
            () -> reader.loadTable(TableIdentifier.of("default", "migrated:v" + alterVersion)))
        .hasMessageContaining("changed the name mapping");
    assertThat(reader.loadTable(TableIdentifier.of("default", "migrated")).snapshots())
        .extracting(snapshot -> snapshot.snapshotId())
        .contains(alterVersion + 1)
        .doesNotContain(alterVersion);
    assertThat(readNotes(catalogPath, "migrated:v" + (alterVersion - 1)))
        .containsExactly("dropped");
  }

  @Test
  void refusesASpellingThatAnEarlierReleaseDidNotMap() throws IOException {
    Table migrated =
        createEarlierMigration(
            "userid bigint", new ForeignFile("optional int64 userId;", 7L), false);

    assertThatThrownBy(() -> openReader("/iceberg").loadTable(migrated))
        .hasMessageContaining("'userId' has another letter case");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loadsImportsWithAFormerPathOfTwoLiveFields(boolean storesBothPaths) throws IOException {
    TableDefinition definition = TableDefinition.parseText("x int, a struct<b int>");
    Table imported = catalog.createTable("imported", definition);
    Path first =
        new ForeignFile("optional int32 x; optional group a { optional int32 b; }")
            .addRow(row -> row.append("x", 1).addGroup("a").append("b", 2))
            .writeFile(source.resolve("first"));
    imported.importFiles(
        first.getParent().toString(), List.of(describeFile(definition, first, false)));
    IcebergReader reader = openReader("/iceberg");
    assertThat(reader.readRows(imported)).hasSize(1);
    imported.alterTable(SchemaChange.renameColumn("a", "s"), SchemaChange.renameColumn("x", "a.b"));

    assertThat(
            reader.readRows(
                imported,
                Expressions.and(Expressions.equal("a.b", 1), Expressions.equal("s.b", 2))))
        .hasSize(1);

    Path second =
        new ForeignFile("optional int32 %s;".formatted(storesBothPaths ? "a.b" : "x"), 3)
            .writeFile(source.resolve("second"));
    imported.importFiles(
        second.getParent().toString(),
        List.of(describeFile(imported.getSnapshot().getDefinition(), second, false)));
    if (storesBothPaths) {
      assertThatThrownBy(() -> reader.loadTable(imported))
          .hasMessageContainingAll("'a.b'", "compact --all");
    } else {
      assertThat(reader.readRows(imported, Expressions.equal("a.b", 3))).hasSize(1);
    }
  }

  @Test
  void refusesTheLineageOfASourceOnlyInFormat3() throws IOException {
    Table migrated =
        createEarlierMigration(
            "id bigint",
            new ForeignFile("optional int64 id = 1; optional int64 _row_id = 2147483540;")
                .addRow(row -> row.append("id", 1L).append("_row_id", 9L)),
            true);

    assertThat(openReader("/iceberg").readRows(migrated)).containsExactly(createRow(1L));
    assertThatThrownBy(() -> openReader("/iceberg-v3").loadTable(migrated))
        .hasMessageContaining("row lineage of another table");
    engine.createCompactor(migrated, CompactionOptions.DEFAULT.withRewriteAll(true)).runPass();
    assertThat(openReader("/iceberg-v3").readRows(migrated)).containsExactly(createRow(1L));
  }

  @Test
  void refusesTwoLevelListsBeyondTheSample() throws IOException {
    Table imported = catalog.createTable("lists", TableDefinition.parseText("numbers list<int>"));
    Path standard =
        new ForeignFile(
                "optional group numbers (LIST) { repeated group list { optional int32 element; } }")
            .addRow(row -> {})
            .writeFile(source.resolve("a"));
    Path legacy =
        new ForeignFile("optional group numbers (LIST) { repeated int32 array; }")
            .addRow(row -> {})
            .writeFile(source.resolve("b"));
    imported.importFiles(
        source.toString(),
        List.of(
            describeFile(imported.getDefinition(), standard, false),
            describeFile(imported.getDefinition(), legacy, false)));
    try (Append append = imported.beginAppend()) {
      // This size leaves nearly no file in the sample.
      append.addFile(
          io.tablelog.core.file.DataFile.builder()
              .setPath(append.getFileAllocator().allocatePath())
              .setByteCount(1L << 62)
              .setRowCount(1)
              .build());
      append.commitWithoutBatchId();
    }

    assertThatThrownBy(() -> openReader("/iceberg").loadTable(imported))
        .hasMessageContaining("two-level lists");
  }

  @Test
  void declaresTheTimestampBoundsOfADeltaSourceInexact() throws IOException {
    Table migrated =
        migrateFile(
            "seen",
            "timestamp",
            new ForeignFile("optional int64 seen (TIMESTAMP(MICROS,true));", 250L));

    assertThat(
            MetricsConfig.forTable(openReader("/iceberg").loadTable(migrated)).columnMode("seen"))
        .isEqualTo(MetricsModes.Counts.get());
  }

  @Test
  void fencesNoSourceForATokenThatCannotAdoptIt(@TempDir Path directory) throws IOException {
    var unused = migrateFile("id", "long", new ForeignFile("optional int64 id;", 1L));
    String grants =
        "[{\"principal\": \"ann\", \"token_sha256\": \"%s\", \"rights\": {\"*\": \"write\"}}]"
            .formatted(LeaseHolders.hashToken("ann"));
    TableServer secured =
        startServer(
            configureServer()
                .setTokenFile(Files.writeString(directory.resolve("tokens.json"), grants)));
    Catalog writer =
        closeLater(
            Catalog.builder()
                .setWarehouse(warehouse.toString())
                .setServers(List.of(secured.getAddress()))
                .setToken("ann")
                .build());

    assertThatThrownBy(() -> Migration.adoptTable(writer, "migrated", new MigrationOptions()))
        .isInstanceOf(PermissionDeniedException.class);

    assertThat(source.resolve("_delta_log/%020d.json".formatted(1))).doesNotExist();
  }

  private IcebergReader openReader(String path) {
    return new IcebergReader(openCatalog(server, path, Map.of()));
  }

  private List<Object> readNotes(String catalogPath, String tableName) throws IOException {
    org.apache.iceberg.Table loaded =
        openReader(catalogPath).catalog().loadTable(TableIdentifier.of("default", tableName));
    List<Object> notes = new ArrayList<>();
    try (CloseableIterable<FileScanTask> tasks = loaded.newScan().planFiles()) {
      for (FileScanTask task : tasks) {
        try (CloseableIterable<Record> records = IcebergReader.openFile(loaded, task)) {
          records.forEach(record -> notes.add(record.getField("note")));
        }
      }
    }
    return notes;
  }

  private DataFile stageFile(Path path, String tag) throws IOException {
    Path staged = Path.of(view.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet"));
    Files.createDirectories(staged.getParent());
    PartitionData partition = new PartitionData(view.spec().partitionType());
    partition.set(0, tag);
    return DataFiles.builder(view.spec())
        .withPath(Files.copy(path, staged).toString())
        .withPartition(partition)
        .withFileSizeInBytes(Files.size(path))
        .withRecordCount(ParquetFooter.readFile(path).getRowCount())
        .build();
  }

  private Table migrateFile(String column, String type, ForeignFile file) throws IOException {
    String schema =
        "{\"type\":\"struct\",\"fields\":[{\"name\":\"%s\",\"type\":\"%s\",\"nullable\":true,\"metadata\":{}}]}"
            .formatted(column, type);
    Files.writeString(
        Files.createDirectory(source.resolve("_delta_log")).resolve("%020d.json".formatted(0)),
        """
        {"protocol":{"minReaderVersion":1,"minWriterVersion":2}}
        {"metaData":{"id":"1","format":{"provider":"parquet","options":{}},"schemaString":"%s","partitionColumns":[],"configuration":{}}}
        {"add":{"path":"0.parquet","partitionValues":{},"size":%d,"modificationTime":0,"dataChange":true}}
        """
            .formatted(schema.replace("\"", "\\\""), Files.size(file.writeFile(source))));
    var unused =
        Migration.migrateTable(catalog, "migrated", source.toString(), new MigrationOptions());
    return catalog.loadTable("migrated");
  }

  private Table migrateIcebergTable(org.apache.iceberg.Table sourceTable) {
    String metadataLocation =
        ((HasTableOperations) sourceTable).operations().refresh().metadataFileLocation();
    var unused =
        Migration.migrateTable(catalog, "migrated", metadataLocation, new MigrationOptions());
    return catalog.loadTable("migrated");
  }

  /** Commits what release 0.2.0 did for a source with {@code file}. */
  private Table createEarlierMigration(String schema, ForeignFile file, boolean hasFieldIds)
      throws IOException {
    TableDefinition definition = TableDefinition.parseText(schema);
    try (MigrationStep step = MigrationStep.beginCreation(catalog, "migrated", definition)) {
      var unused =
          step.commitFiles(
              MigrationSource.newBuilder()
                  .setRoot(source.toString())
                  .setPhase(MigrationSource.Phase.ADOPTED)
                  .build(),
              List.of(describeFile(definition, file.writeFile(source), hasFieldIds)),
              List.of());
    }
    return catalog.loadTable("migrated");
  }

  private static io.tablelog.core.file.DataFile describeFile(
      TableDefinition definition, Path path, boolean hasFieldIds) {
    return ParquetFooter.readFile(path)
        .describeFile(definition, hasFieldIds)
        .setPath(path.toString())
        .build();
  }
}
