package io.tablelog.core.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.LogPosition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;

/**
 * Decides when a server or a direct writer attempts its next log object, and how large that is. All
 * rules follow from the times of attempts and probes and the outcomes of the last attempts, and
 * none affects correctness. Confined to the loop's executor.
 */
final class Pacing {
  private static final Duration BACKOFF_PER_LOSS = Duration.ofMillis(25);

  /** A few losses are normal among few writers, and a backoff would favor newer requests. */
  private static final int LOSSES_WITHOUT_BACKOFF = 5;

  private static final int MAXIMUM_COUNTED_LOSSES = 44;
  private static final Duration CONTENDED_PERIOD = Duration.ofSeconds(60);

  private static final int ATTEMPT_TIME_SMOOTHING = 8;

  /** After a single loss, another attempt is quicker and cheaper than the inbox. */
  private static final int LOSSES_BEFORE_INBOX = 2;

  /** A write of a slot, two polls, two log objects and a probe take about this many attempts. */
  private static final int ATTEMPTS_PER_INBOX_TIMEOUT = 7;

  private static final long MIN_INBOX_ATTEMPT_TIME_MS = 5;
  private static final long MAX_INBOX_ATTEMPT_TIME_MS = 300;

  private static final int PROBES_PER_INBOX_TIMEOUT = 6;

  /** On a slow store, the timeout is this multiple of the time of a probe or a lost attempt. */
  private static final int STORAGE_TIMES_PER_INBOX_TIMEOUT = 4;

  /** Leaves a request the time to replace a committer that has died during an outage. */
  private static final Duration MAX_COUNTED_ATTEMPT_TIME = Duration.ofSeconds(3);

  /** Bounds the delay after a probe that has waited for the end of an outage. */
  private static final Duration MAX_PROBE_DELAY = Duration.ofSeconds(1);

  /** Polling ends after a few empty polls, which must outlast a writer's write of its slot. */
  private static final int POLLS_PER_SLOW_WRITE = 3;

  private static final Duration MAX_POLL_DELAY = Duration.ofMillis(60);
  private static final Duration MAX_SLOW_POLL_DELAY = Duration.ofSeconds(1);

  /** The usual time of the slowest read of a poll. Any more indicates an overloaded store. */
  private static final Duration NORMAL_POLL_TIME = Duration.ofMillis(150);

  private static final Duration SLOW_PROBE_TIME = Duration.ofMillis(500);

  /** A burst brings this many requests to an idle loop before its first object exists. */
  private static final int BURST_REQUEST_COUNT = 16;

  private static final Duration BURST_DETECTION_WINDOW = Duration.ofMinutes(5);
  private static final int BATCHING_STEPS_PER_ATTEMPT = 12;

  private static final int MIN_LARGE_REQUEST_BYTE_COUNT = 16 << 10;

  /** About 10 ms of one connection to S3. */
  private static final long LARGE_BYTES_PER_OBJECT = 512 << 10;

  /** The limit grows with the backlog, so a large request waits for at most this many objects. */
  private static final int MAX_BACKLOG_OBJECT_COUNT = 8;

  /**
   * A throttling store answers some requests at once and others after long backoffs, so their times
   * do not measure its load. These minimums apply instead.
   */
  private static final Duration THROTTLED_READ_DELAY = Duration.ofSeconds(3);

  private static final Duration THROTTLED_INBOX_TIMEOUT = Duration.ofSeconds(10);

  private final String serverAddress;
  private final Scheduler scheduler;

  private final BooleanSupplier isStoreThrottled;
  private long wonSequence = -1;
  private int consecutiveLossCount;
  private boolean lostToServer;
  private boolean hasMoreLoadThanWinner;
  private long contendedUntilNanos;
  private long attemptNanos;
  private Duration lastAttemptTime = Duration.ZERO;
  private Duration lastWriteTime = Duration.ZERO;
  private Duration previousWriteTime = Duration.ZERO;
  private Duration lastProbeTime = Duration.ZERO;

  /** The time of the slowest recent probe, which each faster one halves. */
  private Duration peakProbeTime = Duration.ZERO;

