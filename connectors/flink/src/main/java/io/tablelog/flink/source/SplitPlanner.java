package io.tablelog.flink.source;

import static io.tablelog.flink.connection.JobFailures.createPermanentFailure;

import com.google.common.collect.Lists;
import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.ChangeSplit;
import io.tablelog.jobs.feed.FileRows;
import io.tablelog.jobs.feed.RowDelta;
import io.tablelog.jobs.feed.StoredNames;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates the splits that follow a position, in rounds that keep checkpoints small. */
public final class SplitPlanner {
  static final int DEFAULT_ROUND_FILE_COUNT = 2000;

  private static final int SPLIT_COMMIT_COUNT = 100;

  private final SourceSettings settings;
  private final Table table;
  private final int roundFileCount;
  private @Nullable InitialSnapshot initialSnapshot;

  private record InitialSnapshot(Instant timestamp, List<DataFile> sortedFiles) {}

  /** A round exceeds {@code roundFileCount} only to include the whole of its last commit. */
  public SplitPlanner(SourceSettings settings, Table table, int roundFileCount) {
    this.roundFileCount = roundFileCount;
    this.settings = settings;
    this.table = table;
  }

  /** Returns the new position and its new splits. It equals {@code position} at the head. */
  public SourceState planRound(SourcePosition position, long splitNumber) {
    Snapshot head = table.getSnapshot();
    if (position.version() > head.getVersion()) {
      throw createPermanentFailure(
          "The source has read version %d, but %s ends at version %d, so it is an older copy"
              .formatted(position.version(), settings.connection(), head.getVersion()));
    }
    if (position.isInSnapshot()) {
      return planSnapshot(position, splitNumber);
    }
    long lastVersion = Math.min(head.getVersion(), position.endVersion());
    if (lastVersion == position.version()) {
      return new SourceState(position, splitNumber, List.of());
    }
    if (!position.isChangelog()) {
      return planAppends(position, splitNumber, lastVersion, head);
    }
    long throughVersion = Math.min(lastVersion, position.version() + SPLIT_COMMIT_COUNT);
    return new SourceState(
        position.advanceToVersion(throughVersion),
        splitNumber + 1,
        List.of(TableSplit.ofCommits(splitNumber, position.version(), throughVersion)));
  }

  private SourceState planSnapshot(SourcePosition position, long splitNumber) {
    long version = position.version();
    InitialSnapshot snapshot = initialSnapshot == null ? loadSnapshot(version) : initialSnapshot;
    List<DataFile> files = snapshot.sortedFiles();
    int startIndex = 0;
    if (position.lastFile() != null) {
      // The file is absent if the job now has another filter.
      startIndex = Math.abs(Collections.binarySearch(files, position.lastFile()) + 1);
    }
    int endIndex = Math.min(files.size(), startIndex + roundFileCount);
    boolean isLastRound = endIndex == files.size();
    initialSnapshot = isLastRound ? null : snapshot;
    return splitFiles(
        isLastRound
            ? position.advanceToVersion(version)
            : position.advanceToFile(files.get(endIndex - 1)),
        splitNumber,
        version,
        snapshot.timestamp(),
        files.subList(startIndex, endIndex));
  }

  private InitialSnapshot loadSnapshot(long version) {
    settings.checkRetained(table, version);
    Snapshot snapshot = table.getSnapshotAt(version);
    // Under another schema, the filter's names may denote other fields.
    boolean canFilter =
        snapshot.getDefinition().getSchema().equals(settings.definition().getSchema());
    List<DataFile> files =
        snapshot.scanFiles(canFilter ? settings.fileFilter() : Predicates.alwaysTrue()).stream()
            .map(StatisticsSelection.NONE::projectFile)
            .sorted()
            .toList();
    new StoredNames(table, table.getSnapshot().getDefinition())
        .describeMisreading(version, files)
        .ifPresent(SplitPlanner::throwMisreading);
    return new InitialSnapshot(snapshot.getTimestamp(), files);
  }

  private static void throwMisreading(String message) {
    throw createPermanentFailure(message);
  }

  private SourceState planAppends(
      SourcePosition position, long splitNumber, long lastVersion, Snapshot head) {
    List<DataFile> files = new ArrayList<>();
    StoredNames names = new StoredNames(table, head.getDefinition());
    HistoryEntry first = null;
    long throughVersion = lastVersion;
    for (Change change :
        table.readChanges(position.version(), lastVersion, Predicates.alwaysTrue())) {
      List<FileRows> appended = listAppendedRows(change, names);
      long version = change.entry().version();
      if (!appended.isEmpty()) {
        // A redacted commit may have expired after the head was read.
        if (change.isRedacted() || (first == null && version < head.getOldestRetainedVersion())) {
          settings.checkRetained(table, version);
        }
        names.describeMisreading(change).ifPresent(SplitPlanner::throwMisreading);
        first = first == null ? change.entry() : first;
      }
      appended.forEach(rows -> files.add(StatisticsSelection.NONE.projectFile(rows.file())));
      if (files.size() >= roundFileCount) {
        throughVersion = version;
        break;
      }
    }
    SourcePosition next = position.advanceToVersion(throughVersion);
    return first == null
        ? new SourceState(next, splitNumber, List.of())
        : splitFiles(next, splitNumber, first.version(), first.timestamp(), files);
  }

  private List<FileRows> listAppendedRows(Change change, StoredNames names) {
    HistoryEntry entry = change.entry();
    RowDelta delta = RowDelta.of(change);
    if (entry.kind() != HistoryEntry.Kind.RESTORE
        && !names.movesValues(change)
        && delta.before().isEmpty()
        && delta.after().stream().allMatch(rows -> rows.excluded() == null)) {
      return delta.after();
    }
    // A migration's catch-up combines the source's appends, compactions and row changes.
    if (entry.kind() == HistoryEntry.Kind.IMPORT && !delta.after().isEmpty()) {
      throw createPermanentFailure(
          "Version %d of %s is a migration's catch-up that adds and removes files, so a source of appends cannot tell appended rows from rewritten ones. Start a new job with changelog (setChangelog)"
              .formatted(entry.version(), settings.connection()));
    }
    if (settings.skipsChangeCommits()) {
      return List.of();
    }
    throw createPermanentFailure(
        ("Version %d of %s (%s) changes or deletes rows, which a source of appends cannot represent. Start a new job with changelog"
                + " (setChangelog), or resume with skip-change-commits (setSkipChangeCommits) to ignore such commits")
            .formatted(entry.version(), settings.connection(), entry.operation()));
  }

  private static SourceState splitFiles(
      SourcePosition next,
      long splitNumber,
      long firstVersion,
      Instant timestamp,
      List<DataFile> files) {
    List<TableSplit> splits = new ArrayList<>();
    for (ChangeSplit group : ChangeFeed.planInserts(firstVersion, timestamp, files)) {
      splits.add(
          new TableSplit(
              splitNumber + splits.size(),
              firstVersion - 1,
              next.version(),
              timestamp.toEpochMilli(),
              FileList.of(Lists.transform(group.files(), FileRows::file)),
              0));
    }
    return new SourceState(next, splitNumber + splits.size(), splits);
  }
}
