package io.tablelog.core.commit;

import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * The requests whose {@linkplain AttemptChain preceding attempts} have not been accepted yet. Each
 * is decided again directly after an accepted entry, so a whole chain can share a log object. This
 * affects only time. Confined to the loop's executor.
 */
final class WaitingSuccessors {
  /** A client that heard nothing for much longer would send the request to another server. */
  private static final Duration MAX_WAIT = Duration.ofMillis(150);

  /** The writer of a delayed attempt sends it again within this time. */
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_ATTEMPT_COUNT = 1024;

  private enum State {
    PENDING,
    /** It has been answered, and was not refused. */
    ANSWERED,
    REFUSED
  }

  private record Attempt(State state, long updateNanos) {}

  private final Scheduler scheduler;
  private final Executor loop;

  /** The attempts that each request awaits. */
  private final Map<PendingCommit, List<Long>> waiting = new LinkedHashMap<>();

  /** By request id, the least recently updated first. */
  private final Map<Long, Attempt> attempts = new LinkedHashMap<>();

  WaitingSuccessors(Scheduler scheduler, Executor loop) {
    this.scheduler = scheduler;
    this.loop = loop;
  }

  /** Observes a request that others may name. Thread-safe. */
  void watchAttempt(PendingCommit pending) {
    long requestId = pending.getRequestId();
    loop.execute(() -> updateAttempt(requestId, State.PENDING));
    var unused =
        pending.response.whenCompleteAsync(
            (response, failure) ->
                updateAttempt(
                    requestId,
                    failure != null || response.hasRefusal() ? State.REFUSED : State.ANSWERED),
            loop);
  }

  void addSuccessor(PendingCommit pending, List<Long> missingAttempts) {
    if (missingAttempts.stream().anyMatch(this::isRefused)) {
      refuseSuccessor(pending);
      return;
    }
    waiting.put(pending, missingAttempts);
    if (pending.successorDeadlineNanos == null) {
      pending.successorDeadlineNanos = scheduler.getNanoTime() + MAX_WAIT.toNanos();
      scheduler.scheduleTask(MAX_WAIT, () -> loop.execute(() -> endWait(pending)));
    } else if (scheduler.getNanoTime() - pending.successorDeadlineNanos >= 0) {
      endWait(pending);
    }
  }

  /** Moves the requests that await {@code requestId} to the round's {@code queue}. */
  void releaseSuccessors(long requestId, Collection<PendingCommit> queue) {
    if (!waiting.isEmpty()) {
      queue.addAll(removeSuccessors(requestId));
    }
  }

  private List<PendingCommit> removeSuccessors(long requestId) {
    List<PendingCommit> successors = new ArrayList<>();
    waiting
        .entrySet()
        .removeIf(entry -> entry.getValue().contains(requestId) && successors.add(entry.getKey()));
    return successors;
  }

  private void updateAttempt(long requestId, State state) {
    attempts.remove(requestId);
    attempts.put(requestId, new Attempt(state, scheduler.getNanoTime()));
    if (attempts.size() > MAX_ATTEMPT_COUNT) {
      attempts.remove(attempts.keySet().iterator().next());
    }
    if (state == State.REFUSED) {
      removeSuccessors(requestId).forEach(this::refuseSuccessor);
    }
  }

  /** An append reads nothing, so its writer need not wait for a delayed attempt. */
  private void endWait(PendingCommit pending) {
    List<Long> missingAttempts = waiting.remove(pending);
    if (missingAttempts == null) {
      return;
    }
    if (!pending.isBlindAppend()
        && pending.inboxCopy == null
        && missingAttempts.stream().allMatch(this::isExpected)) {
      answerRequest(pending, CommitResponse.newBuilder().setRetryAfterMs(0).build());
    } else {
      refuseSuccessor(pending);
    }
  }

  private boolean isRefused(long requestId) {
    Attempt attempt = attempts.get(requestId);
    return attempt != null && attempt.state() == State.REFUSED;
  }

  private boolean isExpected(long requestId) {
    Attempt attempt = attempts.get(requestId);
    return attempt != null
        && (attempt.state() == State.PENDING
            || (attempt.state() == State.ANSWERED
                && scheduler.getNanoTime() - attempt.updateNanos() < ATTEMPT_TIMEOUT.toNanos()));
  }

  private void refuseSuccessor(PendingCommit pending) {
    answerRequest(pending, AttemptChain.refuseChain("one has not committed").response());
  }

  private void answerRequest(PendingCommit pending, CommitResponse response) {
    scheduler.execute(() -> pending.response.complete(response));
  }
}
