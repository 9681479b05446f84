package io.tablelog.migration;

import static io.tablelog.migration.DeltaTestSource.createColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.feed.ChangedRow;
import io.tablelog.jobs.feed.ChangedRows;
import io.tablelog.jobs.feed.StoredNames;
import io.tablelog.migration.TestSource.ModelFile;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.testing.KnownBugs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Reads the feed of catch-ups that change which column a stored value belongs to. */
class CatchUpFeedTest extends MigrationTestBase {
  private static final Map<String, String> MAPPING = Map.of("delta.columnMapping.mode", "name");
  private static final Map<String, String> ID_MAPPING = Map.of("delta.columnMapping.mode", "id");

  @Test
  void showsTheRowsWhoseStoredNameMovesToAnotherColumn() throws IOException {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    var unused = addFileWithNote(source);
    migrateSource(source);
    source.table.updateSchema().renameColumn("note", "former").commit();
    long firstVersion = migrateSource(source).version();
    source.table.updateSchema().addColumn("note", Types.StringType.get()).commit();

    long lastVersion = migrateSource(source).version();

    assertThat(readFeed(lastVersion - 1)).as("the changes after the alteration").isEmpty();
    assertThat(readFeed(firstVersion))
        .containsExactly("DELETE [10, 1, old, null]", "INSERT [10, 1, null, old]");
    assertThat(readFeed(0))
        .containsExactly(
            "INSERT [10, 1, old, null]", "DELETE [10, 1, old, null]", "INSERT [10, 1, null, old]");
  }

  @Test
  void readsAFileThatTheSameRunRemovesWithItsFormerMapping() throws IOException {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    ModelFile file = addFileWithNote(source);
    long firstVersion = migrateSource(source).version();
    source.table.updateSchema().deleteColumn("note").commit();
    source.table.updateSchema().addColumn("note", Types.IntegerType.get()).commit();
    source.replaceFiles(List.of(), List.of(file));

    migrateSource(source);

    assertThat(readFeed(firstVersion)).containsExactly("DELETE [10, 1, null]");
  }

  @Test
  void showsTheRowsOfARestoredColumnButNotOfAnAddedOne() throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    Map<String, Object> id = createMappedColumn("id", "long", 1);
    Map<String, Object> note = createMappedColumn("note", "string", 2);
    source.setMetadata(List.of(id, note), List.of(), MAPPING);
    source.appendQuery("SELECT 1::BIGINT AS stored1, 'old' AS stored2", Map.of(), "{}");
    long firstVersion = migrateSource(source).version();
    Map<String, Object> added = createMappedColumn("added", "string", 3);
    source.setMetadata(List.of(id, added), List.of(), MAPPING);
    long secondVersion = migrateSource(source).version();
    assertThat(readFeed(firstVersion)).isEmpty();
    source.setMetadata(List.of(id, note), List.of(), MAPPING);

    migrateSource(source);

