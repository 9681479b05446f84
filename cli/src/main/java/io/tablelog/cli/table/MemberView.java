package io.tablelog.cli.table;

import static io.tablelog.cli.table.CommitView.replaceNull;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.google.common.base.Strings;
import io.tablelog.client.BatchId;
import io.tablelog.client.HistoryEntry;
import io.tablelog.core.file.RowCounts;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** One batch of a group, with the same fields as a {@link CommitView}. */
record MemberView(
    String operation,
    @Nullable String writerId,
    @Nullable Long batch,
    @Nullable String sourceId,
    @Nullable String principal,
    long appendedRowCount,
    @JsonUnwrapped RowCountsView rowCounts) {
  static final List<String> HEADER =
      List.of("operation", "writer_id", "batch", "source_id", "principal", "appended_row_count");

  static MemberView describeMember(HistoryEntry.Member member) {
    BatchId batch = member.batch();
    return new MemberView(
        member.operation(),
        batch.isGenerated() ? null : batch.writerId(),
        batch.isGenerated() ? null : Long.valueOf(batch.batchNumber()),
        Strings.emptyToNull(batch.sourceId()),
        Strings.emptyToNull(member.principal()),
        member.appendedRowCount(),
        RowCountsView.describeCounts(
            member.appendedRowCount() > 0
                ? Optional.of(RowCounts.ofInserts(member.appendedRowCount()))
                : member.rowCounts()));
  }

  List<Object> toCells() {
    return List.of(
        operation,
        replaceNull(writerId),
        replaceNull(batch),
        replaceNull(sourceId),
        replaceNull(principal),
        appendedRowCount);
  }
}
