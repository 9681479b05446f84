package io.tablelog.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.expression.Predicates;
import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.ExportRoot;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.state.Exports;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.ManifestFile;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A published export is written again if it is damaged or outdated, and only then. */
final class ExportRepairTest extends CatalogFixture {
  @BeforeEach
  void createTableWithAVector() {
    table = client.createTable(TABLE, DEFINITION);
    appendFiles(0, 1, 1);
    deleteOneRowOfEachFile(Predicates.alwaysTrue());
  }

  @ParameterizedTest
  @CsvSource({
    "2, delete file, false",
    "3, delete file, false",
    "2, delete file, true",
    "3, delete file, true",
    "2, manifest, true",
    "2, manifest list, true",
    "2, older manifest list, false",
    "2, older manifest list, true"
  })
  void repairsALostOrTruncatedObject(int icebergFormat, String objectKind, boolean truncates) {
    BaseTable damaged = startLoad(server, TABLE, icebergFormat).join();
    long expectedByteCount = getDeleteFile(damaged).fileSizeInBytes();
    String location =
        switch (objectKind) {
          case "delete file" -> getDeleteFile(damaged).location();
          case "manifest" -> getDataManifest(damaged).path();
          case "manifest list" -> damaged.currentSnapshot().manifestListLocation();
          default -> damaged.snapshot(2).manifestListLocation();
        };
    String key = location.substring(store.getLocation("").length());
    byte[] bytes = store.getObject(key).join().orElseThrow().bytes();
    if (truncates) {
      store.putObject(key, Arrays.copyOf(bytes, bytes.length / 2)).join();
    } else {
      store.deleteObjects(List.of(key)).join();
    }

    runFullSweep();
    BaseTable repaired = startLoad(server, TABLE, icebergFormat).join();

    DeleteFile deleteFile = getDeleteFile(repaired);
    assertThat(planFiles(repaired.newScan())).isEqualTo(listExpectedFiles());
    assertThat(planFiles(repaired.newScan().useSnapshot(2))).hasSize(1);
    assertThat(repaired.io().newInputFile(deleteFile.location()).getLength())
        .isEqualTo(deleteFile.fileSizeInBytes())
        .isEqualTo(expectedByteCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void keepsAnIntactExport(int icebergFormat) {
    ManifestFile expected = getDataManifest(startLoad(server, TABLE, icebergFormat).join());

    runFullSweep();

    assertThat(getDataManifest(startLoad(server, TABLE, icebergFormat).join())).isEqualTo(expected);
  }

  @Test
  void replacesAnExportWithoutARevision() {
    ManifestFile outdated = getDataManifest(loadTable(server));
    ExportReference published = getPublishedExport();
    ExportRoot root =
        Exports.findRoot(published, engines.getEngine(TABLE).getParts()).join().orElseThrow();
    byte[] bytes =
        ExportRoot.newBuilder()
            .setTableLocation(root.getTableLocation())
            .setDefinition(root.getDefinition())
            .addAllSegments(root.getSegmentsList())
            .addAllSnapshots(root.getSnapshotsList())
            .putAllSchemas(root.getSchemasMap())
            .build()
            .toByteArray();
    ObjectStore tableStore = table.getObjectStore();
    tableStore.putObject("export/v2/2/root", bytes).join();
    CommitRequest.Builder request = CommitRequest.newBuilder().setTable(TABLE);
    request
        .getRecordBuilder()
        .getPublishExportBuilder()
        .setIcebergFormat(2)
        .setGeneration(2)
        .setVersion(published.getVersion())
        .getRootBuilder()
        .setKey("export/v2/2/root")
        .setByteCount(bytes.length)
        .setChecksum(PartStore.computeChecksum(bytes, 0, bytes.length));
    assertThat(engines.submitCommit(request.build()).join().hasAccepted()).isTrue();
    server.close();
    IcebergCatalog upgradedServer = startServer();
    long version = table.alterTable(SchemaChange.setProperty("retention", "9d")).version();

    waitUntil(
        () -> {
          loadTable(upgradedServer);
          advanceClock(Duration.ofSeconds(2));
          return getPublishedExport().getVersion() == version;
        });

    assertThat(getDataManifest(loadTable(upgradedServer))).isNotEqualTo(outdated);
  }

  private void runFullSweep() {
    table.runCleanup(CLEANUP.withRetention(Duration.ofDays(1)).withFullSweep(true));
  }

  private static DeleteFile getDeleteFile(BaseTable loaded) {
    return loaded.newScan().planFiles().iterator().next().deletes().get(0);
  }

  private static ManifestFile getDataManifest(BaseTable loaded) {
    return loaded.currentSnapshot().dataManifests(loaded.io()).get(0);
  }
}
