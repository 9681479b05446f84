package io.tablelog.core.commit;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.MoreExecutors;
import io.tablelog.core.commit.Decision.Answer;
import io.tablelog.core.commit.Decision.Postponed;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.head.HeadProbe;
import io.tablelog.core.head.LogFollower;
import io.tablelog.core.lock.CommitDelays;
import io.tablelog.core.lock.LockDescription;
import io.tablelog.core.lock.LockQueue;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogWriter;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.RequestClass;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Commits requests to one table, for a server or a direct client. All requests that wait while one
 * log object is being created go into the next. Thread-safe: the mutable state is confined to a
 * sequential executor, which never waits for I/O.
 */
public final class CommitLoop {
  private record Decided(PendingCommit pending, Answer answer) {}

  /** How long a round waits for a request's conflict check, for each postponement of it. */
  private static final Duration CHECK_WAIT_PER_POSTPONEMENT = Duration.ofMillis(100);

  private final LogFollower follower;
  private final HeadProbe probe;
  private final LogReader log;
  private final LogWriter writer;
  private final Scheduler scheduler;
  private final Runnable creationListener;
  private final Executor loop;

  private final Deque<PendingCommit> queue = new ArrayDeque<>();
  private final BatchTracker batches = new BatchTracker();
  private final LockQueue locks;
  private final LockCall.Context lockContext;
  private final DelayedCommits delayed;
  private final WaitingSuccessors successors;
  private final AnnouncedCommits announced;
  private final PartStore parts;
  private final Pacing pacing;
  private final InboxReader inboxReader;
  private final InboxWriter inboxWriter;
  private final CommitAdmission admission;
  private List<Entry> entriesInFlight = List.of();
  private boolean roundRunning;

  /**
   * Creates an idle loop.
   *
   * @param serverAddress this server's address, or empty for a direct client
   * @param creationListener runs after each log object that this loop creates, before its requests
   *     are answered
   */
  public CommitLoop(
      ObjectStore store,
      LogFollower follower,
      HeadProbe probe,
      LogReader log,
      LogWriter writer,
      HistoryChecker history,
      Scheduler scheduler,
      String serverAddress,
      LockQueue locks,
      BooleanSupplier isStoreThrottled,
      Runnable creationListener) {
    this.follower = follower;
    this.probe = probe;
    this.log = log;
    this.writer = writer;
    this.scheduler = scheduler;
    this.creationListener = creationListener;
    this.loop = MoreExecutors.newSequentialExecutor(scheduler);
    this.locks = locks;
    this.delayed = new DelayedCommits(scheduler, loop, locks.getDelays(), this::enqueueCommit);
    this.parts = history.getParts();
    this.successors = new WaitingSuccessors(scheduler, loop);
    this.announced =
        new AnnouncedCommits(scheduler, loop, this::enqueueCommit, successors::watchAttempt);
    this.pacing = new Pacing(serverAddress, scheduler, isStoreThrottled);
    this.inboxReader =
        new InboxReader(store, follower, log, pacing, scheduler, loop, this::startCommit);
    this.inboxWriter = new InboxWriter(store, scheduler, pacing, loop);
    this.admission =
        new CommitAdmission(
            follower,
            probe,
            log,
            history,
            batches,
            pacing,
            inboxWriter,
            scheduler,
            loop,
            this::enqueueCommit);
    this.lockContext =
        new LockCall.Context(
            locks,
            follower,
            probe,
            log,
            pacing,
            admission,
            scheduler,
            loop,
            () -> entriesInFlight,
            this::grantLocks,
            announced::announceJobFiles);
  }

  /** Commits {@code request}. A storage failure or a cancellation leaves the outcome unknown. */
  public CompletableFuture<CommitResponse> submitCommit(
      CommitRequest request, RequestContext context) {
    PendingCommit pending = new PendingCommit(request, context);
    startCommit(pending);
    if (!request.hasSequencing()) {
      return pending.response;
    }
    successors.watchAttempt(pending);
    return pending.response.thenApply(announced::addAnnouncements);
  }

  /** Describes the locks in this loop's memory. */
  public CompletableFuture<List<LockDescription>> describeLocks() {
    return CompletableFuture.supplyAsync(locks::describeLocks, loop);
  }

