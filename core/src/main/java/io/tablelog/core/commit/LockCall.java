package io.tablelog.core.commit;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.head.HeadProbe;
import io.tablelog.core.head.LogFollower;
import io.tablelog.core.lock.LockPredicate;
import io.tablelog.core.lock.LockQueue;
import io.tablelog.core.lock.QueuedLock;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.LockRequest;
import io.tablelog.core.message.LockRequest.Action;
import io.tablelog.core.message.LockResponse;
import io.tablelog.core.message.LockResponse.State;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.StateTransition;
import io.tablelog.core.state.TableState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One lock request, from its arrival to its answer. It waits for the grant, but no longer than a
 * delayed commit does, and logs the lock if other committers must see it. Except for {@link
 * #startCall}, it is confined to the loop's executor.
 */
final class LockCall {
  /**
   * What the calls of one table share.
   *
   * @param getEntriesInFlight yields the entries of the log object that is being created
   * @param grantLocks runs the queue, and resumes the commits that it no longer delays
   */
  record Context(
      LockQueue queue,
      LogFollower follower,
      HeadProbe probe,
      LogReader log,
      Pacing pacing,
      CommitAdmission admission,
      Scheduler scheduler,
      Executor loop,
      Supplier<List<Entry>> getEntriesInFlight,
      Runnable grantLocks,
      Consumer<List<DataFile>> announceFiles) {}

  private final Context context;
  private final LockQueue queue;
  private final PendingCommit pending;
  private final LockRequest request;
  private final long leaseId;
  private @Nullable LockPredicate predicate;

  /** Null before the queue has the request, and after the answer. */
  private @Nullable QueuedLock lock;

  private boolean hasTimedOut;
  private boolean hasLogged;

  LockCall(Context context, PendingCommit pending) {
    this.context = context;
    this.queue = context.queue();
    this.pending = pending;
    this.request = pending.request.getLock();
    this.leaseId = pending.request.getRecord().getRenewLease().getLeaseId();
  }

  void startCall() {
    CompletableFuture<TableState> opened = context.probe().openLog();
    resumeAfter(
        request.hasPredicate()
            ? opened.thenAcceptAsync(this::decodePredicate, context.scheduler().getUrgentExecutor())
            : opened,
        this::confirmHeadIfNeeded);
  }

  private void decodePredicate(TableState state) {
    predicate =
        new LockPredicate(
            request.getPredicate(),
            state.getHeader().getDefinition(),
            context.scheduler().getUrgentExecutor());
    predicate.computePartitions();
  }

  private void confirmHeadIfNeeded() {
    TableState state = context.follower().getState();
    if (context.pacing().needsProbe(state.position())
        || (request.getAction() == Action.EXCLUDE && context.pacing().getServerAddress().isEmpty())
        || !state.getLeases().containsKey(leaseId)
        || queue.hasOtherLoggedLease(leaseId)) {
      resumeAfter(context.probe().confirmHead(), this::enterQueue);
    } else {
      enterQueue();
    }
  }

  private void enterQueue() {
    TableState state = context.follower().getState();
    if (context.admission().tryReclaimCommit(pending, state)) {
      return;
    }
    if (!state.getLeases().containsKey(leaseId)) {
      Refusal refusal =
          Refusals.createRefusal(Refusal.Reason.LEASE_CLOSED, "leaseId=%d is closed", leaseId);
      deliverResponse(CommitResponse.newBuilder().setRefusal(refusal).build());
      return;
    }
    LeaseAccess.checkAccess(
        pending.request,
        pending.request.getRecord(),
        new StateTransition(
            state.control(), state.getSequence() + 1, state.position().timestampMs()));
    if (!request.getAnnouncedFiles().isEmpty()) {
      context
          .announceFiles()
          .accept(
              FileList.fromBytes(request.getAnnouncedFiles()).stream()
                  .filter(this::isOwnUpload)
                  .toList());
    }
    lock = queue.startRequest(pending.request, predicate, state);
    if (lock == null) {
      context.grantLocks().run();
      deliverLock(LockResponse.newBuilder().setHasRedoRight(queue.renewRedoRight(leaseId)));
      return;
    }
    continueCall();
    if (lock != null) {
      resumeAfter(
          context.scheduler().completeAfter(DelayedCommits.MAX_WAIT),
          () -> {
            hasTimedOut = true;
            continueCall();
          });
    }
  }

  /** A sequencer must read no other path on a writer's word. */
  private boolean isOwnUpload(DataFile file) {
    Upload upload = file.findUpload();
    return upload != null && upload.leaseId() == leaseId;
  }

  /** Answers the request, or arranges another call of this method. */
  private void continueCall() {
    QueuedLock current = lock;
    if (current == null) {
      return;
    }
    context.grantLocks().run();
    boolean isGranted =
        request.getAction() == Action.EXCLUDE && queue.getState(current) == State.EXCLUSIVE;
    // The holder must advance past the entries that were accepted before its grant.
    boolean awaitsWrite = isGranted && current.awaitsWrite();
    if (awaitsWrite && tryAnswerWithPreview(current)) {
      return;
    }
    if (!current.isLogging()) {
      Optional<RenewLease> renewal =
          queue.startLogging(current, context.follower().getState(), /* mayExtend= */ !hasLogged);
      renewal.ifPresent(needed -> logLock(current, needed));
    }
    if (current.isLogging() || awaitsWrite || mayWait(current)) {
      resumeAfter(current.awaitChange(), this::continueCall);
    } else {
      deliverLock(leaveQueue(current, /* announcesGrant= */ true).toBuilder());
    }
  }

  private boolean mayWait(QueuedLock current) {
    State state = queue.getState(current);
    return !hasTimedOut
        && switch (request.getAction()) {
          case ENQUEUE -> state == State.QUEUED;
          case EXCLUDE ->
              request.getIsCaughtUp() && state != State.EXCLUSIVE && state != State.ABSENT;
          case HEARTBEAT, RELEASE, UNRECOGNIZED -> false;
        };
  }

  /** The holder reads files during the write, and then repeats its request. */
  private boolean tryAnswerWithPreview(QueuedLock current) {
    if (!request.getAcceptsPreview() || current.isLogging()) {
      return false;
    }
    List<DataFile> files =
        LockPreview.listFiles(
            current.getPredicate(),
            request.getReadVersion(),
            context.getEntriesInFlight().get(),
            context.follower().getState(),
            context.log());
    if (!files.isEmpty()) {
      deliverLock(
          leaveQueue(current, /* announcesGrant= */ false).toBuilder()
              .setPreview(FileList.of(files).toBytes()));
    }
    return !files.isEmpty();
  }

  /** The renewal is an ordinary request, so it may also reach the log through the inbox. */
  private void logLock(QueuedLock current, RenewLease renewal) {
    hasLogged = true;
    CommitRequest logged =
        pending.request.toBuilder()
            .clearLock()
            .setRecord(LogRecord.newBuilder().setRenewLease(renewal))
            .build();
    PendingCommit commit = new PendingCommit(logged, pending.context);
    context.admission().startCommit(commit);
    var unused =
        commit.response.whenCompleteAsync(
            (response, failure) -> {
              boolean isAccepted = failure == null && response.hasAccepted();
              queue.finishLogging(current, renewal, isAccepted, context.follower().getState());
              if (failure != null) {
                failCall(failure);
              } else if (!isAccepted) {
                abandonQueue();
                deliverResponse(response);
              }
            },
            context.loop());
  }

  private LockResponse leaveQueue(QueuedLock current, boolean announcesGrant) {
    lock = null;
    return queue.finishRequest(current, request.getAction(), announcesGrant);
  }

  private void abandonQueue() {
    if (lock != null) {
      var unused = leaveQueue(lock, /* announcesGrant= */ false);
    }
  }

  private void deliverLock(LockResponse.Builder response) {
    response.setHeadVersion(context.follower().getState().getVersion());
    deliverResponse(CommitResponse.newBuilder().setLock(response).build());
  }

  private void deliverResponse(CommitResponse response) {
    context.scheduler().execute(() -> pending.response.complete(response));
  }

  private void failCall(Throwable failure) {
    abandonQueue();
    context
        .scheduler()
        .execute(() -> pending.response.completeExceptionally(Futures.unwrapFailure(failure)));
  }

  private void resumeAfter(CompletableFuture<?> step, Runnable continuation) {
    Futures.observeOutcome(
        step.thenRunAsync(continuation, context.loop()),
        unused -> {},
        failure -> context.loop().execute(() -> failCall(failure)));
  }
}
