package io.tablelog.simulator.fault;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Counts the requests of each prefix in the current second. Thread-safe. */
final class RequestRates {
  private final LongSupplier nanoClock;
  private final Map<String, Integer> countsByPrefix = new HashMap<>();
  private long windowSecond;

  RequestRates(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Counts {@code count} requests, and returns how many of them are within {@code limit}. */
  synchronized int admitRequests(String prefix, int count, int limit) {
    long second = TimeUnit.NANOSECONDS.toSeconds(nanoClock.getAsLong());
    if (second != windowSecond) {
      windowSecond = second;
      countsByPrefix.clear();
    }
    int admittedCount =
        Math.max(0, Math.min(count, limit - countsByPrefix.getOrDefault(prefix, 0)));
    countsByPrefix.merge(prefix, admittedCount, Integer::sum);
    return admittedCount;
  }
}
