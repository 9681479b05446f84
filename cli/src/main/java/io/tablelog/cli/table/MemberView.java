package io.tablelog.cli.table;

import static io.tablelog.cli.table.CommitView.replaceNull;

import com.google.common.base.Strings;
import io.tablelog.client.BatchId;
import io.tablelog.client.HistoryEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One batch of a group, with the same fields as a {@link CommitView}. */
record MemberView(
    String operation,
    @Nullable String writerId,
    @Nullable Long batch,
    @Nullable String sourceId,
    @Nullable String principal,
    long appendedRowCount) {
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
        member.appendedRowCount());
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
