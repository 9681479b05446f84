package io.tablelog.jobs.compaction;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.store.Transfers;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the batches of one {@link WorkKind}, one at a time. Not thread-safe. */
final class BatchRunner {
  private record Batch(
      CompactionPass pass, Set<String> paths, CompletableFuture<Void> completion) {}

  /** Used only by the running batch, if there is one. */
  private final StepCommitter committer;

  private @Nullable Batch running;
  private long lastCommitVersion;

  BatchRunner(Table table) {
    this.committer = new StepCommitter(table);
  }

  /** Rewrites {@code groups} on {@code executor}. Nothing else may use {@code pass}. */
  void startBatch(
      CompactionPass pass, List<FileGroup> groups, LeaseClaims claims, Executor executor) {
    checkState(running == null, "A batch is running");
    running =
        new Batch(
            pass,
            groups.stream()
                .flatMap(group -> group.files().stream())
                .map(DataFile::getPhysicalPath)
                .collect(Collectors.toSet()),
            CompletableFuture.runAsync(
                () -> committer.compactBatch(pass, groups, claims), executor));
  }

  /** Adds the work that has completed to {@code total}, or throws its failure. */
  void collectResults(CompactionPass total) {
    Batch batch = running;
    if (batch == null) {
      committer.collectCommits(total);
    } else if (batch.completion().isDone()) {
      running = null;
      total.addPass(batch.pass());
      Transfers.awaitResult(batch.completion());
    } else {
      return;
    }
    lastCommitVersion = committer.getLastCommitVersion();
  }

  boolean isRunning() {
    return running != null;
  }

  /** Also true while a commit waits for a reservation, which does not block the next batch. */
  boolean hasPendingWork() {
    return running != null || committer.hasPendingCommit();
  }

  /** Unlike the leases, this also knows a batch whose declaration is not yet in the log. */
  boolean isRewriting(DataFile file) {
    return running != null && running.paths().contains(file.getPhysicalPath());
  }

  /** Returns the version of the last collected commit, or 0. */
  long getLastCommitVersion() {
    return lastCommitVersion;
  }
}
