package io.tablelog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.sequencer.Sequencer;
import io.tablelog.sequencer.index.IndexMemory;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.roaringbitmap.RoaringBitmap;

/** A sequencer's lease pins no version, so a purge does not wait for its groups. */
@Timeout(120)
final class SequencerPurgeTest {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, value string, note string")
          .withPrimaryKey(List.of("id"));

  private final ObjectStore store = new MemoryObjectStore(InstantSource.system());
  private final Semaphore startedUploads = new Semaphore(0);
  private final CompletableFuture<Void> uploadResumption = new CompletableFuture<>();
  private volatile boolean isPaused;

  @Test
  void delayedGroupCommitsNoCopyOfAPurgedValue() throws Exception {
    try (Catalog catalog = Catalog.builder().setObjectStore(store).build();
        Catalog pausedCatalog = Catalog.builder().setObjectStore(createPausedStore()).build();
        MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT);
        FileStores fileStores = new FileStores(Map.of())) {
      Table table = catalog.createTable("t", DEFINITION);
      KeyedTable.of(table)
          .commitWithoutBatchId(
              createInserts(10).addUpsert(Map.of("id", 1, "value", "deleted")).build());
      Table pausedTable = pausedCatalog.loadTable("t");
      try (Sequencer sequencer =
          new Sequencer(
              pausedTable,
              fileStores,
              WriterOptions.DEFAULT,
              new KeyIndex(pausedTable, fileStores, new IndexMemory(1 << 26)))) {
        CompletableFuture<JobResult> successor;
        try {
          // No group overlaps the first one, whose duration the pacing measures.
          submitBatch(sequencer, 1, createInserts(20)).join();
          isPaused = true;
          var unused = submitBatch(sequencer, 2, createInserts(30));
          startedUploads.acquire();
          successor =
              submitBatch(sequencer, 3, createInserts(40).addUpsert(Map.of("id", 1, "note", "n")));
          startedUploads.acquire();
          KeyedTable.of(table)
              .commitWithoutBatchId(
                  ChangeBatch.builder(DEFINITION).addDelete(Map.of("id", 1)).build());

          PurgeResult result =
              worker.purgeTable(
                  "t",
                  Predicates.alwaysTrue(),
                  CleanupOptions.DEFAULT.withRetention(Duration.ZERO));
          assertThat(result.complete()).isTrue();
        } finally {
          uploadResumption.complete(null);
        }
        successor.join();
      }

      assertThat(readStoredValues(table, fileStores)).hasSize(41).doesNotContain("deleted");
    }
  }

  /** Returns the values of all live files, with those of their deleted rows. */
  private static List<String> readStoredValues(Table table, FileStores fileStores) {
    List<String> values = new ArrayList<>();
    new TableReader(DEFINITION, table.getObjectStore(), fileStores)
        .openFiles(
            table.getSnapshot().scanFiles(Predicates.alwaysTrue()),
            DEFINITION.getSchema().getFields(),
            file -> RoaringBitmap.bitmapOfRange(0, file.getPhysicalRowCount()))
        .forEachRemaining(
            file -> file.readRows((row, position) -> values.add(String.valueOf(row[1]))));
    return values;
  }

  private ObjectStore createPausedStore() {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (isPaused
              && method.getName().equals("putObject")
              && arguments[0] instanceof String key
              && key.endsWith(".parquet")) {
            startedUploads.release();
            return uploadResumption.thenCompose(
                unused -> store.putObject(key, (byte[]) arguments[1]));
          }
          return method.invoke(store, arguments);
        });
  }

  private static ChangeBatchBuilder createInserts(int firstId) {
    ChangeBatchBuilder builder = ChangeBatch.builder(DEFINITION);
    for (int id = firstId; id < firstId + 10; id++) {
      builder.addUpsert(Map.of("id", id, "value", "kept"));
    }
    return builder;
  }

  private static CompletableFuture<JobResult> submitBatch(
      Sequencer sequencer, long batchNumber, ChangeBatchBuilder changes) {
    return sequencer.submitBatch(
        changes.build(), GroupedBatch.of(BatchId.of("writer", batchNumber), Sequencer.OPERATION));
  }
}
