package io.tablelog.core.commit;

import com.google.common.collect.Comparators;
import io.tablelog.core.lock.CommitDelays;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * The requests that wait for a lock or a reservation. Every round decides them again after its
 * other requests, so they share a log object with the holder's entry. Confined to the loop's
 * executor.
 */
final class DelayedCommits {
  static final CommitResponse RETRY_RESPONSE =
      CommitResponse.newBuilder().setRetryAfterMs(0).build();

  /**
   * After this time a request is told to come again. A client that heard nothing for much longer
   * would send it to another server, which does not know the lock.
   */
  static final Duration MAX_WAIT = Duration.ofMillis(150);

  private final Scheduler scheduler;
  private final Executor loop;
  private final CommitDelays delays;
  private final Consumer<PendingCommit> enqueueCommit;
  private final Set<PendingCommit> waiting = new LinkedHashSet<>();

  DelayedCommits(
      Scheduler scheduler,
      Executor loop,
      CommitDelays delays,
      Consumer<PendingCommit> enqueueCommit) {
    this.scheduler = scheduler;
    this.loop = loop;
    this.delays = delays;
    this.enqueueCommit = enqueueCommit;
  }

  /** Keeps {@code pending} until the next round, or until its wait ends. */
  void delayCommit(PendingCommit pending, Duration reservedTime) {
    waiting.add(pending);
    if (pending.wait == PendingCommit.Wait.NOT_STARTED) {
      pending.wait = PendingCommit.Wait.STARTED;
      scheduler.scheduleTask(
          Comparators.min(reservedTime, MAX_WAIT), () -> loop.execute(() -> endWait(pending)));
    }
  }

  void drainTo(Collection<PendingCommit> queue) {
    queue.addAll(waiting);
    waiting.clear();
  }

  /** Queues the requests again, after a lock has ended without a log object. */
  void resumeCommits() {
    List<PendingCommit> resumed = List.copyOf(waiting);
    waiting.clear();
    resumed.forEach(enqueueCommit);
  }

  private void endWait(PendingCommit pending) {
    pending.wait = PendingCommit.Wait.ENDED;
    if (!waiting.remove(pending)) {
      return;
    }
    // Another committer may have ended a logged reservation, which only a round finds out.
    if (delays.hasUnloggedExclusivePhase() && pending.inboxCopy == null) {
      scheduler.execute(() -> pending.response.complete(RETRY_RESPONSE));
    } else {
      enqueueCommit.accept(pending);
    }
  }
}
