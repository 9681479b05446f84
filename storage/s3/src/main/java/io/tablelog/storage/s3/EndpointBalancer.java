package io.tablelog.storage.s3;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Spreads requests over equivalent endpoints. The endpoint with the fewest requests in flight is
 * chosen, so a hedged request avoids a paused node without waiting for a timeout.
 */
final class EndpointBalancer<T> {
  /** Limits the connections of one client to a large cluster. */
  private static final int MAX_CANDIDATE_COUNT = 6;

  private static final long FAILURE_PENALTY_NANOS = Duration.ofSeconds(2).toNanos();

  /** An endpoint that has answered none of its pending requests for this long gets no new ones. */
  private static final long SILENCE_LIMIT_NANOS = Duration.ofMillis(500).toNanos();

  /** One target and its state, which the balancer's monitor guards. */
  static final class Endpoint<T> {
    private final T target;
    private int inFlightCount;
    private long penaltyEndNanos;
    private long silenceStartNanos;

    private Endpoint(T target, long nowNanos) {
      this.penaltyEndNanos = nowNanos;
      this.target = target;
    }

    private boolean isPenalized(long nowNanos) {
      return nowNanos - penaltyEndNanos < 0;
    }

    private boolean isSilent(long nowNanos) {
      return inFlightCount > 0 && nowNanos - silenceStartNanos > SILENCE_LIMIT_NANOS;
    }

    T getTarget() {
      return target;
    }
  }

  private final List<Endpoint<T>> endpoints = new ArrayList<>();
  private final LongSupplier nanoClock;
  private int rotationIndex;

  EndpointBalancer(List<T> targets, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    targets.forEach(target -> endpoints.add(new Endpoint<>(target, nanoClock.getAsLong())));
    Collections.shuffle(endpoints);
  }

  /** Chooses the endpoint of one request. The caller must release it. */
  synchronized Endpoint<T> acquireEndpoint() {
    List<Endpoint<T>> candidates = findCandidates();
    rotationIndex = (rotationIndex + 1) % candidates.size();
    Endpoint<T> chosen = candidates.get(rotationIndex);
    for (Endpoint<T> candidate : candidates) {
      if (candidate.inFlightCount < chosen.inFlightCount) {
        chosen = candidate;
      }
    }
    if (chosen.inFlightCount == 0) {
      chosen.silenceStartNanos = nanoClock.getAsLong();
    }
    chosen.inFlightCount++;
    return chosen;
  }

  /**
   * Ends a request. An endpoint that did not respond, or only with a server error, is avoided for a
   * short time.
   */
  synchronized void releaseEndpoint(Endpoint<T> endpoint, boolean responded) {
    endpoint.inFlightCount--;
    if (responded) {
      endpoint.silenceStartNanos = nanoClock.getAsLong();
    } else {
      endpoint.penaltyEndNanos = nanoClock.getAsLong() + FAILURE_PENALTY_NANOS;
    }
  }

  private List<Endpoint<T>> findCandidates() {
    long nowNanos = nanoClock.getAsLong();
    List<Endpoint<T>> candidates =
        selectEndpoints(
            endpoint -> !endpoint.isPenalized(nowNanos) && !endpoint.isSilent(nowNanos));
    if (candidates.isEmpty()) {
      // A silent endpoint may only be serving a slow request, which is better than a failed one.
      candidates = selectEndpoints(endpoint -> !endpoint.isPenalized(nowNanos));
    }
    return candidates.isEmpty() ? endpoints : candidates;
  }

  private List<Endpoint<T>> selectEndpoints(Predicate<Endpoint<T>> filter) {
    return endpoints.stream().filter(filter).limit(MAX_CANDIDATE_COUNT).toList();
  }
}
