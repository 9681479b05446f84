package io.tablelog.client.internal.sequencing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.util.concurrent.MoreExecutors;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.PredecessorException;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.runtime.Futures;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.BatchResult;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One call that commits a change batch, through the servers or in this process. On either path, it
 * follows the earlier calls of its writer, and no copy of theirs can commit after it.
 */
final class ChangeBatchCall {
  /** How long the report of a timeout waits for the closure of its lease, which then goes on. */
  private static final Duration MAX_FENCE_WAIT = Duration.ofSeconds(5);

  private final TableSession session;
  private final SequencerRoute route;
  private final GroupedBatch member;
  private final BatchDeadline deadline;

  /** Whether the batch goes to the process's shared sequencer if no server takes it. */
  private final boolean usesSharedSequencer;

  /** Completes when the batch is in the shared sequencer's queue, or has an outcome. */
  private final CompletableFuture<Void> queued = new CompletableFuture<>();

  private final CompletableFuture<Void> decided = new CompletableFuture<>();

  /** Completes when this call and all earlier ones of its writer have outcomes. */
  private final CompletableFuture<Void> finished;

  /** Yields when the call may start: false if earlier batches are still in the shared sequencer. */
  private final CompletableFuture<Boolean> isFirst;

  ChangeBatchCall(
      TableSession session,
      SequencerRoute route,
      GroupedBatch member,
      BatchDeadline deadline,
      boolean usesSharedSequencer,
      @Nullable ChangeBatchCall previous) {
    this.session = session;
    this.route = route;
    this.member = member;
    this.deadline = deadline;
    this.usesSharedSequencer = usesSharedSequencer;
    if (previous == null) {
      finished = decided;
      isFirst = completedFuture(true);
      return;
    }
    CompletableFuture<Void> earlier =
        previous.finished.thenRun(() -> deadline.extendTo(previous.deadline));
    finished = CompletableFuture.allOf(earlier, decided);
    isFirst =
        previous.queued.thenCompose(
            unused ->
                usesSharedSequencer && !route.hasServers()
                    ? completedFuture(false)
                    : earlier.thenApply(ended -> true));
  }

  CompletableFuture<Void> getEnd() {
    return finished;
  }

  /**
   * Runs the call.
   *
   * @param sendToServers yields empty if this process must commit the batch; null if it always must
   */
  CompletableFuture<BatchResult> startCall(
      @Nullable Supplier<CompletableFuture<Optional<BatchResult>>> sendToServers,
      Supplier<CompletableFuture<BatchResult>> commitLocally) {
    boolean wasOpen = !route.isClosed();
    return composeStep(
            isFirst,
            mayUseServers ->
                sendToServers != null && mayUseServers && route.mayAccept(BatchRequest.Kind.CHANGES)
                    ? commitThroughServers(sendToServers, commitLocally)
                    : commitInProcess(commitLocally))
        .exceptionallyCompose(
            failure ->
                wasOpen && route.isClosed() ? reportClosure(failure) : confirmFailure(failure))
        .whenComplete(this::recordOutcome)
        // Cancelling the copy cannot suppress the callback.
        .copy();
  }

  private CompletableFuture<BatchResult> commitThroughServers(
      Supplier<CompletableFuture<Optional<BatchResult>>> sendToServers,
      Supplier<CompletableFuture<BatchResult>> commitLocally) {
    if (deadline.getRemainingTime().isNegative()) {
      throw Failures.createUnknownOutcome(
          new TablelogException(
              "No sequencer of table %s decided an earlier batch of writerId=%s within the request timeout of %d ms"
                  .formatted(
                      session.getName(),
                      member.getBatch().writerId(),
                      deadline.getTimeout().toMillis()),
              null));
    }
    return composeStep(fenceCopies(/* includesOwn= */ false), unused -> sendToServers.get())
        .thenCompose(
            result ->
                result.isPresent()
                    ? completedFuture(result.get())
                    : commitInProcess(commitLocally));
  }

