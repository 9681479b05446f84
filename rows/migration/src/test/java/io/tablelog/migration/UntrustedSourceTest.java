package io.tablelog.migration;

import static io.tablelog.migration.DeltaTestSource.createColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.Value;
import io.tablelog.migration.TestSource.ModelFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.mapping.MappedField;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.mapping.NameMapping;
import org.apache.iceberg.mapping.NameMappingParser;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Sources whose metadata contradicts their files, or whose history misleads a catch-up. */
class UntrustedSourceTest extends MigrationTestBase {
  private static final Map<String, String> PART = Map.of("part", "1");
  private static final String WRONG_BOUNDS =
      "{\"numRecords\":4,\"minValues\":{\"id\":2},\"maxValues\":{\"id\":3}}";

  private DeltaTestSource delta;

  @BeforeEach
  void createDeltaTable() throws IOException {
    delta = (DeltaTestSource) createSource("delta");
  }

  @Test
  void removesTheFilesOfAFormerPartitioning() {
    ModelFile former = delta.appendFile(1);
    migrateSource(delta);
    delta.setMetadata(
        List.of(createColumn("id", "long", Map.of()), createColumn("part", "short", Map.of())),
        List.of(),
        Map.of());
    delta.commitActions(List.of(Map.of("remove", delta.describeFile(former))));

    assertThat(migrateSource(delta).removedFileCount()).isEqualTo(1);
  }

  @Test
  void removesAFileWhoseRemovalNamesAnotherPartition() {
    Map<String, Object> removal = delta.describeFile(delta.appendFile(1));
    migrateSource(delta);
    removal.put("partitionValues", Map.of("part", "2"));
    delta.commitActions(List.of(Map.of("remove", removal)));

    assertThat(migrateSource(delta).removedFileCount()).isEqualTo(1);
  }

  @Test
  void comparesAllFilesAfterTheLogIsRestored() throws IOException {
    delta.appendFile(1);
    List<ModelFile> restored = delta.files;
    delta.appendFile(1);
    migrateSource(delta);
    delta.undoCommit();
    delta.files = restored;
    delta.appendFile(2);

    migrateSource(delta);

    delta.assertSameRows(loadTable());
  }

  @Test
  void correctsWrongBounds() {
    delta.appendQuery("SELECT range AS id FROM range(4)", PART, WRONG_BOUNDS);
    assertThatThrownBy(() -> migrateSource(delta, delta.createOptions().setInspectsSample(true)))
        .hasMessageContaining("omit --inspect-sample");

    migrateSource(delta);

    assertThat(countRows(Predicates.equal("id", 0))).isEqualTo(4);
    assertThat(countRows(Predicates.equal("id", 4))).isZero();
  }

  @Test
  void correctsTheFilesThatAnEarlierReleaseCommitted() {
    ModelFile stale = delta.appendFile(2);
    delta.deleteRow(delta.appendFile(1), 3);
    migrateSource(delta);
    DataFile staleFile = findFile(2);
    delta.replaceFiles(List.of(), List.of(stale));
    delta.appendQuery("SELECT range AS id FROM range(100, 104)", Map.of("part", "3"), "{}");
    migrateSource(delta);
    DataFile correct = findFile(3);
    DataFile wrong =
        DataFile.builder()
            .setPath(correct.getPath())
            .setPartition(correct.getPartition())
            .setByteCount(correct.getByteCount())
            .setRowCount(4)
            .setHasFieldIds(false)
            .addStatistics(new ColumnStatistics(1, 0, 0, Value.ofLong(102), Value.ofLong(103)))
            .build();
    commitEarlierStep(
        MigrationSource.Phase.FOLLOWING,
        List.of(staleFile.withoutLineage(), wrong),
        List.of(correct));

    assertThat(migrateSource(delta))
        .extracting(MigrationResult::addedFileCount, MigrationResult::removedFileCount)
        .containsExactly(1L, 2L);

    assertThat(countRows(Predicates.equal("id", 100))).isEqualTo(4);
    assertThat(countRows(Predicates.alwaysTrue())).isEqualTo(11);
    assertThat(migrateSource(delta).duplicate()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"2", "NULL::INT", "range::INT"})
  void refusesAStoredValueOutsideThePartition(String value) {
    delta.appendQuery(
        "SELECT range AS id, %s AS part FROM range(1, 3)".formatted(value), PART, "{}");

    assertThatThrownBy(() -> migrateSource(delta))
        .hasMessageContaining("column 'part' has a value outside");
  }

  @ParameterizedTest
  @CsvSource({"string, ''", "binary, ''", "string, __HIVE_DEFAULT_PARTITION__"})
  void readsStoredValuesThatDeltaConvertsToNull(String type, String text) {
    partitionByCountry(type);
    migrateSource(delta);
    delta.appendQuery(
        "SELECT range AS id, if(range = 1, NULL, '%s')::%s AS country FROM range(3)"
            .formatted(text, type),
        Map.of("country", ""),
        "{}");

    assertThat(migrateSource(delta).warnings()).singleElement().asString().contains("pyiceberg");
    adoptSource(delta);

    assertThat(TestSource.readRows(loadTable(), Predicates.isNull("country")))
        .containsExactlyInAnyOrder(
            Arrays.asList(0L, null), Arrays.asList(1L, null), Arrays.asList(2L, null));
    assertThat(countRows(Predicates.isNotNull("country"))).isZero();
  }