  /** Returns whether this loop is committing the requests of other processes. */
  public boolean isPollingInbox() {
    return inboxReader.isPolling();
  }

  /** Leaves the requests of other processes to another committer from now on. */
  public void closeInbox() {
    inboxReader.close();
  }

  private void startCommit(PendingCommit pending) {
    RequestValidator.validateRequest(pending.request);
    var unused = writer.verifyStore();
    if (pending.request.hasLock()) {
      new LockCall(lockContext, pending).startCall();
      return;
    }
    if (locks.getDelays().hasDelayedWriters()) {
      loop.execute(() -> locks.getDelays().recordArrival(pending.request, pending.response));
    }
    admission.startCommit(pending);
  }

  private void grantLocks() {
    locks.grantLocks(follower.getState());
    if (locks.takeEarlyEnd()) {
      delayed.resumeCommits();
    }
  }

  private void enqueueCommit(PendingCommit pending) {
    if (RequestClass.classifyCommit(pending.request) == RequestClass.RENEWAL
        || pending.request.getLockLeaseId() != 0
        || pending.request.hasSequencing()) {
      queue.addFirst(pending);
    } else {
      queue.addLast(pending);
    }
    if (!roundRunning) {
      roundRunning = true;
      // Requests that are already on their way to the queue join this round.
      continueRound(pacing.awaitBurst(queue::size, loop), List.of(), unused -> startRound());
    }
  }

  private void startRound() {
    if (queue.isEmpty()) {
      roundRunning = false;
      pacing.recordIdle();
      return;
    }
    if (pacing.needsProbe(follower.getState().position()) || probe.mayMissGap()) {
      Duration backoff = pacing.drawBackoff();
      CompletableFuture<Void> waited =
          backoff.isZero() ? completedFuture(null) : scheduler.completeAfter(backoff);
      List<PendingCommit> arrived = List.copyOf(queue);
      continueRound(
          waited.thenCompose(unused -> measureProbe()),
          List.of(),
          probeTime -> {
            pacing.recordProbe(probeTime);
            arrived.forEach(pending -> pending.headConfirmed = true);
            awaitPriorityChecks();
          });
    } else {
      awaitPriorityChecks();
    }
  }

  /**
   * Runs a round once the requests with priority have been checked up to the head. Each new object
   * could otherwise need another check outside the loop, so that they would never be decided.
   */
  private void awaitPriorityChecks() {
    long sequence = follower.getState().getSequence();
    Predicate<PendingCommit> needsCheck = pending -> pending.needsPriorityCheck(sequence);
    List<PendingCommit> unchecked = queue.stream().filter(needsCheck).toList();
    if (unchecked.isEmpty()) {
      runRound();
      return;
    }
    queue.removeIf(needsCheck);
    int maxPriority = unchecked.stream().mapToInt(PendingCommit::getPriority).max().orElseThrow();
    CompletableFuture<Void> checked =
        CompletableFuture.allOf(
            unchecked.stream()
                .map(admission::extendHistoryCheck)
                .toArray(CompletableFuture<?>[]::new));
    CompletableFuture<Void> timeout =
        scheduler.completeAfter(CHECK_WAIT_PER_POSTPONEMENT.multipliedBy(maxPriority));
    continueRound(checked.runAfterEither(timeout, () -> {}), List.of(), unused -> runRound());
  }

  /** Confirms the head, and yields the time that this took. */
  private CompletableFuture<Duration> measureProbe() {
    long startNanos = scheduler.getNanoTime();
    return probe
        .confirmHead()
        .thenApply(state -> Duration.ofNanos(scheduler.getNanoTime() - startNanos));
  }

