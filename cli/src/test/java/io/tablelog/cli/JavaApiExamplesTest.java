package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CharMatcher;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Change;
import io.tablelog.client.Committed;
import io.tablelog.client.ScanPlan;
import io.tablelog.client.Table;
import io.tablelog.client.TableCreation;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.JobResult;
import io.tablelog.server.ServerSettings;
import io.tablelog.server.TableServer;
import io.tablelog.testing.Examples;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the examples of docs/reference/java-api.md. */
class JavaApiExamplesTest {
  @TempDir private Path directory;

  @Test
  void containsEveryExampleOfThePage() throws IOException {
    String source =
        removeWhitespace(
            Files.readString(
                Path.of("src/test/java", getClass().getName().replace('.', '/') + ".java")));
    assertThat(Examples.readBlocks("docs/reference/java-api.md", "java"))
        .isNotEmpty()
        .allSatisfy(example -> assertThat(source).contains(removeWhitespace(example)));
  }

  @Test
  void appendsRowsExactlyOnce() {
    try (Catalog catalog = Catalog.openWarehouse(directory.toString())) {
      Table table =
          catalog.createTable("tags", TableDefinition.parseText("id bigint, tag string", "tag"));
      assertThat(appendRows(directory.toString(), 1).duplicate()).isFalse();
      assertThat(appendRows(directory.toString(), 1).duplicate()).isTrue();
      assertThat(table.getSnapshot().getRowCount()).isEqualTo(2);
    }
  }

  @Test
  void commitsReadsAndOverwritesThroughAServer() throws IOException {
    String warehouse = directory.toString();
    try (TableServer server =
        TableServer.startServer(ServerSettings.builder(warehouse).setWarmsUp(false).build())) {
      List<String> servers = List.of(server.getAddress());
      Catalog catalog =
          Catalog.builder()
              .setWarehouse(warehouse)
              .setServers(servers)
              .setLeaseTimeout(Duration.ofHours(2))
              .build();
      Table table =
          catalog.createTable("tags", TableDefinition.parseText("id bigint, tag string", "tag"));

      try (catalog) {
        Committed committed;
        try (Append append = table.beginAppend()) {
          append.addFile(
              writeParquetFile(table, append.getFileAllocator().allocatePath(), "sport"));
          committed = append.commitBatch(BatchId.of("clicks", 7));
        }

        assertThat(committed.version()).isEqualTo(2);

        Predicate sport = Predicates.equal("tag", "sport");
        ScanPlan current = table.planScan(sport);
        ScanPlan recent = table.planScan(sport, Duration.ofSeconds(1));
        List<DataFile> original = table.getSnapshotAt(1).scanFiles(sport);
        Iterable<Change> changes = table.readChanges(1, current.snapshot().getVersion(), sport);

        assertThat(current.files()).hasSize(1).isEqualTo(recent.files());
        assertThat(original).isEmpty();
        assertThat(changes).extracting(Change::addedFiles).containsExactly(current.files());

        try (Transaction overwrite = table.beginTransaction()) {
          overwrite.removeFiles(overwrite.scanFiles(sport));
          overwrite.addFile(
              writeParquetFile(table, overwrite.getFileAllocator().allocatePath(), "sport"));
          appendConcurrently(table);

          overwrite.reserveRows(sport, Duration.ofSeconds(10));
          for (Change change : overwrite.advanceReadVersion()) {
            overwrite.cancelRemovals(change.removedFiles());
            overwrite.removeFiles(change.addedFiles());
          }
          overwrite.commitBatch(BatchId.of("nightly", 1));
        }

        assertThat(table.getSnapshot().getVersion()).isEqualTo(4);
        assertThat(table.planScan(sport).files()).hasSize(1).isNotEqualTo(current.files());

        try (TableCreation creation =
            catalog.beginCreateOrReplace("daily", table.getDefinition())) {
          // Write the files to creation.getObjectStore(), and add them as in an append.
          creation.commitBatch(BatchId.of("report", 1));
        }

        assertThat(catalog.listTables()).containsExactly("daily", "tags");
      }
    }
  }

  private static JobResult appendRows(String warehouse, long batchNumber) {
    JobResult result;
    try (Catalog catalog = Catalog.openWarehouse(warehouse);
        DataEngine engine = DataEngine.openEngine()) {
      Table table = catalog.loadTable("tags");
      RowSource rows = RowSource.ofRows(List.of(List.of(1L, "sport"), List.of(2L, "music")));
      result = engine.appendRows(table, rows).commitBatch(BatchId.of("loader", batchNumber));
    }

    return result;
  }

  /** The commit protocol never opens a data file, so an empty object stands for one. */
  private static DataFile writeParquetFile(Table table, String path, String tag) {
    table.getObjectStore().putObject(path, new byte[0]).join();
    return DataFile.builder()
        .setPath(path)
        .setByteCount(0)
        .setRowCount(1)
        .addPartitionValue(table.getDefinition().getPartitionFieldIds().get(0), Value.ofString(tag))
        .build();
  }

  private static void appendConcurrently(Table table) {
    try (Append append = table.beginAppend()) {
      append.addFile(writeParquetFile(table, append.getFileAllocator().allocatePath(), "sport"));
      append.commitWithoutBatchId();
    }
  }

  private static String removeWhitespace(String text) {
    return CharMatcher.whitespace().removeFrom(text);
  }
}
