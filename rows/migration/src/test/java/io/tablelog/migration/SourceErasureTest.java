package io.tablelog.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.maintenance.MaintenanceWorker;
import io.tablelog.maintenance.PurgeResult;
import io.tablelog.maintenance.WorkerSettings;
import io.tablelog.migration.TestSource.ModelFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purge is incomplete while the source has objects that the table does not list. */
class SourceErasureTest extends MigrationTestBase {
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
        .anyMatch(path -> path.toString().endsWith(".json"))
        .noneMatch(path -> path.endsWith("_tablelog_owner"))
        .doesNotContain(live);
    for (Path path : named) {
      Files.delete(path);
    }
    assertThat(purgeTable().complete()).isTrue();
    source.assertSameRows(loadTable());
    assertThat(loadTable().verifyTable().problems()).isEmpty();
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
  void namesNoFileThatARestoreOrAnUndropCanAddAgain() throws IOException {
    TestSource source = createSource("delta");
    Path removed = source.appendFile(1).path();
    Path kept = source.appendFile(2).path();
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

  private PurgeResult purgeTable() throws InterruptedException {
    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT)) {
      return worker.purgeTable(NAME, Predicates.alwaysTrue(), ERASURE);
    }
  }
}
