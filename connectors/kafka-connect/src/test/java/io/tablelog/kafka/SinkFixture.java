package io.tablelog.kafka;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.sequencer.KeyedTable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A warehouse, and topics in memory. */
abstract class SinkFixture {
  static final TopicPartition PARTITION = new TopicPartition("events", 0);
  static final String SOURCE_SKIPPED_OPERATIONS = "tablelog.source.skipped.operations";
  static final String SOURCE_REPLACES_NULLS = "tablelog.source.replace.null.with.default";
  static final String UNIQUE_TABLE_KEY = "tablelog.source.unique-table-key";
  static final String SOURCE_DEFERRABLE_KEY = "tablelog.source.deferrable-key";

  final SimulatedBrokers brokers = new SimulatedBrokers();
  final Map<TopicPartition, List<SinkRecord>> log = brokers.log;
  final Map<String, String> properties = new HashMap<>();
  private final List<SimulatedWorker> workers = new ArrayList<>();
  ErrantRecordReporter reporter;
  Catalog catalog;
  Table table;

  @BeforeEach
  final void openWarehouse(@TempDir Path directory) {
    catalog = Catalog.openWarehouse(directory.toString());
    properties.putAll(
        Map.of(
            "name",
            "sink",
            "topics",
            "events",
            "consumer.override.isolation.level",
            "read_committed",
            "tablelog.warehouse",
            directory.toString(),
            "tablelog.table",
            "users",
            "tablelog.mode",
            "append",
            "tablelog.admin.bootstrap.servers",
            "unused",
            "tablelog.commit-interval-ms",
            "0"));
  }

  @AfterEach
  final void closeWarehouse() {
    workers.forEach(SimulatedWorker::close);
    catalog.close();
  }

  final void createTable(String mode, String schema, String... partitionTerms) {
    TableDefinition definition = TableDefinition.parseText(schema);
    definition =
        definition.withPartitionSpec(
            PartitionSpec.parseTerms(definition.getSchema(), List.of(partitionTerms)));
    setMode(mode);
    table =
        catalog.createTable(
            "users", mode.equals("append") ? definition : definition.withPrimaryKey(List.of("id")));
  }

  final void setMode(String mode) {
    properties.put("tablelog.mode", mode);
    if (!mode.equals("append")) {
      properties.put(SOURCE_DEFERRABLE_KEY, "false");
      properties.put(UNIQUE_TABLE_KEY, "true");
    }
    if (mode.equals("debezium")) {
      properties.put(SOURCE_SKIPPED_OPERATIONS, "none");
      properties.put(SOURCE_REPLACES_NULLS, "false");
    }
  }

  /** Offsets have gaps, as in a compacted or transactional topic. */
  final SimulatedRecord produceRecord(TopicPartition partition, Object key, Object value) {
    List<SinkRecord> records = log.computeIfAbsent(partition, unused -> new ArrayList<>());
    SimulatedRecord record =
        new SimulatedRecord(
            partition, brokers.getEndOffset(partition), brokers.getLeaderEpoch(), key, value);
    records.add(record);
    return record;
  }

  final void produceValue(Object value) {
    produceRecord(PARTITION, null, value);
  }

  final SimulatedWorker startWorker() {
    SimulatedWorker worker = new SimulatedWorker(brokers, properties, reporter);
    workers.add(worker);
    worker.assignPartitions(log.keySet());
    return worker;
  }

  /** Returns the messages of the invalid records. */
  final List<String> drainWithErrors() {
    List<String> messages = collectErrors();
    startWorker().drainRecords();
    return messages;
  }

  /** Returns the list to which later workers add the messages of invalid records. */
  final List<String> collectErrors() {
    List<String> messages = new ArrayList<>();
    properties.put("errors.tolerance", "all");
    reporter =
        (record, error) -> {
          messages.add(error.getMessage());
          return CompletableFuture.completedFuture(null);
        };
    return messages;
  }

  final List<Map<String, Object>> lookUpRows(Object id) {
    return KeyedTable.of(table).lookUpRows(Map.of("id", id));
  }
}
