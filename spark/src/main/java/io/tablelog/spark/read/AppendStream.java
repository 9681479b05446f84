package io.tablelog.spark.read;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.spark.session.TableVersion;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.connector.read.streaming.MicroBatchStream;
import org.apache.spark.sql.connector.read.streaming.Offset;
import org.apache.spark.sql.connector.read.streaming.ReadLimit;
import org.apache.spark.sql.connector.read.streaming.ReadMaxFiles;
import org.apache.spark.sql.connector.read.streaming.SupportsTriggerAvailableNow;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * The streaming source: the rows of an initial snapshot, then those of each later append. The files
 * between two offsets depend only on the log, so a replayed micro-batch has the same rows.
 */
final class AppendStream implements MicroBatchStream, SupportsTriggerAvailableNow {
  /** Options of Delta Lake and Iceberg that select rows, so ignoring one would return others. */
  private static final List<String> FOREIGN_OPTIONS =
      List.of("startingVersion", "startingTimestamp", "readChangeFeed", "stream-from-timestamp");

  private static final int DEFAULT_MAX_FILE_COUNT = 1000;

  private final Table table;
  private final long incarnation;
  private final FileReaderFactory readerFactory;
  private final @Nullable String startingVersion;
  private final boolean skipsChangeCommits;
  private final int maxFileCount;
  private OptionalLong finalVersion = OptionalLong.empty();
  private long snapshotVersion = StreamOffset.UNSTARTED;
  private List<DataFile> snapshotFiles = List.of();

  AppendStream(
      TableVersion version, FileReaderFactory readerFactory, CaseInsensitiveStringMap options) {
    for (String option : FOREIGN_OPTIONS) {
      checkArgument(
          !options.containsKey(option),
          "The stream option %s is not supported; starting-version selects the first commit",
          option);
    }
    this.table = version.table();
    this.incarnation = version.snapshot().getIncarnation();
    this.readerFactory = readerFactory;
    this.startingVersion = options.get("starting-version");
    this.skipsChangeCommits = options.getBoolean("skip-change-commits", false);
    this.maxFileCount = options.getInt("max-files-per-trigger", DEFAULT_MAX_FILE_COUNT);
    checkArgument(maxFileCount > 0, "max-files-per-trigger=%s must be positive", maxFileCount);
    checkArgument(
        startingVersion == null || startingVersion.matches("latest|[0-9]{1,18}"),
        "starting-version=%s must be a version or \"latest\"",
        startingVersion);
  }

  /** Spark does not store the initial offset, so it must not depend on the table's head. */
  @Override
  public Offset initialOffset() {
    return startingVersion == null || startingVersion.equals("latest")
        ? new StreamOffset(incarnation, StreamOffset.UNSTARTED, 0)
        : createOffset(Math.max(incarnation, Long.parseLong(startingVersion) - 1));
  }

  @Override
  public Offset deserializeOffset(String json) {
    StreamOffset offset = StreamOffset.parseJson(json);
    checkState(
        offset.incarnation == incarnation,
        "Table %s was dropped and created again after this stream's checkpoint; use a new checkpoint location",
        table.getName());
    return offset;
  }

  @Override
  public ReadLimit getDefaultReadLimit() {
    return ReadLimit.maxFiles(maxFileCount);
  }

  @Override
  public void prepareForTriggerAvailableNow() {
    finalVersion = OptionalLong.of(table.getSnapshot().getVersion());
  }

  @Override
  public Offset latestOffset() {
    throw new UnsupportedOperationException(
        "Spark calls latestOffset(start, limit) on this source");
  }

  @Override
  public Offset latestOffset(Offset startOffset, ReadLimit limit) {
    StreamOffset start = (StreamOffset) startOffset;
    long fileLimit =
        limit instanceof ReadMaxFiles maxFiles ? maxFiles.maxFiles() : Integer.MAX_VALUE;
    long headVersion = finalVersion.orElseGet(() -> table.getSnapshot().getVersion());
    if (start.snapshotFileIndex != StreamOffset.COMPLETE) {
      long version = start.version == StreamOffset.UNSTARTED ? headVersion : start.version;
      long endIndex = start.snapshotFileIndex + fileLimit;
      return endIndex >= listSnapshotFiles(start, version).size()
          ? createOffset(version)
          : new StreamOffset(incarnation, version, (int) endIndex);
    }
    long endVersion = start.version;
    long fileCount = 0;
    if (headVersion > start.version) {
      for (HistoryEntry entry : table.readHistory(start.version, headVersion)) {
        // The rows before a rejected commit are delivered first.
        if (endVersion > start.version && !skipsChangeCommits && changesRows(entry)) {
          break;
        }
        fileCount += isAppend(entry) ? entry.added().fileCount() : 0;
        endVersion = entry.version();
        if (fileCount >= fileLimit) {
          break;
        }
      }
    }
    return createOffset(endVersion);
  }

  @Override
  public InputPartition[] planInputPartitions(Offset startOffset, Offset endOffset) {
    StreamOffset start = (StreamOffset) startOffset;
    StreamOffset end = (StreamOffset) endOffset;
    List<DataFile> files = new ArrayList<>();
    if (start.snapshotFileIndex != StreamOffset.COMPLETE) {
      List<DataFile> snapshot = listSnapshotFiles(start, end.version);
      files.addAll(
          snapshot.subList(
              start.snapshotFileIndex,
              end.snapshotFileIndex == StreamOffset.COMPLETE
                  ? snapshot.size()
                  : end.snapshotFileIndex));
    } else if (end.version > start.version) {
      snapshotFiles = List.of();
      snapshotVersion = StreamOffset.UNSTARTED;
      for (Change change : table.readChanges(start.version, end.version, Predicates.alwaysTrue())) {
        if (isAppend(change.entry())) {
          files.addAll(change.addedFiles());
        }
      }
    }
    return FileTask.planTasks(files, readerFactory.readsFiles());
  }

  private static boolean changesRows(HistoryEntry entry) {
    return entry.kind() == HistoryEntry.Kind.RESTORE
        || (entry.kind() == HistoryEntry.Kind.WRITE && entry.removed().fileCount() > 0);
  }

  /** Returns whether the stream delivers the files that {@code entry} adds. */
  private boolean isAppend(HistoryEntry entry) {
    if (changesRows(entry)) {
      checkState(
          skipsChangeCommits,
          "Version %s of table %s (%s) changes or deletes rows, which a stream of appends cannot represent; set skip-change-commits=true to ignore such commits",
          entry.version(),
          table.getName(),
          entry.operation());
      return false;
    }
    return entry.kind() != HistoryEntry.Kind.COMPACTION;
  }

  /** A checkpoint inside the snapshot takes precedence over {@code starting-version}. */
  private List<DataFile> listSnapshotFiles(StreamOffset start, long version) {
    if (startingVersion != null && start.version == StreamOffset.UNSTARTED) {
      return List.of();
    }
    if (snapshotVersion != version) {
      snapshotFiles =
          table.getSnapshotAt(version).scanFiles(Predicates.alwaysTrue()).stream()
              .sorted(Comparator.comparing(DataFile::getPath))
              .toList();
      snapshotVersion = version;
    }
    return snapshotFiles;
  }

  private StreamOffset createOffset(long version) {
    return new StreamOffset(incarnation, version, StreamOffset.COMPLETE);
  }

  @Override
  public PartitionReaderFactory createReaderFactory() {
    return readerFactory;
  }

  @Override
  public void commit(Offset end) {}

  @Override
  public void stop() {}
}
