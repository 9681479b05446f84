package io.tablelog.core.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a request after transient failures, with exponential backoff and jitter, until a
 * deadline. A commit that is told to wait for a reservation is repeated too, and its deadline
 * restarts, so callers see only acceptances and refusals.
 */
public final class RetryingTableService implements TableService {
  private static final Duration INITIAL_BACKOFF = Duration.ofMillis(50);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(2);

  /** A reservation usually ends with its holder's commit, long before its announced end. */
  private static final Duration MAX_RESERVATION_POLL = Duration.ofMillis(250);

  private final TableService delegate;
  private final Scheduler scheduler;
  private final Duration timeout;
  private final Supplier<String> describeDelay;

  /** {@code describeDelay} explains a timeout before which no attempt has failed. */
  public RetryingTableService(
      TableService delegate,
      Scheduler scheduler,
      Duration timeout,
      Supplier<String> describeDelay) {
    this.describeDelay = describeDelay;
    this.delegate = delegate;
    this.scheduler = scheduler;
    this.timeout = timeout;
  }

  @Override
  public CompletableFuture<CommitResponse> submitCommit(CommitRequest request) {
    AtomicReference<CommitResponse> last =
        new AtomicReference<>(CommitResponse.getDefaultInstance());
    return Futures.repeatStep(
            () ->
                retryCall(request.getTable(), () -> delegate.submitCommit(request))
                    .thenCompose(
                        response -> {
                          last.set(response);
                          if (!response.hasRetryAfterMs()) {
                            return completedFuture(false);
                          }
                          Duration delay =
                              Comparators.min(
                                  Duration.ofMillis(response.getRetryAfterMs()),
                                  MAX_RESERVATION_POLL);
                          return scheduler.completeAfter(delay).thenApply(unused -> true);
                        }))
        .thenApply(unused -> last.get());
  }

  @Override
  public CompletableFuture<ConflictResponse> checkConflicts(CommitRequest request) {
    return retryCall(request.getTable(), () -> delegate.checkConflicts(request));
  }

  @Override
  public CompletableFuture<ReadResponse> readSnapshot(ReadRequest request) {
    return retryCall(request.getTable(), () -> delegate.readSnapshot(request));
  }

  /**
   * Reads with a shorter timeout, and passes each attempt's response or failure to {@code
   * attemptListener}.
   */
  public CompletableFuture<ReadResponse> readSnapshot(
      ReadRequest request,
      Duration remainingTimeout,
      BiConsumer<ReadResponse, Throwable> attemptListener) {
    return retryCall(
        request.getTable(),
        remainingTimeout,
        () -> delegate.readSnapshot(request).whenComplete(attemptListener));
  }

  @Override
  public CompletableFuture<ChangesResponse> readChanges(ChangesRequest request) {
    return retryCall(request.getTable(), () -> delegate.readChanges(request));
  }

  private <R> CompletableFuture<R> retryCall(String table, Supplier<CompletableFuture<R>> attempt) {
    return retryCall(table, timeout, attempt);
  }

  private <R> CompletableFuture<R> retryCall(
      String table, Duration remainingTimeout, Supplier<CompletableFuture<R>> attempt) {
    RetriedCall<R> call = new RetriedCall<>(attempt);
    Scheduler.Cancellable deadline =
        scheduler.scheduleTask(remainingTimeout, () -> call.expireCall(table));
    call.sendAttempt(INITIAL_BACKOFF);
    return call.result.whenComplete((response, failure) -> deadline.cancelTask());
  }

  private final class RetriedCall<R> {
    private final Supplier<CompletableFuture<R>> attempt;
    private final CompletableFuture<R> result = new CompletableFuture<>();
    private volatile @Nullable ServiceException lastFailure;

    RetriedCall(Supplier<CompletableFuture<R>> attempt) {
      this.attempt = attempt;
    }

    void sendAttempt(Duration backoff) {
      if (result.isDone()) {
        return;
      }
      var unused =
          Futures.callOperation(attempt)
              .whenComplete(
                  (response, failure) -> {
                    if (failure == null) {
                      result.complete(response);
                    } else if (Futures.unwrapFailure(failure) instanceof ServiceException exception
                        && isTransient(exception.getCode())) {
                      lastFailure = exception;
                      Duration halfBackoff = backoff.dividedBy(2);
                      scheduler.scheduleTask(
                          halfBackoff.plus(scheduler.drawJitter(halfBackoff)),
                          () -> sendAttempt(Comparators.min(backoff.multipliedBy(2), MAX_BACKOFF)));
                    } else {
                      result.completeExceptionally(failure);
                    }
                  });
    }

    void expireCall(String table) {
      ServiceException cause = lastFailure;
      String message =
          "Table %s did not answer within the request timeout of %d ms"
              .formatted(table, timeout.toMillis());
      result.completeExceptionally(
          cause == null
              ? new ServiceException(Code.STORAGE_UNAVAILABLE, message + ": " + describeDelay.get())
              : new ServiceException(cause.getCode(), message + ": " + cause.getMessage(), cause));
    }
  }

  private static boolean isTransient(Code code) {
    return code == Code.OVERLOADED
        || code == Code.STORAGE_UNAVAILABLE
        || code == Code.SERVER_UNAVAILABLE;
  }
}
