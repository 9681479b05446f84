package io.tablelog.iceberg;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.expression.Predicates;
import io.tablelog.core.message.Capabilities;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import org.apache.iceberg.BaseTable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Exports a table of format version 1. */
final class LocalExportTest extends CatalogFixture {
  @BeforeEach
  void createTable() {
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setTable(TABLE)
            .setCapabilities(Capabilities.getDefaultInstance());
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .setCreate(TableDefinitionCodec.encodeDefinition(DEFINITION))
        .getBatchBuilder()
        .setWriterId("creator");
    engines.submitCommit(request.build()).join();
    table = client.loadTable(TABLE);
    appendFiles(0, 1, 1);
  }

  @Test
  void returnsALargeCommitOnEveryServerDespiteAcceptedStaleness() {
    IcebergCatalog otherServer = startServer();
    loadTable(otherServer);
    long version = appendFiles(0, 1, 100_001);
    assertThat(loadTable(server).currentSnapshot().snapshotId()).isEqualTo(version);

    BaseTable loaded = startLoad(otherServer, TABLE, 2, Duration.ofHours(1)).join();

    assertThat(loaded.currentSnapshot().snapshotId()).isEqualTo(version);
  }

  @Test
  void keepsASnapshotForAnHourAndPinsItForAtMost140Minutes() {
    loadTable(server);
    advanceClock(Duration.ofMinutes(59));
    BaseTable loaded = loadTable(server);
    long version = appendFiles(0, 1, 1);

    advanceClock(Duration.ofMinutes(60));
    assertThat(table.runCleanup(CLEANUP).oldestRetainedVersion()).isLessThan(version);
    assertThat(planFiles(loaded.newScan())).hasSize(1);

    assertThat(planFiles(loadTable(server).newScan())).hasSize(2);
    advanceClock(Duration.ofMinutes(22));
    assertThat(table.runCleanup(CLEANUP).oldestRetainedVersion()).isEqualTo(version);
  }

  @Test
  void replacesItsExportWhileLoadsContinueAndPublishesNothing() {
    for (int step = 0; step < 20; step++) {
      advanceClock(Duration.ofMinutes(11));
      appendFiles(0, 1, 1);
      BaseTable loaded = loadTable(server);
      table.runCleanup(CLEANUP);

      assertThat(planFiles(loaded.newScan())).isEqualTo(listExpectedFiles());
    }
    assertThat(table.runCleanup(CLEANUP).oldestRetainedVersion()).isGreaterThan(5);
    assertThat(listKeys("export/")).isEmpty();
  }

  @Test
  void releasesTheLeaseOfAFailedExport() {
    writeGate = key -> failedFuture(new StorageException("Access denied", false));
    for (int attempt = 0; attempt < 3; attempt++) {
      assertThatThrownBy(() -> loadTable(server)).hasMessageContaining("Access denied");
    }
    waitUntil(() -> listExportLeases().size() == 1);

    writeGate = key -> completedFuture(null);
    assertThat(planFiles(loadTable(server).newScan())).hasSize(1);
  }

  @Test
  void needsTheUpgradeForIcebergFormat3() {
    assertThatThrownBy(() -> startLoad(server, TABLE, 3).join())
        .hasMessageContaining("tablelog upgrade");
  }

  @Test
  void closesItsLeasesForAnImmediateErasureAfterTheUpgrade() {
    loadTable(server);
    assertThat(table.upgradeFormat()).isTrue();
    removeFiles(Predicates.alwaysTrue());
    long version = appendFiles(1, 2, 1);
    advanceClock(Duration.ofMinutes(1));

    assertThat(table.runCleanup(CLEANUP.withErasesNow(true)).oldestRetainedVersion())
        .isEqualTo(version);

    assertThat(planFiles(loadTable(server).newScan())).isEqualTo(listExpectedFiles());
  }
}
