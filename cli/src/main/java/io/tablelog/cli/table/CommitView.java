package io.tablelog.cli.table;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.tablelog.client.BatchId;
import io.tablelog.client.FileTotals;
import io.tablelog.client.HistoryEntry;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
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
    @JsonUnwrapped RowCountsView rowCounts,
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
          "inserted",
          "updated",
          "deleted",
          "ignored",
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
        RowCountsView.describeCounts(entry.rowCounts()),
        entry.definition().map(definition -> definition.getSchema().toString()).orElse(null),
        entry.members().stream().map(MemberView::describeMember).toList());
  }

  /** A group's row describes its only member, or those of {@code selectedWriterId}. */
  List<Object> toCells(@Nullable String selectedWriterId) {
    List<MemberView> shown =
        members.stream()
            .filter(
                member -> selectedWriterId == null || selectedWriterId.equals(member.writerId()))
            .toList();
    List<MemberView> named = members.size() == 1 || selectedWriterId != null ? shown : List.of();
    String writerCell = joinValues(named, MemberView::writerId, writerId);
    return List.of(
        version,
        timestamp,
        operation,
        members.size() > 1
            ? "%s (group of %s)".formatted(writerCell, members.size()).strip()
            : writerCell,
        named.size() > 1
            ? joinValues(named, MemberView::batch, batch)
            : replaceNull(named.isEmpty() ? batch : named.get(0).batch()),
        added.fileCount(),
        removed.fileCount(),
        replaceNull(rowCounts.insertedRowCount()),
        replaceNull(rowCounts.updatedRowCount()),
        replaceNull(rowCounts.deletedRowCount()),
        replaceNull(rowCounts.ignoredRowCount()),
        joinValues(shown, MemberView::principal, principal));
  }

  /** Returns the distinct values of {@code members}, or {@code fallback} if they have none. */
  private static String joinValues(
      List<MemberView> members,
      Function<MemberView, @Nullable Object> getValue,
      @Nullable Object fallback) {
    String values =
        members.stream()
            .map(member -> replaceNull(getValue.apply(member)).toString())
            .filter(value -> !value.isEmpty())
            .distinct()
            .collect(Collectors.joining(","));
    return values.isEmpty() ? replaceNull(fallback).toString() : values;
  }

  static Object replaceNull(@Nullable Object value) {
    return value == null ? "" : value;
  }
}
