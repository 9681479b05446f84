package io.tablelog.core.routing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request from its arrival to its deadline, and the only layer of a client that retries. It
 * waits for a slot in its window, runs a {@link RoutingPass}, and backs off before the next.
 * Thread-safe.
 */
final class RoutedCall<R> implements RequestWindow.Waiter {
  /**
   * What the calls of one table handle share.
   *
   * @param scheduler times the handle's deadlines and retries
   * @param serverlessService used while the client has no server
   * @param directService used while no server is reachable; null to wait for one instead
   * @param describeDelay explains a timeout before which no attempt has failed
   */
  record CallSettings(
      Scheduler scheduler,
      Duration timeout,
      Duration fallbackDelay,
      @Nullable TableService serverlessService,
      @Nullable TableService directService,
      Supplier<String> describeDelay) {}

  private static final Duration INITIAL_BACKOFF = Duration.ofMillis(50);
  private static final Duration MAX_BACKOFF = Duration.ofSeconds(2);

  /** A reservation usually ends with its holder's commit, long before its announced end. */
  private static final Duration MAX_RESERVATION_POLL = Duration.ofMillis(250);

  private final CallSettings settings;
  private final Scheduler scheduler;
  private final Route route;
  private final RequestWindow window;
  private final TableRequest<R> request;
  private final CallHistory history;
  private final Executor callbackExecutor;
  private final long arrivalNanos;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private long deadlineNanos;
  private Scheduler.@Nullable Cancellable deadlineTimer;
  private Duration backoff = INITIAL_BACKOFF;
  private @Nullable RoutingPass<R> pass;
  private @Nullable ServiceException lastFailure;
  private boolean finished;

  RoutedCall(
      CallSettings settings, Route route, TableRequest<R> request, Executor callbackExecutor) {
    this.settings = settings;
    this.scheduler = settings.scheduler();
    this.route = route;
    this.window = route.getWindow(request.getRequestClass());
    this.request = request;
    this.history = new CallHistory(request);
    this.callbackExecutor = callbackExecutor;
    this.arrivalNanos = scheduler.getNanoTime();
  }

  CompletableFuture<R> startCall(RequestContext caller) {
    setDeadline(caller.findTimeout().orElse(settings.timeout()));
    window.submitRequest(
        this, request instanceof TableRequest.SnapshotRead read && read.isContinuation());
    caller.addCancellationListener(() -> failCall(ServiceException.createCancellation()));
    return result;
  }

  @Override
  public long getArrivalNanos() {
    return arrivalNanos;
  }

  @Override
  public void startRequest() {
    RoutingPass<R> next;
    synchronized (this) {
      next = finished ? null : new RoutingPass<>(settings, route, request, history, deadlineNanos);
      pass = next;
    }
    if (next == null) {
      window.removeRequest(this);
    } else {
      Futures.observeOutcome(next.startPass(), this::handleResponse, this::handleFailure);
    }
  }

  @Override
  public void rejectRequest() {
    window.removeRequest(this);
    failCall(
        new ServiceException(
            Code.OVERLOADED,
            "Table %s is overloaded: more reads are waiting than this client's heap allows"
                .formatted(request.getTable())));
  }

  private synchronized void setDeadline(Duration timeout) {
    if (deadlineTimer != null) {
      deadlineTimer.cancelTask();
    }
    deadlineNanos = scheduler.getNanoTime() + timeout.toNanos();
    deadlineTimer = scheduler.scheduleTask(timeout, () -> failCall(describeTimeout()));
  }

  /**
   * A commit that waits for a reservation gets a new deadline, and leaves its slot to the holder.
   */
  private void handleResponse(R response) {
    if (response instanceof CommitResponse commit && commit.hasRetryAfterMs()) {
      Duration delay =
          Comparators.min(Duration.ofMillis(commit.getRetryAfterMs()), MAX_RESERVATION_POLL);
      setDeadline(delay.plus(settings.timeout()));
      route.recordReservationDelay(scheduler.getNanoTime());
      window.removeRequest(this);
      scheduler.scheduleTask(delay, () -> window.submitRequest(this, false));
      return;
    }
    if (response instanceof CommitResponse commit && commit.getLock().getPosition() > 0) {
      route.recordReservationDelay(scheduler.getNanoTime());
    }
    if (response instanceof ReadResponse page) {
      window.recordResponse(page.getFiles().size());
    }
    finishCall(() -> result.complete(response));
  }

  private void handleFailure(Throwable failure) {
    if (failure instanceof ServiceException known && known.isTransient()) {
      scheduleRetry(known);
    } else {
      failCall(failure);
    }
  }

  /** The request queues again after its backoff, because the window may have shrunk. */
  private synchronized void scheduleRetry(ServiceException failure) {
    lastFailure = failure;
    Duration halfBackoff = backoff.dividedBy(2);
    backoff = Comparators.min(backoff.multipliedBy(2), MAX_BACKOFF);
    scheduler.scheduleTask(
        halfBackoff.plus(scheduler.drawJitter(halfBackoff)),
        () -> {
          window.removeRequest(this);
          window.submitRequest(this, true);
        });
  }

  private synchronized ServiceException describeTimeout() {
    String message =
        "Table %s did not answer within the request timeout of %d ms: "
            .formatted(request.getTable(), settings.timeout().toMillis());
    List<ServerMonitor> servers = route.getServers();
    if (!servers.isEmpty() && servers.stream().noneMatch(ServerMonitor::isReachable)) {
      return new ServiceException(
          Code.SERVER_UNAVAILABLE,
          message
              + "No server is reachable: "
              + servers.stream().map(ServerMonitor::describeLoss).toList()
              + (lastFailure == null ? "" : "; last failure: " + lastFailure.getMessage()),
          lastFailure);
    } else if (lastFailure != null) {
      return new ServiceException(
          lastFailure.getCode(), message + lastFailure.getMessage(), lastFailure);
    }
    return pass == null
        ? new ServiceException(
            Code.OVERLOADED, message + "it waited behind this client's other requests")
        : new ServiceException(Code.STORAGE_UNAVAILABLE, message + settings.describeDelay().get());
  }

  private void failCall(Throwable failure) {
    finishCall(() -> result.completeExceptionally(failure));
  }

  /** The slot is freed only when the result is delivered, so undelivered responses are bounded. */
  private void finishCall(Runnable deliverResult) {
    RoutingPass<R> last;
    synchronized (this) {
      if (finished) {
        return;
      }
      finished = true;
      last = pass;
      requireNonNull(deadlineTimer).cancelTask();
    }
    if (last != null) {
      last.stopPass();
    }
    callbackExecutor.execute(
        () -> {
          window.removeRequest(this);
          deliverResult.run();
        });
  }
}
