package io.tablelog.data;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.LocalDate;
import java.util.List;

/**
 * Writes a table that uses every kind of log record. Each released format version keeps one such
 * table, zipped, in {@code src/test/resources/fixtures}. Never rewrite an existing one.
 */
final class FormatFixture {
  static final String TABLE = "fixture";

  private FormatFixture() {}

  /** Writes the table to the empty warehouse {@code arguments[0]}. */
  public static void main(String[] arguments) throws InterruptedException {
    try (Catalog catalog =
            Catalog.builder().setWarehouse(arguments[0]).setOwner("fixture").build();
        DataEngine engine = DataEngine.openEngine()) {
      writeDroppedIncarnation(catalog);
      Table table =
          catalog.createTable(
              TABLE,
              TableDefinition.parseText(
                  "id int, tag string, price decimal(9,2), day date, score double", "tag"));
      engine
          .appendRows(table, createRows(1, "a"))
          .commitBatch(BatchId.of("stream", 7).withSourceId("offset 7"));
      table.openLease(Duration.ofMillis(200)).close();
      Thread.sleep(2000);
      table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO));

      engine.appendRows(table, createRows(2, "a")).commitBatch(BatchId.of("stream", 5));
      long restoredVersion =
          engine.appendRows(table, createRows(3, "b")).commitWithoutBatchId().version();
      table.writeCheckpoint();
      engine.deleteRows(table, "tag = 'b'").commitBatch(BatchId.of("delete", 1));
      table.restoreVersion(restoredVersion);
      engine.createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true)).runPass();
      table.writeCheckpoint();
      try (Transaction transaction = table.beginTransaction()) {
        transaction.declareRewrite(Predicates.equal("tag", "a"));
        transaction.reserveRows(Predicates.equal("tag", "a"), Duration.ofSeconds(1));
      }
      engine.appendRows(table, createRows(4, "b")).commitBatch(BatchId.of("stream", 8));
      table.alterTable(
          SchemaChange.renameColumn("price", "cost"),
          SchemaChange.widenColumn("id", PrimitiveType.BIGINT));
    }
  }

  /** Holds the entries whose files have no objects: an import, and a staged list. */
  private static void writeDroppedIncarnation(Catalog catalog) {
    Table table = catalog.createTable(TABLE, TableDefinition.parseText("id bigint"));
    table.importFiles(
        "s3://archive/events",
        List.of(
            DataFile.builder().setPath("s3://archive/events/0.parquet").setRowCount(1).build()));
    try (Append append = table.beginAppend()) {
      for (int index = 0; index < 8000; index++) {
        String path =
            append
                .getFileAllocator()
                .allocatePath()
                .replaceFirst("[^/]+$", "part-%016d.parquet".formatted(index));
        append.addFile(DataFile.builder().setPath(path).setRowCount(1).build());
      }
      append.commitBatch(BatchId.of("stream", 7));
    }
    catalog.dropTable(TABLE);
  }

  private static RowSource createRows(int id, String tag) {
    return RowSource.ofRows(
        List.of(
            List.of(
                id, tag, BigDecimal.valueOf(id * 125L, 2), LocalDate.of(2027, 1, id), id / 2.0)));
  }
}
