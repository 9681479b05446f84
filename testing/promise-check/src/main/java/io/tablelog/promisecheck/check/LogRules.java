package io.tablelog.promisecheck.check;

import io.tablelog.promisecheck.check.TableModel.Version;
import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.FileRef;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.CommitFiles;
import io.tablelog.promisecheck.history.Request.ReadSet;
import io.tablelog.promisecheck.history.Request.Restore;
import io.tablelog.promisecheck.history.Row;
import java.util.List;
import java.util.Optional;

/** Checks each log entry against the requests and against the version before it. */
record LogRules(TableModel model, ObservedVersions observed, Violations violations) {
  void checkVersion(Version version) {
    LogEntry entry = version.entry();
    Version previous = model.getVersion(entry.version() - 1);
    violations.checkRule(
        Rule.VALID_LOG,
        entry.removed().stream().allMatch(previous.files()::containsElement),
        "A removed file is not live",
        entry);
    LogEntry first = model.findEntry(entry.batch()).orElseThrow();
    violations.checkRule(
        Rule.UNIQUE_BATCH,
        first.version() == entry.version(),
        "Two entries have one batch id",
        first,
        entry);
    if (entry.kind() != LogEntry.Kind.RESTORE) {
      entry.added().forEach(file -> checkAddition(entry, file));
    }
    if (entry.kind() == LogEntry.Kind.WRITE || entry.kind() == LogEntry.Kind.RESTORE) {
      violations.checkRule(
          Rule.REQUESTED_COMMIT,
          !version.origins().isEmpty(),
          "No client requested the entry",
          entry);
    }
    if (!version.origins().isEmpty()) {
      checkOrigins(version, previous);
    }
  }

  private void checkAddition(LogEntry entry, FileRef file) {
    Optional<FileRef> replaced =
        entry.removed().stream().filter(removed -> removed.path().equals(file.path())).findAny();
    if (replaced.isPresent()) {
      violations.checkRule(
          Rule.VALID_LOG,
          file.deletedRowCount() >= replaced.get().deletedRowCount(),
          "A deletion vector shrinks",
          entry);
      violations.checkRule(
          Rule.VALID_LOG,
          replaced.get().listPaths().containsAll(file.earlierVectorPaths()),
          "Positions are added to a vector that the file does not have",
          entry);
    } else {
      violations.checkRule(
          Rule.VALID_LOG,
          model.findEntry(file).orElseThrow().equals(entry),
          "A path is added twice",
          entry);
    }
  }

  private void checkOrigins(Version version, Version previous) {
    LogEntry entry = version.entry();
    Call origin = version.origins().get(0);
    violations.checkRule(
        Rule.COMMIT_ORDER,
        observed.getHighestBefore(origin.startNanos()) < entry.version(),
        "The version, or a later one, was returned before the request was sent",
        entry,
        origin);
    // Calls with one file are copies of one request. Each run of a job is a separate request.
    List<Call> refusals =
        version.origins().stream().filter(call -> call.response().outcome().isRefusal()).toList();
    violations.checkRule(
        Rule.FINAL_REFUSAL,
        origin.request() instanceof CommitFiles
            ? refusals.isEmpty()
            : refusals.size() < version.origins().size(),
        "A refused request committed",
        entry,
        refusals);
    if (origin.request() instanceof CommitFiles commit) {
      violations.checkRule(
          Rule.ATOMIC_COMMIT,
          entry.added().equals(List.of(commit.added()))
              && Digest.computeDigest(entry.removed())
                  .equals(Digest.computeDigest(commit.removed()))
              && (commit.batch().equals(Batch.NONE) || commit.batch().equals(entry.batch())),
          "The entry differs from the request",
          entry,
          origin);
      ReadSet readSet = commit.readSet();
      if (readSet != null) {
        List<Row> expectedRows = TableModel.selectRows(previous.rows(), readSet.range());
        violations.checkRule(
            Rule.SERIALIZABLE_READ,
            Digest.computeDigest(expectedRows).equals(readSet.rows()),
            "The rows read differ from those just before the commit",
            entry,
            origin,
            expectedRows);
      }
    } else if (origin.request() instanceof Restore restore) {
      violations.checkRule(
          Rule.RESTORED_FILES,
          model.hasVersion(restore.version())
              && computeFileDigest(version)
                  .equals(computeFileDigest(model.getVersion(restore.version()))),
          "The files differ from those of the restored version",
          entry,
          origin);
    }
  }

  private static Digest computeFileDigest(Version version) {
    return Digest.computeDigest(version.files().getElements(Request.ALL_PARTITIONS));
  }
}
