package io.tablelog.server.http;

import io.tablelog.core.service.Caller;
import io.tablelog.server.request.RequestGate;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jetty.http.pathmap.MatchedResource;
import org.eclipse.jetty.http.pathmap.PathMappings;
import org.eclipse.jetty.http.pathmap.ServletPathSpec;
import org.eclipse.jetty.http.pathmap.UriTemplatePathSpec;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;

/** Answers the two health checks, and authenticates every other request for its endpoint. */
final class HttpRouter extends Handler.Abstract {
  private static final HttpResponse FOREIGN_HOST =
      HttpResponse.ofError(
          403,
          "ForbiddenException",
          "A server without tokens on loopback answers only to localhost or its IP address");
  private static final HttpResponse NOT_AUTHENTICATED =
      HttpResponse.ofError(401, "NotAuthorizedException", "The token is missing or unknown");

  private final HttpAuthenticator authenticator;
  private final RequestGate gate;
  private final PathMappings<HttpEndpoint> endpoints = new PathMappings<>();

  HttpRouter(HttpAuthenticator authenticator, RequestGate gate) {
    this.authenticator = authenticator;
    this.gate = gate;
  }

  void addEndpoint(String template, HttpEndpoint endpoint) {
    endpoints.put(new UriTemplatePathSpec(template), endpoint);
  }

  void addDefaultEndpoint(String prefix, HttpEndpoint endpoint) {
    endpoints.put(new ServletPathSpec(prefix + "/*"), endpoint);
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    String path = Request.getPathInContext(request);
    Optional<Caller> caller = authenticator.findCaller(request);
    Optional<HttpResponse> immediateResponse = findImmediateResponse(request, path, caller);
    if (immediateResponse.isPresent()) {
      ResponseWriter.writeResponse(immediateResponse.get(), response, () -> {}, callback);
      return true;
    }
    MatchedResource<HttpEndpoint> match = endpoints.getMatched(path);
    if (match == null) {
      return false;
    }
    Map<String, String> pathParameters =
        match.getPathSpec() instanceof UriTemplatePathSpec template
            ? template.getPathParams(path)
            : Map.of();
    new HttpCall(request, pathParameters, caller.orElseThrow(), gate.getAdmission())
        .serveRequest(match.getResource(), response, callback);
    return true;
  }

  private Optional<HttpResponse> findImmediateResponse(
      Request request, String path, Optional<Caller> caller) {
    if (path.equals("/healthz")) {
      return Optional.of(HttpResponse.ofText(200, "ok\n"));
    } else if (path.equals("/readyz")) {
      return Optional.of(
          gate.getReadiness()
              .findProblem()
              .map(problem -> HttpResponse.ofText(503, problem + "\n"))
              .orElse(HttpResponse.ofText(200, "ready\n")));
    } else if (authenticator.isForeignHost(request)) {
      return Optional.of(FOREIGN_HOST);
    }
    return caller.isEmpty() ? Optional.of(NOT_AUTHENTICATED) : Optional.empty();
  }
}