    assertThat(readFeed(secondVersion)).containsExactly("DELETE [1, null]", "INSERT [1, old]");
    assertThat(readFeed(0))
        .containsExactly(
            "INSERT [1, old]",
            "DELETE [1, old]",
            "INSERT [1, null]",
            "DELETE [1, null]",
            "INSERT [1, old]");
  }

  @Test
  void showsTheDropOfARestoredColumnThatTheSourceHasDroppedAgain() throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    Map<String, Object> id = createMappedColumn("id", "long", 1);
    Map<String, Object> note = createMappedColumn("note", "string", 2);
    source.setMetadata(List.of(id, note), List.of(), MAPPING);
    source.appendQuery("SELECT 1::BIGINT AS stored1, 'old' AS stored2", Map.of(), "{}");
    migrateSource(source);
    source.setMetadata(List.of(id), List.of(), MAPPING);
    migrateSource(source);
    source.setMetadata(List.of(id, note), List.of(), MAPPING);
    long restoreVersion = migrateSource(source).version();
    List<String> expectedRows = readFeed(0);
    source.setMetadata(List.of(id), List.of(), MAPPING);

    migrateSource(source);

    assertThat(readFeed(0, restoreVersion)).hasSize(5).isEqualTo(expectedRows);
    assertThat(readFeed(restoreVersion)).isEmpty();
  }

  @Test
  void showsAllStepsOfAFirstRunThatWasResumedWithAnotherSchema() throws IOException {
    TestSource source = createSource("delta");
    IntStream.range(0, 4).forEach(source::appendFile);
    MigrationOptions options =
        interceptPhase(source, "Committing files", MigrationTestBase::abortRun);
    options.stepByteCount = 1;
    assertThatThrownBy(() -> migrateSource(source, options))
        .isInstanceOf(CancellationException.class);
    source.changeDefinition();
    migrateSource(source, options);

    assertThat(readFeed(0))
        .hasSize(source.files.stream().mapToInt(ModelFile::rowCount).sum())
        .doesNotHaveDuplicates()
        .allMatch(row -> row.startsWith("INSERT"));
  }

  @Test
  void readsNullForALaterColumnWithTheNameOfADroppedOne() throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    Map<String, Object> id = createColumn("id", "long", Map.of());
    source.setMetadata(List.of(id, createColumn("note", "string", Map.of())), List.of(), Map.of());
    String fileName = source.getVersion() + ".parquet";
    source.appendQuery("SELECT 1::BIGINT AS id, 'old' AS note", Map.of(), "{}");
    migrateSource(source);
    source.commitActions(List.of(Map.of("remove", Map.of("path", fileName, "dataChange", true))));
    source.setMetadata(List.of(id), List.of(), Map.of());
    migrateSource(source);
    source.setMetadata(List.of(id, createColumn("note", "long", Map.of())), List.of(), Map.of());
    source.appendQuery("SELECT 2::BIGINT AS id, 7::BIGINT AS note", Map.of(), "{}");
    migrateSource(source);
    adoptSource(source);

    assertThat(readFeed(0))
        .containsExactly("INSERT [1, null]", "DELETE [1, null]", "INSERT [2, 7]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"long", "string"})
  void readsNullForALaterDeltaColumnWithTheFieldIdOfADroppedOne(String type) throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    Map<String, Object> id = createColumn("id", "long", Map.of());
    source.setMetadata(List.of(id, createColumn("salary", "long", Map.of())), List.of(), Map.of());
    String fileName = source.getVersion() + ".parquet";
    source.appendQuery("SELECT 1::BIGINT AS id, 5000::BIGINT AS salary", Map.of(), "{}");
    long firstVersion = migrateSource(source).version();
    source.commitActions(List.of(Map.of("remove", Map.of("path", fileName, "dataChange", true))));
    source.setMetadata(List.of(id), List.of(), Map.of());
    migrateSource(source);
    Map<String, Object> mappedId =
        createColumn(
            "id",
            "long",
            Map.of("delta.columnMapping.id", 1, "delta.columnMapping.physicalName", "id"));
    source.setMetadata(List.of(mappedId, createMappedColumn("age", type, 2)), List.of(), MAPPING);

    migrateSource(source);

    assertThat(readFeed(0)).containsExactly("INSERT [1, null]", "DELETE [1, null]");
    assertThat(readFeed(0, firstVersion)).containsExactly("INSERT [1, 5000]");
  }

  @Test
  void showsAStoredColumnThatTheSourceDeclaresASecondTime() throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    Map<String, Object> id = createColumn("id", "long", Map.of());
    Map<String, Object> note = createColumn("note", "string", Map.of());
    source.setMetadata(List.of(id, note), List.of(), Map.of());
    source.appendQuery("SELECT 1::BIGINT AS id, 'old' AS note", Map.of(), "{}");
    migrateSource(source);
    source.setMetadata(List.of(id), List.of(), Map.of());
    migrateSource(source);
    source.setMetadata(List.of(id, note), List.of(), Map.of());

    migrateSource(source);

    assertThat(readFeed(0))
        .containsExactly("INSERT [1, null]", "DELETE [1, null]", "INSERT [1, old]");
  }

  @Test
  void deletesTheEarlierValuesOfAStoredColumnThatTheSourceDeclaresASecondTime() throws Exception {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    Map<String, Object> id = createColumn("id", "long", Map.of());
    Map<String, Object> note = createColumn("note", "string", Map.of());
    source.setMetadata(List.of(id, note), List.of(), Map.of());
    source.appendQuery("SELECT 1::BIGINT AS id, 'old' AS note", Map.of(), "{}");
    long copiedVersion = migrateSource(source).version();
    source.setMetadata(List.of(id), List.of(), Map.of());
    migrateSource(source);
    source.setMetadata(List.of(id, note), List.of(), Map.of());
    migrateSource(source);

    List<String> rows = readFeed(copiedVersion);

    assertThat(readRowsAt(copiedVersion)).containsExactly(List.of(1L, "old"));
    assertThat(rows).endsWith("DELETE [1, null]", "INSERT [1, old]");
    KnownBugs.expectFailure(
        "feed-keeps-values-of-redeclared-column",
        "DELETE \\[1, null\\]",
        () -> assertThat(rows).startsWith("DELETE [1, old]"));
  }

  @Test
  void readsNestedColumnsOfFilesWithoutFieldIds() throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    Map<String, Object> struct =
        Map.of("type", "struct", "fields", List.of(createColumn("n", "integer", Map.of())));
    Map<String, Object> list = Map.of("type", "array", "elementType", struct, "containsNull", true);
    Map<String, Object> map =
        Map.of("type", "map", "keyType", "string", "valueType", list, "valueContainsNull", true);
    source.setMetadata(List.of(createColumn("nested", map, Map.of())), List.of(), Map.of());
    source.appendQuery("SELECT MAP {'key': [{'n': 1}]} AS NESTED", Map.of(), "{}");

    migrateSource(source);

    assertThat(readFeed(0)).containsExactly("INSERT [{key=[{n=1}]}]");
  }

  /** Release 0.2.0 recorded neither an inspection revision nor the names that no column has. */
  @Test
  void showsAStoredColumnThatTheFirstRunAfterAnUpgradeAdds() {
    createWithEarlierRelease(TableDefinition.parseText("id bigint"), /* hasFieldIds= */ false);
    Snapshot head = loadTable().getSnapshot();

    try (MigrationStep step =
        MigrationStep.beginStep(
            catalog, head, TableDefinition.parseText("id bigint, note string"))) {
      step.commitFiles(
          describeEarlierSource().setInspectionRevision(FileChecks.REVISION).build(),
          List.of(),
          List.of());
    }

    assertThat(readFeed(head.getVersion())).endsWith("INSERT [1, old]").hasSize(2);
  }

  @Test
  void showsAStoredColumnThatAnEarlierReleaseDeclared() {
    long firstVersion =
        createWithEarlierRelease(TableDefinition.parseText("id bigint"), /* hasFieldIds= */ false);

    alterWithEarlierRelease(TableDefinition.parseText("id bigint, note string"));

    assertThat(readFeed(firstVersion)).containsExactly("DELETE [1, null]", "INSERT [1, old]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void showsADeltaColumnThatAnEarlierReleaseRestored(boolean hasFieldIds) {
    Map<Integer, List<String>> names = Map.of(1, List.of("id"), 2, List.of("note"));
    TableDefinition full =
        TableDefinition.parseText("id bigint, note string")
            .withLastFieldId(100_000)
            .withPhysicalNames(names);
    createWithEarlierRelease(full, hasFieldIds);
    long dropVersion =
        alterWithEarlierRelease(
            TableDefinition.parseText("id bigint")
                .withLastFieldId(100_000)
                .withPhysicalNames(names));

    alterWithEarlierRelease(full);

    assertThat(readFeed(dropVersion)).containsExactly("DELETE [1, null]", "INSERT [1, old]");
  }

  @Test
  void deletesTheRowsOfARestoredColumnWithTheirPreviousValuesIfFilesHaveFieldIds()
      throws Exception {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    Map<String, Object> id = createMappedColumn("id", "long", 1);
    Map<String, Object> note = createMappedColumn("note", "string", 2);
    source.setMetadata(List.of(id, note), List.of(), ID_MAPPING);
    addFileWithIds(
        source,
        "mapped.parquet",
        "SELECT 1::BIGINT AS stored1, 'old' AS stored2",
        "stored1: 1, stored2: 2");
    migrateSource(source);
    source.setMetadata(List.of(id), List.of(), ID_MAPPING);
    long dropVersion = migrateSource(source).version();
    source.setMetadata(List.of(id, note), List.of(), ID_MAPPING);

    migrateSource(source);

    assertThat(readFeed(dropVersion)).containsExactly("DELETE [1, null]", "INSERT [1, old]");
    assertThat(readFeed(0))
        .containsExactly(
            "INSERT [1, old]",
            "DELETE [1, old]",
            "INSERT [1, null]",
            "DELETE [1, null]",
            "INSERT [1, old]");
  }

  @Test
  void hidesARestoredMemberInTheStepsThatPrecedeTheRestore() throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    Map<String, Object> kept = createMappedColumn("kept", "long", 2);
    List<Map<String, Object>> fullColumns =
        List.of(createMappedStruct(List.of(kept, createMappedColumn("note", "string", 3))));
    String query = "SELECT {stored2: %d::BIGINT, stored3: 'old'} AS stored1";
    String fieldIds = "stored1: {__duckdb_field_id: 1, stored2: 2, stored3: 3}";
    source.setMetadata(fullColumns, List.of(), ID_MAPPING);
    migrateSource(source);
    source.setMetadata(List.of(createMappedStruct(List.of(kept))), List.of(), ID_MAPPING);
    long dropVersion = migrateSource(source).version();
    addFileWithIds(source, "first.parquet", query.formatted(1), fieldIds);
    addFileWithIds(source, "second.parquet", query.formatted(2), fieldIds);
    migrateSource(source);
    source.commitActions(
        List.of(Map.of("remove", Map.of("path", "first.parquet", "dataChange", true))));
    migrateSource(source);
    source.setMetadata(fullColumns, List.of(), ID_MAPPING);

    migrateSource(source);

    assertThat(readFeed(dropVersion))
        .containsExactlyInAnyOrder(
            "INSERT [{kept=1, note=null}]",
            "INSERT [{kept=2, note=null}]",
            "DELETE [{kept=1, note=null}]",
            "DELETE [{kept=2, note=null}]",
            "INSERT [{kept=2, note=old}]");
  }

  @Test
  void showsARestoredColumnThatNoRunHasSeenIfFilesHaveFieldIds() throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    Map<String, Object> id = createMappedColumn("id", "long", 1);
    Map<String, Object> added = createMappedColumn("added", "string", 3);
    source.setMetadata(List.of(id), List.of(), ID_MAPPING);
    addFileWithIds(
        source,
        "mapped.parquet",
        "SELECT 1::BIGINT AS stored1, 'old' AS stored2",
        "stored1: 1, stored2: 2");
    long firstVersion = migrateSource(source).version();
    source.setMetadata(List.of(id, added), List.of(), ID_MAPPING);
    migrateSource(source);
    assertThat(readFeed(firstVersion)).isEmpty();
    source.setMetadata(List.of(id, createMappedColumn("note", "string", 2)), List.of(), ID_MAPPING);

    migrateSource(source);

    assertThat(readFeed(firstVersion)).containsExactly("DELETE [1, null]", "INSERT [1, old]");
  }

  @Test
  void showsNoRowsIfAnEarlierReleaseAddedAnUnusedFieldId() {
    long firstVersion =
        createWithEarlierRelease(
            TableDefinition.parseText("id bigint, note string"), /* hasFieldIds= */ true);

    alterWithEarlierRelease(TableDefinition.parseText("id bigint, note string, added int"));

    assertThat(readFeed(firstVersion)).isEmpty();
  }

  @Test
  void hasNoVersionWithTheRemovedFilesUnderTheNewMapping() throws Exception {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    ModelFile file = addFileWithNote(source);
    migrateSource(source);
    source.replaceFiles(List.of(), List.of(file));
    source.table.updateSchema().deleteColumn("note").commit();
    source.table.updateSchema().addColumn("note", Types.StringType.get()).commit();
    long alterVersion = migrateSource(source).version() - 1;

    assertThatThrownBy(() -> readRowsAt(alterVersion))
        .isInstanceOf(VersionUnavailableException.class)
        .hasMessageContaining("read version %d or %d", alterVersion - 1, alterVersion + 1);
    assertThat(readRowsAt(alterVersion - 1)).flatMap(row -> row).contains("old");
    assertThat(readRowsAt(alterVersion + 1)).isEmpty();
    assertThat(readFeed(alterVersion - 1, alterVersion)).isEmpty();
    assertThat(readFeed(alterVersion)).containsExactly("DELETE [10, 1, null]");
    Table table = loadTable();
    assertThat(table.readChanges(alterVersion - 1, alterVersion, Predicates.alwaysTrue()))
        .singleElement()
        .matches(new StoredNames(table, table.getSnapshot().getDefinition())::movesValues);
  }

  @Test
  void readsNoDroppedValueIfAPinStopsCleanupAtTheAlteration() throws Exception {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    ModelFile file = addFileWithNote(source);
    migrateSource(source);
    source.replaceFiles(List.of(), List.of(file));
    source.table.updateSchema().deleteColumn("note").commit();
    source.table.updateSchema().addColumn("note", Types.StringType.get()).commit();
    long alterVersion = migrateSource(source).version() - 1;
    List<List<Object>> rows;

    // Expiry by age never stops between two versions of one log object, but a pin does.
    try (Transaction transaction = loadTable().beginTransaction()) {
      transaction.getAsync().pinEarlierVersion(alterVersion).join();
      loadTable().runCleanup(ERASURE);
      assertThat(loadTable().getSnapshot().getOldestRetainedVersion()).isEqualTo(alterVersion - 1);
      rows = readRowsUnlessRefused(alterVersion);
    }

    assertThat(rows).isEmpty();
    loadTable().runCleanup(ERASURE);
    assertThat(loadTable().getSnapshot().getOldestRetainedVersion()).isGreaterThan(alterVersion);
  }

  @Test
  void readsTheVersionOfAnAlterationThatMovesANameAndRemovesFilesWithFieldIds() throws IOException {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    source.table.updateSchema().addColumn("note", Types.StringType.get()).commit();
    Path path = source.root.resolve("numbered.parquet");
    TestSource.runSql(
        "COPY (SELECT 10::BIGINT AS id, 'old' AS note) TO '%s' (FORMAT parquet, FIELD_IDS {id: 1, note: 3})"
            .formatted(path));
    ModelFile file = new ModelFile(path, 1, 10, 1, new RoaringBitmap());
    source.replaceFiles(List.of(file), List.of());
    migrateSource(source);
    source.replaceFiles(List.of(), List.of(file));
    source.table.updateSchema().deleteColumn("note").commit();
    source.table.updateSchema().addColumn("note", Types.StringType.get()).commit();

    long lastVersion = migrateSource(source).version();

    assertThat(readRowsAt(lastVersion - 1)).containsExactly(Arrays.asList(10L, 1, null));
  }

  @Test
  void readsTheVersionOfAnAlterationThatAddsAColumnAndRemovesFiles() throws IOException {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    ModelFile file = addFileWithNote(source);
    migrateSource(source);
    source.replaceFiles(List.of(), List.of(file));
    source.table.updateSchema().addColumn("added", Types.StringType.get()).commit();

    long lastVersion = migrateSource(source).version();

    assertThat(readRowsAt(lastVersion - 1)).flatMap(row -> row).contains("old");
  }

  private List<List<Object>> readRowsAt(long version) {
    return TestSource.readRows(
        loadTable(), loadTable().getSnapshotAt(version), Predicates.alwaysTrue());
  }

  private List<List<Object>> readRowsUnlessRefused(long version) {
    try {
      return readRowsAt(version);
    } catch (VersionUnavailableException refusal) {
      return List.of();
    }
  }

  /** Creates the table with one file, which stores the columns id and note. Returns the version. */
  private long createWithEarlierRelease(TableDefinition definition, boolean hasFieldIds) {
    Path path = directory.resolve("plain.parquet");
    TestSource.runSql(
        "COPY (SELECT 1::BIGINT AS id, 'old' AS note) TO '%s' (FORMAT parquet%s)"
            .formatted(path, hasFieldIds ? ", FIELD_IDS {id: 1, note: 2}" : ""));
    DataFile file =
        DataFile.builder()
            .setPath(path.toString())
            .setByteCount(path.toFile().length())
            .setRowCount(1)
            .setHasFieldIds(hasFieldIds)
            .build();
    try (MigrationStep step = MigrationStep.beginCreation(catalog, NAME, definition)) {
      return step.commitFiles(describeEarlierSource().build(), List.of(file), List.of());
    }
  }

  private long alterWithEarlierRelease(TableDefinition definition) {
    try (MigrationStep step =
        MigrationStep.beginStep(catalog, loadTable().getSnapshot(), definition)) {
      return step.commitFiles(describeEarlierSource().build(), List.of(), List.of());
    }
  }

  private MigrationSource.Builder describeEarlierSource() {
    return MigrationSource.newBuilder()
        .setRoot(directory.resolve("source").toString())
        .setPhase(MigrationSource.Phase.FOLLOWING);
  }

  private static ModelFile addFileWithNote(IcebergTestSource source) {
    source.table.updateSchema().addColumn("note", Types.StringType.get()).commit();
    source
        .table
        .updateProperties()
        .set(
            "schema.name-mapping.default",
            NameMappingParser.toJson(MappingUtil.create(source.table.schema())))
        .commit();
    Path path = source.root.resolve("plain.parquet");
    TestSource.runSql("COPY (SELECT 10::BIGINT AS id, 'old' AS note) TO '%s'".formatted(path));
    ModelFile file = new ModelFile(path, 1, 10, 1, new RoaringBitmap());
    source.replaceFiles(List.of(file), List.of());
    return file;
  }

  private static void addFileWithIds(
      DeltaTestSource source, String fileName, String query, String fieldIds) throws IOException {
    Path path = source.root.resolve(fileName);
    TestSource.runSql(
        "COPY (%s) TO '%s' (FORMAT parquet, FIELD_IDS {%s})".formatted(query, path, fieldIds));
    source.commitActions(List.of(Map.of("add", source.createFileAction(path, Map.of(), "{}"))));
  }

  private static Map<String, Object> createMappedStruct(List<Map<String, Object>> members) {
    return createMappedColumn("nested", Map.of("type", "struct", "fields", members), 1);
  }

  private static Map<String, Object> createMappedColumn(String name, Object type, int id) {
    return createColumn(
        name,
        type,
        Map.of("delta.columnMapping.id", id, "delta.columnMapping.physicalName", "stored" + id));
  }

  private List<String> readFeed(long afterVersion) {
    return readFeed(afterVersion, loadTable().getSnapshot().getVersion());
  }

  private List<String> readFeed(long afterVersion, long throughVersion) {
    Table table = loadTable();
    List<String> rows = new ArrayList<>();
    try (FileStores stores = new FileStores(Map.of())) {
      for (ChangedRow row :
          new ChangedRows(table, stores, afterVersion, throughVersion, /* hasPreimages= */ true)) {
        rows.add(row.type().name() + " " + row.values().values());
      }
    }
    return rows;
  }
}
