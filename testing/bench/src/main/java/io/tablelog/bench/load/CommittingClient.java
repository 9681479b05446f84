package io.tablelog.bench.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.driver.TableClient;
import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.CommitAnswer;
import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.workload.Fault;
import io.tablelog.bench.workload.Seconds;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A writer or a merge across its incarnations: commits its batches one at a time, retries, and
 * undergoes client faults. Confined to its event loop.
 */
final class CommittingClient {
  private static final long RETRY_DELAY_NANOS = Seconds.toNanos(0.1);

  /** A batch, with its first attempt if the current process has begun to prepare that. */
  private record QueuedBatch(Batch batch, @Nullable CompletableFuture<OpenAttempt> attempt) {}

  private final GroupContext context;
  private final EventLoop loop;
  private final Job job;
  private Deque<QueuedBatch> queue = new ArrayDeque<>();
  private ClientProcess process;
  private @Nullable Batch lastAcknowledged;
  private @Nullable Fault armedFault;
  private boolean isKilled;
  private boolean isRecovering;
  private volatile @Nullable Batch currentBatch;
  private volatile boolean isFaulted;

  CommittingClient(
      GroupContext context, EventLoop loop, Job job, CompletableFuture<TableClient> client) {
    this.context = context;
    this.loop = loop;
    this.job = job;
    this.process = new ClientProcess(context, loop, client);
  }

  void submitBatch(BatchName name, long seed, CallSample.Kind kind, long dueNanos) {
    if (isKilled) {
      return;
    }
    CallSample sample =
        context
            .measurements()
            .startCall(
                context.groupIndex(), isRecovering ? CallSample.Kind.BACKLOG : kind, dueNanos);
    Batch batch = new Batch(name, seed, sample);
    queue.add(
        new QueuedBatch(
            batch,
            job.preparesAhead() && process.isRunning()
                ? job.prepareAttempt(process, batch, true)
                : null));
    startNextBatch();
  }

  /** Returns whether a batch is in progress. Thread-safe. */
  boolean isBusy() {
    return currentBatch != null;
  }

  /**
   * Applies {@code fault} to a merge at once, and to a writer at its next commit. Thread-safe.
   *
   * @return false if the client has not recovered from an earlier fault
   */
  synchronized boolean injectFault(Fault fault) {
    if (isFaulted) {
      return false;
    }
    isFaulted = true;
    loop.execute(
        () -> {
          if (fault.target() == Fault.Target.MERGE) {
            applyFault(fault);
          } else {
            armedFault = fault;
          }
        });
    return true;
  }

  private void startNextBatch() {
    if (currentBatch != null || !process.isRunning()) {
      return;
    }
    QueuedBatch next = queue.poll();
    if (isRecovering && (next == null || next.batch().sample().dueNanos > loop.getNanos())) {
      isRecovering = false;
      isFaulted = false;
    }
    if (next != null) {
      currentBatch = next.batch();
      boolean isFirstAttempt = next.batch().sample().kind != CallSample.Kind.BACKLOG;
      runAttempt(
          process,
          next.batch(),
          next.attempt() != null
              ? next.attempt()
              : job.prepareAttempt(process, next.batch(), isFirstAttempt),
          0);
    }
  }

  private void runAttempt(
      ClientProcess owner,
      Batch batch,
      CompletableFuture<OpenAttempt> prepared,
      int conflictCount) {
    var unused =
        prepared
            .thenCompose(attempt -> commitAttempt(owner, attempt))
            .whenComplete(
                (record, failure) -> {
                  if (failure != null) {
                    context.measurements().recordError("prepare", failure);
                    retryBatch(owner, batch, conflictCount, RETRY_DELAY_NANOS);
                  } else {
                    handleAnswer(owner, batch, record, conflictCount);
                  }
                });
  }

  private CompletableFuture<CommitAttempt> commitAttempt(ClientProcess owner, OpenAttempt attempt) {
    Fault fault = owner == process ? armedFault : null;
    if (fault != null && fault.action() == Fault.Action.PAUSE) {
      applyFault(fault);
      return owner.waitUntil(loop.getNanos()).thenCompose(unused -> commitAttempt(owner, attempt));
    }
    CompletableFuture<CommitAnswer> answer = owner.sendCommit(attempt);
    if (fault != null) {
      applyFault(fault);
    }
    return answer.thenCompose(
        result -> {
          if (result.outcome() == CommitAnswer.Outcome.UNKNOWN) {
            return owner
                .waitUntil(loop.getNanos() + RETRY_DELAY_NANOS)
                .thenCompose(unused -> commitAttempt(owner, attempt));
          }
          owner.closeAttempt(attempt);
          return completedFuture(attempt.record());
        });
  }

