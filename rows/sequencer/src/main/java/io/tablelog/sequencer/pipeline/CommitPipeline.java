package io.tablelog.sequencer.pipeline;

import static java.util.Objects.requireNonNull;

import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.FilesAlreadyAddedException;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.Table;
import io.tablelog.client.VersionExpiredException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.commit.SequencedWrite;
import io.tablelog.client.internal.commit.SequencerLease;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.sequencer.pipeline.Operation.Result;
import io.tablelog.sequencer.pipeline.Step.State;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes {@link Operation}s through their phases: preparation, computation at a position, upload and
 * commit. One is computed at a time, while its predecessors upload and commit. Its methods must be
 * called on {@link #getLoop}, unless they say otherwise.
 */
public final class CommitPipeline {
  private static final Logger LOG = LoggerFactory.getLogger(CommitPipeline.class);

  /**
   * The limit on closed leases, on failures in versions that were then superseded, and on the
   * conflicts of an operation that reads no rows.
   */
  private static final int MAX_FAILURE_COUNT = 3;

  /** A shorter delay is not reported to an operation, whose reaction costs a computation. */
  private static final Duration REPORTED_DELAY = Duration.ofSeconds(1);

  private static final Duration DELAY_CHECK_INTERVAL = Duration.ofMillis(100);

  /** The owner of a pipeline. */
  public interface Listener {
    /** Runs after every event, and may add operations. */
    void startOperations();

    /** Receives each followed entry of any writer, once the file list has it. */
    void recordEntry(Change change);

    /** Completes once computations need no read for {@code files}. Does not block. */
    CompletableFuture<Void> indexFiles(List<DataFile> files);
  }

  final ReservedRowIds rowIds = new ReservedRowIds();
  final StepOrder order;
  final LogFollower follower;

  private final Table table;
  private final SequencerLease lease;
  private final Listener listener;
  private final PipelineLoop loop = new PipelineLoop(this::advancePipeline, this::abortSteps);
  private final Map<String, PendingUploads.Upload> pendingUploads = new ConcurrentHashMap<>();

  /** The announced appends that have been indexed, and have no position yet. */
  private final List<Step> indexedAppends = new ArrayList<>();

  /** Those of the operations that have not ended which read rows. */
  private final Set<AttemptContext> runningGroups = new HashSet<>();

  /** The sent steps whose requests have failed, until their predecessors have outcomes. */
  private final Set<Step> failedSentSteps = new HashSet<>();

  private @Nullable ConflictRecovery recovery;

  /** The operations that have not ended. */
  private int operationCount;

  private boolean isFollowing;
  private boolean hasDelayCheck;
  private volatile @Nullable Long lastProgressNanos;

  public CommitPipeline(Table table, Listener listener) {
    this.table = table;
    this.listener = listener;
    this.order = new StepOrder(rowIds, listener::recordEntry);
    this.lease = table.getAsync().createSequencerLease();
    this.follower = new LogFollower(table, loop, order);
  }

  /** Thread-safe. */
  public PipelineLoop getLoop() {
    return loop;
  }

  /**
   * Prepares {@code operation}, and then gives it the last position. The future completes at that
   * time, or when the preparation has failed.
   */
  public CompletableFuture<Void> addOperation(Operation operation) {
    boolean wasIdle = order.steps.isEmpty();
    AttemptContext context = startOperation(operation);
    CompletableFuture<Void> positioned = new CompletableFuture<>();
    loop.observeOutcome(
        runBlocking(
            () -> {
              if (wasIdle) {
                follower.followToKnownHead(0);
              }
              operation.prepareAttempt(context);
              return true;
            }),
        (unused, failure) -> {
          Step step = new Step(operation, context);
          if (failure == null || concernsContent(failure)) {
            // The computation meets the same failure, and has a position at which to judge it.
            context.step = step;
            order.steps.add(step);
          } else {
            operation.recordFailure(failure);
            endOperation(step);
          }
          positioned.complete(null);
        });
    return positioned;
  }

  /** Returns whether groups are being computed again after a conflict. */
  public boolean isRecovering() {
    return recovery != null;
  }

  /** Returns whether no operation is left, and no read is running. */
  public boolean isIdle() {
    return operationCount == 0 && !isFollowing && recovery == null;
  }

  /**
   * Returns whether a computation has ended, or the table has answered a request, after {@code
   * sinceNanos}, which is a value of {@link System#nanoTime}. Thread-safe.
   */
  public boolean hasProgressSince(long sinceNanos) {
    Long progressNanos = lastProgressNanos;
    return progressNanos != null && progressNanos - sinceNanos > 0;
  }

  /** Returns the definition of the followed version, if there is one. */
  public Optional<TableDefinition> findDefinition() {
    return Optional.ofNullable(order.files).map(LiveFiles::getDefinition);
  }

  /** Returns the version of {@link #listCommittedFiles}, or 0. */
  public long getFollowedVersion() {
    return order.files == null ? 0 : order.files.getVersion();
  }

  /** Returns files of the followed version, among them all that this pipeline has added. */
  public Collection<DataFile> listCommittedFiles(Predicate<Partition> isSelected) {
    return order.files == null ? List.of() : order.files.selectFiles(isSelected).values();
  }

  /** Returns whether {@code file} was uploaded under the lease that new operations get. */
  public boolean hasCurrentLease(DataFile file) {
    var upload = file.findUpload();
    return upload != null && lease.isCurrentLease(upload.leaseId());
  }

  /** Frees the file list and the lease of an idle pipeline, which stays usable. Blocks. */
  public void releaseResources() {
    follower.discardFiles();
    lease.releaseLease().join();
  }

  CompletableFuture<SequencedWrite> beginWrite() {
    return lease.beginWrite(this::recordAnnouncement);
  }

  PendingUploads createStore() {
    return new PendingUploads(table.getObjectStore(), pendingUploads);
  }

  private void advancePipeline() {
    handleRefusals();
    positionAppends();
    for (Step step = order.findStepToSend(); step != null; step = order.findStepToSend()) {
      sendAttempt(step);
    }
    Step next = recovery == null || recovery.allowsComputation() ? order.findStepToCompute() : null;
    if (next != null && next.state == State.FAILED) {
      confirmFailure(next);
    } else if (next != null) {
      computeAttempt(next);
    }
    followCommits();
    if (!hasDelayCheck && !order.steps.isEmpty()) {
      hasDelayCheck = true;
      loop.scheduleTask(DELAY_CHECK_INTERVAL, this::reportDelays);
    }
    listener.startOperations();
  }

  private void computeAttempt(Step step) {
    AttemptContext context = requireNonNull(step.context);
    if (hasUnusableLease(context)) {
      replaceWrite(context);
    }
    long minVersion = step.minVersion;
    boolean isBehind = minVersion > getFollowedVersion();
    boolean needsHead = step.needsHead;
    step.state = State.COMPUTING;
    step.needsHead = false;
    step.computesAsFirst = false;
    loop.observeOutcome(
        runBlocking(
            () -> {
              if (needsHead) {
                follower.followToConfirmedHead();
              } else if (isBehind) {
                follower.followToKnownHead(minVersion);
              }
              return requireNonNull(step.operation).computeAttempt(context);
            }),
        (result, failure) -> {
          if (failure != null) {
            handleFailure(step, failure);
          } else if (result instanceof Result.Computed computed && !step.isStale) {
            acceptAttempt(step, computed.attempt());
          } else if (result == Result.Deferred.NOTHING_TO_COMMIT) {
            order.removeStep(step);
            endOperation(step);
          } else {
            step.resetAttempt();
            step.computesAsFirst = result == Result.Deferred.NEEDS_COMMITTED_PREDECESSORS;
          }
        });
  }

  private void acceptAttempt(Step step, Attempt attempt) {
    step.state = State.COMPUTED;
    step.attempt = attempt;
    step.edits = attempt.edits();
    requireNonNull(step.context).reads = attempt.content().reads();
    loop.observeOutcome(
        attempt.uploads(),
        (unused, failure) -> {
          if (failure != null && step.state == State.COMPUTED && attempt.equals(step.attempt)) {
            replaceWrite(requireNonNull(step.context));
            handleFailure(step, failure);
          }
        });
  }

  private void sendAttempt(Step step) {
    Attempt attempt = requireNonNull(step.attempt);
    Edits edits = order.resolveEdits(step);
    List<Long> precedingAttempts = order.listPrecedingAttempts(step);
    SequencedWrite write = requireNonNull(step.context).write.join();
    boolean keepsLock =
        recovery != null
            && recovery.recordSend(order.steps.subList(0, precedingAttempts.size() + 1));
    SequencedWrite.Position position =
        new SequencedWrite.Position(
            getFollowedVersion(),
            requireNonNull(step.context).firstReadVersion,
            requireNonNull(order.files).format,
            precedingAttempts,
            order.listAdmittedAttempts(step),
            recovery == null ? write.getFileAllocator().getLeaseId() : recovery.leaseId,
            keepsLock);
    SequencedWrite.SentAttempt sent =
        write.sendAttempt(attempt.content(), edits.removed(), edits.added(), position);
    step.state = State.SENT;
    step.requestId = sent.requestId();
    step.sentBatch = sent.batch();
    step.sendsAsFirst = false;
    step.wasSentAsFirst = precedingAttempts.isEmpty();
    long sentNanos = System.nanoTime();
    loop.observeOutcome(
        sent.outcome(),
        (committed, failure) -> {
          LOG.debug(
              "{} was sent after {} ms behind {} attempts, and after {} ms more had the outcome {}",
              step.operation,
              (sentNanos - step.startNanos) / 1_000_000,
              precedingAttempts.size(),
              (System.nanoTime() - sentNanos) / 1_000_000,
              failure == null ? committed : failure.toString());
          recordOutcome(step, attempt, committed, failure);
        });
  }

  private void recordOutcome(
      Step step, Attempt attempt, @Nullable Committed response, @Nullable Throwable failure) {
    // The follower may have seen an entry whose response was lost.
    Committed committed = response != null ? response : step.committed;
    Operation operation = requireNonNull(step.operation);
    boolean hasPosition = order.steps.contains(step);
    if (committed != null) {
      recordProgress();
      step.committed = committed;
      operation.recordCommit(attempt, committed, step.conflictCount + 1);
      endOperation(step);
      if (hasPosition && (order.files == null || committed.version() <= getFollowedVersion())) {
        // The list has skipped the entry.
        order.removeStep(step);
      }
    } else if (hasPosition) {
      step.failure = failure;
      failedSentSteps.add(step);
      // A running computation no longer sees this step's edits, although they may have committed.
      order.invalidateSteps(order.steps.indexOf(step));
    } else {
      operation.recordFailure(requireNonNull(failure));
      endOperation(step);
    }
  }

  /** A refusal may be due to that of a predecessor, so they are handled in their order. */
  private void handleRefusals() {
    for (Step step : List.copyOf(failedSentSteps)) {
      if (!order.steps.contains(step)) {
        // The follower has read its entry, so the failure was that of a response.
        failedSentSteps.remove(step);
        recordOutcome(step, requireNonNull(step.attempt), /* response= */ null, step.failure);
      }
    }
    boolean havePredecessorsCommitted = true;
    for (Step step : List.copyOf(order.steps)) {
      if (step.state == State.SENT && step.committed == null) {
        if (step.failure == null) {
          return;
        }
        handleRefusal(step, step.failure, havePredecessorsCommitted);
      }
      havePredecessorsCommitted &= step.committed != null || step.state == State.ANNOUNCED;
    }
  }

  private void handleRefusal(Step step, Throwable failure, boolean havePredecessorsCommitted) {
    AttemptContext context = requireNonNull(step.context);
    failedSentSteps.remove(step);
    order.invalidateSteps(order.steps.indexOf(step));
    step.resetAttempt();
    if (failure instanceof GroupRefusedException refusal) {
      requireNonNull(step.operation).recordRefusal(refusal);
    } else if (failure instanceof CommitConflictException conflict) {
      step.minVersion = conflict.getConflictingVersion();
      if (havePredecessorsCommitted) {
        handleConflict(step, conflict);
      }
    } else if (failure instanceof LeaseClosedException
        || failure instanceof FilesAlreadyAddedException
        || failure instanceof VersionExpiredException) {
      replaceWrite(context);
      step.needsHead = failure instanceof VersionExpiredException;
      if (++step.failureCount == MAX_FAILURE_COUNT) {
        failStep(step, failure);
      }
    } else {
      handleFailure(step, failure);
      return;
    }
    recordProgress();
  }

  private void handleConflict(Step step, CommitConflictException conflict) {
    if (conflict.getConflictingVersion() == 0 && !step.wasSentAsFirst) {
      // The committer could not check the chain.
      step.sendsAsFirst = true;
      return;
    }
    step.conflictCount++;
    if (conflict.getConflictingVersion() == 0) {
      // A removed file is not live, and no entry explains that.
      step.state = State.FAILED;
      step.failure = conflict;
    } else if (requireNonNull(step.operation).readsRows()) {
      recoverGroups(step, conflict);
    } else if (step.conflictCount == MAX_FAILURE_COUNT) {
      failStep(step, conflict);
    }
  }

  private void recoverGroups(Step step, CommitConflictException conflict) {
    if (recovery != null && !recovery.isFinished()) {
      recovery.recordConflict(conflict);
      recovery.addGroups(runningGroups);
      return;
    }
    ConflictRecovery started =
        new ConflictRecovery(this, requireNonNull(step.context).write.join(), conflict);
    recovery = started;
    started.addGroups(runningGroups);
    started.recordConflict(conflict);
    loop.observeOutcome(
        started.runDriver(Duration.ofNanos(System.nanoTime() - step.startNanos)),
        (unused, failure) -> {
          if (started.equals(recovery)) {
            recovery = null;
          }
          if (failure != null) {
            order.steps.stream()
                .filter(waiting -> waiting.state == State.WAITING)
                .filter(waiting -> runningGroups.contains(waiting.context))
                .findFirst()
                .ifPresent(first -> failStep(first, failure));
          }
        });
  }

  private void handleFailure(Step step, Throwable failure) {
    if (!concernsContent(failure)) {
      failStep(step, failure);
      return;
    }
    boolean wasStale = step.isStale;
    Predicate<DataFile> dependsOnFile = step.dependsOnFile;
    order.invalidateSteps(order.steps.indexOf(step));
    step.resetAttempt();
    if (!wasStale) {
      step.state = State.FAILED;
      step.failure = failure;
      step.dependsOnFile = dependsOnFile;
    }
  }

  /**
   * An outdated version could fail an operation that is valid, or whose files have been deleted.
   */
  private void confirmFailure(Step step) {
    Throwable failure = requireNonNull(step.failure);
    step.state = State.CONFIRMING;
    loop.observeOutcome(
        runBlocking(
            () -> {
              if (failure instanceof CommitConflictException) {
                follower.discardFiles();
              }
              follower.followToConfirmedHead();
              return true;
            }),
        (unused, readFailure) -> {
          if (readFailure != null) {
            failStep(step, readFailure);
          } else if (step.isStale && ++step.failureCount < MAX_FAILURE_COUNT) {
            step.resetAttempt();
          } else {
            int index = order.steps.indexOf(step);
            order.removeStep(step);
            for (Operation part : requireNonNull(step.operation).isolateFailure(failure)) {
              AttemptContext context = startOperation(part);
              context.step = new Step(part, context);
              order.steps.add(index++, context.step);
            }
            endOperation(step);
          }
        });
  }

  /** Returns whether {@code failure} may be due to one member, or to the followed version. */
  private static boolean concernsContent(Throwable failure) {
    return failure instanceof IllegalArgumentException
        || failure instanceof DamagedObjectException
        || failure instanceof VersionUnavailableException
        || (failure instanceof StorageException storage && !storage.isRetryable());
  }

  private void failStep(Step step, Throwable failure) {
    order.removeStep(step);
    requireNonNull(step.operation).recordFailure(failure);
    endOperation(step);
  }

  /** Gives an outcome to the steps that no event will advance, after a task of the loop failed. */
  private void abortSteps(Throwable failure) {
    LOG.error("The sequencer of table {} failed", table.getName(), failure);
    order.invalidateSteps(0);
    List.copyOf(order.steps).stream()
        .filter(step -> step.state == State.WAITING)
        .forEach(step -> failStep(step, failure));
  }

  private AttemptContext startOperation(Operation operation) {
    AttemptContext context = new AttemptContext(this);
    operationCount++;
    if (operation.readsRows()) {
      runningGroups.add(context);
      if (recovery != null) {
        recovery.addGroups(runningGroups);
      }
    } else {
      // Its caller has chosen any inputs from this version.
      context.firstReadVersion = getFollowedVersion();
    }
    return context;
  }

  private void endOperation(Step step) {
    AttemptContext context = requireNonNull(step.context);
    var unused = context.write.thenAccept(SequencedWrite::close);
    operationCount--;
    if (runningGroups.remove(context) && recovery != null) {
      recovery.removeGroup(context);
    }
  }

  private boolean hasUnusableLease(AttemptContext context) {
    return context.write.isDone()
        && !context.write.isCompletedExceptionally()
        && context.write.join().isLeaseClosed();
  }

  private void replaceWrite(AttemptContext context) {
    var unused = context.write.thenAccept(SequencedWrite::close);
    context.write = beginWrite();
    // No file of the previous write is used again.
    context.firstReadVersion = 0;
  }

  /** Reads the entries of committed steps, and finds out whether an admitted append has landed. */
  private void followCommits() {
    long version = order.findCommittedVersion();
    Step first = order.steps.isEmpty() ? null : order.steps.get(0);
    Step awaitedAppend = first != null && first.state == State.ANNOUNCED ? first : null;
    if (isFollowing || (version == 0 && awaitedAppend == null)) {
      return;
    }
    isFollowing = true;
    loop.observeOutcome(
        runBlocking(
            () -> {
              try {
                if (version == 0) {
                  follower.followToKnownHead(0);
                } else {
                  follower.followToVersion(version);
                }
              } catch (RuntimeException | Error failure) {
                LOG.debug("The file list of table {} is discarded", table.getName(), failure);
                follower.discardFiles();
              }
              return true;
            }),
        (unused, failure) -> {
          isFollowing = false;
          if (awaitedAppend != null && order.steps.contains(awaitedAppend)) {
            order.removeStep(awaitedAppend);
          }
        });
  }

  /** Thread-safe. {@code requestId} is 0 unless the writer of {@code files} awaits a position. */
  private void recordAnnouncement(List<DataFile> files, long requestId) {
    Step step = new Step(requestId, new Edits(List.of(), files));
    loop.observeOutcome(
        Futures.callOperation(() -> listener.indexFiles(files)),
        (unused, failure) -> {
          if (requestId != 0 && failure == null) {
            indexedAppends.add(step);
          }
        });
  }

  private void positionAppends() {
    if (recovery != null && recovery.isExclusive()) {
      // The lock delays these until its last group has committed, so no such group may await them.
      indexedAppends.addAll(0, order.removeAppendsBefore(recovery::containsStep));
    }
    LiveFiles files = order.files;
    // These have bypassed the pipeline.
    indexedAppends.removeIf(
        step ->
            files == null || isDelayed(step) || files.findFile(step.edits.added().get(0)) != null);
    if (!indexedAppends.isEmpty() && order.canAdmitAppends()) {
      order.steps.addAll(indexedAppends);
      indexedAppends.clear();
    }
  }

  private void reportDelays() {
    hasDelayCheck = false;
    for (Step step : List.copyOf(order.steps)) {
      boolean isSent = step.state == State.SENT;
      if (step.operation != null
          && step.committed == null
          && step.state != State.COMPUTING
          && step.state != State.CONFIRMING
          && isDelayed(step)
          && step.operation.handleDelay(isSent)
          && !isSent) {
        order.removeStep(step);
        endOperation(step);
      }
    }
  }

  private static boolean isDelayed(Step step) {
    return System.nanoTime() - step.startNanos > REPORTED_DELAY.toNanos();
  }

  private <T> CompletableFuture<T> runBlocking(Supplier<T> task) {
    return CompletableFuture.supplyAsync(
        () -> {
          T result = task.get();
          recordProgress();
          return result;
        },
        PipelineLoop.THREADS);
  }

  private void recordProgress() {
    lastProgressNanos = System.nanoTime();
  }
}