  private void runRound() {
    TableState state = follower.getState();
    List<Decided> decided = new ArrayList<>();
    CompletableFuture<LogFile> creation;
    String attemptId = scheduler.createUniqueId() + scheduler.createUniqueId();
    long startNanos = scheduler.getNanoTime();
    LogFile headFile = log.findCached(state.getSequence());
    LogObject head = headFile == null ? LogObject.getDefaultInstance() : headFile.body();
    if (pacing.defersToWriter(head)) {
      leaveInbox(state);
    }
    try {
      Round round =
          new Round(
              state,
              scheduler.getWallTime().toEpochMilli(),
              batches,
              locks.getDelays(),
              log,
              parts);
      if (!fillRound(round, state, decided) || round.isEmpty()) {
        grantLocks();
        loop.execute(this::startRound);
        return;
      }
      if (delegateRound(round, state, head)) {
        prioritizeAnswers(decided, round.getLocalCommits());
        waitForReceipts(head, decided);
        return;
      }
      LogObject object =
          round.buildObject(attemptId, pacing.getServerAddress(), inboxReader.createOffer(head));
      LogWriter.Attempt attempt = writer.createLogFile(object);
      follower.prepareLogFile(attempt.proposed(), round.finishTransition());
      entriesInFlight = round.getEntries();
      if (!entriesInFlight.isEmpty()) {
        locks.startWrite();
      }
      creation = attempt.winner().thenCompose(follower::skipIfRedacted);
    } catch (RuntimeException failure) {
      creation = CompletableFuture.failedFuture(failure);
    }
    continueRound(creation, decided, file -> finishRound(file, attemptId, startNanos, decided));
  }

  /** Drops the requests of other processes, whose slots the new committer reads. */
  private void leaveInbox(TableState state) {
    inboxReader.stopPolling();
    Predicate<PendingCommit> isFromInbox = pending -> pending.inboxRequest != null;
    queue.stream().filter(isFromInbox).forEach(pending -> admission.dropCommit(pending, state));
    queue.removeIf(isFromInbox);
  }

  /**
   * Stores the round's requests if the writer of {@code head} may commit them, and returns whether
   * to wait for it. A server has yet to notice them unless it has made an offer.
   */
  private boolean delegateRound(Round round, TableState state, LogObject head) {
    boolean acceptsOffer = pacing.acceptsOffer(head);
    if (pacing.keepsBacklog() || (!acceptsOffer && !pacing.isStarvedByServer())) {
      return false;
    }
    boolean expectsReceipts =
        inboxWriter.storeCommits(
            round.getLocalCommits(), state, head.getInboxOffer(), pacing.getInboxTimeout(head));
    return acceptsOffer && expectsReceipts;
  }

  /**
   * Only an empty round answers without a write, and a steady flow of lease renewals would keep
   * every round from being empty. So the requests that need no record pass those, but no entry.
   */
  private static void prioritizeAnswers(List<Decided> decided, List<PendingCommit> recorded) {
    Set<PendingCommit> recordedSet = new HashSet<>(recorded);
    for (Decided one : decided) {
      if (!recordedSet.contains(one.pending())) {
        one.pending().needsOnlyAnswer = true;
      } else if (one.pending().request.getRecord().hasEntry()) {
        return;
      }
    }
  }

  /** Refusals are not logged, so the next round decides the requests again at the new head. */
  private void waitForReceipts(LogObject head, List<Decided> decided) {
    discardRound(decided);
    Duration delay = pacing.getProbeDelay(head);
    continueRound(scheduler.completeAfter(delay), List.of(), unused -> startRound());
  }

  private void discardRound(List<Decided> decided) {
    locks.finishRound(/* isCreated= */ false);
    requeueCommits(decided.stream().map(Decided::pending).toList());
  }

