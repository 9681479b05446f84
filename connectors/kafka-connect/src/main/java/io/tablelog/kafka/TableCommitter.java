package io.tablelog.kafka;

import io.tablelog.client.Append;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.Committed;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.KeyedTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.sink.SinkRecord;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits the buffers of one table, each as the successor of its partition's last batch. */
record TableCommitter(Table table, SinkSettings settings, InvalidRecords invalidRecords) {
  static final String APPEND_OPERATION = "append";
  private static final Logger LOG = LoggerFactory.getLogger(TableCommitter.class);

  /** Returns false if another task had committed one of the batches. */
  boolean commitBuffers(List<PartitionBuffer> buffers) {
    if (settings.addsColumns()) {
      addColumns(buffers);
    }
    List<Committed> commits =
        settings.getMode() == SinkSettings.Mode.APPEND
            ? List.of(appendRows(buffers))
            : applyChanges(buffers);
    return commits.stream().noneMatch(Committed::duplicate);
  }

  /** All partitions share their files, so they commit as one group. */
  private Committed appendRows(List<PartitionBuffer> buffers) {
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
        for (PartitionBuffer buffer : buffers) {
          // A failure of the writer must not be taken for an invalid record.
          List<@Nullable Object[]> rows = new ArrayList<>();
          decodeRecords(buffer, record -> rows.add(decoder.decodeRow(record)));
          rows.forEach(writer::writeRow);
        }
        append.addFiles(writer.finishFiles());
      }
      invalidRecords.awaitReports();
      return BatchGroups.awaitCommit(
          BatchGroups.commitAppend(
              append,
              buffers.stream()
                  .map(
                      buffer ->
                          GroupedBatch.of(buffer.getBatch(), APPEND_OPERATION)
                              .withPredecessor(buffer.getPreviousBatch()))
                  .toList()));
    }
  }

  private List<Committed> applyChanges(List<PartitionBuffer> buffers) {
    TableDefinition definition = table.getSnapshot().getDefinition();
    RecordDecoder decoder = new RecordDecoder(settings, definition);
    List<ChangeBatch> batches = new ArrayList<>();
    for (PartitionBuffer buffer : buffers) {
      ChangeBatchBuilder changes = ChangeBatch.builder(definition);
      decodeRecords(buffer, record -> decoder.addChanges(record, changes));
      batches.add(changes.build());
    }
    invalidRecords.awaitReports();
    KeyedTable keyedTable = KeyedTable.of(table, settings.getEnvironment());
    List<CompletableFuture<Committed>> commits = new ArrayList<>();
    for (PartitionBuffer buffer : buffers) {
      commits.add(
          keyedTable.commitBatchAsync(
              batches.get(commits.size()), buffer.getBatch(), buffer.getPreviousBatch()));
    }
    BatchGroups.awaitCommit(CompletableFuture.allOf(commits.toArray(CompletableFuture<?>[]::new)));
    return commits.stream().map(CompletableFuture::join).toList();
  }

  private void decodeRecords(PartitionBuffer buffer, Consumer<SinkRecord> decodeRecord) {
    for (SinkRecord record : buffer.getRecords()) {
      try {
        decodeRecord.accept(record);
      } catch (IllegalArgumentException invalid) {
        invalidRecords.reportRecord(record, invalid);
      }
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
