package io.tablelog.planner;

import com.google.common.math.LongMath;

/** Decides whether a round runs in the driver, where it never waits for a task slot. */
final class RoundPlacement {
  private static final double MAX_SHRINKING_RATIO = 0.75;

  /** After this many rounds of tasks that did not shrink, the driver also runs larger rounds. */
  private static final int MAX_UNSHRUNK_ROUND_COUNT = 3;

  private static final long MAX_UNSHRUNK_DRIVER_WEIGHT = 1 << 30;

  /** A later round evaluates few of the rows that it reads, and starting tasks would double it. */
  private static final int CATCH_UP_WEIGHT_FACTOR = 8;

  private long maxDriverWeight;
  private boolean hasRunRound;
  private long lastRoundWeight = Long.MAX_VALUE;
  private int unshrunkRoundCount;

  RoundPlacement(long maxDriverWeight) {
    this.maxDriverWeight = maxDriverWeight;
  }

  boolean fitsDriver(Backlog backlog) {
    return backlog.getDriverWeight() <= maxDriverWeight
        || (unshrunkRoundCount >= MAX_UNSHRUNK_ROUND_COUNT
            && backlog.getWeight() <= MAX_UNSHRUNK_DRIVER_WEIGHT);
  }

  void recordRound(long weight, boolean ranInDriver) {
    unshrunkRoundCount += ranInDriver || weight < MAX_SHRINKING_RATIO * lastRoundWeight ? 0 : 1;
    lastRoundWeight = weight;
    if (!hasRunRound) {
      hasRunRound = true;
      maxDriverWeight = LongMath.saturatedMultiply(maxDriverWeight, CATCH_UP_WEIGHT_FACTOR);
    }
  }
}
