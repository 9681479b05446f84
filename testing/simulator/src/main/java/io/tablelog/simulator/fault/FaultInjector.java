package io.tablelog.simulator.fault;

import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** Holds one node's current profile and faults, and counts its requests. Thread-safe. */
public final class FaultInjector {
  private static final int S3_WRITES_PER_SECOND = 3_500;
  private static final int S3_READS_PER_SECOND = 5_500;

  private final AtomicLongArray requestCounts = new AtomicLongArray(RequestKind.values().length);
  private final Map<String, Long> uploadedByteCounts = new ConcurrentHashMap<>();
  private final RequestRates faultRates;
  private final RequestRates writeRates;
  private final RequestRates readRates;
  private volatile LatencyProfile profile;
  private volatile Faults faults = Faults.NONE;

  public FaultInjector(LatencyProfile profile, LongSupplier nanoClock) {
    faultRates = new RequestRates(nanoClock);
    writeRates = new RequestRates(nanoClock);
    readRates = new RequestRates(nanoClock);
    this.profile = profile;
  }

  public LatencyProfile getProfile() {
    return profile;
  }

  public void setProfile(LatencyProfile profile) {
    this.profile = profile;
  }

  public Faults getFaults() {
    return faults;
  }

  /** Replaces all faults; throws {@link IllegalArgumentException} if a value is out of range. */
  public void setFaults(Faults faults) {
    faults.checkValues();
    this.faults = faults;
  }

  /** Returns the number of S3 requests since the node started, failed ones included. */
  public Map<RequestKind, Long> getRequestCounts() {
    Map<RequestKind, Long> counts = new EnumMap<>(RequestKind.class);
    for (RequestKind kind : RequestKind.values()) {
      counts.put(kind, requestCounts.get(kind.ordinal()));
    }
    return counts;
  }

  /**
   * Returns the bytes of {@link #countUploadedBytes}, by {@code log}, {@code data} and {@code
   * other}.
   */
  public Map<String, Long> getUploadedByteCounts() {
    return Map.copyOf(uploadedByteCounts);
  }

  /** Counts the body of a request for {@code key}. */
  public void countUploadedBytes(String key, long byteCount) {
    if (byteCount > 0) {
      String kind = key.contains("/log/") ? "log" : key.contains("/data/") ? "data" : "other";
      uploadedByteCounts.merge(kind, byteCount, Long::sum);
    }
  }

  public boolean isPartitioned(int firstNode, int secondNode) {
    Set<Integer> isolatedNodes = faults.isolatedNodes;
    return isolatedNodes.contains(firstNode) != isolatedNodes.contains(secondNode);
  }

  /** Counts a request, and draws its latency and fault. */
  public RequestPlan planRequest(RequestKind kind, String key) {
    requestCounts.incrementAndGet(kind.ordinal());
    Faults current = faults;
    RandomGenerator random = ThreadLocalRandom.current();
    double latencyMillis = profile.drawLatencyMillis(kind, random);
    if (random.nextDouble() < current.stallRatio) {
      latencyMillis += (double) current.stallMillis;
    }
    if (kind == RequestKind.LIST) {
      latencyMillis += (double) current.listDelayMillis;
    }
    long bandwidth = current.bandwidthBytesPerSecond;
    return new RequestPlan(
        drawOutcome(current, kind, key, random),
        (long) (latencyMillis * 1e6),
        (long) (latencyMillis * 1e6 * random.nextDouble()),
        TimeUnit.MILLISECONDS.toNanos(current.lateWriteDelayMillis),
        bandwidth > 0 ? bandwidth : profile.uploadBytesPerSecond,
        bandwidth > 0 ? bandwidth : profile.downloadBytesPerSecond);
  }

  /** Counts {@code demand} on this node, and returns how many operations S3 would accept. */
  public int admitOperations(PrefixLimits.Demand demand) {
    return demand.isWrite()
        ? writeRates.admitRequests(demand.prefix(), demand.operationCount(), S3_WRITES_PER_SECOND)
        : readRates.admitRequests(demand.prefix(), demand.operationCount(), S3_READS_PER_SECOND);
  }

  private RequestPlan.Outcome drawOutcome(
      Faults current, RequestKind kind, String key, RandomGenerator random) {
    if (current.outage) {
      return RequestPlan.Outcome.OUTAGE;
    } else if (exceedsFaultLimit(current.prefixRateLimits, key)) {
      return RequestPlan.Outcome.SLOW_DOWN;
    } else if (kind == RequestKind.CONDITIONAL_PUT && random.nextDouble() < current.conflictRatio) {
      return RequestPlan.Outcome.CONFLICT;
    } else if (kind.isWrite() && random.nextDouble() < current.lostResponseRatio) {
      return RequestPlan.Outcome.LOST_RESPONSE;
    } else if (kind.isWrite() && random.nextDouble() < current.lateWriteRatio) {
      return RequestPlan.Outcome.LATE_WRITE;
    }
    return RequestPlan.Outcome.NORMAL;
  }

  private boolean exceedsFaultLimit(Map<String, Integer> limits, String key) {
    return !limits.isEmpty()
        && limits.entrySet().stream()
            .filter(limit -> key.startsWith(limit.getKey()))
            .anyMatch(limit -> faultRates.admitRequests(limit.getKey(), 1, limit.getValue()) == 0);
  }
}
