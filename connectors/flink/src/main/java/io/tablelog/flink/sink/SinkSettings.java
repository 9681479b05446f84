package io.tablelog.flink.sink;

import static java.util.Objects.requireNonNull;

import io.tablelog.client.BatchId;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.connection.TableClient;
import io.tablelog.flink.connection.TableConnection;
import java.io.Serializable;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@code TablelogSink.Builder}, with the table's id and definition at submission.
 *
 * @param tableReference finds the table after a rename
 * @param version the head at submission
 * @param hasCommits whether that head is later than the table's creation
 * @param writerId null for the id in the job's state, or else a generated one
 */
public record SinkSettings(
    TableConnection connection,
    String tableReference,
    String tableId,
    long version,
    boolean hasCommits,
    TableDefinition definition,
    @Nullable String writerId,
    Duration leaseTimeout,
    boolean allowsNonRestoredState,
    boolean allowsUndoneBatches,
    boolean allowsIgnoredChanges,
    boolean assumesAlignedState,
    boolean assumesOrderedChanges,
    boolean allowsUnorderedChanges,
    boolean upserts)
    implements Serializable {
  public SinkSettings withWriterId(String newWriterId) {
    return new SinkSettings(
        connection,
        tableReference,
        tableId,
        version,
        hasCommits,
        definition,
        newWriterId,
        leaseTimeout,
        allowsNonRestoredState,
        allowsUndoneBatches,
        allowsIgnoredChanges,
        assumesAlignedState,
        assumesOrderedChanges,
        allowsUnorderedChanges,
        upserts);
  }

  public TableClient openTable(String leaseOwner) {
    return TableClient.openTable(connection, tableReference, tableId, leaseOwner);
  }

  public boolean hasSequenceColumn() {
    return definition
        .findPrimaryKey()
        .flatMap(key -> key.findSequenceField(definition.getSchema()))
        .isPresent();
  }

  /** State of version 1 has an empty id, which matches every table. */
  public boolean isOtherTableId(String storedTableId) {
    return !storedTableId.isEmpty() && !storedTableId.equals(tableId);
  }

  /** Returns whether the user has set another writer id than {@code storedWriterId}. */
  public boolean replacesWriterId(String storedWriterId) {
    return writerId != null && !writerId.equals(storedWriterId);
  }

  /** Returns the id of the next batch with rows. A new writer id counts from 0. */
  public BatchId resolveNextBatch(BatchId storedNextBatch) {
    return replacesWriterId(storedNextBatch.writerId())
        ? BatchId.of(requireNonNull(writerId), 0)
        : storedNextBatch;
  }

  /** Returns whether two sinks with these settings would commit under one writer id. */
  public boolean sharesWriterId(SinkSettings other) {
    return writerId != null && writerId.equals(other.writerId) && tableId.equals(other.tableId);
  }
}
