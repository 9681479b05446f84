package io.tablelog.sequencer;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.IndexMemory;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.storage.MemoryObjectStore;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** Commits groups to a table in memory, so that a standby's code is compiled before a failover. */
final class CodeWarmUp {
  private static final int GROUP_COUNT = 300;
  private static final int BATCHES_PER_GROUP = 3;
  private static final int CHANGES_PER_BATCH = 300;
  private static final int KEY_COUNT = 3000;
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, part int, name string, amount double", "part")
          .withPrimaryKey(List.of("id", "part"));

  private CodeWarmUp() {}

  /** Blocks for some seconds, or until {@code isStopped}. */
  static void commitGroups(BooleanSupplier isStopped) {
    try (Catalog catalog =
            Catalog.builder()
                .setObjectStore(new MemoryObjectStore(InstantSource.system()))
                .setEnvironment(Map.of())
                .build();
        FileStores fileStores = new FileStores(Map.of())) {
      Table table = catalog.createTable("warm_up", DEFINITION);
      Random random = new Random(1);
      try (Sequencer sequencer =
          new Sequencer(
              table,
              fileStores,
              WriterOptions.DEFAULT,
              new KeyIndex(table, fileStores, IndexMemory.SHARED))) {
        for (int number = 0; number < GROUP_COUNT && !isStopped.getAsBoolean(); number++) {
          List<CompletableFuture<JobResult>> commits = new ArrayList<>();
          for (int index = 0; index < BATCHES_PER_GROUP; index++) {
            commits.add(
                sequencer.submitBatch(
                    createBatch(random),
                    GroupedBatch.of(BatchId.of("writer-" + index, number), Sequencer.OPERATION)));
          }
          commits.forEach(Transfers::awaitResult);
        }
      }
    }
  }

  private static ChangeBatch createBatch(Random random) {
    ChangeBatchBuilder builder = ChangeBatch.builder(DEFINITION);
    random
        .ints(CHANGES_PER_BATCH, 0, KEY_COUNT)
        .forEach(
            id ->
                builder.addUpsert(
                    Map.of(
                        "id",
                        id,
                        "part",
                        id % 2,
                        "name",
                        "name-" + id % 100,
                        "amount",
                        random.nextDouble())));
    return ChangeBatch.fromBytes(builder.build().toBytes());
  }
}
