package io.tablelog.kafka;

import com.google.common.collect.Maps;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.sequencer.KeyedTable;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** A warehouse, and topics in memory. */
abstract class SinkFixture {
  static final TopicPartition PARTITION = new TopicPartition("events", 0);

  final Map<TopicPartition, List<SinkRecord>> log = new HashMap<>();
  final Map<String, String> properties = new HashMap<>();
  private final List<SimulatedWorker> workers = new ArrayList<>();
  String topicId = "first-id";
  TopicIds topicIds = topics -> Maps.toMap(topics, topic -> topicId);
  ErrantRecordReporter reporter;
  Catalog catalog;
  Table table;

  @BeforeEach
  final void openWarehouse(@TempDir Path directory) {
    catalog = Catalog.openWarehouse(directory.toString());
    properties.putAll(
        Map.of(
            "name", "sink",
            "tablelog.warehouse", directory.toString(),
            "tablelog.table", "users",
            "tablelog.mode", "append",
            "tablelog.admin.bootstrap.servers", "unused",
            "tablelog.commit-interval-ms", "0"));
  }

  @AfterEach
  final void closeWarehouse() {
    workers.forEach(SimulatedWorker::close);
    catalog.close();
  }

  final void createTable(String mode, String schema) {
    TableDefinition definition = TableDefinition.parseText(schema);
    properties.put("tablelog.mode", mode);
    table =
        catalog.createTable(
            "users", mode.equals("append") ? definition : definition.withPrimaryKey(List.of("id")));
  }

  /** Offsets have gaps, as in a compacted or transactional topic. */
  final void produceRecord(TopicPartition partition, Object key, Object value) {
    List<SinkRecord> records = log.computeIfAbsent(partition, unused -> new ArrayList<>());
    records.add(
        new SinkRecord(
            partition.topic(),
            partition.partition(),
            null,
            key,
            value instanceof Struct struct ? struct.schema() : null,
            value,
            2L * records.size()));
  }

  final void produceValue(Object value) {
    produceRecord(PARTITION, null, value);
  }

  final SimulatedWorker startWorker() {
    SimulatedWorker worker = new SimulatedWorker(log, topicIds, properties, reporter);
    workers.add(worker);
    worker.assignPartitions(log.keySet());
    return worker;
  }

  final List<Map<String, Object>> lookUpRows(Object id) {
    return KeyedTable.of(table).lookUpRows(Map.of("id", id));
  }
}
