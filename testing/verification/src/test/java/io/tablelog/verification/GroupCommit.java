package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.tablelog.client.Append;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.CommitRefusedException;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.GroupedBatch;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.verification.ReferenceModel.Intent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** One cycle of a {@link Sequencer}. It recomputes its files after each refusal. */
final class GroupCommit {
  private static final int MAX_ATTEMPT_COUNT = 5;

  private final Multiset<String> statistics;
  private final Cluster cluster;
  private final EventLoop loop;
  private final CheckedTable table;
  private List<StreamBatch> batches;
  private List<DataFile> changedFiles = List.of();
  private int attemptCount;

  GroupCommit(
      Cluster cluster, Multiset<String> statistics, CheckedTable table, List<StreamBatch> batches) {
    this.statistics = statistics;
    this.cluster = cluster;
    this.loop = cluster.loop;
    this.table = table;
    this.batches = batches;
  }

  CompletableFuture<Void> commitAppends() {
    return batches.isEmpty()
        ? completedFuture(null)
        : table
            .table
            .beginAppend()
            .thenCompose(
                append ->
                    repeatAttempt(() -> attemptAppend(append))
                        .whenComplete((unused, failure) -> append.close()));
  }

  /** The first attempt uses a read version of the age {@code staleness}. */
  CompletableFuture<Void> commitUpserts(Duration staleness) {
    return batches.isEmpty()
        ? completedFuture(null)
        : table.table.beginTransaction().thenCompose(begun -> commitUpserts(begun, staleness));
  }

  private CompletableFuture<Void> commitUpserts(AsyncTransaction transaction, Duration staleness) {
    transaction.setDefinitionCheck(DefinitionCheck.NONE);
    transaction.requestHold(loop.drawChance(0.5) ? Duration.ofSeconds(1) : Duration.ZERO);
    return table
        .client
        .node()
        .completeAfter(staleness)
        .thenCompose(unused -> repeatAttempt(() -> attemptUpsert(transaction)))
        .whenComplete(
            (unused, failure) ->
                Futures.observeOutcome(transaction.close(), closed -> {}, ignored -> {}));
  }

  /** Sends one attempt that has been computed. The batches that it leaves undecided time out. */
  CompletableFuture<Void> sendOnce(
      BiFunction<String, List<GroupedBatch>, CompletableFuture<Committed>> sendAttempt) {
    Intent request = cluster.model.createIntent("group", rows -> rows);
    return checkOutcome(
        request,
        () -> sendAttempt.apply(request.label, Lists.transform(batches, StreamBatch::member)),
        /* isChained= */ true);
  }

  private CompletableFuture<Void> repeatAttempt(Supplier<CompletableFuture<Void>> attempt) {
    return Futures.repeatStep(
        () ->
            attempt
                .get()
                .thenApply(unused -> !batches.isEmpty() && ++attemptCount < MAX_ATTEMPT_COUNT));
  }

  private CompletableFuture<Void> attemptAppend(Append append) {
    return table
        .writeFiles(append.getFileAllocator(), applyBatches(List.of()))
        .thenCompose(
            files -> {
              BatchGroups.cancelAdditions(append, changedFiles);
              changedFiles = files;
              append.addFiles(files);
              append.setDefinitionCheck(DefinitionCheck.NONE);
              return sendGroup(
                  append::setOperation, members -> BatchGroups.commitAppend(append, members));
            });
  }

  private CompletableFuture<Void> attemptUpsert(AsyncTransaction transaction) {
    NavigableSet<Long> ids = new TreeSet<>();
    batches.forEach(batch -> batch.rows().forEach(row -> ids.add(row.id())));
    RewriteJob job =
        new RewriteJob(
            cluster,
            table,
            RewriteJob.Plan.createDeletion(RowFilter.matchIds(ids.first(), ids.last())),
            transaction);
    CompletableFuture<?> advanced =
        attemptCount == 0 ? completedFuture(null) : transaction.advanceReadVersion();
    return advanced
        .thenCompose(unused -> job.scanFiles())
        .thenCompose(files -> replaceRows(job, files, ids))
        .thenCompose(unused -> sendGroup(transaction::setOperation, transaction::commitGroup));
  }

