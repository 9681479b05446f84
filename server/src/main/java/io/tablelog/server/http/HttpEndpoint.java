package io.tablelog.server.http;

import java.util.concurrent.CompletableFuture;

/** Answers the authenticated requests for one path template. */
@FunctionalInterface
public interface HttpEndpoint {
  /** Answers a request without blocking. {@link HttpResponse#ofFailure} describes a failure. */
  CompletableFuture<HttpResponse> handleRequest(HttpRequest request);
}
