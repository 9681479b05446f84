package io.tablelog.kafka;

import com.google.common.base.Suppliers;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Append;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.Committed;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.kafka.ChangeResolver.DecodedRecord;
import io.tablelog.kafka.PartitionBuffer.Batch;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the buffers of one table, each as the successor of its partition's last batch. */
record TableCommitter(Table table, SinkSettings settings, InvalidRecords invalidRecords) {
  static final String APPEND_OPERATION = "append";
  private static final Logger LOG = LoggerFactory.getLogger(TableCommitter.class);

  /** Half of the limit of one change batch, because an update of a key changes two rows. */
  private static final int MAX_PARTITION_COUNT = 5000;

  /** Commits {@code batches}, which have no rows, as one group. */
  @CanIgnoreReturnValue
  static Committed commitEmptyBatches(Table table, List<GroupedBatch> batches) {
    try (Append append = table.beginAppend()) {
      return BatchGroups.awaitCommit(BatchGroups.commitAppend(append, batches));
    }
  }

  /** Commits batches without records. Returns false if another task had committed them. */
  boolean commitOffsets(List<Batch> batches) {
    return batches.isEmpty()
        || recordCommits(batches, List.of(commitEmptyBatches(table, createAppends(batches))));
  }

  /** Empties {@code buffers}. Returns false if another task had committed one of the batches. */
  boolean commitBuffers(List<PartitionBuffer> buffers, TopicCompaction compaction) {
    if (settings.addsColumns()) {
      addColumns(buffers);
    }
    if (settings.getMode() == SinkSettings.Mode.APPEND) {
      List<Batch> batches =
          buffers.stream()
              .map(buffer -> buffer.createBatch(buffer.getRecords().size(), SourcePosition.NONE))
              .toList();
      return recordCommits(batches, List.of(appendRows(batches)));
    }
    checkSingleTopic(buffers.get(0).getRecords().get(0).originalTopic());
    for (List<PartitionBuffer> remaining = buffers;
        !remaining.isEmpty();
        remaining = buffers.stream().filter(buffer -> !buffer.getRecords().isEmpty()).toList()) {
      if (!applyChanges(remaining, compaction)) {
        return false;
      }
    }
    return true;
  }

  /** Each topic stores its start before its first event, so the second one finds the first. */
  private void checkSingleTopic(String topic) {
    if (settings.getMode() != SinkSettings.Mode.DEBEZIUM
        || settings.declaresPartitioningByTableKey()
        || !settings.mayReadSeveralTopics()) {
      return;
    }
    String tableName = settings.getTableName(topic);
    List<String> topics =
        settings.streamPartitions(tableName, table).map(TopicPartition::topic).distinct().toList();
    if (topics.size() > 1) {
      throw new ConnectException(
          "The topics %s have the same table %s, so the delete and the create of a row that moves between them could apply in another order. Route them to one topic in the source. If all events of one key of the table are in one partition of one topic, set %s=true"
              .formatted(topics, tableName, SinkSettings.PARTITIONED_BY_TABLE_KEY));
    }
  }

  private static boolean recordCommits(List<Batch> batches, List<Committed> commits) {
    boolean isNew = commits.stream().noneMatch(Committed::duplicate);
    if (isNew) {
      batches.forEach(Batch::recordCommit);
    }
    return isNew;
  }

  private static List<GroupedBatch> createAppends(List<Batch> batches) {
    return batches.stream()
        .map(batch -> StoredPosition.createAppend(batch.getId(), batch.getPreviousBatch()))
        .toList();
  }

  /** All partitions share their files, so they commit as one group. */
  private Committed appendRows(List<Batch> batches) {
    var unused = table.getSnapshot();
    try (Append append = table.beginAppend()) {
      TableDefinition definition = append.getDefinition();
      RecordDecoder decoder = new RecordDecoder(settings, definition);
      try (TableWriter writer =
          new TableWriter(
              definition,
              table.getObjectStore(),
              append.getFileAllocator()::allocatePath,
              WriterOptions.DEFAULT)) {
        writer.shareMemoryLimit();
        for (Batch batch : batches) {
          // A failure of the writer must not be taken for an invalid record.
          List<@Nullable Object[]> rows = new ArrayList<>();
          for (SinkRecord record : batch.buffer().getRecords()) {
            reportIfInvalid(record, () -> rows.add(decoder.decodeRow(record)));
          }
          rows.forEach(writer::writeRow);
        }
        append.addFiles(writer.finishFiles());
      }
      invalidRecords.awaitReports();
      return BatchGroups.awaitCommit(BatchGroups.commitAppend(append, createAppends(batches)));
    }
  }

