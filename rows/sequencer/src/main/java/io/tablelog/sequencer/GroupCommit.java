package io.tablelog.sequencer;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Sets;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.service.TableService;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.sequencer.index.StoredRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commits waiting batches in one transaction. The transaction reads every key of the group, so the
 * log refuses it after any concurrent change to them, and it then runs another round.
 */
final class GroupCommit {
  private static final int MAX_ROUND_COUNT = 100;
  private static final Duration MAX_HOLD = Duration.ofSeconds(10);
  private static final Duration MIN_RESERVATION = Duration.ofSeconds(2);
  private static final int RESERVED_ROUND_COUNT = 4;

  private final SequencerContext context;
  private final Transaction transaction;

  /** The batches that this transaction may still commit. */
  private final List<WaitingBatch> members;

  private @Nullable Attempt attempt;

  /** Files, and everything from which they were computed. */
  private record Attempt(Inputs inputs, Predicate keyPredicate, GroupFiles files) {}

  private record Inputs(
      TableDefinition definition, List<WaitingBatch> members, SortedSet<DataFile> matchedFiles) {}

  GroupCommit(SequencerContext context, Transaction transaction, List<WaitingBatch> batches) {
    this.context = context;
    this.transaction = transaction;
    this.members = new ArrayList<>(batches);
  }

  /**
   * Decides the outcome of at least the first batch, and usually of all.
   *
   * @return the new files that were committed
   */
  List<DataFile> commitBatches() {
    transaction.setOperation(Sequencer.OPERATION);
    transaction.requestHold(MAX_HOLD);
    for (int roundCount = 1; ; ) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      Attempt current = prepareAttempt();
      if (current == null) {
        return List.of();
      }
      Duration roundDuration = stopwatch.elapsed();
      try {
        Committed committed =
            Transfers.awaitResult(
                transaction
                    .getAsync()
                    .commitGroup(members.stream().map(WaitingBatch::member).toList()));
        JobResult result = current.files().createResult(committed, roundCount);
        members.forEach(member -> member.outcome().complete(result));
        current.files().cacheVectors(context.index());
        return current.files().getNewFiles();
      } catch (GroupRefusedException refusal) {
        refusal
            .getDuplicates()
            .forEach((index, original) -> members.get(index).completeAsDuplicate(original));
        refusal
            .getFailures()
            .forEach(
                (index, failure) -> members.get(index).outcome().completeExceptionally(failure));
      } catch (CommitConflictException conflict) {
        if (roundCount++ == MAX_ROUND_COUNT) {
          throw conflict;
        }
        if (roundCount > 2 && !transaction.isHolding()) {
          reserveTurn(current.keyPredicate(), roundDuration, roundCount - 2);
        }
        transaction.advanceReadVersion();
      }
    }
  }

  /**
   * Competing sequencers get no hold, so they commit in the order of their reservations. Each
   * further reservation is longer, until it outlasts the wait for the older ones.
   */
  private void reserveTurn(Predicate keyPredicate, Duration roundDuration, int reservationCount) {
    Duration duration =
        Comparators.max(MIN_RESERVATION, roundDuration.multipliedBy(RESERVED_ROUND_COUNT));
    transaction.reserveRewrites(
        keyPredicate,
        Comparators.min(duration.multipliedBy(reservationCount), TableService.MAX_RESERVATION));
  }

  /**
   * Gives the transaction the members' files at its read version. Returns null if no member is
   * left.
   */
  private @Nullable Attempt prepareAttempt() {
    TableDefinition definition = transaction.getDefinition();
    removeDuplicates();
    for (List<ChangeBatch> batches = bindMembers(definition);
        !batches.isEmpty();
        batches = bindMembers(definition)) {
      GroupChanges changes = new GroupChanges(definition, batches);
      Predicate keyPredicate = changes.getKeys().toPredicate(definition);
      List<StoredRow> storedRows =
          context.index().findRows(transaction.getSnapshot(), changes.getKeys(), keyPredicate);
      Inputs inputs = new Inputs(definition, List.copyOf(members), listFiles(storedRows));
      // Most conflicts are with files whose bounds overlap the keys, but which hold none of them.
      if (attempt != null && attempt.inputs().equals(inputs)) {
        return attempt;
      }
      changes.resetStates(storedRows);
      if (applyMembers(changes)) {
        GroupFiles files = new GroupFiles(context, changes, transaction.getFileAllocator());
        if (attempt != null) {
          attempt.files().cancelEdits(transaction);
        }
        files.addEdits(transaction);
        transaction.setDefinitionCheck(
            current ->
                current.equals(definition)
                    ? Optional.empty()
                    : Optional.of("The changes were applied under an earlier definition"));
        attempt = new Attempt(inputs, keyPredicate, files);
        return attempt;
      }
    }
    return null;
  }

  /** Unlike equality, the order of files also distinguishes their row ids. */
  private static SortedSet<DataFile> listFiles(List<StoredRow> rows) {
    Set<DataFile> files = Sets.newIdentityHashSet();
    rows.forEach(row -> files.add(row.file()));
    return ImmutableSortedSet.copyOf(files);
  }

  /** A rerun gets its original version even if its changes are no longer valid. */
  private void removeDuplicates() {
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    for (WaitingBatch batch : members) {
      if (!batch.outcome().isDone() && !batch.member().getBatch().isGenerated()) {
        lookups.add(
            transaction
                .getAsync()
                .findDuplicate(batch.member().getBatch())
                .thenAccept(original -> original.ifPresent(batch::completeAsDuplicate))
                .exceptionally(
                    failure -> {
                      batch.outcome().completeExceptionally(Futures.unwrapFailure(failure));
                      return null;
                    }));
      }
    }
    lookups.forEach(Transfers::awaitResult);
  }

  /**
   * Removes the members that have an outcome or do not fit {@code definition}, and returns the
   * others' changes.
   */
  private List<ChangeBatch> bindMembers(TableDefinition definition) {
    List<ChangeBatch> batches = new ArrayList<>();
    for (WaitingBatch member : members) {
      try {
        if (!member.outcome().isDone()) {
          batches.add(member.changes().bindToDefinition(definition));
        }
      } catch (IllegalArgumentException invalid) {
        member.outcome().completeExceptionally(invalid);
      }
    }
    members.removeIf(member -> member.outcome().isDone());
    return batches;
  }

  /**
   * Returns false if it had to remove members. A batch is rejected only for the state of a
   * committed version, so one that fails after another member waits for the next transaction.
   */
  private boolean applyMembers(GroupChanges changes) {
    for (int index = 0; index < members.size(); index++) {
      try {
        changes.applyBatch(index);
      } catch (IllegalArgumentException invalid) {
        if (index == 0) {
          members.get(0).outcome().completeExceptionally(invalid);
        } else {
          members.subList(index, members.size()).clear();
        }
        return false;
      }
    }
    return true;
  }
}
