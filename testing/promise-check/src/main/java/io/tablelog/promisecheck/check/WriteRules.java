package io.tablelog.promisecheck.check;

import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request.AppendRows;
import io.tablelog.promisecheck.history.Request.CommitFiles;
import io.tablelog.promisecheck.history.Request.Merge;
import io.tablelog.promisecheck.history.Request.Overwrite;
import io.tablelog.promisecheck.history.Request.ReadSet;
import io.tablelog.promisecheck.history.Request.Write;
import io.tablelog.promisecheck.history.RowRange;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Checks the response to each commit against the log. */
record WriteRules(TableModel model, Violations violations) {
  void checkCall(Call call, Write write) {
    Optional<LogEntry> entry =
        write instanceof CommitFiles commit && write.batch().equals(Batch.NONE)
            ? model.findEntry(commit.added())
            : model.findEntry(write.batch());
    boolean namesEntry = entry.isPresent() && entry.get().version() == call.response().version();
    if (call.hasOutcome(Outcome.OK)) {
      violations.checkRule(
          Rule.ACKNOWLEDGED_COMMIT,
          namesEntry,
          "The acknowledged version does not hold the batch",
          call,
          entry);
      if (namesEntry) {
        checkAcknowledgement(call, write, entry.get());
      }
    } else if (call.hasOutcome(Outcome.SOURCE_ID_MISMATCH)) {
      violations.checkRule(
          Rule.SOURCE_ID,
          namesEntry && hasOtherSource(write, entry.get()),
          "The refusal does not name a version with another source id",
          call,
          entry);
    } else if (call.hasOutcome(Outcome.CONFLICT)) {
      violations.checkRule(
          Rule.JUSTIFIED_CONFLICT,
          mayConflict(write),
          "Nothing that the request read or removes has changed",
          call);
    } else if (call.hasOutcome(Outcome.SCHEMA_CHANGED)) {
      violations.checkRule(
          Rule.JUSTIFIED_CONFLICT,
          write instanceof Merge || write instanceof Overwrite,
          "A new nullable column must refuse no append",
          call);
    }
  }

  private void checkAcknowledgement(Call call, Write write, LogEntry entry) {
    violations.checkRule(
        Rule.SOURCE_ID,
        !hasOtherSource(write, entry),
        "A batch with another source id is acknowledged as a retry",
        call,
        entry);
    if (!call.response().duplicate()) {
      List<Call> firstAcknowledgements =
          model.getVersion(entry.version()).origins().stream()
              .filter(origin -> origin.hasOutcome(Outcome.OK) && !origin.response().duplicate())
              .toList();
      violations.checkRule(
          Rule.DUPLICATE_FLAG,
          firstAcknowledgements.equals(List.of(call)),
          "Another request committed the batch, but duplicate is false",
          call,
          firstAcknowledgements);
    }
  }

  private static boolean hasOtherSource(Write write, LogEntry entry) {
    String requested = write.batch().sourceId();
    String committed = entry.batch().sourceId();
    return !requested.isEmpty() && !committed.isEmpty() && !requested.equals(committed);
  }

  private boolean mayConflict(Write write) {
    if (!(write instanceof CommitFiles commit)) {
      return !(write instanceof AppendRows);
    }
    ReadSet readSet = commit.readSet();
    return readSet != null
        && model.getVersions(readSet.version(), model.getHeadVersion()).stream()
            .anyMatch(version -> conflictsWithEntry(commit, readSet.range(), version.entry()));
  }

  private static boolean conflictsWithEntry(CommitFiles commit, RowRange range, LogEntry entry) {
    if (entry.kind() == LogEntry.Kind.COMPACTION) {
      return !Collections.disjoint(entry.removed(), commit.removed());
    }
    return entry.added().stream().anyMatch(file -> file.partition() == range.partition())
        || entry.removed().stream().anyMatch(file -> file.partition() == range.partition());
  }
}
