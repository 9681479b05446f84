package io.tablelog.flink.sink.commit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableList;
import io.tablelog.client.BatchId;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * Lets a pending batch commit under the {@code key} that its table had at the checkpoint. Unless
 * another writer has changed rows since the key changed, that equals a commit before the change.
 */
public record FormerKey(Table table, PrimaryKey key) {
  private static final int HISTORY_PAGE_SIZE = 100;

  boolean isDeclaredIn(TableDefinition definition) {
    return definition.findPrimaryKey().filter(key::hasColumnsOf).isPresent();
  }

  /** Returns what lets a job continue whose batch cannot commit in {@code current}. */
  public String describeRemedy(TableDefinition current) {
    boolean hasColumns =
        IntStream.concat(
                key.fieldIds().stream().mapToInt(id -> id), IntStream.of(key.sequenceFieldId()))
            .allMatch(id -> id == 0 || current.getSchema().findField(id).isPresent());
    return hasColumns
        ? "Declare its key again, resume the job, and stop it with a savepoint before you declare the new key"
        : "Replay the input from before this batch, with a new writer id";
  }

  /** Returns {@code current} with this key, and fails if one of its columns has been dropped. */
  TableDefinition restoreKey(TableDefinition current) {
    if (isDeclaredIn(current)) {
      return current;
    }
    Schema schema = current.getSchema();
    return current.applyChanges(
        SchemaChange.setPrimaryKey(
            key.fieldIds().stream().map(id -> getColumnName(schema, id)).toList(),
            key.sequenceFieldId() == 0 ? null : getColumnName(schema, key.sequenceFieldId())));
  }

  private static String getColumnName(Schema schema, int fieldId) {
    return schema
        .findField(fieldId)
        .map(Field::name)
        .orElseThrow(() -> new IllegalArgumentException("A column of that key has been dropped"));
  }

  /** Fails if another writer has changed rows under a later key, or does before the commit. */
  void validateRows(Transaction transaction, BatchId batch) {
    if (!isDeclaredIn(transaction.getDefinition())) {
      long readVersion = transaction.getSnapshot().getVersion();
      long unchangedVersion =
          findLastUnchangedVersion(readVersion, batch.writerId())
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "The change of the key has expired from the history, so another writer may have changed rows since. Copy the rows that the batch's key could replace"));
      checkArgument(
          unchangedVersion == readVersion,
          "Another writer has changed rows since, which that key could replace. To keep them, stop that writer, restore version %s, and finally apply the table's changelog with starting-version=%s and ending-version=%s under the new key",
          unchangedVersion,
          unchangedVersion + 1,
          readVersion);
      transaction.recordRead(Predicates.alwaysTrue());
    }
  }

  /** Returns the last version before another writer changed rows under a later key. */
  private OptionalLong findLastUnchangedVersion(long readVersion, String writerId) {
    long firstVersion = table.getSnapshot().getIncarnation();
    long unchangedVersion = readVersion;
    try {
      for (long end = readVersion; end > firstVersion; end -= HISTORY_PAGE_SIZE) {
        for (HistoryEntry entry :
            ImmutableList.copyOf(
                    table.readHistory(Math.max(firstVersion, end - HISTORY_PAGE_SIZE), end))
                .reverse()) {
          if (entry.kind() == HistoryEntry.Kind.ALTER) {
            if (isDeclaredIn(table.getSnapshotAt(entry.version() - 1).getDefinition())) {
              return OptionalLong.of(unchangedVersion);
            }
          } else if (changesRows(entry) && !isOfWriter(entry, writerId)) {
            unchangedVersion = entry.version() - 1;
          }
        }
      }
      return OptionalLong.empty();
    } catch (VersionUnavailableException expired) {
      return OptionalLong.empty();
    }
  }

  private static boolean changesRows(HistoryEntry entry) {
    return entry.kind() != HistoryEntry.Kind.COMPACTION
        && entry.added().fileCount() + entry.removed().fileCount() > 0;
  }

  private static boolean isOfWriter(HistoryEntry entry, String writerId) {
    return entry.members().isEmpty()
        ? entry.batch().writerId().equals(writerId)
        : entry.members().stream().allMatch(member -> member.batch().writerId().equals(writerId));
  }
}
