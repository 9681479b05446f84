package io.tablelog.core.commit;

import com.google.common.collect.Comparators;
import com.google.common.primitives.Longs;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.LogPosition;
import java.time.Duration;

/**
 * Decides how one writer behaves toward other writers of the same log: when to probe first, to back
 * off, to redirect or to use the inbox. None of it affects correctness. Not thread-safe.
 */
final class Contention {
  private static final Duration BACKOFF_PER_LOSS = Duration.ofMillis(25);

  /** A few losses are normal among few writers, and a backoff would favor newer requests. */
  private static final int LOSSES_WITHOUT_BACKOFF = 5;

  private static final int MAXIMUM_COUNTED_LOSSES = 44;
  private static final Duration CONTENDED_PERIOD = Duration.ofSeconds(60);

  /** A server whose last object is older than this is not assumed to be alive. */
  private static final long ACTIVE_SERVER_PERIOD_MS = 2000;

  /** The same for a server that the client reports as slow. */
  private static final long SLOW_SERVER_PERIOD_MS = 400;

  /** The same for a silent server. It is below the time that a client needs to notice a pause. */
  private static final long SILENT_SERVER_PERIOD_MS = 150;

  private static final int ATTEMPT_TIME_SMOOTHING = 8;

  /** After a single loss, another attempt is quicker and cheaper than the inbox. */
  private static final int LOSSES_BEFORE_INBOX = 2;

  /** A write of a slot, two polls, two log objects and a probe take about this many attempts. */
  private static final int ATTEMPTS_PER_INBOX_TIMEOUT = 7;

  private static final long MIN_INBOX_ATTEMPT_TIME_MS = 5;
  private static final long MAX_INBOX_ATTEMPT_TIME_MS = 300;

  private final String serverAddress;
  private final Scheduler scheduler;

  private long wonSequence = -1;
  private int consecutiveLossCount;
  private boolean lostToServer;
  private long contendedUntilNanos;
  private long attemptNanos;
  private long lossNanos;

  Contention(String serverAddress, Scheduler scheduler) {
    this.serverAddress = serverAddress;
    this.scheduler = scheduler;
    this.contendedUntilNanos = scheduler.getNanoTime();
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

  /** The cap keeps one stall or outage from distorting the average. */
  void recordAttemptTime(long nanos) {
    attemptNanos =
        attemptNanos == 0
            ? nanos
            : attemptNanos
                + (Math.min(nanos, 2 * attemptNanos) - attemptNanos) / ATTEMPT_TIME_SMOOTHING;
  }

  void recordWin(long sequence) {
    wonSequence = sequence;
    consecutiveLossCount = 0;
  }

  void recordLoss(LogFile winner) {
    lossNanos = scheduler.getNanoTime();
    lostToServer = !winner.body().getWriterAddress().isEmpty();
    consecutiveLossCount = Math.min(consecutiveLossCount + 1, MAXIMUM_COUNTED_LOSSES);
    contendedUntilNanos = scheduler.getNanoTime() + CONTENDED_PERIOD.toNanos();
  }

  void recordIdle() {
    consecutiveLossCount = 0;
  }

  /**
   * Returns whether to confirm the head before an attempt. A direct writer with competitors does so
   * even after a win, because skipping the probe would let it win every race.
   */
  boolean needsProbe(LogPosition position) {
    return position.sequence() != wonSequence
        || (serverAddress.isEmpty() && contendedUntilNanos - scheduler.getNanoTime() > 0);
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
    return head.getSequence() != wonSequence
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
    return Math.abs(scheduler.getWallTime().toEpochMilli() - head.getTimestampMs())
            < timeout.toMillis()
        || (consecutiveLossCount > 0 && scheduler.getNanoTime() - lossNanos < timeout.toNanos());
  }

  /** Returns the time within which the writer of {@code head} should log a stored request. */
  Duration getInboxTimeout(LogObject head) {
    long attemptTimeMs =
        head.hasInboxOffer()
            ? head.getInboxOffer().getAttemptTimeMs()
            : getAttemptTime().toMillis();
    return Duration.ofMillis(
        ATTEMPTS_PER_INBOX_TIMEOUT
            * Longs.constrainToRange(
                attemptTimeMs, MIN_INBOX_ATTEMPT_TIME_MS, MAX_INBOX_ATTEMPT_TIME_MS));
  }

  /** Returns whether {@code request} should go to the server that wrote the last object. */
  boolean shouldRedirect(CommitRequest request, LogPosition position) {
    String winner = position.writerAddress();
    boolean isSilent = request.getSilentServersList().contains(winner);
    if (!request.getAcceptsRedirect()
        || winner.isEmpty()
        || winner.equals(serverAddress)
        || (!isSilent && request.getUnreachableServersList().contains(winner))) {
      return false;
    }
    long activePeriodMs =
        request.getSlowServersList().contains(winner)
            ? SLOW_SERVER_PERIOD_MS
            : ACTIVE_SERVER_PERIOD_MS;
    long ageMs = Math.abs(scheduler.getWallTime().toEpochMilli() - position.timestampMs());
    return consecutiveLossCount > 0
        || ageMs < (isSilent ? SILENT_SERVER_PERIOD_MS : activePeriodMs);
  }
}
