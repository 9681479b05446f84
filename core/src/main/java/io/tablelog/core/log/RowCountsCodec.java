package io.tablelog.core.log;

import io.tablelog.core.file.RowCounts;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.RowCountsProto;
import java.util.Optional;

/** Converts {@link RowCounts}, and derives those of an entry. */
public final class RowCountsCodec {
  private RowCountsCodec() {}

  public static RowCountsProto encodeCounts(RowCounts counts) {
    return RowCountsProto.newBuilder()
        .setInsertedRowCount(counts.insertedRowCount())
        .setUpdatedRowCount(counts.updatedRowCount())
        .setDeletedRowCount(counts.deletedRowCount())
        .setIgnoredRowCount(counts.ignoredRowCount())
        .build();
  }

  public static RowCounts decodeCounts(RowCountsProto proto) {
    return new RowCounts(
        proto.getInsertedRowCount(),
        proto.getUpdatedRowCount(),
        proto.getDeletedRowCount(),
        proto.getIgnoredRowCount());
  }

  /** Returns empty unless the member is a change batch whose counts were recorded. */
  public static Optional<RowCounts> findCounts(GroupMember member) {
    return member.hasRowCounts()
        ? Optional.of(decodeCounts(member.getRowCounts()))
        : Optional.empty();
  }

  /** Returns empty if the entry may remove or ignore rows, and its writer has not counted them. */
  public static Optional<RowCounts> findCounts(Entry entry) {
    DataChange change = entry.getData();
    if (entry.hasRowCounts()) {
      return Optional.of(decodeCounts(entry.getRowCounts()));
    }
    if (entry.getMembersList().stream().anyMatch(GroupMember::hasRowCounts)) {
      return entry.getMembersList().stream()
          .map(
              member ->
                  findCounts(member).orElse(RowCounts.ofInserts(member.getAppendedRowCount())))
          .reduce(RowCounts::addCounts);
    }
    // The change batches of earlier releases may have ignored changes.
    if (entry.getMembersCount() > 0
        && entry.getMembersList().stream().allMatch(member -> member.getAppendedRowCount() == 0)) {
      return Optional.empty();
    }
    if (change.getKind() == DataChange.Kind.COMPACTION) {
      return Optional.of(RowCounts.ZERO);
    }
    return entry.hasDrop() || change.getRemoved().getFileCount() > 0
        ? Optional.empty()
        : Optional.of(RowCounts.ofInserts(change.getAdded().getRowCount()));
  }
}
