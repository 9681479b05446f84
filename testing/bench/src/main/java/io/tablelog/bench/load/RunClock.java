package io.tablelog.bench.load;

import java.util.concurrent.TimeUnit;

/** Monotonic nanoseconds from the start of the run, which are negative before it. */
public final class RunClock {
  private volatile long originNanos = System.nanoTime();

  public long getNanos() {
    return System.nanoTime() - originNanos;
  }

  void startAfter(long delayNanos) {
    originNanos = System.nanoTime() + delayNanos;
  }

  /** Moves the clock forward by {@code offsetNanos}, to agree with another process's. */
  public synchronized void addOffset(long offsetNanos) {
    originNanos -= offsetNanos;
  }

  /** Blocks until the clock reads {@code nanos}. */
  public void sleepUntil(long nanos) throws InterruptedException {
    TimeUnit.NANOSECONDS.sleep(nanos - getNanos());
  }
}
