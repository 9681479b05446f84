package io.tablelog.sequencer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Commits the small appends of one table in groups, with one file for each partition and group.
 * While the table also gets change batches, each group takes a position in the order of its {@link
 * Sequencer}. Thread-safe.
 */
final class AppendCombiner {
  /**
   * The shortest time between the starts of two groups. An append to an idle table does not wait.
   * journal/decisions/served-sequencer.md has the measurements.
   */
  private static final Duration GROUP_INTERVAL = Duration.ofMillis(150);

  private static final int MAX_RUNNING_GROUP_COUNT = 8;
  private static final int MAX_MEMBER_BYTE_COUNT = GroupedBatch.MAX_GROUP_BYTE_COUNT / 2;
  private static final long MAX_VALUE_BYTE_COUNT = 64 << 20;
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tablelog-combiner-%d").build());

  private record WaitingAppend(
      AppendedRows content, GroupedBatch member, CompletableFuture<JobResult> outcome) {}

  private final Table table;
  private final Scheduler scheduler = SystemScheduler.getInstance();
  private final Deque<WaitingAppend> queue = new ArrayDeque<>();
  private boolean isWithinInterval;
  private int runningGroupCount;

  AppendCombiner(Table table) {
    this.table = table;
  }

  /** The future fails with {@link IllegalArgumentException} if the table has another definition. */
  CompletableFuture<JobResult> submitAppend(AppendedRows content, GroupedBatch member) {
    // The log would find a duplicate too, but the whole group would then be written again.
    return BatchGroups.findKnownDuplicate(table, member)
        .thenCompose(
            original ->
                original.isPresent()
                    ? completedFuture(describeDuplicate(original.get()))
                    : enqueueAppend(content, member));
  }

  private synchronized CompletableFuture<JobResult> enqueueAppend(
      AppendedRows content, GroupedBatch member) {
    WaitingAppend append =
        new WaitingAppend(
            content,
            member.withAppendedRowCount(content.rows().getRowCount()),
            new CompletableFuture<>());
    queue.add(append);
    startGroupIfDue();
    return append.outcome();
  }

  private synchronized void startGroupIfDue() {
    if (queue.isEmpty() || isWithinInterval || runningGroupCount == MAX_RUNNING_GROUP_COUNT) {
      return;
    }
    List<WaitingAppend> group = new ArrayList<>();
    long memberByteCount = 0;
    long valueByteCount = 0;
    while (!queue.isEmpty()
        && memberByteCount < MAX_MEMBER_BYTE_COUNT
        && valueByteCount < MAX_VALUE_BYTE_COUNT) {
      WaitingAppend append = queue.remove();
      memberByteCount += append.member().getByteCount();
      valueByteCount += append.content().rows().getByteCount();
      group.add(append);
    }
    try {
      THREADS.execute(() -> runGroup(group));
      runningGroupCount++;
    } catch (OutOfMemoryError threadLimit) {
      group.forEach(append -> append.outcome().completeExceptionally(threadLimit));
    }
    if (queue.isEmpty()) {
      isWithinInterval = true;
      scheduler.scheduleTask(GROUP_INTERVAL, this::endInterval);
    } else {
      startGroupIfDue();
    }
  }

  private synchronized void endInterval() {
    isWithinInterval = false;
    startGroupIfDue();
  }

  private void runGroup(List<WaitingAppend> group) {
    try {
      commitGroup(group);
    } finally {
      synchronized (this) {
        runningGroupCount--;
        startGroupIfDue();
      }
    }
  }

  /** Gives every append its outcome. Bisection finds one that has an invalid partition value. */
  private void commitGroup(List<WaitingAppend> group) {
    try {
      for (var appends = listUndecided(group);
          !appends.isEmpty();
          appends = listUndecided(appends)) {
        runAttempt(appends);
      }
    } catch (RuntimeException | Error failure) {
      if (failure instanceof IllegalArgumentException && group.size() > 1) {
        Lists.partition(group, (group.size() + 1) / 2).forEach(this::commitGroup);
      } else {
        group.forEach(append -> append.outcome().completeExceptionally(failure));
      }
    }
  }

  /** Decides at least one append, or throws. */
  private void runAttempt(List<WaitingAppend> appends) {
    TableDefinition known = table.getDefinition();
    TableDefinition definition =
        appends.stream().allMatch(append -> append.content().definition().equals(known))
            ? known
            : table.getSnapshot().getDefinition();
    appends.stream()
        .filter(append -> !append.content().definition().equals(definition))
        .forEach(AppendCombiner::rejectDefinition);
    // A rerun waits for the next attempt, in which it is a duplicate.
    Set<BatchId> ids = new HashSet<>();
    List<WaitingAppend> members =
        listUndecided(appends).stream()
            .filter(append -> ids.add(append.member().getBatch().withSourceId("")))
            .toList();
    if (members.isEmpty()) {
      return;
    }
    AppendGroup group =
        new AppendGroup(
            definition,
            Lists.transform(members, member -> member.content().rows()),
            Lists.transform(members, WaitingAppend::member));
    try {
      JobResult result =
          SharedSequencers.findSequencer(table)
              .flatMap(sequencer -> Transfers.awaitResult(sequencer.submitAppends(group)))
              .orElseGet(() -> group.commitDirectly(table));
      members.forEach(member -> member.outcome().complete(result));
    } catch (GroupRefusedException refusal) {
      refusal
          .getDuplicates()
          .forEach(
              (index, original) ->
                  members.get(index).outcome().complete(describeDuplicate(original)));
      refusal
          .getFailures()
          .forEach((index, failure) -> members.get(index).outcome().completeExceptionally(failure));
    } catch (CommitConflictException changedDefinition) {
      members.forEach(AppendCombiner::rejectDefinition);
    }
  }

  private static void rejectDefinition(WaitingAppend append) {
    append
        .outcome()
        .completeExceptionally(
            new IllegalArgumentException(
                "The rows were encoded for another definition of the table"));
  }

  private static JobResult describeDuplicate(Committed original) {
    return JobResult.createResult(original, List.of(), List.of(), 0);
  }

  private static List<WaitingAppend> listUndecided(List<WaitingAppend> appends) {
    return appends.stream().filter(append -> !append.outcome().isDone()).toList();
  }
}
