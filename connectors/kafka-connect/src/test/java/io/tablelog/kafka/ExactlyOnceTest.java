package io.tablelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Backup;
import io.tablelog.client.Catalog;
import io.tablelog.client.ReplicaPromotion;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExactlyOnceTest extends SinkFixture {
  private static final int KEY_COUNT = 12;

  /** Stale workers keep their partitions, as paused ones do after a rebalance. */
  @ParameterizedTest
  @CsvSource({"append,1", "append,2", "upsert,3", "upsert,4"})
  void matchesAModelBesideStaleTasksOutagesAndSchemaChanges(String mode, long seed) {
    Random random = new Random(seed);
    createTable(mode, "id bigint, step bigint");
    Map<Long, List<Long>> expectedSteps = new HashMap<>();
    for (long step = 0; step < 150; step++) {
      long id = step < KEY_COUNT ? step : random.nextInt(KEY_COUNT);
      TopicPartition partition = new TopicPartition("events", (int) id % 3);
      List<Long> steps = expectedSteps.computeIfAbsent(id, unused -> new ArrayList<>());
      if (mode.equals("upsert")) {
        steps.clear();
      }
      if (mode.equals("upsert") && random.nextInt(4) == 0) {
        produceRecord(partition, id, null);
      } else {
        produceRecord(partition, id, Map.of("id", id, "step", step));
        steps.add(step);
      }
    }
    AtomicBoolean hasOutages = new AtomicBoolean(true);
    TopicIds available = topicIds;
    topicIds =
        topics -> {
          if (hasOutages.get() && random.nextInt(6) == 0) {
            throw new TimeoutException("The brokers are down");
          }
          return available.readIds(topics);
        };
    List<SimulatedWorker> workers = List.of(startWorker(), startWorker(), startWorker());

    for (int step = 0; step < 70; step++) {
      SimulatedWorker worker = workers.get(random.nextInt(workers.size()));
      switch (random.nextInt(12)) {
        case 0 ->
            worker.assignPartitions(
                log.keySet().stream().filter(partition -> random.nextInt(3) > 0).toList());
        case 1 -> table.alterTable(SchemaChange.addColumn("added" + step, PrimitiveType.INT));
        default -> worker.pollRecords(1 + random.nextInt(3));
      }
    }
    hasOutages.set(false);
    startWorker().drainRecords();
    workers.forEach(SimulatedWorker::drainRecords);

    expectedSteps.forEach(
        (id, steps) ->
            assertThat(lookUpRows(id))
                .extracting(row -> row.get("step"))
                .containsExactlyInAnyOrderElementsOf(steps));
  }

  @Test
  void reportsOnlyCommittedOffsetsToTheConsumerGroup() {
    createTable("append", "id bigint");
    produceValue(Map.of("id", 1));
    startWorker().drainRecords();
    produceValue(Map.of("id", 2));
    properties.put("tablelog.commit-interval-ms", "3600000");
    SimulatedWorker worker = startWorker();

    worker.drainRecords();

    assertThat(worker.task.preCommit(Map.of(PARTITION, new OffsetAndMetadata(3))))
        .isEqualTo(Map.of(PARTITION, new OffsetAndMetadata(1)));
    assertThat(lookUpRows(2)).isEmpty();
  }

  @Test
  void refusesARecreatedTopicUntilItsOffsetsAreReset() {
    createTable("append", "id bigint");
    produceValue(Map.of("id", 1));
    SimulatedWorker running = startWorker();
    running.drainRecords();
    log.clear();
    topicId = "second-id";
    produceValue(Map.of("id", 2));
    produceValue(Map.of("id", 3));

    assertThatThrownBy(running::drainRecords).hasMessageContaining("now has id second-id");
    assertThatThrownBy(this::startWorker).hasMessageContaining("now has id second-id");
    storeOffset(null);
    startWorker().drainRecords();

    assertThat(List.of(1, 2, 3)).allSatisfy(id -> assertThat(lookUpRows(id)).hasSize(1));
  }

  @Test
  void refusesAnUndoneBatchUntilItsOffsetIsSet() {
    createTable("upsert", "id bigint");
    produceValue(Map.of("id", 1));
    startWorker().drainRecords();
    long version = table.getSnapshot().getVersion();
    produceValue(Map.of("id", 2));
    startWorker().drainRecords();
    table.restoreVersion(version);

    assertThatThrownBy(this::startWorker).hasMessageContaining("undid the last batch");
    storeOffset(2L);
    startWorker().drainRecords();

    assertThat(lookUpRows(2)).hasSize(1);
  }

  @Test
  void refusesAnOffsetBeforeTheStoredOne() {
    createTable("append", "id bigint");
    produceValue(Map.of("id", 1));
    SimulatedWorker worker = startWorker();
    worker.drainRecords();

    assertThatThrownBy(() -> worker.task.put(log.get(PARTITION)))
        .hasMessageContaining("expected at least 1");
  }

  @Test
  void failsWhenItsTableIsDroppedAndCreatedAgain() {
    createTable("append", "id bigint");
    produceValue(Map.of("id", 1));
    SimulatedWorker worker = startWorker();
    worker.drainRecords();
    catalog.dropTable("users");
    createTable("append", "id bigint");
    produceValue(Map.of("id", 2));

    assertThatThrownBy(worker::drainRecords).hasMessageContaining("dropped");
    assertThat(lookUpRows(2)).isEmpty();
  }

  @Test
  void refusesTheConsumerGroupsOffsetIfAPromotedReplicaLacksThePartition(@TempDir Path directory) {
    createTable("append", "id bigint");
    produceValue(Map.of("id", 1));
    produceValue(Map.of("id", 2));
    try (Catalog source = catalog) {
      catalog = Catalog.openWarehouse(directory.toString());
      try (Backup backup = Backup.openBackup(source, "users", catalog)) {
        backup.copyChanges();
      }
    }
    ReplicaPromotion.findReplica(catalog, "users").promoteWithoutFence();
    table = catalog.loadTable("users");
    properties.put("tablelog.warehouse", directory.toString());
    List<SinkRecord> afterGroupOffset = log.get(PARTITION).subList(1, 2);

    assertThatThrownBy(() -> startWorker().task.put(afterGroupOffset))
        .hasMessageContaining("promoted replica");
    storeOffset(0L);
    startWorker().drainRecords();

    assertThat(List.of(1, 2)).allSatisfy(id -> assertThat(lookUpRows(id)).hasSize(1));
  }

  private void storeOffset(Long offset) {
    TablelogSinkConnector.storeOffsets(
        new SinkSettings(properties),
        catalog,
        topicIds,
        Collections.singletonMap(PARTITION, offset));
  }
}
