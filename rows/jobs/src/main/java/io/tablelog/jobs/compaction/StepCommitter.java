package io.tablelog.jobs.compaction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.client.Table;
import io.tablelog.core.file.Partition;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadFactory;
import java.util.stream.Collectors;

/**
 * Commits the batches of steps so that a reservation delays only its own partitions. Those get a
 * separate transaction, whose commit waits in the background. Its declaration keeps later steps
 * away from them. Not thread-safe.
 */
final class StepCommitter {
  /** Bounds the threads and the open leases. With more, a step waits for its commit. */
  private static final int MAX_BACKGROUND_COMMIT_COUNT = 8;

  /** How often a step checks whether its pending commit waits for a lock or a reservation. */
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(1);

  private static final ThreadFactory THREAD_FACTORY =
      new ThreadFactoryBuilder()
          .setDaemon(true)
          .setNameFormat("tablelog-compaction-commit-%d")
          .build();

  private final Table table;
  private final List<CompletableFuture<CompactionCommit.Result>> commits = new ArrayList<>();

  /** Their next copy is kept, so that frequent reservations cannot starve these partitions. */
  private final Set<Partition> discardedPartitions = new HashSet<>();

  private long lastCommitVersion;

  StepCommitter(Table table) {
    this.table = table;
  }

  /** Rewrites {@code groups}, which were selected when the leases had {@code claims}. */
  void compactBatch(CompactionPass pass, List<FileGroup> groups, LeaseClaims claims) {
    Map<Boolean, List<FileGroup>> groupsByContention =
        groups.stream()
            .collect(
                Collectors.partitioningBy(
                    group ->
                        claims.isReserved(group.getPartition())
                            || discardedPartitions.contains(group.getPartition())));
    List<FileGroup> uncontended = requireNonNull(groupsByContention.get(false));
    List<FileGroup> contended = requireNonNull(groupsByContention.get(true));
    if (!uncontended.isEmpty()) {
      commitBatch(pass, discardReservedCopies(pass, pass.copyBatch(uncontended)));
    }
    if (!contended.isEmpty()) {
      contended.forEach(group -> discardedPartitions.remove(group.getPartition()));
      commitBatch(pass, pass.copyBatch(contended));
    }
  }

  /** Adds the commits that have completed to {@code pass}, or throws the failure of one. */
  void collectCommits(CompactionPass pass) {
    Iterator<CompletableFuture<CompactionCommit.Result>> iterator = commits.iterator();
    while (iterator.hasNext()) {
      CompletableFuture<CompactionCommit.Result> commit = iterator.next();
      if (commit.isDone()) {
        iterator.remove();
        CompactionCommit.Result result = Transfers.awaitResult(commit);
        lastCommitVersion = Math.max(lastCommitVersion, result.version().orElse(0));
        pass.recordCommit(result);
      }
    }
  }

  boolean hasPendingCommit() {
    return !commits.isEmpty();
  }

  long getLastCommitVersion() {
    return lastCommitVersion;
  }

  /** Omits the partitions that were reserved during the copy, if they would delay others. */
  private CopiedBatch discardReservedCopies(CompactionPass pass, CopiedBatch batch) {
    Set<Partition> partitions = batch.listPartitions();
    Set<Partition> reserved = Set.copyOf(Sets.filter(partitions, batch.claims()::isReserved));
    if (reserved.equals(partitions)) {
      return batch;
    }
    discardedPartitions.addAll(reserved);
    reserved.forEach(pass::deferPartition);
    return batch.withoutPartitions(reserved);
  }

  private void commitBatch(CompactionPass pass, CopiedBatch batch) {
    CompletableFuture<CompactionCommit.Result> commit =
        CompletableFuture.supplyAsync(
            batch::commitAndClose, task -> THREAD_FACTORY.newThread(task).start());
    commits.add(commit);
    while (!Delays.awaitCompletion(commit, POLL_INTERVAL)) {
      collectCommits(pass);
      if (commits.size() <= MAX_BACKGROUND_COMMIT_COUNT && isReserved(batch)) {
        return;
      }
    }
    collectCommits(pass);
  }

  private boolean isReserved(CopiedBatch batch) {
    return batch.transaction().getAsync().getLock().isQueued()
        || batch.listPartitions().stream()
            .anyMatch(LeaseClaims.readOthers(table, batch.transaction())::isReserved);
  }
}
