package io.tablelog.core.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.FileAnnouncement;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a busy sequencer about the files that other writers are about to add, in the responses to
 * its requests. A blind append that would make its groups conflict waits until one of them admits
 * it, and then follows that group in the same log object. This affects only time. Confined to the
 * loop's executor, except where stated.
 */
final class AnnouncedCommits {
  /** With its PUT, an append must be answered before its client tries another server. */
  private static final Duration MAX_REQUEST_WAIT = Duration.ofMillis(300);

  /** An append that no group has admitted within this time bypasses the sequencer. */
  private static final Duration MAX_TOTAL_WAIT = Duration.ofSeconds(1);

  /** A sequencer is busy while its groups follow each other within this time. */
  private static final Duration MAX_GROUP_INTERVAL = Duration.ofMillis(600);

  /** The locks of earlier jobs may keep the groups further apart. */
  private static final Duration MAX_LOCKED_GROUP_INTERVAL = Duration.ofSeconds(10);

  private static final int MAX_APPEND_COUNT = 256;

  /** An announced append, whose copies share this state. */
  private static final class Append {
    final long deadlineNanos;
    final List<PendingCommit> waiting = new ArrayList<>();
    boolean isAdmitted;

    Append(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final Scheduler scheduler;
  private final Executor loop;
  private final Consumer<PendingCommit> enqueueCommit;
  private final Consumer<PendingCommit> watchAttempt;

  /** By request id, the oldest first. */
  private final Map<Long, Append> appends = new LinkedHashMap<>();

  /** Guarded by its own lock. */
  private final Queue<FileAnnouncement> undelivered = EvictingQueue.create(MAX_APPEND_COUNT);

  private @Nullable ReadSet lastGroupReads;
  private long lastGroupNanos;
  private boolean expectsGroup;

  AnnouncedCommits(
      Scheduler scheduler,
      Executor loop,
      Consumer<PendingCommit> enqueueCommit,
      Consumer<PendingCommit> watchAttempt) {
    this.scheduler = scheduler;
    this.loop = loop;
    this.enqueueCommit = enqueueCommit;
    this.watchAttempt = watchAttempt;
  }

  /** Returns {@code response}, with any news for the sequencer that sent it. Thread-safe. */
  CommitResponse addAnnouncements(CommitResponse response) {
    if (!response.hasAccepted() && !response.hasRefusal()) {
      return response;
    }
    synchronized (undelivered) {
      CommitResponse completed = response.toBuilder().addAllAnnouncements(undelivered).build();
      undelivered.clear();
      return completed;
    }
  }

  /** Takes over {@code pending} if it should wait for its admission, and returns whether it did. */
  boolean tryDelayAppend(PendingCommit pending) {
    if (!isSequencerBusy() || !isAnnounceable(pending) || !pending.isBlindAppend()) {
      return false;
    }
    long nowNanos = scheduler.getNanoTime();
    Append append = appends.get(pending.getRequestId());
    if (append == null) {
      appends.values().removeIf(old -> nowNanos - old.deadlineNanos > MAX_TOTAL_WAIT.toNanos());
      Iterable<DataFile> files = requireNonNull(pending.loaded).getFiles().getAdded();
      if (appends.size() == MAX_APPEND_COUNT
          || !Iterables.any(files, requireNonNull(lastGroupReads)::mayHaveRead)) {
        return false;
      }
      append = new Append(nowNanos + MAX_TOTAL_WAIT.toNanos());
      appends.put(pending.getRequestId(), append);
      announceFiles(files, pending.getRequestId());
    }
    long remainingNanos = append.deadlineNanos - nowNanos;
    if (append.isAdmitted || remainingNanos <= 0) {
      return false;
    }
    List<PendingCommit> waiting = append.waiting;
    waiting.add(pending);
    watchAttempt.accept(pending);
    boolean isLastWait = remainingNanos <= MAX_REQUEST_WAIT.toNanos();
    scheduler.scheduleTask(
        isLastWait ? Duration.ofNanos(remainingNanos) : MAX_REQUEST_WAIT,
        () ->
            loop.execute(
                () -> {
                  if (waiting.remove(pending)) {
                    endWait(pending, isLastWait);
                  }
                }));
    return true;
  }

  /** Adds the appends that an accepted request admits to the round's {@code queue}. */
  void recordDecision(PendingCommit pending, Decision decision, Collection<PendingCommit> queue) {
    CommitResponse response =
        decision instanceof Decision.Response answer
            ? answer.response()
            : CommitResponse.getDefaultInstance();
    boolean isConflict =
        response.hasRefusal() && response.getRefusal().getReason() == Refusal.Reason.CONFLICT;
    if (!pending.request.hasSequencing()) {
      if (isConflict && isSequencerBusy() && isAnnounceable(pending)) {
        // Its writer will commit most of these files after a short redo.
        announceFiles(
            Iterables.filter(
                requireNonNull(pending.loaded).getFiles().getAdded(), file -> !file.hasLineage()),
            /* requestId= */ 0);
      }
      return;
    }
    if (pending.request.getReadPredicatesCount() > 0
        && pending.loaded != null
        && (isConflict || response.hasAccepted())) {
      expectsGroup = isLastGroupRecent(MAX_GROUP_INTERVAL) || isConflict;
      lastGroupReads = pending.loaded.readSet();
      lastGroupNanos = scheduler.getNanoTime();
    }
    if (response.hasAccepted()) {
      for (long requestId : pending.request.getSequencing().getAdmittedAttemptsList()) {
        Append append = appends.get(requestId);
        if (append != null) {
          append.isAdmitted = true;
          queue.addAll(append.waiting);
          append.waiting.clear();
        }
      }
    }
  }

  /** Passes on those files of a job with a lock that the groups may have to read. */
  void announceJobFiles(List<DataFile> files) {
    if (isLastGroupRecent(MAX_LOCKED_GROUP_INTERVAL)) {
      List<DataFile> read =
          files.stream().filter(requireNonNull(lastGroupReads)::mayHaveRead).toList();
      if (!read.isEmpty()) {
        announceFiles(read, /* requestId= */ 0);
      }
    }
  }

  private void endWait(PendingCommit pending, boolean isLastWait) {
    if (isLastWait || !isSequencerBusy()) {
      enqueueCommit.accept(pending);
    } else {
      scheduler.execute(
          () -> pending.response.complete(CommitResponse.newBuilder().setRetryAfterMs(0).build()));
    }
  }

  private void announceFiles(Iterable<DataFile> files, long requestId) {
    FileAnnouncement announcement =
        FileAnnouncement.newBuilder()
            .setFiles(FileList.of(ImmutableList.copyOf(files)).toBytes())
            .setRequestId(requestId)
            .build();
    synchronized (undelivered) {
      undelivered.add(announcement);
    }
  }

  private boolean isSequencerBusy() {
    return expectsGroup && isLastGroupRecent(MAX_GROUP_INTERVAL);
  }

  private boolean isLastGroupRecent(Duration maxAge) {
    return lastGroupReads != null && scheduler.getNanoTime() - lastGroupNanos < maxAge.toNanos();
  }

  private static boolean isAnnounceable(PendingCommit pending) {
    return pending.loaded != null
        && pending.getRequestId() != 0
        && pending.inboxCopy == null
        && !pending.request.hasSequencing()
        && !LoadedCommit.isStaged(pending.request);
  }
}
