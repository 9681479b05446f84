package io.tablelog.storage.s3;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Spreads requests over equivalent endpoints. The endpoint with the fewest requests in flight is
 * chosen, so a hedged request avoids a paused node without waiting for a timeout.
 */
final class EndpointBalancer {
  /** Limits the connections of one client to a large cluster. */
  private static final int MAX_CANDIDATE_COUNT = 6;

  private static final long FAILURE_PENALTY_NANOS = Duration.ofSeconds(2).toNanos();

  /** One bucket URL and its state, which the balancer's monitor guards. */
  static final class Endpoint {
    private final URI bucketUri;
    private int inFlightCount;
    private long penaltyEndNanos = System.nanoTime();

    private Endpoint(URI bucketUri) {
      this.bucketUri = bucketUri;
    }

    URI getBucketUri() {
      return bucketUri;
    }
  }

  private final List<Endpoint> endpoints = new ArrayList<>();
  private int rotationIndex;

  EndpointBalancer(List<URI> bucketUris) {
    bucketUris.forEach(uri -> endpoints.add(new Endpoint(uri)));
    Collections.shuffle(endpoints);
  }

  int getEndpointCount() {
    return endpoints.size();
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
    chosen.inFlightCount++;
    return chosen;
  }

  /** Ends a request. An endpoint that did not respond is avoided for a short time. */
  synchronized void releaseEndpoint(Endpoint endpoint, boolean responded) {
    endpoint.inFlightCount--;
    if (!responded) {
      endpoint.penaltyEndNanos = System.nanoTime() + FAILURE_PENALTY_NANOS;
    }
  }

  private List<Endpoint> findCandidates() {
    long nowNanos = System.nanoTime();
    List<Endpoint> candidates = new ArrayList<>(MAX_CANDIDATE_COUNT);
    for (Endpoint endpoint : endpoints) {
      if (nowNanos - endpoint.penaltyEndNanos >= 0) {
        candidates.add(endpoint);
        if (candidates.size() == MAX_CANDIDATE_COUNT) {
          break;
        }
      }
    }
    return candidates.isEmpty() ? endpoints : candidates;
  }
}
