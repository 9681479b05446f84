package io.tablelog.migration;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tablelog.client.Catalog;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.maintenance.TableRepair;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class MigratedRepairTest extends MigrationTestBase {
  @ParameterizedTest
  @ValueSource(strings = {"delta", "iceberg3"})
  void rebuildsALostBaselineFromTheMigratedFiles(String format) throws IOException {
    TestSource source = createSource(format);
    source.deleteRow(source.appendFile(1), 2);
    source.appendFile(2);
    if (source instanceof DeltaTestSource delta) {
      Path path = Files.createDirectory(source.root.resolve("part=3")).resolve("0.parquet");
      TestSource.runSql("COPY (SELECT 100::BIGINT AS id) TO '%s'".formatted(path));
      delta.replaceFiles(
          List.of(new TestSource.ModelFile(path, 3, 100, 1, new RoaringBitmap())), List.of());
    }
    migrateSource(source);
    adoptSource(source);
    deletePartition(2);
    source.files = source.files.stream().filter(file -> file.part() != 2).toList();
    deleteBaselineAndCheckpoints();

    assertThat(new TableRepair(catalog, NAME).runRepair().filesWithoutStatisticsCount()).isZero();

    source.assertSameRows(loadTable());
  }

  @Test
  void rebuildsANullPartitionWhoseFileStoresAnEmptyString() throws IOException {
    DeltaTestSource source = (DeltaTestSource) createSource("delta");
    source.setMetadata(
        List.of(
            DeltaTestSource.createColumn("country", "string", Map.of()),
            DeltaTestSource.createColumn("part", "integer", Map.of())),
        List.of("country", "part"),
        Map.of());
    for (String part : List.of("1", "2")) {
      source.appendQuery(
          "SELECT '' AS country, %s AS part".formatted(part),
          Map.of("country", "", "part", part),
          "{}");
    }
    migrateSource(source);
    adoptSource(source);
    deletePartition(2);
    deleteBaselineAndCheckpoints();

    assertThat(new TableRepair(catalog, NAME).runRepair().filesWithoutStatisticsCount()).isZero();

    assertThat(TestSource.readRows(loadTable(), Predicates.alwaysTrue()))
        .containsExactly(Arrays.asList(null, 1));
  }

  @ParameterizedTest
  @ValueSource(strings = {"delta", "iceberg2", "iceberg3"})
  void rebuildsALostBaselineFromFilesWithTheSourcesStatistics(String format) throws Exception {
    TestSource source = createSource(format);
    source.deleteRow(source.appendFile(1), 2);
    source.appendFile(2);
    migrateSource(source, source.createOptions().setInspectsSample(true));
    adoptSource(source);
    deletePartition(2);
    source.files = source.files.stream().filter(file -> file.part() != 2).toList();
    loadTable().alterTable(SchemaChange.setProperty("comment", "altered after the adoption"));
    deleteBaselineAndCheckpoints();

    assertThat(new TableRepair(catalog, NAME).runRepair().filesWithoutStatisticsCount()).isZero();

    source.assertSameRows(loadTable());
  }

  private void deleteBaselineAndCheckpoints() throws IOException {
    loadTable().runCleanup(ERASURE);
    Path root = Path.of(loadTable().getLocation());
    catalog.close();
    for (String name : List.of("baseline", "metadata")) {
      MoreFiles.deleteRecursively(root.resolve(name), RecursiveDeleteOption.ALLOW_INSECURE);
    }
    catalog = Catalog.openWarehouse(directory.resolve("warehouse").toString());
  }
}
