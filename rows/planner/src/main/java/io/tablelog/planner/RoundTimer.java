package io.tablelog.planner;

import com.google.common.base.Stopwatch;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;

/** Times one round, and counts the rounds of other statements that share this process with it. */
final class RoundTimer implements AutoCloseable {
  private static final AtomicInteger RUNNING_ROUND_COUNT = new AtomicInteger();

  private final Stopwatch stopwatch = Stopwatch.createStarted();
  private final int initialRoundCount = RUNNING_ROUND_COUNT.incrementAndGet();

  Duration getDuration() {
    return stopwatch.elapsed();
  }

  /** Returns the least time that the round would have taken without the other statements. */
  Duration estimateExclusiveDuration() {
    return getDuration().dividedBy(Math.max(initialRoundCount, RUNNING_ROUND_COUNT.get()));
  }

  @Override
  public void close() {
    RUNNING_ROUND_COUNT.decrementAndGet();
  }
}
