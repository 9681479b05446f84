package io.tablelog.core.service;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A context whose owner can cancel the request. Thread-safe. */
public class CancellableContext implements RequestContext {
  private final CompletableFuture<Void> cancellation = new CompletableFuture<>();

  /** Runs {@code operation} in a context that is cancelled together with the returned future. */
  public static <T> CompletableFuture<T> runCancellable(
      Function<RequestContext, CompletableFuture<T>> operation) {
    CancellableContext context = new CancellableContext();
    CompletableFuture<T> result = operation.apply(context);
    var unused =
        result.whenComplete(
            (value, failure) -> {
              if (result.isCancelled()) {
                context.cancelRequest();
              }
            });
    return result;
  }

  /** Stops the request's work at its next step. Idempotent. */
  public final void cancelRequest() {
    cancellation.complete(null);
  }

  @Override
  public final boolean isCancelled() {
    return cancellation.isDone();
  }

  @Override
  public final void addCancellationListener(Runnable listener) {
    var unused = cancellation.thenRun(listener);
  }
}
