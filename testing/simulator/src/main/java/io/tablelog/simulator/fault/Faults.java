package io.tablelog.simulator.fault;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * The faults that a node injects. Immutable; start from {@link #NONE}. The JSON form has the names
 * of the fields, and an omitted field is off.
 */
@JsonAutoDetect(fieldVisibility = JsonAutoDetect.Visibility.ANY)
public final class Faults {
  public static final Faults NONE = new Faults();

  private static final long MAX_DELAY_MILLIS = Duration.ofDays(1).toMillis();

  boolean outage;
  double lostResponseRatio;
  double lateWriteRatio;
  long lateWriteDelayMillis;
  double conflictRatio;
  double stallRatio;
  long stallMillis;
  long listDelayMillis;
  long bandwidthBytesPerSecond;
  Map<String, Integer> prefixRateLimits = Map.of();
  Set<Integer> isolatedNodes = Set.of();

  private Faults() {}

  /** Every S3 request gets 503 and has no effect. */
  public Faults withOutage(boolean isEnabled) {
    return copyFaults(copy -> copy.outage = isEnabled);
  }

  /** This share of writes is applied and never answered. */
  public Faults withLostResponseRatio(double ratio) {
    return copyFaults(copy -> copy.lostResponseRatio = ratio);
  }

  /** This share of writes gets 500, and is applied {@code delay} later. */
  public Faults withLateWrites(double ratio, Duration delay) {
    return copyFaults(
        copy -> {
          copy.lateWriteRatio = ratio;
          copy.lateWriteDelayMillis = delay.toMillis();
        });
  }

  /** This share of conditional writes gets 409 and has no effect. */
  public Faults withConflictRatio(double ratio) {
    return copyFaults(copy -> copy.conflictRatio = ratio);
  }

  /** This share of requests takes {@code duration} longer. */
  public Faults withStalls(double ratio, Duration duration) {
    return copyFaults(
        copy -> {
          copy.stallRatio = ratio;
          copy.stallMillis = duration.toMillis();
        });
  }

  /** Every page of a listing takes {@code delay} longer. */
  public Faults withListDelay(Duration delay) {
    return copyFaults(copy -> copy.listDelayMillis = delay.toMillis());
  }

  /** Replaces the profile's bandwidth per request, in both directions; 0 keeps the profile's. */
  public Faults withBandwidth(long bytesPerSecond) {
    return copyFaults(copy -> copy.bandwidthBytesPerSecond = bytesPerSecond);
  }

  /** Each node answers 503 SlowDown above this rate of requests to keys under {@code keyPrefix}. */
  public Faults withPrefixRateLimit(String keyPrefix, int requestsPerSecond) {
    Map<String, Integer> limits = new HashMap<>(prefixRateLimits);
    limits.put(keyPrefix, requestsPerSecond);
    return copyFaults(copy -> copy.prefixRateLimits = Map.copyOf(limits));
  }

  /** Drops the messages between these nodes and all others. Clients still reach every node. */
  public Faults withIsolatedNodes(Set<Integer> nodeIndexes) {
    return copyFaults(copy -> copy.isolatedNodes = Set.copyOf(nodeIndexes));
  }

  private Faults copyFaults(Consumer<Faults> modification) {
    Faults copy = new Faults();
    copy.outage = outage;
    copy.lostResponseRatio = lostResponseRatio;
    copy.lateWriteRatio = lateWriteRatio;
    copy.lateWriteDelayMillis = lateWriteDelayMillis;
    copy.conflictRatio = conflictRatio;
    copy.stallRatio = stallRatio;
    copy.stallMillis = stallMillis;
    copy.listDelayMillis = listDelayMillis;
    copy.bandwidthBytesPerSecond = bandwidthBytesPerSecond;
    copy.prefixRateLimits = prefixRateLimits;
    copy.isolatedNodes = isolatedNodes;
    modification.accept(copy);
    copy.checkValues();
    return copy;
  }

  /** Throws {@link IllegalArgumentException} if a value parsed from JSON is out of range. */
  public void checkValues() {
    checkRange("lostResponseRatio", lostResponseRatio, 1);
    checkRange("lateWriteRatio", lateWriteRatio, 1);
    checkRange("conflictRatio", conflictRatio, 1);
    checkRange("stallRatio", stallRatio, 1);
    checkRange("lateWriteDelayMillis", lateWriteDelayMillis, MAX_DELAY_MILLIS);
    checkRange("stallMillis", stallMillis, MAX_DELAY_MILLIS);
    checkRange("listDelayMillis", listDelayMillis, MAX_DELAY_MILLIS);
    checkRange("bandwidthBytesPerSecond", bandwidthBytesPerSecond, Long.MAX_VALUE);
    prefixRateLimits.forEach(
        (prefix, limit) -> checkRange("The rate limit of " + prefix, limit, Integer.MAX_VALUE));
  }

  private static void checkRange(String name, Number value, long maximum) {
    checkArgument(
        value.doubleValue() >= 0 && value.doubleValue() <= (double) maximum,
        "%s is %s; expected 0 to %s",
        name,
        value,
        maximum);
  }
}
