package io.tablelog.client;

import static io.tablelog.client.TestFiles.DEFINITION;
import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendBatch;
import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.createFile;
import static io.tablelog.client.TestFiles.createFiles;
import static io.tablelog.client.TestFiles.listFiles;
import static io.tablelog.client.TestFiles.storeFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.file.DataFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CatalogTest extends DirectModeFixture {
  @Test
  void listsOnlyExistingTables() {
    catalog.createTable("dropped", DEFINITION);
    catalog.dropTable("dropped");
    store.putObject("not a table/file", new byte[1]).join();
    assertThat(catalog.listTables()).containsExactly("tags");
    assertThatThrownBy(() -> catalog.createTable("tags", DEFINITION))
        .isInstanceOf(TableExistsException.class);
    assertThatThrownBy(() -> catalog.loadTable("dropped"))
        .isInstanceOf(TableNotFoundException.class);
  }

  @Test
  void refusesNamesThatAreNotOneDirectory() {
    for (String name : List.of("", "..", "a/b", "tags/log", "x".repeat(129))) {
      assertThatThrownBy(() -> catalog.createTable(name, DEFINITION))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  @Test
  void separatesARecreatedTableFromOldHandles() {
    long originalVersion = appendBatch(table, BatchId.of("writer", 1)).version();
    try (Append pending = table.beginAppend()) {
      addFiles(pending, "a", 1);
      catalog.dropTable("tags");
      Table recreated = catalog.createTable("tags", DEFINITION);
      assertThatThrownBy(() -> pending.commitBatch(BatchId.of("writer", 2)))
          .isInstanceOf(TableDroppedException.class);
      assertThatThrownBy(table::getSnapshot).isInstanceOf(TableNotFoundException.class);
      assertThatThrownBy(() -> recreated.getSnapshotAt(originalVersion))
          .isInstanceOf(VersionUnavailableException.class);
      assertThat(appendBatch(recreated, BatchId.of("writer", 1)).duplicate()).isFalse();
    }
  }

  @Test
  void releasesLeasesOnCloseExceptDurableOnes() {
    List<DataFile> files;
    try (Catalog other = Catalog.builder().setObjectStore(store).build()) {
      Table handle = other.loadTable("tags");
      appendFiles(handle, "a", 1);
      handle.beginTransaction();
      files = createFiles(handle.openLease(Duration.ofDays(3)).createFileAllocator(), "b", 3000);
    }
    assertThat(table.getLeases())
        .extracting(LeaseInfo::timeout)
        .containsExactly(Duration.ofDays(3));
    storeFiles(table, files);
    Committed committed = table.commitFiles(files, BatchId.of("flink", 1));
    assertThat(table.commitFiles(files, BatchId.of("flink", 1)))
        .isEqualTo(new Committed(committed.version(), true));
    assertThatThrownBy(() -> table.commitFiles(files, BatchId.of("flink", 2)))
        .isInstanceOf(FilesAlreadyAddedException.class);
    assertThat(table.getSnapshot().getFileCount()).isEqualTo(3001);
  }

  @Test
  void importsOnlyFromOutsideTables() {
    String inside = table.getLocation() + "/data";
    assertThatThrownBy(
            () -> table.importFiles(inside, List.of(createFile(inside + "/a.parquet", "a"))))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("inside table tags");
    DataFile outside = createFile("/lake/a.parquet", "a");
    table.importFiles("/lake", List.of(outside));
    assertThatThrownBy(() -> table.importFiles("/lake", List.of(outside)))
        .isInstanceOf(FilesAlreadyAddedException.class);
    assertThat(listFiles(table)).extracting(table::getLocation).containsExactly("/lake/a.parquet");
  }

  @Test
  void resolvesSymbolicLinksOfImport(@TempDir Path temporaryDirectory) throws IOException {
    Path root = temporaryDirectory.toRealPath();
    Path warehouse = Files.createDirectory(root.resolve("warehouse"));
    Path link = Files.createSymbolicLink(root.resolve("link"), root);
    try (Catalog linked = Catalog.openWarehouse(link.resolve("warehouse").toString())) {
      linked.createTable("source", DEFINITION);
      Table target = linked.createTable("target", DEFINITION);
      assertThatThrownBy(() -> importDirectory(target, warehouse + "/source/data"))
          .hasMessageContaining("inside table source");

      importDirectory(target, root + "/lake");
      for (String alias : List.of(link + "/lake", root + "/./lake")) {
        assertThatThrownBy(() -> importDirectory(target, alias))
            .isInstanceOf(IllegalArgumentException.class)
            .hasMessageContaining("real path " + root + "/lake");
      }
    }
  }

  @Test
  void importsALocationUnderTheSpellingThatReadersOpen() {
    importDirectory(table, "s3a://bucket/lake");
    importDirectory(table, "file:///data%20lake");

    assertThat(listFiles(table))
        .extracting(table::getLocation)
        .containsExactlyInAnyOrder("s3://bucket/lake/a.parquet", "/data lake/a.parquet");
    for (String location : List.of("s3://bucket/lake", "s3a://bucket/lake", "/data lake")) {
      assertThatThrownBy(() -> importDirectory(table, location))
          .isInstanceOf(FilesAlreadyAddedException.class);
    }
    try (TableCreation creation = catalog.beginCreate("copy", DEFINITION)) {
      creation.importFiles(
          "s3a://bucket/lake", List.of(createFile("s3a://bucket/lake/a.parquet", "a")));
      creation.commitWithoutBatchId();
    }
    assertThat(listFiles(catalog.loadTable("copy")))
        .extracting(DataFile::getPath)
        .containsExactly("s3://bucket/lake/a.parquet");
  }

  @Test
  void refusesAnImportUnderASchemeThatNoReaderOpens() {
    for (String location : List.of("s3n://bucket/lake", "S3://bucket/lake", "hdfs://host/lake")) {
      assertThatThrownBy(() -> importDirectory(table, location))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("s3://");
    }
    assertThat(listFiles(table)).isEmpty();
  }

  private static void importDirectory(Table target, String location) {
    target.importFiles(location, List.of(createFile(location + "/a.parquet", "a")));
  }
}
