package io.tablelog.sequencer;

import static java.util.Objects.requireNonNull;

import io.tablelog.client.Committed;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.internal.commit.SequencedWrite;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.markers.InsertBounds;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.store.WorkingMemory;
import io.tablelog.sequencer.index.KeySearch;
import io.tablelog.sequencer.pipeline.Attempt;
import io.tablelog.sequencer.pipeline.AttemptContext;
import io.tablelog.sequencer.pipeline.FileScope;
import io.tablelog.sequencer.pipeline.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Change batches that commit as one entry. It reads every key of the group, so the log refuses it
 * after any concurrent change to them.
 *
 * <p>While it is delayed, other work can preempt its memory. So a delayed table blocks no other,
 * and two groups of one table cannot deadlock.
 */
final class UpsertGroup implements Operation {
  /** The work that stays valid for as long as the members and the definition do. */
  private record Plan(
      int memberCount,
      GroupChanges changes,
      BoundPredicate keyPredicate,
      FileScope scope,
      KeySearch search,
      GroupFiles files) {}

  /** The member at {@code index} cannot be applied after the earlier ones. */
  private static final class InvalidMemberException extends IllegalArgumentException {
    private static final long serialVersionUID = 1;

    final int index;

    InvalidMemberException(int index, IllegalArgumentException cause) {
      super(cause.getMessage(), cause);
      this.index = index;
    }
  }

  /** These two complete at the group's first attempt. */
  final CompletableFuture<Void> computation = new CompletableFuture<>();

  /** Yields the number of uploaded data files. */
  final CompletableFuture<Integer> upload = new CompletableFuture<>();

  private final SequencerContext sequencer;
  private final DuplicateBatches duplicates;
  private final WorkingMemory groupMemory;
  private final Runnable closedLeaseListener;

  /** The batches that the group may still commit. */
  private final List<WaitingBatch> members;

  /** Covers {@link #plan}, which is null while this is null. */
  private WorkingMemory.@Nullable Allocation memory;

  private @Nullable Plan plan;
  private List<RowCounts> rowCounts = List.of();

  /** {@code closedLeaseListener} runs after the log has refused a member for its lease. */
  UpsertGroup(
      SequencerContext sequencer,
      DuplicateBatches duplicates,
      WorkingMemory groupMemory,
      Runnable closedLeaseListener,
      List<WaitingBatch> batches) {
    this.sequencer = sequencer;
    this.duplicates = duplicates;
    this.groupMemory = groupMemory;
    this.closedLeaseListener = closedLeaseListener;
    this.members = new ArrayList<>(batches);
  }

  @Override
  public boolean readsRows() {
    return true;
  }

  /** Answers the reruns among the members, and finds the keys in the files that exist so far. */
  @Override
  public void prepareAttempt(AttemptContext context) {
    Transfers.awaitResult(duplicates.completeLikelyDuplicates(members));
    Plan current = updatePlan(context);
    if (current != null) {
      current.search().probeFiles(context.listFiles(current.scope()).files());
    }
  }

  @Override
  public Result computeAttempt(AttemptContext context) {
    Plan current = updatePlan(context);
    if (current == null) {
      releaseMemory();
      return Result.Deferred.NOTHING_TO_COMMIT;
    }
    GroupChanges changes = current.changes();
    TableDefinition definition = changes.getDefinition();
    AttemptContext.Files read = context.listFiles(current.scope());
    changes.resetStates(
        current.search().findRows(read.files()),
        InsertBounds.findBound(definition, read.files()),
        new TableReader(definition, context.createStore(), sequencer.fileStores()));
    sequencer.index().retainFiles(read.version(), current.keyPredicate(), read.files());
    for (int index = 0; index < members.size(); index++) {
      try {
        changes.applyBatch(index);
      } catch (IllegalArgumentException invalid) {
        throw new InvalidMemberException(index, invalid);
      }
    }
    if (read.hasPredecessors() && changes.updatesUnnumberedRow()) {
      return Result.Deferred.NEEDS_COMMITTED_PREDECESSORS;
    }
    rowCounts = IntStream.range(0, members.size()).mapToObj(changes::getRowCounts).toList();
    List<GroupedBatch> batches =
        IntStream.range(0, members.size())
            .mapToObj(index -> members.get(index).member().withRowCounts(rowCounts.get(index)))
            .toList();
    Attempt attempt =
        current
            .files()
            .writeFiles(
                context,
                new SequencedWrite.Content(
                    Sequencer.OPERATION,
                    EntryPurpose.UPSERT,
                    batches,
                    current.keyPredicate(),
                    GroupChanges.requireDefinition(definition)));
    computation.complete(null);
    int fileCount = attempt.storedIdPositions().size();
    var unused = attempt.uploads().thenRun(() -> upload.complete(fileCount));
    return new Result.Computed(attempt);
  }

