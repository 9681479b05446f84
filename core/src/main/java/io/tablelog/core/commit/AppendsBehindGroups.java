package io.tablelog.core.commit;

import com.google.common.collect.Comparators;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Lets blind appends wait for the next group of a busy sequencer, and follow it in the same log
 * object. An append between two groups would make the second one conflict, and holds are too rare
 * to protect each group. Confined to the loop's executor.
 */
final class AppendsBehindGroups {
  /** With its PUT, an append must be answered before its client tries another server. */
  private static final Duration MAX_WAIT = Duration.ofMillis(300);

  /** A sequencer is busy while its groups follow each other within this time. */
  private static final Duration MAX_GROUP_INTERVAL = Duration.ofMillis(600);

  /** Limits the wait for an imminent group, during which clients send their appends again. */
  private static final Duration IMMINENT_GROUP_TIMEOUT = Duration.ofSeconds(1);

  /** If this many batches arrived during one cycle, more are almost certainly waiting. */
  private static final int MIN_BACKLOG_MEMBER_COUNT = 4;

  private final Scheduler scheduler;
  private final Executor loop;
  private final Consumer<PendingCommit> enqueueCommit;
  private final List<PendingCommit> waiting = new ArrayList<>();
  private long releaseCount;
  private @Nullable Long lastGroupNanos;
  private boolean expectsGroup;
  private boolean hasGroupInRound;

  /** Until then, a refused group is being redone, or a sequencer with a backlog prepares one. */
  private long imminentGroupDeadlineNanos;

  AppendsBehindGroups(Scheduler scheduler, Executor loop, Consumer<PendingCommit> enqueueCommit) {
    this.scheduler = scheduler;
    this.loop = loop;
    this.enqueueCommit = enqueueCommit;
    this.imminentGroupDeadlineNanos = scheduler.getNanoTime();
  }

  /** Returns whether {@code pending} is a group that an append can make conflict. */
  static boolean isReadingGroup(PendingCommit pending) {
    return pending.request.getRecord().getEntry().getMembersCount() > 0
        && pending.request.getReadPredicatesCount() > 0;
  }

  void startRound() {
    hasGroupInRound = false;
  }

  /** Takes over {@code pending} if it should wait, and returns whether it did. */
  boolean tryDelayAppend(PendingCommit pending) {
    boolean isSequencerBusy = isGroupImminent() || (expectsGroup && isLastGroupRecent());
    if (!isSequencerBusy || hasGroupInRound || !mayWait(pending)) {
      return false;
    }
    if (waiting.isEmpty()) {
      long expectedReleaseCount = releaseCount;
      scheduler.scheduleTask(
          isGroupImminent() ? Comparators.min(MAX_WAIT, getTimeUntilDeadline()) : MAX_WAIT,
          () ->
              loop.execute(
                  () -> {
                    if (releaseCount == expectedReleaseCount) {
                      releaseAppends(this::endWait);
                    }
                  }));
    }
    pending.hasWaitedForGroup = true;
    waiting.add(pending);
    return true;
  }

  /** After an accepted group, adds the waiting appends to the round's {@code queue}. */
  void recordAnswer(
      PendingCommit pending, Decision.Answer answer, Collection<PendingCommit> queue) {
    if (!isReadingGroup(pending) || !(answer instanceof Decision.Response decided)) {
      return;
    }
    CommitResponse response = decided.response();
    boolean isConflict =
        response.hasRefusal() && response.getRefusal().getReason() == Refusal.Reason.CONFLICT;
    long nowNanos = scheduler.getNanoTime();
    expectsGroup = isLastGroupRecent() || isGroupImminent() || isConflict;
    lastGroupNanos = nowNanos;
    // Further conflicts do not extend the deadline, so they cannot starve appends.
    if (isConflict && !isGroupImminent()) {
      imminentGroupDeadlineNanos = nowNanos + IMMINENT_GROUP_TIMEOUT.toNanos();
    }
    if (response.hasAccepted()) {
      boolean hasBacklog =
          expectsGroup
              && pending.request.getRecord().getEntry().getMembersCount()
                  >= MIN_BACKLOG_MEMBER_COUNT;
      imminentGroupDeadlineNanos = nowNanos + (hasBacklog ? IMMINENT_GROUP_TIMEOUT.toNanos() : 0);
      hasGroupInRound = true;
      releaseAppends(queue::add);
    }
  }

  private void releaseAppends(Consumer<PendingCommit> receiver) {
    releaseCount++;
    List<PendingCommit> released = List.copyOf(waiting);
    waiting.clear();
    released.forEach(receiver);
  }

  private void endWait(PendingCommit pending) {
    if (isGroupImminent() && pending.inboxRequest == null) {
      scheduler.execute(() -> pending.response.complete(DelayedCommits.RETRY_RESPONSE));
    } else {
      enqueueCommit.accept(pending);
    }
  }

  private boolean isGroupImminent() {
    return getTimeUntilDeadline().toNanos() > 0;
  }

  private Duration getTimeUntilDeadline() {
    return Duration.ofNanos(imminentGroupDeadlineNanos - scheduler.getNanoTime());
  }

  private boolean isLastGroupRecent() {
    return lastGroupNanos != null
        && scheduler.getNanoTime() - lastGroupNanos < MAX_GROUP_INTERVAL.toNanos();
  }

  private static boolean mayWait(PendingCommit pending) {
    DataChange change = pending.request.getRecord().getEntry().getData();
    return !pending.hasWaitedForGroup
        && pending.wait == PendingCommit.Wait.NOT_STARTED
        && pending.inboxCopy == null
        && pending.request.getReadPredicatesCount() == 0
        && change.getAdded().getFileCount() > 0
        && change.getRemoved().getFileCount() == 0;
  }
}
