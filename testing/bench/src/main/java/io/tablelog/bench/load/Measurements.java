package io.tablelog.bench.load;

import io.tablelog.core.runtime.Futures;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Collection;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The call timings and errors of a run. Thread-safe. */
public final class Measurements {
  private static final Logger LOGGER = LoggerFactory.getLogger(Measurements.class);
  private static final int MAX_LOGGED_ERRORS_PER_KIND = 2;

  private final Queue<CallSample> samples = new ConcurrentLinkedQueue<>();
  private final Map<String, Long> errorCounts = new ConcurrentSkipListMap<>();
  private final LongArrayList timerLagNanos = new LongArrayList();
  private final AtomicLong maxClockErrorNanos = new AtomicLong();

  CallSample startCall(int groupIndex, CallSample.Kind kind, long dueNanos) {
    CallSample sample = new CallSample(groupIndex, kind, dueNanos);
    samples.add(sample);
    return sample;
  }

  /** Counts a failure, and logs the first ones of each kind. */
  public void recordError(String operation, Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    if (errorCounts.merge(operation + ": " + cause.getClass().getSimpleName(), 1L, Long::sum)
        <= MAX_LOGGED_ERRORS_PER_KIND) {
      LOGGER.warn("{} failed", operation, cause);
    }
  }

  /** Adds the calls of a process whose clock was off by at most {@code clockErrorNanos}. */
  public void mergeCalls(
      Collection<CallSample> otherSamples,
      Map<String, Long> otherErrorCounts,
      long clockErrorNanos) {
    samples.addAll(otherSamples);
    otherErrorCounts.forEach((error, count) -> errorCounts.merge(error, count, Long::sum));
    maxClockErrorNanos.accumulateAndGet(clockErrorNanos, Math::max);
  }

  public long getMaxClockErrorNanos() {
    return maxClockErrorNanos.get();
  }

  public synchronized void recordTimerLags(long[] lagNanos) {
    timerLagNanos.addElements(timerLagNanos.size(), lagNanos);
  }

  public Collection<CallSample> getSamples() {
    return samples;
  }

  public Map<String, Long> getErrorCounts() {
    return errorCounts;
  }

  /** Returns how late the timers of writers and dashboards ran. */
  public synchronized long[] getTimerLagNanos() {
    return timerLagNanos.toLongArray();
  }
}
