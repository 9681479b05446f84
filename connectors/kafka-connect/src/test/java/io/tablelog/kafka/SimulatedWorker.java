package io.tablelog.kafka;

import com.google.common.reflect.Reflection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTaskContext;

/** Drives one task as Connect's worker does: a requested seek applies to the next poll. */
final class SimulatedWorker implements AutoCloseable {
  final TablelogSinkTask task;
  private final Map<TopicPartition, List<SinkRecord>> log;
  private final Map<TopicPartition, Long> nextOffsets = new HashMap<>();

  SimulatedWorker(
      Map<TopicPartition, List<SinkRecord>> log,
      TopicIds topicIds,
      Map<String, String> properties,
      ErrantRecordReporter reporter) {
    this.log = log;
    task = new TablelogSinkTask(settings -> topicIds);
    task.initialize(
        Reflection.newProxy(
            SinkTaskContext.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("offset")) {
                nextOffsets.put((TopicPartition) arguments[0], (Long) arguments[1]);
              }
              return method.getName().equals("errantRecordReporter") ? reporter : null;
            }));
    task.start(properties);
  }

  /** The consumer group has no offsets, so each partition starts at 0 unless the task seeks. */
  void assignPartitions(Collection<TopicPartition> partitions) {
    task.close(List.copyOf(nextOffsets.keySet()));
    nextOffsets.clear();
    partitions.forEach(partition -> nextOffsets.put(partition, 0L));
    task.open(partitions);
  }

  /** Returns the number of records that it delivered. */
  int pollRecords(int maxCountPerPartition) {
    List<SinkRecord> records = new ArrayList<>();
    for (Map.Entry<TopicPartition, Long> next : nextOffsets.entrySet()) {
      long firstOffset = next.getValue();
      for (SinkRecord record :
          log.get(next.getKey()).stream()
              .filter(candidate -> candidate.kafkaOffset() >= firstOffset)
              .limit(maxCountPerPartition)
              .toList()) {
        records.add(record);
        next.setValue(record.kafkaOffset() + 1);
      }
    }
    task.put(records);
    return records.size();
  }

  void drainRecords() {
    while (pollRecords(Integer.MAX_VALUE) > 0) {}
  }

  @Override
  public void close() {
    task.stop();
  }
}
