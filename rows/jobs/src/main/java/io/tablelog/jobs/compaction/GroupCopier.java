package io.tablelog.jobs.compaction;

import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.parquet.copy.FileCopy;
import java.util.List;

/**
 * Runs a {@link io.tablelog.parquet.copy.FileCopier} on each group, in this process or in others.
 */
public interface GroupCopier {
  /**
   * Copies the live rows of each group to new files of {@code transaction}, without adding them.
   */
  List<FileCopy> copyGroups(
      Table table, Transaction transaction, List<FileGroup> groups, CompactionOptions options);

  /** Returns the size of a batch of groups that keeps all processors busy for some seconds. */
  long getBatchByteCount();
}
