package io.tablelog.jobs.compaction;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.Partition;
import io.tablelog.parquet.copy.FileCopy;
import java.util.List;
import java.util.Set;

/**
 * An open compaction transaction whose files are written. Its owner must call {@link
 * #commitAndClose}.
 *
 * @param claims those of other transactions, read after the copy
 */
record CopiedBatch(
    Transaction transaction, CompactionCommit commit, List<FileCopy> copies, LeaseClaims claims) {
  Set<Partition> listPartitions() {
    return ImmutableSet.copyOf(Lists.transform(copies, FileCopy::getPartition));
  }

  CopiedBatch withoutPartitions(Set<Partition> partitions) {
    return new CopiedBatch(
        transaction,
        commit,
        copies.stream().filter(copy -> !partitions.contains(copy.getPartition())).toList(),
        claims);
  }

  CompactionCommit.Result commitAndClose() {
    try (transaction) {
      return commit.commitCopies(copies);
    }
  }
}
