package io.tablelog.sequencer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.IndexMemory;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.Serializable;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Upserts whose keys another process writes during each of their rounds. */
final class ContendedUpsertTest {
  private static final Duration STORE_LATENCY = Duration.ofMillis(700);

  private final ObjectStore memory = new MemoryObjectStore(InstantSource.system());
  private final Catalog catalog = Catalog.builder().setObjectStore(memory).build();
  private final FileStores fileStores = new FileStores(Map.of());
  private final Table table =
      catalog.createTable(
          "t",
          TableDefinition.parseText(
                  "id bigint not null, device string not null", "bucket(2, device)")
              .withPrimaryKey(List.of("id", "device"), null));
  private int batchCount;

  @AfterEach
  void closeCatalog() {
    catalog.close();
    fileStores.close();
  }

  @Test
  void asksForAFirstHoldThatOutlastsItsRound() {
    AtomicReference<Duration> firstHold = new AtomicReference<>();
    Executor delayed =
        CompletableFuture.delayedExecutor(
            STORE_LATENCY.toMillis(), TimeUnit.MILLISECONDS, task -> new Thread(task).start());
    Runnable writeKeyUntilHold =
        () -> {
          findHoldDuration().ifPresent(hold -> firstHold.compareAndSet(null, hold));
          if (firstHold.get() == null) {
            commitSmallBatch();
          }
        };
    ObjectStore slowStore =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().matches("putObject|getObject|getRange")
                        && arguments[0] instanceof String key
                        && key.contains("/data/")
                    ? CompletableFuture.runAsync(writeKeyUntilHold, delayed)
                        .thenCombine(
                            (CompletableFuture<?>) method.invoke(memory, arguments),
                            (unused, result) -> result)
                    : method.invoke(memory, arguments));

    try (Catalog slow = Catalog.builder().setObjectStore(slowStore).build()) {
      Table handle = slow.loadTable("t");
      KeyIndex index = new KeyIndex(handle, fileStores, new IndexMemory(1 << 24));
      try (Sequencer sequencer = new Sequencer(handle, fileStores, WriterOptions.DEFAULT, index)) {
        sequencer
            .submitBatch(
                createBatch(0, 1), GroupedBatch.of(BatchId.of("slow", 1), Sequencer.OPERATION))
            .join();
      }
    }

    assertThat(firstHold.get()).isGreaterThan(STORE_LATENCY);
    assertThat(table.getSnapshot().getRowCount()).isOne();
  }

  @Test
  void reservesTheKeysOfShardsWhosePredicatesExceedALogRecord() {
    int shardCount = 8;
    int deviceCount = 8000;
    List<ChangeShard> shards =
        IntStream.range(0, shardCount)
            .mapToObj(
                index ->
                    new ChangeShard(
                        createBatch(index, deviceCount),
                        table.getObjectStore(),
                        fileStores,
                        WriterOptions.DEFAULT))
            .toList();
    TableDefinition definition = table.getDefinition();
    assertThat(
            PredicateCodec.encodePredicate(
                    Predicates.or(
                            shards.stream().map(one -> one.computePredicate(definition)).toList())
                        .bindToSchema(definition.getSchema()))
                .getSerializedSize())
        .isGreaterThan(2 << 20);
    List<Integer> reservationCounts = new ArrayList<>();

    try (Transaction transaction = table.beginTransaction()) {
      commitSmallBatch();
      new ShardedCommit(table, transaction, createShards(shards))
          .commitBatch(
              BatchId.of("large", 1),
              null,
              () ->
                  reservationCounts.add(
                      table.getLeases().stream()
                          .mapToInt(lease -> lease.reservations().size())
                          .sum()));
    }

    assertThat(reservationCounts).containsExactly(0, 1);
    assertThat(table.getSnapshot().getRowCount()).isEqualTo((long) shardCount * deviceCount);
  }

  private static ShardedCommit.Shards createShards(List<ChangeShard> shards) {
    return new ShardedCommit.Shards() {
      @Override
      public int getShardCount() {
        return shards.size();
      }

      @Override
      public <T extends Serializable> List<T> runTasks(
          List<Integer> shardIndexes, ShardedCommit.Task<T> task) {
        return shardIndexes.stream().map(index -> task.computeResult(shards.get(index))).toList();
      }
    };
  }

  private Optional<Duration> findHoldDuration() {
    return table.getLeases().stream()
        .flatMap(
            lease ->
                lease.reservedUntil().map(end -> Duration.between(lease.renewedAt(), end)).stream())
        .findFirst();
  }

  private synchronized void commitSmallBatch() {
    KeyedTable.of(table).commitBatch(createBatch(0, 1), BatchId.of("small", batchCount++));
  }

  private ChangeBatch createBatch(long id, int deviceCount) {
    ChangeBatchBuilder builder = ChangeBatch.builder(table.getDefinition());
    for (int device = 0; device < deviceCount; device++) {
      builder.addUpsert(Map.of("id", id, "device", "device-%029d".formatted(device)));
    }
    return builder.build();
  }
}
