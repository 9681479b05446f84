package handwritten;

import java.net.URI;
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
final class EndpointBalancer {
  /** Limits the connections of one client to a large cluster. */
  private static final int MAX_CANDIDATE_COUNT = 6;

  private static final long FAILURE_PENALTY_NANOS = Duration.ofSeconds(2).toNanos();

  /** An endpoint that has answered none of its pending requests for this long gets no new ones. */
  private static final long SILENCE_LIMIT_NANOS = Duration.ofMillis(500).toNanos();

  /** One bucket URL and its state, which the balancer's monitor guards. */
  static final class Endpoint {
    private final URI bucketUri;
    private int inFlightCount;
    private long penaltyEndNanos;
    private long silenceStartNanos;

    private Endpoint(URI bucketUri, long nowNanos) {
      this.penaltyEndNanos = nowNanos;
      this.bucketUri = bucketUri;
    }

    private boolean isPenalized(long nowNanos) {
      return nowNanos - penaltyEndNanos < 0;
    }

    private boolean isSilent(long nowNanos) {
      return inFlightCount > 0 && nowNanos - silenceStartNanos > SILENCE_LIMIT_NANOS;
    }

    URI getBucketUri() {
      return bucketUri;
    }
  }

  private final List<Endpoint> endpoints = new ArrayList<>();
  private final LongSupplier nanoClock;
  private int rotationIndex;

  EndpointBalancer(List<URI> bucketUris, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    bucketUris.forEach(uri -> endpoints.add(new Endpoint(uri, nanoClock.getAsLong())));
    Collections.shuffle(endpoints);
  }

  /** Chooses the endpoint of one request. The caller must release it. */
  synchronized Endpoint acquireEndpoint() {
    List<Endpoint> candidates = findCandidates();
    rotationIndex = (rotationIndex + 1) % candidates.size();
    Endpoint chosen = candidates.get(rotationIndex);
    for (Endpoint candidate : candidates) {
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

  /** Ends a request. An endpoint that did not respond is avoided for a short time. */
  synchronized void releaseEndpoint(Endpoint endpoint, boolean responded) {
    endpoint.inFlightCount--;
    if (responded) {
      endpoint.silenceStartNanos = nanoClock.getAsLong();
    } else {
      endpoint.penaltyEndNanos = nanoClock.getAsLong() + FAILURE_PENALTY_NANOS;
    }
  }

  private List<Endpoint> findCandidates() {
    long nowNanos = nanoClock.getAsLong();
    List<Endpoint> candidates =
        selectEndpoints(
            endpoint -> !endpoint.isPenalized(nowNanos) && !endpoint.isSilent(nowNanos));
    if (candidates.isEmpty()) {
      // A silent endpoint may only be serving a slow request, which is better than a failed one.
      candidates = selectEndpoints(endpoint -> !endpoint.isPenalized(nowNanos));
    }
    return candidates.isEmpty() ? endpoints : candidates;
  }

  private List<Endpoint> selectEndpoints(Predicate<Endpoint> filter) {
    return endpoints.stream().filter(filter).limit(MAX_CANDIDATE_COUNT).toList();
  }
}
