package io.tablelog.sequencer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Upserts every key of several tables at once, in a process with the smallest sequencer's heap. */
@Tag("slow")
final class SmallHeapTest {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, revision int, document string")
          .withPrimaryKey(List.of("id"));

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "narrow rows, 8, 200000, 1, 0",
    "repeated keys, 1, 10, 400000, 0",
    "wide old rows, 8, 600, 1, 30000"
  })
  void commitsWithinTheHeap(
      String description,
      int tableCount,
      int keyCount,
      int rowsPerKey,
      int documentByteCount,
      @TempDir Path warehouse)
      throws Exception {
    try (Catalog catalog = openCatalog(warehouse.toString())) {
      for (int index = 0; index < tableCount; index++) {
        appendRows(
            catalog.createTable("t" + index, DEFINITION), keyCount, rowsPerKey, documentByteCount);
      }

      Map<String, ?> lastKey = Map.of("id", keyCount - 1);
      Object document =
          documentByteCount == 0
              ? ""
              : KeyedTable.of(catalog.loadTable("t0")).lookUpRows(lastKey).get(0).get("document");

      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-Xmx256m",
                  "-XX:+ExitOnOutOfMemoryError",
                  "-cp",
                  System.getProperty("java.class.path"),
                  SmallHeapTest.class.getName(),
                  warehouse.toString(),
                  String.valueOf(tableCount),
                  String.valueOf(keyCount))
              .redirectErrorStream(true)
              .start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);

      assertThat(process.waitFor()).as("%s: %s", description, output).isZero();
      for (int index = 0; index < tableCount; index++) {
        Table table = catalog.loadTable("t" + index);
        assertThat(table.getSnapshot().getRowCount()).isEqualTo(keyCount);
        assertThat(KeyedTable.of(table).lookUpRows(lastKey))
            .containsExactly(Map.of("id", keyCount - 1L, "revision", 1, "document", document));
      }
    }
  }

  /** Takes the warehouse, the number of tables and the number of keys. */
  public static void main(String[] arguments) {
    ChangeBatchBuilder builder = ChangeBatch.builder(DEFINITION);
    for (int id = 0; id < Integer.parseInt(arguments[2]); id++) {
      builder.addUpsert(Map.of("id", id, "revision", 1));
    }
    ChangeBatch changes = builder.build();
    try (Catalog catalog = openCatalog(arguments[0])) {
      List<CompletableFuture<Committed>> commits = new ArrayList<>();
      for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
        commits.add(
            KeyedTable.of(catalog.loadTable("t" + index))
                .commitBatchAsync(changes, BatchId.of("writer", 0), null));
      }
      commits.forEach(CompletableFuture::join);
    }
  }

  private static Catalog openCatalog(String warehouse) {
    return Catalog.builder().setWarehouse(warehouse).setEnvironment(Map.of()).build();
  }

  private static void appendRows(Table table, int keyCount, int rowsPerKey, int documentByteCount) {
    Random random = new Random(1);
    byte[] noise = new byte[documentByteCount / 2];
    try (Append append = table.beginAppend();
        TableWriter writer =
            new TableWriter(
                DEFINITION,
                table.getObjectStore(),
                append.getFileAllocator()::allocatePath,
                WriterOptions.DEFAULT)) {
      for (long index = 0; index < (long) keyCount * rowsPerKey; index++) {
        random.nextBytes(noise);
        writer.writeRow(new Object[] {index % keyCount, 0, HexFormat.of().formatHex(noise)});
      }
      append.addFiles(writer.finishFiles());
      append.commitWithoutBatchId();
    }
  }
}