  /** Commits the first records of {@code buffers}, up to {@link #MAX_PARTITION_COUNT}. */
  private boolean applyChanges(List<PartitionBuffer> buffers, TopicCompaction compaction) {
    Snapshot snapshot = table.getSnapshot();
    Set<Object> partitions = new HashSet<>();
    List<Batch> batches = new ArrayList<>();
    List<ChangeBatch> changes = new ArrayList<>();
    try (FileStores fileStores = new FileStores(settings.getEnvironment())) {
      for (PartitionBuffer buffer : buffers) {
        if (partitions.size() < MAX_PARTITION_COUNT) {
          List<DecodedRecord> decoded = new ArrayList<>();
          String topic = buffer.getRecords().get(0).originalTopic();
          ChangeDecoder decoder =
              new ChangeDecoder(
                  settings,
                  snapshot.getDefinition(),
                  buffer,
                  Suppliers.memoize(() -> DebeziumRow.listLoggedNames(buffers, topic)));
          batches.add(decodeChanges(decoder, buffer, compaction, partitions, decoded));
          changes.add(
              ChangeResolver.buildBatch(
                  table,
                  snapshot,
                  fileStores,
                  invalidRecords,
                  decoded,
                  settings.allowsIgnoredChanges()));
        }
      }
    }
    invalidRecords.awaitReports();
    KeyedTable keyedTable = KeyedTable.of(table, settings.getEnvironment());
    List<CompletableFuture<Committed>> commits = new ArrayList<>();
    for (Batch batch : batches) {
      commits.add(
          keyedTable.commitBatchAsync(
              changes.get(commits.size()), batch.getId(), batch.getPreviousBatch()));
    }
    BatchGroups.awaitCommit(CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new)));
    return recordCommits(batches, commits.stream().map(CompletableFuture::join).toList());
  }

  /** Adds to {@code decoded} and {@code partitions}, and returns the batch of those records. */
  private Batch decodeChanges(
      ChangeDecoder decoder,
      PartitionBuffer buffer,
      TopicCompaction compaction,
      Set<Object> partitions,
      List<DecodedRecord> decoded) {
    SourcePosition reached = buffer.getStoredRange().sourcePosition();
    int recordCount = 0;
    while (recordCount < buffer.getRecords().size() && partitions.size() < MAX_PARTITION_COUNT) {
      SinkRecord record = buffer.getRecords().get(recordCount++);
      SourcePosition position =
          settings.getMode() == SinkSettings.Mode.DEBEZIUM
              ? SourcePosition.readPosition(record)
              : SourcePosition.NONE;
      boolean isRepeated = position.isRepeatedAfter(reached);
      reached = reached.advanceTo(position);
      reportIfInvalid(
          record,
          () ->
              decoder
                  .decodeChange(record)
                  .ifPresent(
                      change -> {
                        partitions.add(decoder.identifyPartition(change));
                        BitSet partialKey = decoder.findPartialKey(record, change);
                        boolean followsCompaction =
                            (partialKey != null || change.keepsStoredValues())
                                && compaction.mayHaveRemovedPredecessor(buffer, record);
                        decoded.add(
                            new DecodedRecord(
                                record,
                                change,
                                isRepeated,
                                followsCompaction,
                                followsCompaction ? partialKey : null,
                                () -> compaction.mayHaveRemovedPredecessor(buffer, record)));
                      }));
    }
    return buffer.createBatch(recordCount, reached);
  }

  private void reportIfInvalid(SinkRecord record, Runnable decodeRecord) {
    try {
      decodeRecord.run();
    } catch (IllegalArgumentException invalid) {
      invalidRecords.reportRecord(record, invalid);
    }
  }

  private void addColumns(List<PartitionBuffer> buffers) {
    SinkSettings.Mode mode = settings.getMode();
    // The handle's definition may still have a column that has been dropped.
    var unused = table.getSnapshot();
    buffers.stream()
        .flatMap(buffer -> buffer.getRecords().stream())
        .flatMap(
            record ->
                Optional.ofNullable(
                    RecordDecoder.findRow(mode, record) instanceof Struct row ? row.schema() : null)
                    .stream())
        .distinct()
        .flatMap(schema -> schema.fields().stream())
        .filter(field -> !hasColumn(table.getDefinition(), field.name()))
        .forEach(this::addColumn);
  }

  private void addColumn(org.apache.kafka.connect.data.Field field) {
    try {
      table.alterTable(
          new SchemaChange.AddColumn(
              List.of(field.name()), ColumnTypes.chooseType(field.schema())));
    } catch (IllegalArgumentException invalid) {
      // Either another task has added the column, or the field's records will be reported.
      LOG.warn("Cannot add column {}: {}", field.name(), invalid.getMessage());
    }
  }

  private static boolean hasColumn(TableDefinition definition, String name) {
    return Field.findByName(definition.getSchema().getFields(), name).isPresent();
  }
}
