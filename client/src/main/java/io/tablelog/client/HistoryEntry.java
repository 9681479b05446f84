package io.tablelog.client;

import io.tablelog.client.internal.Internal;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.log.RowCountsCodec;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.state.Purposes;
import io.tablelog.core.state.StagedObject;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * One commit, without its files.
 *
 * @param timestamp the committing process's wall clock, raised to the previous version's unless
 *     that is over a minute ahead
 * @param logSequence the log object that holds the entry
 * @param operation the writer's label, such as "append" or "merge"
 * @param purpose what the commit is for, whatever its label
 * @param principal the caller that a server authenticated, or empty
 * @param definition the new definition, for {@link Kind#CREATE} and {@link Kind#ALTER}
 * @param members the batches that were committed together in this version, in the order of their
 *     application; empty unless the commit is such a group
 * @param rowCounts empty if the commit removed rows without counting them, as restores, reverts,
 *     transactions on files and releases before 0.3.0 do
 */
public record HistoryEntry(
    long version,
    Instant timestamp,
    long logSequence,
    Kind kind,
    String operation,
    BatchId batch,
    String principal,
    FileTotals added,
    FileTotals removed,
    Optional<TableDefinition> definition,
    List<Member> members,
    Optional<RowCounts> rowCounts,
    Purpose purpose) {
  /**
   * One batch of a group. The commit's own principal has vouched for {@code principal}.
   *
   * @param rowCounts the rows that a change batch changed
   */
  public record Member(
      BatchId batch,
      String operation,
      String principal,
      long appendedRowCount,
      Optional<RowCounts> rowCounts) {
    /** Describes a batch without row counts. */
    public Member(BatchId batch, String operation, String principal, long appendedRowCount) {
      this(batch, operation, principal, appendedRowCount, Optional.empty());
    }

    /** Describes a batch that is not an append. */
    public Member(BatchId batch, String operation, String principal) {
      this(batch, operation, principal, 0);
    }
  }

  /** What a commit does to the table. */
  public enum Kind {
    CREATE,
    ALTER,
    DROP,
    /** Adds, changes or deletes rows. */
    WRITE,
    /** Keeps the same rows in other files. */
    COMPACTION,
    RESTORE,
    IMPORT
  }

  /** What a commit is for. A later release may add values. */
  public enum Purpose {
    /** None of the following. */
    GENERAL,
    /** Commits change batches. */
    UPSERT,
    /** Compacts the newest files of a busy table. */
    SHORT_COMPACTION,
    /** Changes the definition under a condition on the rows, and changes no row. */
    CHECKED_ALTERATION,
    /** Follows or adopts a Delta or Iceberg table. */
    MIGRATION_STEP,
    RENAME,
    UNDROP
  }

  @Internal
  public static HistoryEntry of(TimestampedEntry timestamped) {
    Entry entry = timestamped.getEntry();
    Optional<TableDefinitionProto> definition =
        entry.hasCreate()
            ? Optional.of(entry.getCreate())
            : entry.hasAlter() ? Optional.of(entry.getAlter().getDefinition()) : Optional.empty();
    return new HistoryEntry(
        entry.getVersion(),
        Instant.ofEpochMilli(timestamped.getTimestampMs()),
        timestamped.getLogSequence(),
        getKind(entry),
        entry.getOperation(),
        BatchId.fromEntry(entry),
        entry.getPrincipal(),
        FileTotals.of(entry.getData().getAdded()),
        FileTotals.of(entry.getData().getRemoved()),
        definition.map(TableDefinitionCodec::decodeDefinition),
        streamBatches(entry.getMembersList())
            .map(
                member ->
                    new Member(
                        BatchId.fromMember(member),
                        member.getOperation(),
                        member.getPrincipal(),
                        member.getAppendedRowCount(),
                        RowCountsCodec.findCounts(member)))
            .toList(),
        RowCountsCodec.findCounts(entry),
        Purpose.valueOf(Purposes.getPurpose(entry).name()));
  }

  /**
   * The members of an Iceberg client's uploads are no batches. Without a batch id, the first of
   * them has the append's principal and row count.
   */
  private static Stream<GroupMember> streamBatches(List<GroupMember> members) {
    return Stream.concat(
        members.stream().limit(1),
        members.stream()
            .skip(1)
            .filter(member -> !member.getWriterId().startsWith(StagedObject.WRITER_PREFIX)));
  }

  private static Kind getKind(Entry entry) {
    return switch (entry.getChangeCase()) {
      case CREATE -> Kind.CREATE;
      case ALTER -> Kind.ALTER;
      case DROP -> Kind.DROP;
      case DATA, CHANGE_NOT_SET -> Kind.valueOf(entry.getData().getKind().name());
    };
  }
}
