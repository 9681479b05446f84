package io.tablelog.kafka;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import io.tablelog.client.BatchReusedException;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.PredecessorException;
import io.tablelog.client.Table;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.storage.StorageException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Collects records, and commits each partition's as the successor of its last batch. Whenever a
 * commit's outcome is not a plain success, the task discards those records, reads the table's
 * offsets again and seeks to them. So tasks need no coordinator, and a stale one does no harm.
 */
public final class TablelogSinkTask extends SinkTask {
  private static final Logger LOG = LoggerFactory.getLogger(TablelogSinkTask.class);
  private static final long MAX_BUFFERED_BYTE_COUNT = 32 << 20;
  private static final long RETRY_DELAY_MS = 1000;

  /** What {@link #start} opens. */
  private record Resources(
      SinkSettings settings, Catalog catalog, TopicIds topicIds, InvalidRecords invalidRecords) {}

  private final Function<SinkSettings, TopicIds> connectBrokers;
  private final Map<TopicPartition, PartitionBuffer> buffers = new HashMap<>();
  private final Map<String, Table> tables = new HashMap<>();
  private @Nullable Resources resources;
  private long commitDeadlineNanos;

  public TablelogSinkTask() {
    this(TopicIds::connectBrokers);
  }

  TablelogSinkTask(Function<SinkSettings, TopicIds> connectBrokers) {
    this.connectBrokers = connectBrokers;
  }

  @Override
  public String version() {
    return TablelogSinkConnector.readVersion();
  }

  @Override
  public void start(Map<String, String> properties) {
    SinkSettings settings = new SinkSettings(properties);
    resources =
        new Resources(
            settings,
            settings.openCatalog(),
            connectBrokers.apply(settings),
            new InvalidRecords(context.errantRecordReporter(), settings.toleratesErrors()));
  }

  @Override
  public void open(Collection<TopicPartition> partitions) {
    SinkSettings settings = getResources().settings();
    partitions.forEach(
        partition -> buffers.put(partition, new PartitionBuffer(settings.getWriterId(partition))));
    loadPositions(partitions);
  }

  @Override
  public void put(Collection<SinkRecord> records) {
    if (countBufferedBytes() == 0) {
      commitDeadlineNanos =
          System.nanoTime() + getResources().settings().getCommitInterval().toNanos();
    }
    for (SinkRecord record : records) {
      getBuffer(new TopicPartition(record.originalTopic(), record.originalKafkaPartition()))
          .addRecord(record);
    }
    long remainingMs = TimeUnit.NANOSECONDS.toMillis(commitDeadlineNanos - System.nanoTime());
    if (remainingMs <= 0 || countBufferedBytes() >= MAX_BUFFERED_BYTE_COUNT) {
      commitBuffers();
    } else if (countBufferedBytes() > 0) {
      // Connect otherwise makes no call until another record arrives or it commits offsets.
      context.timeout(remainingMs);
    }
    // A seek applies to the next poll, so it must follow the last of these records.
    loadPositions(selectPartitions(buffer -> !buffer.hasPosition()));
  }

  /** The consumer group's offsets only show the lag, once a partition has a batch. */
  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    Maps.filterKeys(buffers, consumedOffsets::containsKey)
        .forEach(
            (partition, buffer) ->
                buffer
                    .findCommittedOffset()
                    .ifPresent(offset -> offsets.put(partition, new OffsetAndMetadata(offset))));
    return offsets;
  }

  @Override
  public void close(Collection<TopicPartition> partitions) {
    partitions.forEach(buffers::remove);
  }

  @Override
  public void stop() {
    if (resources != null) {
      resources.catalog().close();
      resources.topicIds().close();
    }
  }

  private void loadPositions(Collection<TopicPartition> partitions) {
    if (partitions.isEmpty()) {
      return;
    }
    try {
      Map<String, String> topicIds = readTopicIds(partitions);
      for (TopicPartition partition : partitions) {
        getBuffer(partition)
            .loadPosition(
                loadTable(getTableName(partition)),
                Objects.requireNonNull(topicIds.get(partition.topic())))
            .ifPresent(offset -> context.offset(partition, offset));
      }
    } catch (RuntimeException failure) {
      requireRecoverable(failure);
      context.timeout(RETRY_DELAY_MS);
    }
  }

  private void commitBuffers() {
    selectPartitions(buffer -> !buffer.getRecords().isEmpty()).stream()
        .collect(groupingBy(this::getTableName))
        .forEach(this::commitTable);
  }

  private void commitTable(String tableName, List<TopicPartition> partitions) {
    List<PartitionBuffer> selected = partitions.stream().map(this::getBuffer).toList();
    boolean isCommitted = false;
    try {
      Map<String, String> topicIds = readTopicIds(partitions);
      for (TopicPartition partition : partitions) {
        getBuffer(partition).checkTopicId(Objects.requireNonNull(topicIds.get(partition.topic())));
      }
      isCommitted =
          new TableCommitter(
                  loadTable(tableName), getResources().settings(), getResources().invalidRecords())
              .commitBuffers(selected);
    } catch (RuntimeException failure) {
      requireRecoverable(failure);
    }
    selected.forEach(
        isCommitted ? PartitionBuffer::recordCommit : PartitionBuffer::discardPosition);
  }

  private static void requireRecoverable(RuntimeException failure) {
    if (!isRecoverable(failure)) {
      throw failure;
    }
    LOG.warn("Resuming from the table's offsets after: {}", failure.toString());
  }

  private static boolean isRecoverable(Throwable failure) {
    if (failure instanceof GroupRefusedException group) {
      return group.getFailures().values().stream().allMatch(TablelogSinkTask::isRecoverable);
    }
    return Throwables.getCausalChain(failure).stream()
        .anyMatch(
            cause ->
                cause instanceof PredecessorException
                    || cause instanceof BatchReusedException
                    || cause instanceof CommitConflictException
                    || cause instanceof LeaseClosedException
                    || cause instanceof CommitOutcomeUnknownException
                    || cause instanceof TableUnavailableException
                    || cause instanceof RetriableException
                    || (cause instanceof StorageException storage && storage.isRetryable()));
  }

  private Map<String, String> readTopicIds(Collection<TopicPartition> partitions) {
    return getResources()
        .topicIds()
        .readIds(partitions.stream().map(TopicPartition::topic).collect(toSet()));
  }

  private Set<TopicPartition> selectPartitions(Predicate<PartitionBuffer> isSelected) {
    return Set.copyOf(Maps.filterValues(buffers, isSelected::test).keySet());
  }

  private long countBufferedBytes() {
    return buffers.values().stream().mapToLong(PartitionBuffer::getByteCount).sum();
  }

  private Table loadTable(String name) {
    return tables.computeIfAbsent(name, getResources().catalog()::loadTable);
  }

  private String getTableName(TopicPartition partition) {
    return getResources().settings().getTableName(partition.topic());
  }

  private PartitionBuffer getBuffer(TopicPartition partition) {
    return Objects.requireNonNull(buffers.get(partition), "The partition is not open");
  }

  private Resources getResources() {
    return Objects.requireNonNull(resources, "The task has not started");
  }
}
