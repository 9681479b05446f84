package io.tablelog.server.http;

import io.tablelog.core.service.ServiceException;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** Answers the authenticated requests under one path. */
@FunctionalInterface
public interface HttpEndpoint {
  /**
   * Answers a request. It may block one of the endpoint's threads, whereas a pending result holds
   * none. The listener turns a {@link ServiceException} into the matching status, and an {@link
   * IllegalArgumentException} into 400.
   */
  CompletableFuture<HttpResponse> handleRequest(HttpRequest request) throws IOException;
}
