package io.tablelog.core.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.commit.BatchTracker.BatchName;
import io.tablelog.core.commit.BatchTracker.StoredLookup;
import io.tablelog.core.commit.Decision.Answer;
import io.tablelog.core.commit.Decision.Postponed;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.head.HeadProbe;
import io.tablelog.core.head.LogFollower;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.LogPosition;
import io.tablelog.core.state.TableState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Takes a request from its arrival to the commit loop's queue. It does the request's I/O and long
 * computations outside the loop, and answers a request that needs no log object. Except for {@link
 * #startCommit}, it is confined to the loop's executor.
 */
final class CommitAdmission {
  /** A server whose last object is older than this is not assumed to be alive. */
  private static final long ACTIVE_SERVER_PERIOD_MS = 2000;

  /** The same for a server that the client reports as slow. */
  private static final long SLOW_SERVER_PERIOD_MS = 400;

  /** The same for a silent server. It is below the time that a client needs to notice a pause. */
  private static final long SILENT_SERVER_PERIOD_MS = 150;

  private static final int MAX_SHORT_PREDICATE_BYTE_COUNT = 8 << 10;

  private final LogFollower follower;
  private final HeadProbe probe;
  private final LogReader log;
  private final HistoryChecker history;
  private final BatchTracker batches;
  private final Pacing pacing;
  private final InboxWriter inboxWriter;
  private final Scheduler scheduler;
  private final Executor loop;
  private final Consumer<PendingCommit> enqueueCommit;

  CommitAdmission(
      LogFollower follower,
      HeadProbe probe,
      LogReader log,
      HistoryChecker history,
      BatchTracker batches,
      Pacing pacing,
      InboxWriter inboxWriter,
      Scheduler scheduler,
      Executor loop,
      Consumer<PendingCommit> enqueueCommit) {
    this.follower = follower;
    this.probe = probe;
    this.log = log;
    this.history = history;
    this.batches = batches;
    this.pacing = pacing;
    this.inboxWriter = inboxWriter;
    this.scheduler = scheduler;
    this.loop = loop;
    this.enqueueCommit = enqueueCommit;
  }

  /** Starts to admit a valid request. Thread-safe. */
  void startCommit(PendingCommit pending) {
    // Staged lists are read only after the request has proved to be neither redirected nor
    // repeated. Many predicates take long to index, and the caller may be a transport's thread.
    CompletableFuture<Void> loaded =
        LoadedCommit.isStaged(pending.request) || hasLongPredicates(pending.request)
            ? completedFuture(null)
            : loadFiles(pending);
    resumeAfter(
        loaded.thenCompose(unused -> probe.openLog()), pending, () -> admitCommit(pending, false));
  }

  /** Repeats the preparation of a request, which the log has outdated. */
  void readmitCommit(PendingCommit pending) {
    resumeAfter(completedFuture(pending), pending, () -> admitCommit(pending, false));
  }

  /** Extends a conflict check to the known head, and queues the request. The future never fails. */
  CompletableFuture<Void> extendHistoryCheck(PendingCommit pending) {
    return completedFuture(pending)
        .thenComposeAsync(
            unused -> checkHistory(pending, requireNonNull(pending.loaded)), scheduler)
        .thenRunAsync(() -> enqueueCommit.accept(pending), loop)
        .exceptionally(
            failure -> {
              pending.response.completeExceptionally(Futures.unwrapFailure(failure));
              return null;
            });
  }

  /** Finds out whether {@code predicate} matches a removed file, and admits the request again. */
  void matchRemovals(PendingCommit pending, BoundPredicate predicate) {
    prepareCommit(
        pending,
        () ->
            history.matchRemovals(
                requireNonNull(pending.loaded), predicate, pending.request.getReadVersion()),
        false);
  }

  /** Takes over a queued request that no round should decide, and returns whether it did. */
  boolean tryReclaimCommit(PendingCommit pending, TableState state) {
    if (pending.context.isCancelled()) {
      dropCommit(pending, state);
      return true;
    }
    return tryResolveByReceipt(pending, state) || tryRedirectCommit(pending, state);
  }

  /** A stale state could refuse a batch that has committed, so the head is confirmed first. */
  void answerWithoutWrite(PendingCommit pending, Answer answer, TableState state) {
    if (pending.headConfirmed) {
      deliverAnswer(pending, answer, state);
    } else {
      enqueueOnConfirmedHead(pending);
    }
  }

  void dropCommit(PendingCommit pending, TableState state) {
    deliverAnswer(pending, new Decision.Invalid(ServiceException.createCancellation()), state);
  }

  /** Answers the request if durable state suffices; otherwise prepares it, and then queues it. */
  private void admitCommit(PendingCommit pending, boolean historyChecked) {
    pending.context.checkCancellation();
    TableState state = follower.getState();
    inboxWriter.resumeCopy(pending);
    if (tryResolveByReceipt(pending, state)) {
      return;
    }
    batches.advanceTo(state);
    BatchTracker.Status status =
        batches.findStatus(pending.listBatchKeys(state.getHeader()), pending.batchLookups);
    BatchRecord original = status.original();
    if (original != null) {
      deliverAnswer(
          pending,
          Decision.answerRepeatedBatch(pending.request.getRecord().getEntry(), original),
          state);
    } else if (!tryRedirectCommit(pending, state)) {
      List<BatchKey> unknownKeys =
          new ArrayList<>(pending.listUnknownGroupKeys(batches, state.getHeader()));
      if (status.needsLookup()) {
        unknownKeys.addAll(pending.listBatchKeys(state.getHeader()));
      }
      prepareOrEnqueue(pending, unknownKeys, historyChecked);
    }
  }

  private void prepareOrEnqueue(
      PendingCommit pending, List<BatchKey> unknownKeys, boolean historyChecked) {
    LoadedCommit loaded = pending.loaded;
    boolean hasRefusal = pending.historyCheck != null && pending.historyCheck.refusal() != null;
    if (!unknownKeys.isEmpty()) {
      prepareCommit(pending, () -> lookUpBatches(pending, unknownKeys), historyChecked);
    } else if (loaded == null) {
      prepareCommit(pending, () -> loadFiles(pending), false);
    } else if (HistoryChecker.isNeeded(loaded) && !historyChecked && !hasRefusal) {
      prepareCommit(pending, () -> checkHistory(pending, loaded), true);
    } else {
      enqueueCommit.accept(pending);
    }
  }

  /** Returns false if no copy of the request has landed up to {@code state}, and it may land. */
  private boolean tryResolveByReceipt(PendingCommit pending, TableState state) {
    Decision decision = pending.checkReceipt(log, state.getSequence());
    if (decision instanceof Answer answer) {
      deliverAnswer(pending, answer, state);
    } else if (decision == Postponed.LEFT_TO_WRITER) {
      dropCommit(pending, state);
    } else if (decision != null) {
      InboxCopy copy = requireNonNull(pending.inboxCopy);
      prepareCommit(pending, () -> copy.searchLog(log, state.getSequence()), false);
    }
    return decision != null;
  }

  private boolean tryRedirectCommit(PendingCommit pending, TableState state) {
    if (!shouldRedirect(pending.request, state.position())) {
      return false;
    }
    CommitResponse response =
        CommitResponse.newBuilder().setRedirectAddress(state.position().writerAddress()).build();
    deliverAnswer(pending, new Decision.Response(response), state);
    return true;
  }

  /** Returns whether {@code request} should go to the server that wrote the last object. */
  private boolean shouldRedirect(CommitRequest request, LogPosition position) {
    String winner = position.writerAddress();
    boolean isSilent = request.getSilentServersList().contains(winner);
    if (!request.getAcceptsRedirect()
        || pacing.keepsBacklog()
        || winner.isEmpty()
        || winner.equals(pacing.getServerAddress())
        || (!isSilent && request.getUnreachableServersList().contains(winner))) {
      return false;
    }
    long activePeriodMs =
        request.getSlowServersList().contains(winner)
            ? SLOW_SERVER_PERIOD_MS
            : ACTIVE_SERVER_PERIOD_MS;
    long ageMs = Math.abs(scheduler.getWallTime().toEpochMilli() - position.timestampMs());
    return pacing.hasLostLastAttempt()
        || ageMs < (isSilent ? SILENT_SERVER_PERIOD_MS : activePeriodMs);
  }

  private static boolean hasLongPredicates(CommitRequest request) {
    return request.getReadPredicatesList().stream()
            .mapToLong(predicate -> predicate.getSerializedSize())
            .sum()
        > MAX_SHORT_PREDICATE_BYTE_COUNT;
  }

  private CompletableFuture<Void> loadFiles(PendingCommit pending) {
    return history.loadCommit(pending.request).thenAccept(loaded -> pending.loaded = loaded);
  }

  private CompletableFuture<Void> lookUpBatches(PendingCommit pending, List<BatchKey> keys) {
    return follower
        .runWithRecovery(
            state ->
                Futures.collectResults(keys.stream().map(key -> lookUpKey(state, key)).toList()))
        .thenAccept(
            lookups -> {
              Map<BatchName, StoredLookup> merged = new HashMap<>(pending.batchLookups);
              lookups.forEach(lookup -> merged.put(new BatchName(lookup.key()), lookup));
              pending.batchLookups = merged;
            });
  }

  private static CompletableFuture<StoredLookup> lookUpKey(TableState state, BatchKey key) {
    return state
        .base()
        .batches()
        .lookUpBatch(key)
        .thenApply(result -> new StoredLookup(key, state.base().getSequence(), result));
  }

  private CompletableFuture<Void> checkHistory(PendingCommit pending, LoadedCommit loaded) {
    return history
        .checkHistory(pending.request, loaded, pending.historyCheck)
        .thenAccept(result -> pending.historyCheck = result);
  }

  private void prepareCommit(
      PendingCommit pending, Supplier<CompletableFuture<Void>> step, boolean historyChecked) {
    scheduler.execute(
        () ->
            resumeAfter(
                Futures.callOperation(step), pending, () -> admitCommit(pending, historyChecked)));
  }

  private void enqueueOnConfirmedHead(PendingCommit pending) {
    resumeAfter(
        probe.confirmHead(),
        pending,
        () -> {
          pending.headConfirmed = true;
          enqueueCommit.accept(pending);
        });
  }

  private <T> void resumeAfter(
      CompletableFuture<T> step, PendingCommit pending, Runnable continuation) {
    Futures.observeOutcome(
        step.thenRunAsync(continuation, loop),
        unused -> {},
        pending.response::completeExceptionally);
  }

  private void deliverAnswer(PendingCommit pending, Answer answer, TableState state) {
    inboxWriter.suspendCopy(pending, answer);
    scheduler.execute(() -> answer.deliverAnswer(pending.response, state.getVersion()));
  }
}
