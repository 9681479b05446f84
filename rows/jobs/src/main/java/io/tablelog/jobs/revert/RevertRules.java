package io.tablelog.jobs.revert;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import java.util.List;
import java.util.Optional;

/** Decides from the log alone whether a commit can be reverted. */
final class RevertRules {
  private RevertRules() {}

  static List<BatchId> listBatches(HistoryEntry entry) {
    return entry.members().isEmpty()
        ? List.of(entry.batch())
        : entry.members().stream().map(HistoryEntry.Member::batch).toList();
  }

  static void checkCommit(Change commit, boolean includesAllBatches) {
    HistoryEntry entry = commit.entry();
    List<BatchId> batches = listBatches(entry);
    checkArgument(
        includesAllBatches || batches.size() == 1,
        "Version %s has %s batches, which can only be reverted together: %s. Confirm that with --all-batches (includesAllBatches in Java)",
        entry.version(),
        batches.size(),
        batches.stream().map(batch -> batch.writerId() + "/" + batch.batchNumber()).toList());
    checkArgument(
        Iterables.all(
            Iterables.concat(commit.addedFiles(), commit.removedFiles()), DataFile::hasLineage),
        "Version %s has rows without row ids, as in format version 1, and cannot be reverted",
        entry.version());
    // A later step may have brought back the rows that it removed, with other ids.
    checkArgument(
        entry.kind() != HistoryEntry.Kind.ALTER
            && (entry.kind() != HistoryEntry.Kind.IMPORT || commit.removedFiles().isEmpty()),
        "Version %s is a step of a migration, and cannot be reverted",
        entry.version());
    // A delete of an absent key has no row in the feed, but its marker supersedes later upserts.
    // A statement's markers are those of its removed rows, and do not count once these are back.
    // A revert cannot bring back removed markers, which apply again if a key is declared again.
    boolean isStatement = entry.kind() == HistoryEntry.Kind.WRITE && entry.members().isEmpty();
    if (Iterables.any(
        Iterables.concat(
            isStatement ? List.of() : commit.addedFiles(),
            entry.kind() == HistoryEntry.Kind.COMPACTION ? List.of() : commit.removedFiles()),
        MarkerFiles::isMarkerFile)) {
      throw createKeyError(entry.version());
    }
  }

  /** Checks that the rows which {@code entry} removed fit the {@code current} definition. */
  static void checkRemovedRows(
      HistoryEntry entry, TableDefinition original, TableDefinition current) {
    Optional<Field> dropped =
        original.getSchema().getFieldsById().values().stream()
            .filter(field -> current.getSchema().findField(field.id()).isEmpty())
            .findFirst();
    checkArgument(
        dropped.isEmpty(),
        "Version %s cannot be reverted, because column '%s' of the rows that it removed has been dropped",
        entry.version(),
        dropped.map(Field::name).orElse(""));
    // An upsert never changes a key, so only its rows are known to fit among the current ones.
    if (current.findPrimaryKey().isPresent()
        && !(original
                .findPrimaryKey()
                .filter(current.findPrimaryKey().get()::hasColumnsOf)
                .isPresent()
            && entry.purpose() == HistoryEntry.Purpose.UPSERT)) {
      throw createKeyError(entry.version());
    }
  }

  static IllegalArgumentException createKeyError(long version) {
    return new IllegalArgumentException(
        ("Version %d cannot be reverted, because its removed rows may have keys that were written"
                + " or marked as deleted since. On a table with a primary key, only appends and"
                + " upserts without deletes can be reverted. Upsert the former rows of the change feed;"
                + " if the table has a sequence column, first raise their values above those that the version wrote")
            .formatted(version));
  }

  /** The feed shows an undrop as the insertion of all rows, so its revert would delete them. */
  static boolean isUndrop(HistoryEntry entry) {
    return entry.kind() == HistoryEntry.Kind.RESTORE
        && entry.purpose() == HistoryEntry.Purpose.UNDROP;
  }

  /** A write that changes the schema is two entries in one log object. */
  static long findVersionBefore(Table table, HistoryEntry entry) {
    boolean changesSchema =
        Streams.stream(table.readHistory(entry.version() - 2, entry.version() - 1))
            .anyMatch(
                previous ->
                    previous.kind() == HistoryEntry.Kind.ALTER
                        && previous.logSequence() == entry.logSequence());
    return entry.version() - (changesSchema ? 2 : 1);
  }
}