  private Duration lastPollTime = Duration.ZERO;
  private long lossNanos;
  private long expectsBurstUntilNanos;
  private boolean isFirstAttempt;

  Pacing(String serverAddress, Scheduler scheduler, BooleanSupplier isStoreThrottled) {
    this.isStoreThrottled = isStoreThrottled;
    this.serverAddress = serverAddress;
    this.scheduler = scheduler;
    this.contendedUntilNanos = scheduler.getNanoTime();
    this.expectsBurstUntilNanos = contendedUntilNanos;
  }

  String getServerAddress() {
    return serverAddress;
  }

  boolean isServer() {
    return !serverAddress.isEmpty();
  }

  /** Returns the moving average of the time that an attempt takes, or zero before the first. */
  Duration getAttemptTime() {
    return Duration.ofNanos(attemptNanos);
  }

  /** Records the end of an attempt, when the loop has {@code requestCount} unanswered requests. */
  void recordAttempt(long nanos, int requestCount) {
    if (isFirstAttempt && requestCount >= BURST_REQUEST_COUNT) {
      expectsBurstUntilNanos = scheduler.getNanoTime() + BURST_DETECTION_WINDOW.toNanos();
    }
    isFirstAttempt = false;
    recordWrite(Duration.ofNanos(nanos));
    lastAttemptTime = Comparators.min(Duration.ofNanos(nanos), MAX_COUNTED_ATTEMPT_TIME);
    // The cap keeps one stall or outage from distorting the average.
    attemptNanos =
        attemptNanos == 0
            ? nanos
            : attemptNanos
                + (Math.min(nanos, 2 * attemptNanos) - attemptNanos) / ATTEMPT_TIME_SMOOTHING;
  }

  void recordProbe(Duration probeTime) {
    lastProbeTime = probeTime;
    peakProbeTime = Comparators.max(probeTime, peakProbeTime.dividedBy(2));
  }

  /** Records the time of a poll of the inbox, or zero when polling ends. */
  void recordPoll(Duration pollTime) {
    lastPollTime = pollTime;
  }

  /**
   * Returns the delay before the next poll. A poll leads to a log object, which every waiting
   * writer reads, so a slow store gets fewer and larger ones.
   */
  Duration getPollDelay() {
    if (isThrottledDirectWriter()) {
      return THROTTLED_READ_DELAY;
    }
    return Comparators.max(
        Comparators.max(
            Comparators.min(getAttemptTime(), MAX_POLL_DELAY),
            getSlowWriteTime().dividedBy(POLLS_PER_SLOW_WRITE)),
        Comparators.min(lastPollTime.minus(NORMAL_POLL_TIME).multipliedBy(2), MAX_SLOW_POLL_DELAY));
  }

  /** Returns the time of the last two writes, or zero unless both were slow. */
  private Duration getSlowWriteTime() {
    Duration writeTime = Comparators.min(lastWriteTime, previousWriteTime);
    return writeTime.toMillis() > MAX_INBOX_ATTEMPT_TIME_MS ? writeTime : Duration.ZERO;
  }

  /** Records the time of a write of a log object or of an inbox slot. */
  void recordWrite(Duration writeTime) {
    previousWriteTime = lastWriteTime;
    lastWriteTime = Comparators.min(writeTime, MAX_COUNTED_ATTEMPT_TIME);
  }

  /** Returns the attempt time for an offer. It sets the timeout, so it grows with read times. */
  long getOfferedAttemptTimeMs() {
    Duration readTime = Comparators.max(lastPollTime, lastProbeTime);
    return Comparators.max(getAttemptTime(), readTime.dividedBy(2)).toMillis();
  }

  void recordWin(long sequence) {
    wonSequence = sequence;
    consecutiveLossCount = 0;
  }

  /** Records a lost race, after which {@code requestCount} requests are waiting. */
  void recordLoss(LogFile winner, int requestCount) {
    hasMoreLoadThanWinner = requestCount >= winner.body().getRecordsCount() + BURST_REQUEST_COUNT;
    lossNanos = scheduler.getNanoTime();
    lostToServer = !winner.body().getWriterAddress().isEmpty();
    consecutiveLossCount = Math.min(consecutiveLossCount + 1, MAXIMUM_COUNTED_LOSSES);
    contendedUntilNanos = scheduler.getNanoTime() + CONTENDED_PERIOD.toNanos();
  }