  @Override
  public void recordCommit(Attempt attempt, Committed committed, int attemptCount) {
    releaseMemory();
    JobResult result =
        JobResult.createResult(
            committed, attempt.edits().added(), attempt.edits().removed(), attemptCount);
    for (int index = 0; index < members.size(); index++) {
      duplicates.recordCommit(members.get(index));
      members.get(index).outcome().complete(result.withRowCounts(rowCounts.get(index)));
    }
  }

  @Override
  public void recordRefusal(GroupRefusedException refusal) {
    if (refusal.getFailures().values().stream().anyMatch(LeaseClosedException.class::isInstance)) {
      closedLeaseListener.run();
    }
    refusal
        .getDuplicates()
        .forEach((index, original) -> members.get(index).completeAsDuplicate(original));
    refusal
        .getFailures()
        .forEach((index, failure) -> members.get(index).outcome().completeExceptionally(failure));
  }

  @Override
  public void recordFailure(Throwable failure) {
    releaseMemory();
    if (failure instanceof Error) {
      // It may have interrupted an update of the index.
      sequencer.index().clearCache();
    }
    members.forEach(member -> member.outcome().completeExceptionally(failure));
  }

  /** A batch is rejected only for the state of a committed version, so only as a group of one. */
  @Override
  public List<Operation> isolateFailure(Throwable failure) {
    releaseMemory();
    if (members.size() == 1) {
      WaitingBatch member = members.get(0);
      Throwable cause =
          failure instanceof InvalidMemberException ? requireNonNull(failure.getCause()) : failure;
      // A rerun gets its original version even if its changes are no longer valid.
      var unused =
          duplicates
              .completeIfDuplicate(member)
              .thenRun(() -> member.outcome().completeExceptionally(cause));
      return List.of();
    }
    int start = failure instanceof InvalidMemberException invalid ? invalid.index : 0;
    int end = failure instanceof InvalidMemberException ? start + 1 : members.size() / 2;
    return Stream.of(
            members.subList(0, start),
            members.subList(start, end),
            members.subList(end, members.size()))
        .filter(part -> !part.isEmpty())
        .<Operation>map(
            part -> new UpsertGroup(sequencer, duplicates, groupMemory, closedLeaseListener, part))
        .toList();
  }

  /** Discards the plan if other work needs its memory. An attempt keeps its edits. */
  @Override
  public boolean handleDelay(boolean isSent) {
    if (memory != null && memory.hasWaiters()) {
      releaseMemory();
    }
    return false;
  }

  @Override
  public String toString() {
    return "A group of %d batches with %d changes"
        .formatted(
            members.size(),
            members.stream().mapToInt(member -> member.changes().getChangeCount()).sum());
  }

  private void releaseMemory() {
    plan = null;
    if (memory != null) {
      memory.close();
      memory = null;
    }
  }

  /** Removes the members that have an outcome, and returns null if none is left. */
  private @Nullable Plan updatePlan(AttemptContext context) {
    members.removeIf(member -> member.outcome().isDone());
    if (members.isEmpty()) {
      return null;
    }
    if (memory == null) {
      memory =
          groupMemory.allocateBytes(
              members.stream().mapToLong(WaitingBatch::estimateWorkingByteCount).sum());
    }
    TableDefinition definition = context.getDefinition();
    if (plan != null
        && plan.memberCount() == members.size()
        && plan.changes().getDefinition().equals(definition)) {
      return plan;
    }
    plan = null;
    List<ChangeBatch> batches = new ArrayList<>();
    for (WaitingBatch member : members) {
      try {
        batches.add(member.changes().bindToDefinition(definition));
      } catch (IllegalArgumentException invalid) {
        throw new InvalidMemberException(batches.size(), invalid);
      }
    }
    GroupChanges changes = new GroupChanges(definition, batches);
    BoundPredicate predicate = changes.computeReadPredicate().bindToSchema(definition.getSchema());
    KeySearch search =
        sequencer.index().startSearch(definition, changes.getKeys(), context.createStore());
    plan =
        new Plan(
            members.size(),
            changes,
            predicate,
            new FileScope(search.listKeyPartitions(), changes.matchDigestFiles(), predicate),
            search,
            new GroupFiles(sequencer, changes, search));
    return plan;
  }
}