  private CompletableFuture<BatchResult> commitInProcess(
      Supplier<CompletableFuture<BatchResult>> commitLocally) {
    return composeStep(
        fenceCopies(/* includesOwn= */ true),
        unused -> {
          CompletableFuture<BatchResult> outcome = commitLocally.get();
          if (usesSharedSequencer) {
            queued.complete(null);
          }
          return outcome;
        });
  }

  private CompletableFuture<?> fenceCopies(boolean includesOwn) {
    return route
        .getUndecidedBatches()
        .fenceCopies(member.getBatch(), includesOwn, session.getLeaseTarget())
        .exceptionally(
            failure -> {
              throw Failures.translatePreparationFailure(failure);
            });
  }

  /** A closed catalog can neither fence the batch's copies nor look the batch up. */
  private static CompletableFuture<BatchResult> reportClosure(Throwable failure) {
    return failedFuture(
        Failures.createUnknownOutcome(
            new TablelogException(
                "The catalog is closed, and the batch was still pending",
                Futures.unwrapFailure(failure))));
  }

  /**
   * A refusal is true only when no copy from an earlier call or run has committed, or still can.
   */
  private CompletableFuture<BatchResult> confirmFailure(Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    boolean hasOwnCopy = route.getUndecidedBatches().hasCopy(member.getBatch());
    if (hasOwnCopy && member.getBatch().isGenerated() && isUndecided(cause)) {
      // No retry can follow, and the copy must not overwrite the caller's next statement.
      return CompletableFuture.anyOf(
              fenceCopies(/* includesOwn= */ true),
              session.getScheduler().completeAfter(MAX_FENCE_WAIT))
          .handleAsync(
              (unused, fenceFailure) -> cause, session.getScheduler().getCommitCallbackExecutor())
          .thenCompose(CompletableFuture::failedFuture);
    }
    // These refusals depend on the table's state, so a paused sequencer may decide otherwise later.
    boolean mayHaveOtherCopy =
        !member.getBatch().isGenerated()
            && (cause instanceof IllegalArgumentException || cause instanceof PredecessorException);
    if (isUndecided(cause)
        || cause instanceof TableDroppedException
        || !(hasOwnCopy || mayHaveOtherCopy)) {
      return reportFailure(cause);
    }
    CompletableFuture<?> fence =
        CompletableFuture.allOf(
            fenceCopies(/* includesOwn= */ true),
            mayHaveOtherCopy
                ? route.getLeases().closeOtherLeases(member.getBatch(), session)
                : completedFuture(null));
    return SequencedCall.findCommitAfter(fence, session, member)
        .thenCompose(
            original ->
                original.isPresent() ? completedFuture(original.get()) : reportFailure(cause));
  }

  /** The caller builds its next batch with the handle's definition, which may be outdated. */
  private CompletableFuture<BatchResult> reportFailure(Throwable failure) {
    return failure instanceof IllegalArgumentException
        ? Futures.callOperation(() -> session.readSnapshot(session.selectHead(Duration.ZERO)))
            .handle((head, readFailure) -> failure)
            .thenCompose(CompletableFuture::failedFuture)
        : failedFuture(failure);
  }

  private void recordOutcome(@Nullable BatchResult result, @Nullable Throwable failure) {
    if (result != null) {
      session.recordVersion(result.getVersion());
    }
    if (failure == null || !isUndecided(Futures.unwrapFailure(failure))) {
      deadline.restartTimeout();
    }
    decided.complete(null);
    queued.complete(null);
  }

  private static boolean isUndecided(Throwable failure) {
    return failure instanceof CommitOutcomeUnknownException
        || failure instanceof TableUnavailableException;
  }

  /** Only a batch that has had to wait is encoded outside the caller's thread. */
  private <T, R> CompletableFuture<R> composeStep(
      CompletableFuture<T> previousStep, Function<T, CompletableFuture<R>> step) {
    return previousStep.thenComposeAsync(
        step,
        previousStep.isDone()
            ? MoreExecutors.directExecutor()
            : session.getScheduler().getUrgentExecutor());
  }
}
