package io.tablelog.server.http;

import io.tablelog.core.service.ServiceException;
import java.io.IOException;

/** Answers the authenticated requests under one path. It may block. */
@FunctionalInterface
public interface HttpEndpoint {
  /**
   * Answers a request. The listener turns a {@link ServiceException} into the matching status, and
   * an {@link IllegalArgumentException} into 400.
   */
  HttpResponse handleRequest(HttpRequest request) throws IOException;
}
