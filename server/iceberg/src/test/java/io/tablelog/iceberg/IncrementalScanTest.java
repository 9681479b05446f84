package io.tablelog.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.IncrementalAppendScan;
import org.apache.iceberg.IncrementalChangelogScan;
import org.apache.iceberg.OverwriteFiles;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.inmemory.InMemoryCatalog;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks what docs/reference/iceberg.md says of incremental reads. */
final class IncrementalScanTest extends CatalogFixture {
  private long olderVersion;
  private Table exported;

  @BeforeEach
  void exportTwoAppends() {
    table = client.createTable(TABLE, DEFINITION);
    olderVersion = appendFiles(0, 1, 1);
    appendFiles(1, 2, 1);
    exported = loadTable(server);
  }

  @Test
  void scansAppendsAsOnAnIcebergTableOfOverwrites() throws IOException {
    try (InMemoryCatalog catalog = new InMemoryCatalog()) {
      catalog.initialize("plain", Map.of());
      catalog.createNamespace(Namespace.of("default"));
      Table plain =
          catalog.createTable(
              TableIdentifier.of("default", TABLE), exported.schema(), exported.spec());
      long olderId = overwriteTable(plain, exported.newScan().useSnapshot(olderVersion));
      long parentId = overwriteTable(plain, exported.newScan().useSnapshot(olderVersion));
      overwriteTable(plain, exported.newScan());
      plain.expireSnapshots().expireSnapshotId(parentId).commit();

      checkAppendScans(plain, olderId);
      checkAppendScans(exported, olderVersion);
    }
  }

  @Test
  void refusesEveryChangelog() {
    IncrementalChangelogScan scan = exported.newIncrementalChangelogScan();

    assertThatThrownBy(() -> scan.fromSnapshotExclusive(olderVersion).planFiles())
        .hasMessageContaining("is not a parent ancestor");
    for (IncrementalChangelogScan range :
        List.of(
            scan,
            scan.toSnapshot(olderVersion),
            scan.fromSnapshotInclusive(exported.currentSnapshot().snapshotId()),
            startLoad(server, TABLE, 3).join().newIncrementalChangelogScan(),
            startLoad(server, TABLE + ":v2", 2).join().newIncrementalChangelogScan())) {
      assertThatThrownBy(range::planFiles).hasMessageContaining("not supported in changelog scans");
    }
  }

  @Test
  void keepsTheManifestsOfEverySnapshotThroughCleanup() {
    table.runCleanup(CLEANUP.withRetention(Duration.ofDays(1)));

    for (Snapshot snapshot : exported.snapshots()) {
      assertThat(snapshot.allManifests(exported.io()))
          .allMatch(
              manifest ->
                  exported.io().newInputFile(manifest.path()).getLength() == manifest.length());
    }
  }

  private static void checkAppendScans(Table scanned, long olderId) {
    IncrementalAppendScan scan = scanned.newIncrementalAppendScan();

    assertThat(scanned.newScan().planFiles()).hasSize(2);
    assertThatThrownBy(() -> scan.fromSnapshotExclusive(olderId).planFiles())
        .hasMessageContaining("is not a parent ancestor");
    assertThatThrownBy(() -> scan.fromSnapshotInclusive(olderId).planFiles())
        .hasMessageContaining("is not an ancestor");
    assertThat(scan.planFiles()).isEmpty();
    assertThat(scan.fromSnapshotInclusive(scanned.currentSnapshot().snapshotId()).planFiles())
        .isEmpty();
  }

  /** Replaces the files of {@code target} by those of {@code source}. Returns the snapshot's id. */
  @CanIgnoreReturnValue
  private static long overwriteTable(Table target, TableScan source) {
    OverwriteFiles overwrite = target.newOverwrite().overwriteByRowFilter(Expressions.alwaysTrue());
    for (FileScanTask task : source.planFiles()) {
      overwrite.addFile(task.file());
    }
    overwrite.commit();
    return target.currentSnapshot().snapshotId();
  }
}