  void recordIdle() {
    consecutiveLossCount = 0;
  }

  /**
   * Returns whether a server keeps its requests although it has lost. One client's false alarm
   * would otherwise move the whole load to a server that has yet to decode it.
   */
  boolean keepsBacklog() {
    return hasLostLastAttempt()
        && hasMoreLoadThanWinner
        && consecutiveLossCount <= LOSSES_WITHOUT_BACKOFF;
  }

  boolean hasLostLastAttempt() {
    return consecutiveLossCount > 0;
  }

  /**
   * Delays an idle loop's first object while a burst arrives, if the table has recently had one.
   * The burst's first request would otherwise take an object alone, and the others wait for two.
   */
  CompletableFuture<Void> awaitBurst(IntSupplier queueSize, Executor loop) {
    isFirstAttempt = true;
    if (expectsBurstUntilNanos - scheduler.getNanoTime() <= 0) {
      return completedFuture(null);
    }
    long endNanos = scheduler.getNanoTime() + attemptNanos;
    return Futures.repeatStep(
        () -> {
          int waitingCount = queueSize.getAsInt();
          // A step costs each waiting request its length, and saves each arrival one attempt.
          return scheduler
              .completeAfter(getAttemptTime().dividedBy(BATCHING_STEPS_PER_ATTEMPT))
              .thenApplyAsync(
                  unused ->
                      (queueSize.getAsInt() - waitingCount) * BATCHING_STEPS_PER_ATTEMPT
                              >= waitingCount
                          && scheduler.getNanoTime() - endNanos < 0,
                  loop);
        });
  }

  /**
   * Removes and returns the large requests that would delay the small ones in {@code queue}. Every
   * request of an object waits for that whole object's upload.
   */
  static List<PendingCommit> deferLargeRequests(Queue<PendingCommit> queue) {
    List<PendingCommit> deferred = new ArrayList<>();
    long largeByteCount = queue.stream().mapToLong(Pacing::countLargeBytes).sum();
    if (largeByteCount > LARGE_BYTES_PER_OBJECT
        && queue.stream().anyMatch(pending -> countLargeBytes(pending) == 0)) {
      long remainingByteCount =
          Math.max(LARGE_BYTES_PER_OBJECT, largeByteCount / MAX_BACKLOG_OBJECT_COUNT);
      for (int count = queue.size(); count > 0; count--) {
        PendingCommit pending = queue.remove();
        int byteCount = countLargeBytes(pending);
        (byteCount > 0 && remainingByteCount <= 0 ? deferred : queue).add(pending);
        remainingByteCount -= byteCount;
      }
    }
    return deferred;
  }

  private static int countLargeBytes(PendingCommit pending) {
    int byteCount = pending.request.getRecord().getSerializedSize();
    return byteCount < MIN_LARGE_REQUEST_BYTE_COUNT ? 0 : byteCount;
  }

  /**
   * Returns whether to confirm the head before an attempt. A direct writer with competitors does so
   * even after a win, because skipping the probe would let it win every race. While its polls are
   * slow, the competitors wait for it, and would time out during its probe.
   */
  boolean needsProbe(LogPosition position) {
    return position.sequence() != wonSequence
        || (serverAddress.isEmpty()
            && lastPollTime.compareTo(InboxPoller.POLL_TIMEOUT) < 0
            && contendedUntilNanos - scheduler.getNanoTime() > 0);
  }

  /**
   * Returns the delay before the next attempt. A server holds many commits, and never waits. A
   * writer that lost to a server waits little, so that it soon finds its receipt.
   */
  Duration drawBackoff() {
    if (!serverAddress.isEmpty() || consecutiveLossCount <= LOSSES_WITHOUT_BACKOFF) {
      return Duration.ZERO;
    }
    Duration limit =
        BACKOFF_PER_LOSS.multipliedBy((long) consecutiveLossCount - LOSSES_WITHOUT_BACKOFF);
    return scheduler.drawJitter(lostToServer ? Comparators.min(limit, getAttemptTime()) : limit);
  }

