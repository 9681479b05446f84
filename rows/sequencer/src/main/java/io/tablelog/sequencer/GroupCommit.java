package io.tablelog.sequencer;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.CommitRefusedException;
import io.tablelog.client.Committed;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.Transaction;
import io.tablelog.core.driver.CommitPolicy;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.markers.InsertBounds;
import io.tablelog.jobs.rewrite.BlockingJob;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.store.WorkingMemory;
import io.tablelog.sequencer.index.StoredRow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits waiting batches in one transaction. The transaction reads every key of the group, so the
 * log refuses it after any concurrent change to them, and it then runs another round.
 *
 * <p>While it waits for a commit, its own or the previous group's, other work can preempt its
 * memory. So a delayed table blocks no other, and two groups of one table cannot deadlock.
 */
final class GroupCommit implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GroupCommit.class);
  private static final Duration MAX_HOLD = Duration.ofSeconds(30);

  /** Beside constant writers, a round this long is not repeated without a lock. */
  private static final Duration LONG_ROUND = Duration.ofSeconds(1);

  /**
   * A shorter wait keeps its memory, because a preempted group's next round starts from scratch.
   */
  private static final Duration PREEMPTION_DELAY = Duration.ofSeconds(1);

  private static final Duration PREEMPTION_CHECK_INTERVAL = Duration.ofMillis(100);

  private final SequencerContext context;
  private final Transaction transaction;
  private final InterleavedWrites interleaving;

  /** Covers {@link #plan}, which is null while this is closed. */
  private final WorkingMemory.Allocation memory;

  /** The batches that this transaction may still commit. */
  private final List<WaitingBatch> members;

  private Supplier<Optional<List<WaitingBatch>>> memberSource = Optional::empty;
  private Runnable closedLeaseListener = () -> {};
  private @Nullable GroupPlan plan;

  /** The edits that the transaction has. */
  private GroupEdits edits = GroupEdits.NONE;

  /** The rows that each member changes in {@link #edits}. */
  private List<RowCounts> rowCounts = List.of();

  /** The files that may hold the keys at the read version. */
  private List<DataFile> readFiles = List.of();

  /** Whether the read version includes every commit that preceded the members' submission. */
  private boolean isHeadConfirmed;

  private boolean hasRefusal;

  GroupCommit(
      SequencerContext context,
      Transaction transaction,
      InterleavedWrites interleaving,
      WorkingMemory.Allocation memory,
      List<WaitingBatch> batches) {
    this.interleaving = interleaving;
    this.memory = memory;
    this.context = context;
    this.transaction = transaction;
    this.members = new ArrayList<>(batches);
    transaction.setOperation(Sequencer.OPERATION);
    transaction.setPreviewListener(context.index()::prefetchFiles);
  }

  /**
   * After a long wait, the group's next round has the batches that {@code source} yields, if any.
   * Those that arrived during the wait would otherwise need a lock of their own.
   */
  void setMemberSource(Supplier<Optional<List<WaitingBatch>>> source) {
    memberSource = source;
  }

  /** {@code listener} runs after the log has refused a member for its lease, unless in a hold. */
  void setClosedLeaseListener(Runnable listener) {
    closedLeaseListener = listener;
  }

  /** Must precede {@link #commitBatches}. */
  void setMembers(List<WaitingBatch> batches) {
    members.clear();
    members.addAll(batches);
  }

  /** Answers the reruns among the members, so that their rows are never written. */
  void completeDuplicates() {
    try {
      restartReads(0);
      completeDuplicates(members);
    } catch (RuntimeException failure) {
      LOG.debug("The group's duplicates are left to its commit", failure);
    }
  }

  /**
   * Returns the edits of the next attempt of {@code previous}; empty at its end or a preemption.
   */
  Optional<GroupEdits> awaitAttempt(CommitAttempts previous) {
    Stopwatch waitTime = Stopwatch.createStarted();
    while (!previous.awaitNextAttempt(PREEMPTION_CHECK_INTERVAL)) {
      if (releaseMemoryIfPreempted(waitTime)) {
        return Optional.empty();
      }
    }
    return previous.takeNextAttempt();
  }

  /**
   * Uploads the files that the group needs if the previous one commits {@code pending}, and nothing
   * else happens. It rejects no batch, and {@link #commitBatches} checks its result.
   */
  void uploadAhead(GroupEdits pending) {
    try {
      GroupPlan current = updatePlan();
      if (current != null
          && applyMembers(
              current.changes,
              pending.predictRows(transaction.scanFiles(current.keyPredicate), current.search))) {
        var unused = current.files.uploadFiles();
      }
    } catch (RuntimeException failure) {
      LOG.debug("The group's files are left to its commit", failure);
    }
  }

  /**
   * Decides the outcome of at least the first batch, and usually of all.
   *
   * @param editsListener receives the edits before each attempt to commit them
   * @return the files that were added
   */
  List<DataFile> commitBatches(Consumer<GroupEdits> editsListener) {
    memory.reacquireBytes();
    restartReads(0);
    return new Rounds(editsListener).runRounds();
  }

  /** Yields the added files. */
  private final class Rounds extends BlockingJob<List<DataFile>> {
    private final Consumer<GroupEdits> editsListener;
    private final Stopwatch waitTime = Stopwatch.createUnstarted();
    private int roundCount;
    private long conflictVersion;

    Rounds(Consumer<GroupEdits> editsListener) {
      super(transaction);
      this.editsListener = editsListener;
    }

    List<DataFile> runRounds() {
      Stopwatch stopwatch = Stopwatch.createStarted();
      redoBacklog();
      boolean expectsConflict =
          interleaving.isWriteExpected() && stopwatch.elapsed().compareTo(LONG_ROUND) > 0;
      return isFinished()
          ? List.of()
          : commitWithRetries(CommitPolicy.forGroups(MAX_HOLD), expectsConflict);
    }

    @Override
    protected void checkWait() {
      releaseMemoryIfPreempted(waitTime);
      context.progress().recordStep();
    }

    @Override
    protected RoundSize collectBacklog() {
      memory.reacquireBytes();
      if (transaction.isHolding()) {
        var unused = transaction.advanceReadVersion();
      } else {
        // Confirming the head would cost a request to the store.
        restartReads(conflictVersion);
      }
      if (waitTime.elapsed().compareTo(LONG_ROUND) > 0) {
        memberSource.get().ifPresent(GroupCommit.this::replaceMembers);
      }
      return RoundSize.SMALL;
    }

    @Override
    protected void redoBacklog() {
      roundCount++;
      Predicate keyPredicate = prepareAttempt();
      if (keyPredicate == null) {
        finishJob(List.of());
        return;
      }
      transaction.getAsync().setLockPredicate(keyPredicate);
      context.progress().recordStep();
      editsListener.accept(edits);
      waitTime.reset().start();
    }

    @Override
    protected List<DataFile> commitTransaction() {
      while (!isFinished()) {
        try {
          Committed committed = sendGroup(waitTime);
          JobResult result =
              JobResult.createResult(committed, edits.added(), edits.removed(), roundCount);
          interleaving.recordGroup(committed.version(), readFiles);
          for (int index = 0; index < members.size(); index++) {
            members.get(index).outcome().complete(result.withRowCounts(rowCounts.get(index)));
          }
          return edits.added();
        } catch (GroupRefusedException refusal) {
          refusal
              .getDuplicates()
              .forEach((index, original) -> members.get(index).completeAsDuplicate(original));
          refusal
              .getFailures()
              .forEach(
                  (index, failure) -> members.get(index).outcome().completeExceptionally(failure));
          if (!transaction.isHolding()
              && refusal.getFailures().values().stream()
                  .anyMatch(LeaseClosedException.class::isInstance)) {
            closedLeaseListener.run();
            context.progress().recordStep();
          }
          memory.reacquireBytes();
          if (!transaction.isHolding()) {
            // The remaining members need a round anyway, which should not start out of date.
            restartReads(0);
          }
          redoBacklog();
        } catch (CommitConflictException conflict) {
          conflictVersion = conflict.getConflictingVersion();
          throw conflict;
        } finally {
          context.progress().recordStep();
        }
      }
      return List.of();
    }

    @Override
    protected String getSubject() {
      return "The upserts";
    }

    @Override
    protected String describeRemedy() {
      return "Send smaller batches, or give the sequencer more cores.";
    }
  }

  private void replaceMembers(List<WaitingBatch> batches) {
    setMembers(batches);
    isHeadConfirmed = false;
    completeDuplicates(members);
  }

  @Override
  public void close() {
    plan = null;
    transaction.close();
  }

  /**
   * One slow request must not fail a group that has waited for others, so it is sent once more.
   * Without an earlier answer the cause is an outage, and the group fails at its first timeout.
   */
  private Committed sendGroup(Stopwatch waitTime) {
    try {
      return sendRequest(waitTime);
    } catch (CommitOutcomeUnknownException unknown) {
      if (!hasRefusal) {
        throw unknown;
      }
      LOG.debug("The group is sent again", unknown);
      return sendRequest(waitTime);
    }
  }

  private Committed sendRequest(Stopwatch waitTime) {
    CompletableFuture<Committed> outcome =
        transaction
            .getAsync()
            .commitGroup(
                IntStream.range(0, members.size())
                    .mapToObj(
                        index -> members.get(index).member().withRowCounts(rowCounts.get(index)))
                    .toList());
    CountDownLatch completion = new CountDownLatch(1);
    var unused = outcome.whenComplete((committed, failure) -> completion.countDown());
    do {
      releaseMemoryIfPreempted(waitTime);
    } while (!Uninterruptibles.awaitUninterruptibly(completion, PREEMPTION_CHECK_INTERVAL));
    try {
      return Transfers.awaitResult(outcome);
    } catch (CommitRefusedException refusal) {
      hasRefusal = true;
      throw refusal;
    }
  }

  /** Discards the plan if other work needs its memory. The transaction keeps its edits. */
  @CanIgnoreReturnValue
  private boolean releaseMemoryIfPreempted(Stopwatch waitTime) {
    boolean isPreempted = waitTime.elapsed().compareTo(PREEMPTION_DELAY) > 0 && memory.hasWaiters();
    if (isPreempted) {
      plan = null;
      memory.close();
    }
    return isPreempted;
  }

  /**
   * Gives the transaction the members' files at its read version. Returns the predicate of their
   * keys, or null if no member is left.
   */
  private @Nullable Predicate prepareAttempt() {
    while (true) {
      GroupPlan current = updatePlan();
      if (members.isEmpty()) {
        return null;
      }
      if (current != null && applyMembers(current.changes, findRows(current))) {
        setEdits(current.files.uploadFiles());
        rowCounts =
            IntStream.range(0, members.size()).mapToObj(current.changes::getRowCounts).toList();
        return current.keyPredicate;
      }
      if (!isHeadConfirmed) {
        restartReads(context.table().getSnapshot().getVersion());
        isHeadConfirmed = true;
      }
    }
  }

  private List<StoredRow> findRows(GroupPlan current) {
    List<DataFile> files = transaction.scanFiles(current.keyPredicate);
    readFiles = files;
    context.progress().recordStep();
    List<StoredRow> rows = current.search.findRows(files);
    context.progress().recordStep();
    context
        .index()
        .retainFiles(
            transaction.getSnapshot().getVersion(),
            current.keyPredicate.bindToSchema(transaction.getDefinition().getSchema()),
            files);
    return rows;
  }

  private void setEdits(GroupEdits next) {
    transaction.cancelRemovals(edits.removed());
    transaction.cancelAdditions(edits.added());
    edits = next;
    transaction.removeFiles(edits.removed());
    transaction.addFiles(edits.added());
    transaction.setDefinitionCheck(GroupChanges.requireDefinition(transaction.getDefinition()));
  }

  private void restartReads(long minVersion) {
    Transfers.awaitResult(transaction.getAsync().restartReads(minVersion));
    context.progress().recordStep();
  }

  /** An outdated version could reject a batch that is valid, or that has committed. */
  private void rejectIfConfirmed(WaitingBatch member, IllegalArgumentException invalid) {
    if (isHeadConfirmed) {
      completeDuplicates(List.of(member));
      member.outcome().completeExceptionally(invalid);
    }
  }

  /** A rerun gets its original version even if its changes are no longer valid. */
  private void completeDuplicates(List<WaitingBatch> batches) {
    List<CompletableFuture<?>> lookups = new ArrayList<>();
    for (WaitingBatch batch : batches) {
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
    context.progress().recordStep();
  }

  /**
   * Removes the members that have an outcome. Returns null if none is left, or if one does not fit
   * the definition.
   */
  private @Nullable GroupPlan updatePlan() {
    members.removeIf(member -> member.outcome().isDone());
    TableDefinition definition = transaction.getDefinition();
    if (plan != null
        && plan.members.equals(members)
        && plan.changes.getDefinition().equals(definition)) {
      return plan;
    }
    List<ChangeBatch> batches = new ArrayList<>();
    for (WaitingBatch member : members) {
      try {
        batches.add(member.changes().bindToDefinition(definition));
      } catch (IllegalArgumentException invalid) {
        rejectIfConfirmed(member, invalid);
      }
    }
    plan =
        batches.isEmpty() || batches.size() < members.size()
            ? null
            : new GroupPlan(context, transaction, members, batches);
    return plan;
  }

  /**
   * Returns false if a member is invalid. A batch is rejected only for the state of a committed
   * version, so one that fails after another member waits for the next transaction.
   */
  private boolean applyMembers(GroupChanges changes, List<StoredRow> storedRows) {
    TableDefinition definition = changes.getDefinition();
    changes.resetStates(
        storedRows,
        InsertBounds.findBound(definition, readFiles),
        new TableReader(definition, context.table().getObjectStore(), context.fileStores()));
    for (int index = 0; index < members.size(); index++) {
      try {
        changes.applyBatch(index);
      } catch (IllegalArgumentException invalid) {
        if (index == 0) {
          rejectIfConfirmed(members.get(0), invalid);
        } else if (isHeadConfirmed) {
          members.subList(index, members.size()).clear();
        }
        return false;
      }
    }
    return true;
  }
}
