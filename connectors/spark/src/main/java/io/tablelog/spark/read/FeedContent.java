package io.tablelog.spark.read;

import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.schema.Field;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.StoredNames;
import io.tablelog.spark.session.TableVersion;
import java.time.Instant;
import java.util.List;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;

/** A stream of the change feed. The rows of the initial snapshot are inserts of its version. */
record FeedContent(TableVersion plannedVersion, List<Field> keyColumns) implements StreamContent {
  @Override
  public boolean rejectsCommit(HistoryEntry entry) {
    return false;
  }

  /**
   * A group of upserts removes and adds each file that it gives deleted positions, and the feed
   * opens such a file once for many commits. Any other commit counts with its whole files.
   */
  @Override
  public void admitCommit(HistoryEntry entry, MicroBatchBudget budget) {
    if (!entry.members().isEmpty() && entry.rowCounts().isPresent()) {
      RowCounts counts = entry.rowCounts().get();
      budget.subtractInput(
          Math.max(1, entry.added().fileCount() - entry.removed().fileCount()),
          Math.max(0, entry.added().byteCount() - entry.removed().byteCount()),
          counts.insertedRowCount() + counts.updatedRowCount() + counts.deletedRowCount());
    } else if (entry.kind() != HistoryEntry.Kind.COMPACTION) {
      budget.subtractInput(
          Math.max(entry.added().fileCount(), entry.removed().fileCount()),
          Math.max(entry.added().byteCount(), entry.removed().byteCount()),
          Math.max(entry.added().rowCount(), entry.removed().rowCount()));
    }
  }

  @Override
  public List<Integer> listStatisticsFieldIds(Snapshot head) {
    return List.of();
  }

  @Override
  public InputPartition[] planSnapshot(Context context, long version, List<DataFile> files) {
    new StoredNames(context.table(), context.head().getDefinition())
        .describeMisreading(version, files)
        .ifPresent(AppendContent::throwMisreading);
    Instant timestamp = context.table().getSnapshotAt(version).getTimestamp();
    return FeedTask.planTasks(ChangeFeed.planInserts(version, timestamp, files));
  }

  @Override
  public InputPartition[] planCommits(Context context, long afterVersion, long throughVersion) {
    return FeedTask.planTasks(ChangeFeed.planSplits(context.table(), afterVersion, throughVersion));
  }

  /** Only the head knows the partitioning and the imported names of every file. */
  @Override
  public PartitionReaderFactory createReaderFactory(Context context) {
    return new FeedReaderFactory(
        plannedVersion.withSnapshot(context.head()).getFiles(),
        plannedVersion.getSchema(),
        context.readSchema(),
        keyColumns);
  }
}