  @ParameterizedTest
  @CsvSource({"de, ''", "'', de"})
  void refusesAStoredStringOutsideThePartition(String storedText, String partitionText) {
    partitionByCountry("string");
    delta.appendQuery(
        "SELECT 1::BIGINT AS id, '%s' AS country".formatted(storedText),
        Map.of("country", partitionText),
        "{}");

    assertThatThrownBy(() -> migrateSource(delta))
        .hasMessageContaining("column 'country' has a value outside");
  }

  private void partitionByCountry(String type) {
    delta.setMetadata(
        List.of(createColumn("id", "long", Map.of()), createColumn("country", type, Map.of())),
        List.of("country"),
        Map.of());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRowsOutsideATransformedPartition(boolean isBucket) throws IOException {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    source
        .table
        .updateSpec()
        .removeField("part")
        .addField("group", isBucket ? Expressions.bucket("id", 2) : Expressions.truncate("id", 4))
        .commit();
    ModelFile file = source.writeFile(1, 8);
    source
        .table
        .newAppend()
        .appendFile(
            DataFiles.builder(source.table.spec())
                .withPath(file.path().toString())
                .withFileSizeInBytes(file.getByteCount())
                .withRecordCount(8)
                .withPartitionPath("group=0")
                .build())
        .commit();

    assertThatThrownBy(() -> migrateSource(source))
        .hasMessageContaining("column 'id' has a value outside");
  }

  @Test
  void describesFilesAgainWhenTheirNamesDenoteOtherColumns() throws IOException {
    IcebergTestSource source = (IcebergTestSource) createSource("iceberg2");
    source.table.updateSchema().addColumn("other", Types.LongType.get()).commit();
    source
        .table
        .updateProperties()
        .set(
            "schema.name-mapping.default",
            NameMappingParser.toJson(MappingUtil.create(source.table.schema())))
        .commit();
    Path path = source.root.resolve("plain.parquet");
    TestSource.runSql(
        "COPY (SELECT 10::BIGINT AS id, 50::BIGINT AS other) TO '%s'".formatted(path));
    source.replaceFiles(List.of(new ModelFile(path, 1, 10, 1, new RoaringBitmap())), List.of());
    migrateSource(source);
    source
        .table
        .updateProperties()
        .set(
            "schema.name-mapping.default",
            NameMappingParser.toJson(
                NameMapping.of(
                    MappedField.of(1, "other"),
                    MappedField.of(2, "part"),
                    MappedField.of(3, "id"))))
        .commit();

    migrateSource(source);

    assertThat(TestSource.readRows(loadTable(), Predicates.equal("id", 50)))
        .containsExactly(List.of(50L, 1, 10L));
  }

  @Test
  void keepsAnUndeclaredColumnFromAColumnThatIsAddedAfterTheAdoption() {
    delta.appendQuery("SELECT 1::BIGINT AS id, 'dropped' AS note", PART, "{}");
    migrateSource(delta);
    assertThat(migrateSource(delta).duplicate()).isTrue();
    adoptSource(delta);

    loadTable().alterTable(SchemaChange.addColumn("note", PrimitiveType.STRING));

    assertThat(TestSource.readRows(loadTable(), Predicates.alwaysTrue()))
        .containsExactly(Arrays.asList(1L, 1, null));
  }

  @Test
  void readsAnUndeclaredColumnOnceTheSourceDeclaresIt() {
    delta.appendQuery("SELECT 1::BIGINT AS id, 'stored' AS Note", PART, "{}");
    migrateSource(delta);
    delta.setMetadata(
        List.of(
            createColumn("id", "long", Map.of()),
            createColumn("part", "short", Map.of()),
            createColumn("note", "string", Map.of())),
        List.of("part"),
        Map.of());

    migrateSource(delta);

    assertThat(TestSource.readRows(loadTable(), Predicates.equal("note", "stored")))
        .containsExactly(List.of(1L, 1, "stored"));
    assertThat(migrateSource(delta).duplicate()).isTrue();
  }

  private DataFile findFile(int part) {
    return Iterables.getOnlyElement(
        loadTable().getSnapshot().scanFiles(Predicates.equal("part", part)));
  }

  private int countRows(Predicate predicate) {
    return TestSource.readRows(loadTable(), predicate).size();
  }

  @Test
  void inspectsTheFilesOfAnEarlierAdoptionInARerun() {
    migrateSource(delta);
    delta.appendQuery("SELECT range AS id, 'dropped' AS note FROM range(4)", PART, "{}");
    Path path = delta.root.resolve("0.parquet");
    DataFile wrong =
        DataFile.builder()
            .setPath(path.toString())
            .addPartitionValue(2, Value.ofLong(1))
            .setByteCount(path.toFile().length())
            .setRowCount(4)
            .setHasFieldIds(false)
            .addStatistics(new ColumnStatistics(1, 0, 0, Value.ofLong(2), Value.ofLong(3)))
            .build();
    commitEarlierStep(MigrationSource.Phase.ADOPTED, List.of(wrong), List.of());

    assertThat(adoptSource(delta).warnings())
        .satisfiesExactly(
            warning -> assertThat(warning).contains("no longer ends with the fence"),
            warning -> assertThat(warning).contains("compact --all", path.toString()));

    loadTable().alterTable(SchemaChange.addColumn("note", PrimitiveType.STRING));
    assertThat(TestSource.readRows(loadTable(), Predicates.alwaysTrue()))
        .hasSize(4)
        .allMatch(row -> row.get(2) == null);
  }
}
