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

  /** Counts one request, and returns whether {@code prefix} now has more than {@code limit}. */
  synchronized boolean exceedsLimit(String prefix, int limit) {
    long second = TimeUnit.NANOSECONDS.toSeconds(nanoClock.getAsLong());
    if (second != windowSecond) {
      windowSecond = second;
      countsByPrefix.clear();
    }
    return countsByPrefix.merge(prefix, 1, Integer::sum) > limit;
  }
}
