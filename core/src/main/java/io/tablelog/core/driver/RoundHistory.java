package io.tablelog.core.driver;

import java.time.Duration;

/** Judges from the durations of a job's rounds whether another would be shorter. */
final class RoundHistory {
  /** The round after one that is this short is short enough for other writers to wait. */
  private static final Duration SHORT_ROUND = Duration.ofMillis(600);

  /**
   * Replaces that among large jobs, where each further round delays them, or meets their next
   * commit.
   */
  private static final Duration SHORT_QUEUED_ROUND = Duration.ofMillis(1500);

  /** While rounds are longer and still shrink, a job catches up without a lock. */
  private static final Duration LONG_ROUND = Duration.ofSeconds(2);

  private static final double MAX_SHRINKING_RATIO = 0.75;

  private Duration lastDuration;
  private Duration shortRound = SHORT_ROUND;
  private int unshrunkCount;

  RoundHistory(Duration firstDuration) {
    lastDuration = firstDuration;
  }

  void recordRound(Duration duration) {
    boolean hasShrunk = duration.toNanos() < MAX_SHRINKING_RATIO * lastDuration.toNanos();
    unshrunkCount = hasShrunk ? 0 : unshrunkCount + 1;
    lastDuration = duration;
  }

  /** Forgets the rounds that other large commits may have enlarged. */
  void restartCount() {
    unshrunkCount = 0;
  }

  /** Records that the job competes with large ones. */
  void recordQueue() {
    shortRound = SHORT_QUEUED_ROUND;
  }

  Duration getLastDuration() {
    return lastDuration;
  }

  /** Returns how many consecutive rounds were not much shorter than their predecessors. */
  int getUnshrunkCount() {
    return unshrunkCount;
  }

  boolean isLastShort() {
    return lastDuration.compareTo(shortRound) <= 0;
  }

  boolean isConvergingSlowly() {
    return unshrunkCount == 0 && lastDuration.compareTo(LONG_ROUND) > 0;
  }

  /** A long exclusive phase costs more than one more round, which may show that noise misled. */
  boolean hasConverged() {
    return isLastShort() || unshrunkCount >= (lastDuration.compareTo(LONG_ROUND) <= 0 ? 1 : 2);
  }

  /** Prefetching and hedged requests make a round in an exclusive phase somewhat faster. */
  boolean mayFitIn(Duration maxDuration) {
    return lastDuration.multipliedBy(2).dividedBy(3).compareTo(maxDuration) <= 0;
  }
}