  /**
   * Decides queued requests, and adds those whose answers await the object to {@code decided}.
   * Returns false if a request threw an exception, and the round is discarded.
   */
  private boolean fillRound(Round round, TableState state, List<Decided> decided) {
    sortQueueByPriority();
    delayed.drainTo(queue);

    List<PendingCommit> deferred = Pacing.deferLargeRequests(queue);
    try {
      while (!queue.isEmpty() && !round.isFull()) {
        PendingCommit pending = queue.element();
        if (admission.tryReclaimCommit(pending, state)) {
          queue.remove();
          continue;
        }
        queue.remove();
        pending.needsOnlyAnswer = false;
        if (announced.tryDelayAppend(pending)) {
          // The group that it waits for may need the next lock.
          locks.getDelays().recordDecision(pending.request);
          continue;
        }
        Decision decision;
        try {
          decision = round.decideCommit(pending);
        } catch (RuntimeException failure) {
          // The round may hold some of the request's records.
          discardRound(decided);
          failCommits(List.of(pending), failure);
          return false;
        }
        announced.recordDecision(pending, decision, queue);
        if (decision instanceof Decision.Response answer && answer.response().hasAccepted()) {
          successors.releaseSuccessors(pending.getRequestId(), queue);
        }
        if (decision instanceof Answer answer && round.isEmpty()) {
          admission.answerWithoutWrite(pending, answer, state);
        } else if (decision instanceof Answer answer) {
          decided.add(new Decided(pending, answer));
        } else if (decision instanceof Decision.Delayed delay) {
          delayCommit(pending, delay.cause());
        } else if (decision instanceof Decision.AwaitsAttempts awaited) {
          successors.addSuccessor(pending, awaited.requestIds());
        } else if (decision == Postponed.NEEDS_NEXT_ROUND) {
          pending.recordPostponement();
          deferred.add(pending);
        } else if (decision == Postponed.LEFT_TO_WRITER) {
          admission.dropCommit(pending, state);
        } else {
          pending.recordPostponement();
          admission.readmitCommit(pending);
        }
      }
      return true;
    } finally {
      requeueCommits(deferred);
    }
  }

  private void sortQueueByPriority() {
    List<PendingCommit> sorted =
        queue.stream()
            .sorted(
                Comparator.<PendingCommit, Boolean>comparing(pending -> pending.needsOnlyAnswer)
                    .thenComparingInt(PendingCommit::getPriority)
                    .reversed())
            .toList();
    queue.clear();
    queue.addAll(sorted);
  }

  private void delayCommit(PendingCommit pending, CommitDelays.Delay delay) {
    new CommitFootprint(pending.request, requireNonNull(pending.loaded))
        .findUndecidedMatch(delay.predicate())
        .ifPresentOrElse(
            predicate -> admission.matchRemovals(pending, predicate),
            () -> delayed.delayCommit(pending, delay.remainingTime()));
  }

  private void finishRound(LogFile file, String attemptId, long startNanos, List<Decided> decided) {
    int requestCount = decided.size() + queue.size();
    pacing.recordAttempt(scheduler.getNanoTime() - startNanos, requestCount);
    follower.applyLogFile(file);
    entriesInFlight = List.of();
    if (file.body().getAttemptId().equals(attemptId)) {
      locks.finishRound(/* isCreated= */ true);
      pacing.recordWin(file.getSequence());
      inboxReader.recordWin(file.body().getInboxOffer());
      probe.recordConfirmation(startNanos);
      decided.forEach(one -> inboxWriter.suspendCopy(one.pending(), one.answer()));
      scheduler.execute(
          () -> {
            creationListener.run();
            decided.forEach(
                one ->
                    one.answer().deliverAnswer(one.pending().response, file.body().getVersion()));
          });
    } else {
      pacing.recordLoss(file, requestCount);
      discardRound(decided);
    }
    grantLocks();
    startRound();
  }

  /** Runs {@code continuation} in the loop after {@code step}. A failure answers every request. */
  private <T> void continueRound(
      CompletableFuture<T> step, List<Decided> decided, Consumer<T> continuation) {
    Futures.observeOutcome(
        step.thenAcceptAsync(continuation, loop),
        unused -> {},
        failure -> loop.execute(() -> failRound(decided, failure)));
  }

  private void failRound(List<Decided> decided, Throwable failure) {
    decided.forEach(one -> queue.add(one.pending()));
    List<PendingCommit> failed = List.copyOf(queue);
    queue.clear();
    entriesInFlight = List.of();
    locks.finishRound(/* isCreated= */ false);
    roundRunning = false;
    failCommits(failed, failure);
  }

  private void failCommits(List<PendingCommit> failed, Throwable failure) {
    // The outcome is unknown, so the failure must not look like a malformed request.
    Throwable reported =
        failure instanceof IllegalArgumentException ? new IllegalStateException(failure) : failure;
    scheduler.execute(
        () -> failed.forEach(pending -> pending.response.completeExceptionally(reported)));
  }

  private void requeueCommits(List<PendingCommit> commits) {
    for (int index = commits.size() - 1; index >= 0; index--) {
      queue.addFirst(commits.get(index));
    }
  }
}
