package io.tablelog.server.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.admission.AdmissionControl;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.RequestClass;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.Promise;

/**
 * One request. Its permit holds memory for its body before that is read, and for its response until
 * that is written.
 */
final class HttpCall {
  /** An estimate of a JSON tree's size, relative to its text. */
  private static final int DECODED_BYTES_PER_BYTE = 16;

  private static final HttpResponse OVERLOADED =
      HttpResponse.ofError(503, "ServiceUnavailableException", "The server is overloaded");

  private final Request request;
  private final Map<String, String> pathParameters;
  private final String table;
  private final Caller caller;
  private final AdmissionControl.Permit permit;
  private final DisconnectDetector disconnectDetector;

  HttpCall(
      Request request,
      Map<String, String> pathParameters,
      Caller caller,
      AdmissionControl admission) {
    this.request = request;
    this.pathParameters = pathParameters;
    this.table = pathParameters.getOrDefault("table", "");
    this.caller = caller;
    EndPoint connection = request.getConnectionMetaData().getConnection().getEndPoint();
    // A client opens a connection for each concurrent request, so its port does not identify it.
    permit =
        admission.createPermit(
            caller.principal() + "@" + Request.getRemoteAddr(request), connection::close);
    disconnectDetector =
        new DisconnectDetector(
            connection, request.getComponents().getScheduler(), permit::cancelRequest);
  }

  void serveRequest(HttpEndpoint endpoint, Response response, Callback callback) {
    Callback completion = Callback.from(permit::close, callback);
    boolean isChunked = request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
    long byteCount = isChunked ? HttpListener.MAX_BODY_BYTE_COUNT : request.getLength();
    if (byteCount > 0 && !permit.tryReceive(RequestClass.READ, table, byteCount)) {
      ResponseWriter.writeResponse(OVERLOADED, response, () -> {}, completion);
      return;
    }
    // The idle timeout then applies only while the client should send or read.
    request.addIdleTimeoutListener(timeout -> false);
    Content.Source.asByteBuffer(
        request,
        Promise.from(
            body ->
                Futures.observeOutcome(
                    Futures.callOperation(() -> callEndpoint(endpoint, BufferUtil.toArray(body))),
                    result -> sendResponse(result, response, completion),
                    failure -> sendResponse(HttpResponse.ofFailure(failure), response, completion)),
            completion::failed));
  }

  private CompletableFuture<HttpResponse> callEndpoint(HttpEndpoint endpoint, byte[] body) {
    long byteCount = (long) body.length * DECODED_BYTES_PER_BYTE;
    if (byteCount > 0 && !permit.tryExecute(RequestClass.READ, table, byteCount)) {
      return completedFuture(OVERLOADED);
    }
    disconnectDetector.scheduleCheck();
    return endpoint.handleRequest(
        new HttpRequest(
            request.getMethod(),
            Request.getPathInContext(request),
            pathParameters,
            Request.extractQueryParameters(request),
            request.getHeaders().asImmutable(),
            body,
            caller,
            permit));
  }

  private void sendResponse(HttpResponse result, Response response, Callback completion) {
    if (!disconnectDetector.stopChecks()) {
      response.getHeaders().put(HttpHeader.CONNECTION, "close");
    }
    HttpResponse admitted = permit.tryRespond(result.body().length) ? result : OVERLOADED;
    ResponseWriter.writeResponse(admitted, response, permit::recordProgress, completion);
  }
}
