package io.tablelog.spark.read;

import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import java.util.List;
import org.apache.spark.sql.connector.read.InputPartition;
import org.apache.spark.sql.connector.read.PartitionReaderFactory;
import org.apache.spark.sql.types.StructType;

/** Turns the positions of a {@link TableStream} into tasks. */
interface StreamContent {
  /** Returns whether {@link #admitCommit} throws for {@code entry}. */
  boolean rejectsCommit(HistoryEntry entry);

  /** Subtracts the input of {@code entry} from the {@code budget} of a micro-batch. */
  void admitCommit(HistoryEntry entry, MicroBatchBudget budget);

  /** Returns the columns whose statistics {@link #planSnapshot} needs. */
  List<Integer> listStatisticsFieldIds(Snapshot head);

  /** Plans {@code files}, which are a part of the initial snapshot at {@code version}. */
  InputPartition[] planSnapshot(Context context, long version, List<DataFile> files);

  /** Plans the commits in ({@code afterVersion}, {@code throughVersion}]. */
  InputPartition[] planCommits(Context context, long afterVersion, long throughVersion);

  PartitionReaderFactory createReaderFactory(Context context);

  /**
   * The state of a running stream.
   *
   * @param table also reaches the versions before an undrop
   * @param head is at least the end of the micro-batch
   */
  record Context(Table table, Snapshot head, StructType readSchema) {}
}