  /** Returns whether this direct writer should offer to commit for those that it loses to. */
  boolean hasDirectCompetitors() {
    return !isServer() && !lostToServer && consecutiveLossCount >= LOSSES_BEFORE_INBOX;
  }

  /**
   * Returns whether another direct writer has just written {@code head} on a slow store. Its
   * competitors would need many seconds to lose twice, and would overload the store meanwhile.
   */
  boolean competesOnSlowStore(LogObject head) {
    return !isServer()
        && lastProbeTime.compareTo(SLOW_PROBE_TIME) >= 0
        && !hasWon(head)
        && head.getWriterAddress().isEmpty()
        && isYoungerThan(head, getInboxTimeout(head));
  }

  boolean hasWon(LogObject head) {
    return head.getSequence() == wonSequence;
  }

  boolean isYoungerThan(LogObject object, Duration age) {
    return Math.abs(scheduler.getWallTime().toEpochMilli() - object.getTimestampMs())
        < age.toMillis();
  }

  /** Returns whether a server starts its objects before this writer has read the previous ones. */
  boolean isStarvedByServer() {
    return lostToServer && consecutiveLossCount >= LOSSES_BEFORE_INBOX;
  }

  /**
   * Returns whether the inbox is left to the writer of {@code head}. A server never defers to a
   * direct writer, so clients that fell back cannot delay its return.
   */
  boolean defersToWriter(LogObject head) {
    boolean isFromServer = !head.getWriterAddress().isEmpty();
    return !hasWon(head)
        && (isServer()
            ? isFromServer && head.hasInboxOffer()
            : isFromServer || head.hasInboxOffer());
  }

  /** Returns whether to wait for the writer of {@code head}. A loss needs no synchronized clock. */
  boolean acceptsOffer(LogObject head) {
    if (!head.hasInboxOffer() || !defersToWriter(head)) {
      return false;
    }
    Duration timeout = getInboxTimeout(head);
    return isYoungerThan(head, timeout)
        || (consecutiveLossCount > 0 && scheduler.getNanoTime() - lossNanos < timeout.toNanos());
  }

  /**
   * Returns the time within which the writer of {@code head} should log a stored request. Its
   * storage requests are as slow as this process's. Were it taken for dead then, all writers would
   * compete again.
   */
  Duration getInboxTimeout(LogObject head) {
    Duration storageTime =
        hasLostLastAttempt() ? Comparators.max(peakProbeTime, lastAttemptTime) : peakProbeTime;
    storageTime = Comparators.max(storageTime, getSlowWriteTime());
    return Comparators.max(
        getMinInboxTimeout(head), storageTime.multipliedBy(STORAGE_TIMES_PER_INBOX_TIMEOUT));
  }

  /** Returns the delay before the next search for a receipt. A slow store gets fewer probes. */
  Duration getProbeDelay(LogObject head) {
    if (isThrottledDirectWriter()) {
      return THROTTLED_READ_DELAY;
    }
    return Comparators.max(
        getMinInboxTimeout(head).dividedBy(PROBES_PER_INBOX_TIMEOUT),
        Comparators.min(lastProbeTime, MAX_PROBE_DELAY));
  }

  private Duration getMinInboxTimeout(LogObject head) {
    if (isThrottledDirectWriter()) {
      return THROTTLED_INBOX_TIMEOUT;
    }
    long attemptTimeMs =
        head.hasInboxOffer()
            ? head.getInboxOffer().getAttemptTimeMs()
            : getAttemptTime().toMillis();
    return Duration.ofMillis(
        ATTEMPTS_PER_INBOX_TIMEOUT
            * Longs.constrainToRange(
                attemptTimeMs, MIN_INBOX_ATTEMPT_TIME_MS, MAX_INBOX_ATTEMPT_TIME_MS));
  }

  private boolean isThrottledDirectWriter() {
    return !isServer() && isStoreThrottled.getAsBoolean();
  }
}
