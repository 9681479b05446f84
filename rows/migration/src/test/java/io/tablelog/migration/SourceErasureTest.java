package io.tablelog.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tablelog.client.Catalog;
import io.tablelog.client.internal.migration.SourceErasure;
import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.importing.ImportMode;
import io.tablelog.maintenance.PurgeResult;
import io.tablelog.migration.TestSource.ModelFile;
import io.tablelog.testing.KnownBugs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge is incomplete while the source has objects that the table does not list. */
class SourceErasureTest extends MigrationTestBase {
  private static final Map<String, String> NAME_MAPPING =
      Map.of("delta.columnMapping.mode", "name");

  @ParameterizedTest
  @ValueSource(strings = {"delta", "iceberg3"})
  void completesOnlyAfterTheNamedObjectsAreDeleted(String format) throws Exception {
    TestSource source = createSource(format);
    Path removed = source.appendFile(1).path();
    migrateSource(source);
    source.replaceFiles(List.of(), source.files);
    Path live = source.appendFile(2).path();
    Path uncommitted = source.writeFile(1, 8).path();
    adoptSource(source);

    PurgeResult result = purgeTable();

    assertThat(result.complete()).isFalse();
    assertThat(result.delays()).map(ErasureDelay::cause).contains(ErasureDelay.Cause.SOURCE_FILES);
    List<Path> named = listSourceFiles();
    assertThat(named)
        .contains(removed, uncommitted)
        .matches(paths -> format.equals("delta") != paths.toString().contains(".json"))
        .noneMatch(path -> path.endsWith("_tablelog_owner"))
        .doesNotContain(live);
    for (Path path : named) {
      Files.delete(path);
    }
    assertThat(purgeTable().complete()).isTrue();
    source.assertSameRows(loadTable());
    assertThat(loadTable().verifyTable().problems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesTheSourceFilesOfATableThatWasDroppedWithTheName(boolean reusesDirectory)
      throws Exception {
    TestSource source = createSource("delta");
    source.appendFile(1);
    migrateSource(source);
    Path uncommitted = source.writeFile(1, 8).path();
    adoptSource(source);
    catalog.dropTable(NAME);
    TableDefinition definition = TableDefinition.parseText("id bigint");
    if (reusesDirectory) {
      catalog.createTable(NAME, definition);
      catalog.renameTable(NAME, "former");
    }
    catalog.createTable("next", definition);
    catalog.renameTable("next", NAME);
    catalog.cleanupTable(NAME + "/", ERASURE);

    List<String> locations = new ArrayList<>();
    catalog.visitUnlistedSourceFiles("events/", locations::add);
    assertThat(locations).containsExactly(uncommitted.toString());
    assertThat(listSourceFiles()).as("the list of the table that has the name now").isEmpty();
    assertThat(purgeTable().delays())
        .anyMatch(delay -> delay.message().contains("purge events/ --list-source-files"));
    Files.delete(uncommitted);
    assertThat(purgeTable().complete()).isTrue();
  }

  @Test
  void namesNoLiveFileOfTheCurrentTableUnderADroppedTablesUnmarkedRoot() throws Exception {
    TestSource source = createSource("delta");
    source.appendFile(1);
    migrateSource(source);
    adoptSource(source);
    TableDefinition definition = loadTable().getSnapshot().getDefinition();
    catalog.dropTable(NAME);
    Files.delete(source.root.resolve("_tablelog_owner"));
    MoreFiles.deleteRecursively(
        source.root.resolve("_delta_log"), RecursiveDeleteOption.ALLOW_INSECURE);
    Path liveFile = source.writeFile(2, 8).path();
    importFiles(catalog.createTable("staging", definition), source.root, ImportMode.STRICT);
    catalog.renameTable("staging", NAME);
    Path strayFile = source.writeFile(3, 8).path();
    assertThat(loadTable().getSnapshot().scanFiles(Predicates.equal("part", 2)))
        .map(loadTable()::getLocation)
        .contains(liveFile.toString());
    List<String> locations = new ArrayList<>();

    catalog.visitUnlistedSourceFiles(NAME + "/", locations::add);

    assertThat(locations).doesNotContain(liveFile.toString()).contains(strayFile.toString());
    catalog.dropTable(NAME);
    locations.clear();
    catalog.visitUnlistedSourceFiles(NAME + "/", locations::add);
    assertThat(locations).doesNotContain(liveFile.toString()).contains(strayFile.toString());
  }

  @Test
  void namesTheFileOfABatchThatFailedAtTheFenceButNotTheFence() throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    migrateSource(source);
    ModelFile file = source.writeFile(1, 8);
    adoptSource(source);
    Path fence = source.getCommitPath(source.getVersion() + 1);
    assertThatThrownBy(() -> source.commitChange(List.of(file), List.of(), "query", 1))
        .isInstanceOf(UncheckedIOException.class);

    assertThat(fence).content().contains("ADOPT BY TABLELOG");
    assertThat(listSourceFiles()).contains(file.path()).doesNotContain(fence);
  }

  @Test
  void namesNoMetadataOfAFenceUnderTheRoot() throws Exception {
    TestSource source = createSource("iceberg2");
    source.appendFile(1);
    migrateSource(source);
    MigrationOptions options = source.createOptions();
    Map<String, String> properties = new HashMap<>(options.catalogProperties);
    // The catalog's default location is not writable.
    properties.put("warehouse", "hdfs:///warehouse");
    Migration.adoptTable(catalog, NAME, options.setCatalogProperties(properties));
    Path fence = source.root.resolve("_tablelog_fence");
    Path foreignFile = Files.writeString(fence.resolve("rows.parquet"), "rows");

    List<Path> named = listSourceFiles();

    assertThat(named).filteredOn(path -> path.startsWith(fence)).containsExactly(foreignFile);
    for (Path path : named) {
      Files.delete(path);
    }
    assertThat(purgeTable().complete()).isTrue();
    assertThat(fence.resolve("metadata")).isNotEmptyDirectory();
  }

  @Test
  void emptiesCommitFilesSoThatASlowWriterStillConflicts() throws Exception {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    source.appendFile(1);
    Path commit = source.getCommitPath(source.getVersion());
    migrateSource(source);
    adoptSource(source);

    assertThat(listSourceFiles()).isEmpty();
    assertThat(commit).content().contains("minValues");
    assertThat(purgeTable().complete()).isTrue();
    assertThat(commit).isEmptyFile();
    assertThat(source.getCommitPath(source.getVersion() + 1)).content().contains("tablelogAdopted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"absent", "kept", "otherTable"})
  void keepsCommitFilesOfAnotherDeltaTableAtTheRoot(String markerState) throws Exception {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    source.appendFile(1);
    migrateSource(source);
    adoptSource(source);
    Path marker = source.root.resolve("_tablelog_owner");
    String owner = Files.readString(marker);
    MoreFiles.deleteRecursively(source.root, RecursiveDeleteOption.ALLOW_INSECURE);
    try (DeltaTestSource other = (DeltaTestSource) TestSource.createSource("delta", source.root)) {
      other.appendFile(2);
      Path commit = other.getCommitPath(other.getVersion());
      String content = Files.readString(commit);
      if (markerState.equals("kept")) {
        Files.writeString(marker, owner);
        other.appendFile(3);
      } else if (markerState.equals("otherTable")) {
        // The new fence has the version of the former one.
        var unusedMigration =
            Migration.migrateTable(catalog, "other", other.getLocation(), other.createOptions());
        var unusedAdoption = Migration.adoptTable(catalog, "other", other.createOptions());
      }
      List<String> unlisted = new ArrayList<>();

      SourceErasure.eraseCommitFiles(catalog, NAME, unlisted::add);

      if (markerState.equals("otherTable")) {
        assertThat(unlisted).isEmpty();
      } else {
        assertThat(unlisted).contains(commit.toString());
      }
      assertThat(commit).hasContent(content);
    }
  }

  @Test
  void namesNoFileOfAnotherAdoptedTableUnderTheRoot() throws IOException {
    TestSource source = createSource("delta");
    try (TestSource nested = TestSource.createSource("delta", source.root.resolve("nested"))) {
      nested.appendFile(1);
      // This key precedes the marker in a listing.
      Files.writeString(nested.root.resolve("0.bin"), "rows");
      var unusedMigration =
          Migration.migrateTable(catalog, "other", nested.getLocation(), nested.createOptions());
      var unusedAdoption = Migration.adoptTable(catalog, "other", nested.createOptions());
    }
    Path sibling = Files.writeString(source.root.resolve("nested.parquet"), "rows");
    migrateSource(source);
    adoptSource(source);

    assertThat(listSourceFiles()).containsExactly(sibling);
  }

  @ParameterizedTest
  @ValueSource(strings = {"own", "absent", "otherTable"})
  void deletesAdoptedFilesOnlyUnderItsOwnMarker(String markerState) throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    Path removed = source.appendFile(1).path();
    Path dropped = source.appendFile(2).path();
    migrateSource(source);
    adoptSource(source);
    deletePartition(1);
    catalog.dropTable(NAME);
    if (!markerState.equals("own")) {
      Files.delete(source.getCommitPath(source.getVersion() + 1));
      Files.delete(source.root.resolve("_tablelog_owner"));
    }
    if (markerState.equals("otherTable")) {
      var unusedMigration =
          Migration.migrateTable(catalog, "other", source.getLocation(), source.createOptions());
      var unusedAdoption = Migration.adoptTable(catalog, "other", source.createOptions());
    }

    var unusedResult = catalog.cleanupTable(NAME, ERASURE);

    assertThat(List.of(removed, dropped))
        .allMatch(path -> Files.exists(path) != markerState.equals("own"));
    assertThat(listSourceFiles())
        .hasSameElementsAs(
            markerState.equals("absent")
                ? List.of(
                    removed,
                    dropped,
                    source.getCommitPath(0),
                    source.getCommitPath(1),
                    source.getCommitPath(2))
                : List.of());
  }

  @ParameterizedTest
  @ValueSource(strings = {"copy", "movedWithMarker", "symbolicLink"})
  void changesTheRootOnlyFromTheLocationInItsMarker(String warehouseKind) throws Exception {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    Path file = source.appendFile(1).path();
    migrateSource(source);
    adoptSource(source);
    catalog.close();
    Path original = directory.resolve("warehouse");
    Path other = directory.resolve("other");
    if (warehouseKind.equals("symbolicLink")) {
      Files.createSymbolicLink(other, original);
    } else {
      for (Path path : MoreFiles.fileTraverser().depthFirstPreOrder(original)) {
        Files.copy(path, other.resolve(original.relativize(path)));
      }
    }
    if (warehouseKind.equals("movedWithMarker")) {
      Path marker = source.root.resolve("_tablelog_owner");
      Files.writeString(marker, Files.readString(marker).replace(original + "/", other + "/"));
    }
    catalog = Catalog.openWarehouse(other.toString());
    deletePartition(1);

    PurgeResult result = purgeTable();

    boolean isCopy = warehouseKind.equals("copy");
    assertThat(Files.exists(file)).isEqualTo(isCopy);
    assertThat(Files.size(source.getCommitPath(0)) > 0).isEqualTo(isCopy);
    assertThat(result.complete()).isEqualTo(!isCopy);
    assertThat(result.delays())
        .filteredOn(delay -> delay.cause() == ErasureDelay.Cause.SOURCE_FILES)
        .hasSize(isCopy ? 1 : 0)
        .allMatch(delay -> delay.message().endsWith("location=" + other.resolve(NAME)));
  }

  @Test
  void namesTheObjectsOfAnErasedTableWhoseSuccessorWasRenamed() throws Exception {
    TestSource source = createSource("delta");
    source.writeFile(1, 8);
    migrateSource(source);
    adoptSource(source);
    TableDefinition definition = loadTable().getDefinition();
    catalog.dropTable(NAME);
    var unused = purgeTable();
    catalog.createTable(NAME, definition);
    catalog.renameTable(NAME, "former");
    catalog.createTable(NAME, definition);

    PurgeResult result = purgeTable();

    assertThat(result.complete()).isFalse();
    assertThat(result.delays()).map(ErasureDelay::cause).contains(ErasureDelay.Cause.SOURCE_FILES);
  }

  @ParameterizedTest
  @ValueSource(strings = {"write.metadata.path", "write.data.path"})
  void namesADirectoryOfTheSourceOutsideItsRoot(String property) throws Exception {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    Path outside = directory.resolve("outside");
    source.table.updateProperties().set(property, outside + "/").commit();
    source.appendFile(1);
    migrateSource(source);
    assertThat(migrateSource(source).duplicate()).isTrue();
    adoptSource(source);
    deletePartition(1);

    assertThat(purgeTable().delays())
        .filteredOn(delay -> delay.cause() == ErasureDelay.Cause.IMPORTED_FILES)
        .singleElement()
        .matches(delay -> delay.message().contains(outside + ", " + source.root));
  }

  @Test
  void namesTheOutsideDirectoryOfASourceThatAnEarlierReleaseAdopted() throws Exception {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    Path outside = directory.resolve("outside");
    source.table.updateProperties().set("write.metadata.path", outside.toString()).commit();
    source.appendFile(1);
    migrateSource(source);
    commitEarlierAdoption(source);
    deletePartition(1);

    String messages = purgeTable().delays().toString();

    KnownBugs.expectFailure(
        "op3-purge-omits-iceberg-metadata-path",
        "to contain",
        () -> assertThat(messages).contains(outside.toString()));
  }

  @Test
  void namesARemovedFileOutsideTheRoot() throws Exception {
    TestSource.ModelFile file = createSource("iceberg2").appendFile(1);
    TestSource clone = createSource("iceberg2");
    clone.replaceFiles(List.of(file), List.of());
    migrateSource(clone);
    adoptSource(clone);
    deletePartition(1);

    assertThat(purgeTable().delays())
        .anyMatch(delay -> delay.message().contains(file.path().toString()));
  }

  @Test
  void keepsCommitFileThatIsReplacedDuringTheSearch() throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    source.appendFile(1);
    Path commit = source.getCommitPath(source.getVersion());
    migrateSource(source);
    adoptSource(source);
    // The listing reaches this file after the commit files.
    Files.writeString(source.root.resolve("unlisted"), "rows");

    SourceErasure.eraseCommitFiles(
        catalog,
        NAME,
        location ->
            assertThatCode(
                    () -> {
                      Files.deleteIfExists(source.root.resolve("_tablelog_owner"));
                      Files.writeString(commit, "another commit");
                    })
                .doesNotThrowAnyException());

    assertThat(commit).hasContent("another commit");
  }

  @Test
  void emptiesCommitFilesAfterAnUndrop() throws Exception {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    source.appendFile(1);
    migrateSource(source);
    adoptSource(source);
    catalog.dropTable(NAME);
    var unused = catalog.undropTable(NAME);

    assertThat(purgeTable().complete()).isTrue();
    assertThat(source.getCommitPath(source.getVersion())).isEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesAColumnThatTheSourceDroppedEarlier(boolean isEarlierRelease) throws Exception {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    source.setMetadata(List.of(ConversionTest.mapColumn("name", 1, "a")), List.of(), NAME_MAPPING);
    source.appendQuery("SELECT 'kept' AS a, 'secret' AS b", Map.of(), "{}");
    source.appendQuery("SELECT 'kept' AS a, NULL::TEXT AS _change_type", Map.of(), "{}");
    migrateSource(source);
    if (isEarlierRelease) {
      commitEarlierAdoption(source);
    } else {
      adoptSource(source);
    }

    assertThat(purgeTable().rewrittenFileCount()).isEqualTo(1);
    assertThat(source.root.resolve("1.parquet")).doesNotExist();
    assertThat(purgeTable().rewrittenFileCount()).isZero();
    assertThat(TestSource.readRows(loadTable(), Predicates.alwaysTrue()))
        .containsExactly(List.of("kept"), List.of("kept"));
  }

  @Test
  void rewritesNoFileForAColumnThatTheSourceRestored() throws Exception {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    var columns =
        List.of(ConversionTest.mapColumn("name", 1, "a"), ConversionTest.mapColumn("city", 2, "b"));
    source.setMetadata(columns, List.of(), NAME_MAPPING);
    source.appendQuery("SELECT 'Ann' AS a, 'Rome' AS b", Map.of(), "{}");
    migrateSource(source);
    source.setMetadata(columns.subList(0, 1), List.of(), NAME_MAPPING);
    migrateSource(source);
    source.setMetadata(columns, List.of(), NAME_MAPPING);
    adoptSource(source);

    assertThat(purgeTable())
        .extracting(PurgeResult::complete, PurgeResult::rewrittenFileCount)
        .map(String::valueOf)
        .containsExactly("true", "0");
    assertThat(TestSource.readRows(loadTable(), Predicates.alwaysTrue()))
        .containsExactly(List.of("Ann", "Rome"));
  }

  @Test
  void leavesNoKeyWithTheValueOfAnErasedPartition() throws Exception {
    TestSource source = createSource("delta");
    for (int part : List.of(1, 2, 3)) {
      Path partition = Files.createDirectory(source.root.resolve("part=" + part));
      Files.writeString(partition.resolve(".0.parquet.crc"), "checksum");
      if (part < 3) {
        ModelFile file = source.writeFile(part, 1);
        Path path = Files.move(file.path(), partition.resolve("0.parquet"));
        source.replaceFiles(
            List.of(new ModelFile(path, part, file.firstId(), 1, file.deleted())), List.of());
      }
    }
    migrateSource(source);
    adoptSource(source);
    deletePartition(1);

    assertThat(purgeTable().complete()).isFalse();

    assertThat(source.root.resolve("part=1")).doesNotExist();
    assertThat(listSourceFiles()).containsExactly(source.root.resolve("part=3/.0.parquet.crc"));
  }

  @Test
  void namesNoFileThatARestoreOrAnUndropCanAddAgain() throws IOException {
    TestSource source = createSource("delta");
    Path removed = source.appendFile(1).path();
    Path kept = source.appendFile(2).path();
    source.writeFile(1, 1);
    migrateSource(source);
    adoptSource(source);

    deletePartition(1);
    assertThat(listSourceFiles()).isNotEmpty().doesNotContain(removed, kept);
    catalog.dropTable(NAME);
    assertThat(listSourceFiles()).isNotEmpty().doesNotContain(removed, kept);
    catalog.createTable(NAME, TableDefinition.parseText("id int"));
    catalog.dropTable(NAME);
    catalog.createTable(NAME, TableDefinition.parseText("id int"));
    assertThat(listSourceFiles()).isNotEmpty().doesNotContain(removed, kept);
  }

  @Test
  void namesNoTargetOfAListedSymbolicLink() throws IOException {
    TestSource source = createSource("delta");
    Path listed = source.appendFile(1).path();
    Path target = Files.move(listed, listed.resolveSibling("target.parquet"));
    Files.createSymbolicLink(listed, target);
    source.writeFile(1, 1);
    migrateSource(source);
    adoptSource(source);

    assertThat(listSourceFiles()).isNotEmpty().doesNotContain(listed, target);
  }

  @Test
  void namesNothingOfASourceThatTheTableDoesNotOwn() throws IOException {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    source.appendFile(1);
    source.table.updateProperties().set("gc.enabled", "false").commit();
    migrateSource(source);
    assertThat(listSourceFiles()).isEmpty();

    adoptSource(source);
    assertThat(listSourceFiles()).isEmpty();
  }

  private List<Path> listSourceFiles() {
    List<Path> paths = new ArrayList<>();
    catalog.visitUnlistedSourceFiles(NAME, location -> paths.add(Path.of(location)));
    return paths;
  }
}
