package io.tablelog.simulator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import io.tablelog.simulator.admin.AdminProtocol;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;

/** Sends administrative calls to one node, or to whichever node answers. Thread-safe. */
final class AdminTransport {
  private static final Duration BULK_TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_ATTEMPT_COUNT = 6;

  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private final List<URI> endpoints;
  private volatile int preferredNode;

  /** The node refused the call, and every other node would too. */
  private static final class RefusedCallException extends IOException {
    private static final long serialVersionUID = 1;

    RefusedCallException(String message) {
      super(message);
    }
  }

  AdminTransport(List<URI> endpoints) {
    this.endpoints = endpoints;
  }

  /** Returns the body of a 200 response; any other outcome fails the future. */
  CompletableFuture<byte[]> callNode(
      int nodeIndex, String method, String path, byte[] body, Duration timeout) {
    URI uri = endpoints.get(nodeIndex).resolve(AdminProtocol.PATH_PREFIX + path);
    HttpRequest request =
        HttpRequest.newBuilder(uri)
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .timeout(timeout)
            .build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofByteArray())
        .thenCompose(
            response -> {
              if (response.statusCode() == 200) {
                return completedFuture(response.body());
              }
              String message =
                  "%s answered %d: %s"
                      .formatted(
                          uri, response.statusCode(), new String(response.body(), UTF_8).strip());
              return failedFuture(
                  response.statusCode() < 500
                      ? new RefusedCallException(message)
                      : new IOException(message));
            });
  }

  /**
   * Posts an idempotent call to the node that answered last. The next node gets a copy if that one
   * fails or is silent for {@code hedgeDelay}, so a paused node delays a caller only once. A copy
   * that stays silent, as on a connection to a node that lost power, does not use up the attempts.
   */
  byte[] callAnyNode(String path, Object message, Duration hedgeDelay) throws IOException {
    byte[] body = AdminProtocol.encodeMessage(message);
    BlockingQueue<CompletableFuture<byte[]>> finishedCalls = new LinkedBlockingQueue<>();
    int firstNode = preferredNode;
    int sentCount = 0;
    int failureCount = 0;
    long copyDeadlineNanos = System.nanoTime() + BULK_TIMEOUT.toNanos();
    boolean wasSilent = false;
    while (true) {
      if ((sentCount < MAX_ATTEMPT_COUNT
              || (wasSilent && System.nanoTime() - copyDeadlineNanos < 0))
          && sentCount - failureCount < Math.min(endpoints.size(), 3)) {
        int nodeIndex = (firstNode + sentCount++) % endpoints.size();
        CompletableFuture<byte[]> call = callNode(nodeIndex, "POST", path, body, BULK_TIMEOUT);
        var unused =
            call.whenComplete(
                (response, failure) -> {
                  if (failure == null) {
                    preferredNode = nodeIndex;
                  }
                  finishedCalls.add(call);
                });
      }
      try {
        CompletableFuture<byte[]> call =
            finishedCalls.poll(hedgeDelay.toNanos(), TimeUnit.NANOSECONDS);
        wasSilent = call == null;
        if (call != null) {
          return call.get();
        }
      } catch (ExecutionException e) {
        failureCount++;
        if (e.getCause() instanceof RefusedCallException
            || failureCount == Math.max(sentCount, MAX_ATTEMPT_COUNT)) {
          throw new IOException("Call %s failed: %s".formatted(path, e.getCause()), e);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new IOException("Interrupted during call " + path, e);
      }
    }
  }
}