  private CompletableFuture<Void> replaceRows(RewriteJob job, List<FileRows> files, Set<Long> ids) {
    job.transaction.cancelAdditions(changedFiles);
    job.transaction.cancelRemovals(changedFiles);
    Set<TrackedRow> oldRows =
        Set.copyOf(
            FileModel.listLiveRows(files).stream()
                .filter(tracked -> ids.contains(tracked.row().id()))
                .toList());
    List<FileRows> masked =
        Lists.transform(
            RewriteJob.selectFiles(files, oldRows::contains), file -> file.deleteRows(oldRows));
    return job.replaceVectors(masked)
        .thenAcceptBoth(
            table.writeFiles(job.transaction.getFileAllocator(), applyBatches(List.of())),
            (unused, written) -> {
              job.transaction.addFiles(written);
              changedFiles = new ArrayList<>(written);
              masked.forEach(file -> changedFiles.add(file.file()));
            });
  }

  private List<Row> applyBatches(List<Row> before) {
    List<Row> rows = before;
    for (StreamBatch batch : batches) {
      rows = batch.intent().transaction.apply(rows);
    }
    return rows;
  }

  /** Sends {@link #batches}, and keeps only those that need another attempt. */
  private CompletableFuture<Void> sendGroup(
      Consumer<String> setOperation,
      Function<List<GroupedBatch>, CompletableFuture<Committed>> commitGroup) {
    // The model derives the rows from the logged members.
    Intent request = cluster.model.createIntent("group", rows -> rows);
    setOperation.accept(request.label);
    return checkOutcome(
        request,
        () -> commitGroup.apply(Lists.transform(batches, StreamBatch::member)),
        /* isChained= */ false);
  }

  private CompletableFuture<Void> checkOutcome(
      Intent request, Supplier<CompletableFuture<Committed>> send, boolean isChained) {
    return send.get()
        .thenAccept(
            committed -> {
              loop.checkInvariant(
                  cluster.model.getVersion(committed.version()).intent() == request,
                  "P1: a group was acknowledged with the version of another request",
                  committed);
              statistics.add(batches.size() > 1 ? "groups" : "groups of one");
              batches.forEach(batch -> batch.outcome().complete(committed));
              batches = List.of();
            })
        .exceptionallyCompose(
            wrapped -> {
              Throwable failure = Futures.unwrapFailure(wrapped);
              if (isChained
                  && failure instanceof CommitConflictException conflict
                  && conflict.getConflictingVersion() == 0) {
                // This refusal holds only for one copy.
                statistics.add("refused chains");
                return completedFuture(null);
              }
              if (failure instanceof CommitOutcomeUnknownException
                  && !isChained
                  && loop.drawChance(0.7)) {
                Failures.checkExpected(loop, failure);
                return checkOutcome(request, send, isChained);
              }
              if (failure instanceof CommitRefusedException) {
                loop.checkInvariant(!request.committed, "a committed group was refused", failure);
                request.refused = true;
              }
              if (failure instanceof GroupRefusedException refusal) {
                removeFailedMembers(refusal);
              } else if (!(failure instanceof CommitConflictException)) {
                return failedFuture(failure);
              }
              return completedFuture(null);
            });
  }

  private void removeFailedMembers(GroupRefusedException refusal) {
    statistics.add("refused groups");
    List<StreamBatch> remaining = new ArrayList<>();
    for (int index = 0; index < batches.size(); index++) {
      RuntimeException failure = refusal.getFailures().get(index);
      if (refusal.getDuplicates().containsKey(index)) {
        batches.get(index).outcome().complete(refusal.getDuplicates().get(index));
      } else if (failure == null) {
        remaining.add(batches.get(index));
      } else if (failure instanceof CommitOutcomeUnknownException) {
        statistics.add("undecided members");
      } else {
        batches.get(index).outcome().completeExceptionally(failure);
      }
    }
    loop.checkInvariant(remaining.size() < batches.size(), "a group was refused for no member");
    batches = remaining;
  }
}