  private void handleAnswer(
      ClientProcess owner, Batch batch, CommitAttempt record, int conflictCount) {
    CommitAnswer.Outcome outcome = record.answer.outcome();
    if (owner != process) {
      // A replaced process exits after its commit.
      owner.suspendProcess(Long.MAX_VALUE);
    } else if (outcome == CommitAnswer.Outcome.REFUSED) {
      retryBatch(owner, batch, conflictCount, RETRY_DELAY_NANOS);
    } else if (outcome == CommitAnswer.Outcome.CONFLICT
        && conflictCount + 1 < job.getMaxAttempts()) {
      retryBatch(owner, batch, conflictCount + 1, 0);
    } else {
      batch.sample().refused = outcome == CommitAnswer.Outcome.CONFLICT;
      batch.sample().finishedNanos = record.answeredNanos;
      lastAcknowledged = record.answer.isAcknowledged() ? batch : lastAcknowledged;
      currentBatch = null;
      startNextBatch();
    }
  }

  private void retryBatch(ClientProcess owner, Batch batch, int conflictCount, long delayNanos) {
    var unused =
        owner
            .waitUntil(loop.getNanos() + delayNanos)
            .thenRun(
                () -> {
                  if (owner != process) {
                    return;
                  }
                  if (owner.hasFailedToConnect()) {
                    replaceProcess();
                  } else {
                    runAttempt(
                        owner, batch, job.prepareAttempt(owner, batch, false), conflictCount);
                  }
                });
  }

  private void applyFault(Fault fault) {
    armedFault = null;
    isRecovering = true;
    Stream.concat(Stream.ofNullable(currentBatch), queue.stream().map(QueuedBatch::batch))
        .forEach(batch -> batch.sample().kind = CallSample.Kind.BACKLOG);
    long durationNanos = Seconds.toNanos(fault.durationS());
    long endNanos = loop.getNanos() + durationNanos;
    ClientProcess faulted = process;
    faulted.suspendProcess(fault.action() == Fault.Action.PAUSE ? durationNanos : Long.MAX_VALUE);
    switch (fault.action()) {
      case KILL -> isKilled = true;
      case RESTART -> loop.scheduleAt(endNanos, this::restartProcess);
      case PAUSE -> {
        if (durationNanos > context.getLeaseTimeoutNanos()) {
          loop.scheduleAt(loop.getNanos() + context.getLeaseTimeoutNanos(), this::replaceProcess);
        }
        loop.scheduleAt(
            endNanos,
            () -> {
              faulted.resumeProcess();
              startNextBatch();
            });
      }
      case MISCONFIGURE, OUTAGE, DROP_RESPONSES ->
          throw new IllegalArgumentException("Not a client fault: " + fault);
    }
  }

  private void restartProcess() {
    requeueBatches();
    if (lastAcknowledged != null && job.getRole() == SystemUnderTest.ClientRole.WRITER) {
      CallSample sample =
          context
              .measurements()
              .startCall(context.groupIndex(), CallSample.Kind.RERUN, loop.getNanos());
      queue.addFirst(
          new QueuedBatch(
              new Batch(lastAcknowledged.name(), lastAcknowledged.seed(), sample), null));
    }
    replaceProcess();
  }

  private void replaceProcess() {
    requeueBatches();
    process = new ClientProcess(context, loop, context.connectClient(job.getRole()));
    startNextBatch();
  }

  /** Returns the current batch to the queue, and discards the work of the current process. */
  private void requeueBatches() {
    for (QueuedBatch queued : queue) {
      if (queued.attempt() != null) {
        var unused = queued.attempt().thenAccept(process::closeAttempt);
      }
    }
    queue =
        Stream.concat(Stream.ofNullable(currentBatch), queue.stream().map(QueuedBatch::batch))
            .map(batch -> new QueuedBatch(batch, null))
            .collect(Collectors.toCollection(ArrayDeque::new));
    currentBatch = null;
  }
}
