package io.tablelog.cli.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tablelog.client.BatchId;
import io.tablelog.client.FileTotals;
import io.tablelog.client.HistoryEntry;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** A commit as commands show it. A commit without a batch id has no writer id or batch number. */
record CommitView(
    long version,
    Instant timestamp,
    long logSequence,
    String kind,
    String operation,
    @Nullable String writerId,
    @Nullable Long batch,
    @Nullable String sourceId,
    @Nullable String principal,
    FileTotals added,
    FileTotals removed,
    @Nullable String schema,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) List<MemberView> members) {
  static final List<String> HEADER =
      List.of(
          "version",
          "timestamp",
          "operation",
          "writer_id",
          "batch",
          "+files",
          "-files",
          "+rows",
          "-rows",
          "principal");

  static CommitView describeEntry(HistoryEntry entry) {
    BatchId batch = entry.batch();
    String kind = entry.kind().name().toLowerCase(Locale.ROOT);
    return new CommitView(
        entry.version(),
        entry.timestamp(),
        entry.logSequence(),
        kind,
        entry.operation().isEmpty() ? kind : entry.operation(),
        batch.isGenerated() ? null : batch.writerId(),
        batch.isGenerated() ? null : Long.valueOf(batch.batchNumber()),
        batch.sourceId().isEmpty() ? null : batch.sourceId(),
        entry.principal().isEmpty() ? null : entry.principal(),
        entry.added(),
        entry.removed(),
        entry.definition().map(definition -> definition.getSchema().toString()).orElse(null),
        entry.members().stream().map(MemberView::describeMember).toList());
  }

  List<Object> toCells() {
    return List.of(
        version,
        timestamp,
        operation,
        members.isEmpty() ? replaceNull(writerId) : "(group of %s)".formatted(members.size()),
        replaceNull(batch),
        added.fileCount(),
        removed.fileCount(),
        added.rowCount(),
        removed.rowCount(),
        replaceNull(principal));
  }

  static Object replaceNull(@Nullable Object value) {
    return value == null ? "" : value;
  }
}
