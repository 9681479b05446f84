package io.tablelog.core.routing;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request on its way through a table's servers. Earlier attempts stay pending when another
 * starts, and the first final answer wins. State changes under the lock; sends happen outside it.
 */
final class RoutedCall<R> {
  /** The parts of routing that differ between commits and reads. */
  interface Operation<R> {
    /** Sends the request to a server. */
    CompletableFuture<R> sendToServer(TableService server, RedirectOptions options);

    /** Runs the request in this process. */
    CompletableFuture<R> sendDirectly(TableService engines);

    /** Returns the address that {@code response} redirects to, or the empty string. */
    String getRedirectAddress(R response);

    /** Returns whether another server may take the request when one is overloaded. */
    boolean spillsOnOverload();

    /** Reports the server whose response won. */
    void recordResponder(ServerMonitor server, R response);

    /** Returns whether {@code server} has completed other such requests within {@code period}. */
    boolean isProgressing(ServerMonitor server, Duration period);
  }

  /** What a server needs to decide on a redirect; see the fields of CommitRequest. */
  record RedirectOptions(
      List<String> unreachableServers, List<String> slowServers, boolean acceptsRedirect) {}

  private static final int MAX_REDIRECT_COUNT = 2;
  private static final Duration DIRECT_JITTER = Duration.ofMillis(100);
  private static final Duration STALL_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration SERVER_RETRY_INTERVAL = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final List<ServerMonitor> order;
  private final @Nullable Supplier<TableService> directService;
  private final Operation<R> operation;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final List<ServerMonitor> pendingServers = new ArrayList<>(2);
  private final List<ServerMonitor> failedServers = new ArrayList<>(0);
  private int redirectCount;
  private boolean triedSecondLiveServer;
  private boolean sentDirectly;

  /** The last error that a live server returned. It rules out direct mode, which would fail too. */
  private @Nullable Throwable serverFailure;

  RoutedCall(
      Scheduler scheduler,
      List<ServerMonitor> order,
      @Nullable Supplier<TableService> directService,
      Operation<R> operation) {
    this.scheduler = scheduler;
    this.order = order;
    this.directService = directService;
    this.operation = operation;
  }

  static boolean hasCode(Throwable failure, Code code) {
    return Futures.unwrapFailure(failure) instanceof ServiceException exception
        && exception.getCode() == code;
  }

  CompletableFuture<R> startCall(Duration stallTimeout) {
    order.forEach(ServerMonitor::probeIfSuspected);
    StallTimer stallTimer = new StallTimer(scheduler, this::checkStall);
    stallTimer.startTimer(stallTimeout);
    failOver();
    return result.whenComplete((response, failure) -> stallTimer.stopTimer());
  }

  /** A server that completes other requests is only busy, and a second one would not help. */
  private void checkStall(Duration timeout) {
    boolean progressing;
    synchronized (this) {
      progressing =
          pendingServers.stream().anyMatch(server -> operation.isProgressing(server, timeout));
    }
    if (!progressing && hasLiveAttempt()) {
      trySecondLiveServer();
    }
  }

  private void failOver() {
    if (result.isDone() || tryNextServer()) {
      return;
    }
    Supplier<TableService> direct;
    synchronized (this) {
      if (sentDirectly || pendingServers.stream().anyMatch(server -> !server.isSuspected())) {
        return;
      }
      direct = serverFailure == null ? directService : null;
      sentDirectly = direct != null;
    }
    if (direct == null) {
      failWithLastError();
    } else if (order.stream().anyMatch(ServerMonitor::mayBeStalled)) {
      sendToLastHeardServer();
      scheduler.scheduleTask(
          scheduler.drawJitter(DIRECT_JITTER), () -> waitForStalledServers(direct));
    } else {
      scheduler.scheduleTask(scheduler.drawJitter(DIRECT_JITTER), () -> sendDirectly(direct));
    }
  }

  /** A server that has just taken over may stall briefly, and then finds the request waiting. */
  private void sendToLastHeardServer() {
    ServerMonitor server =
        Collections.max(
            order,
            (first, second) ->
                Long.signum(first.getLastAnswerNanos() - second.getLastAnswerNanos()));
    synchronized (this) {
      if (!server.mayBeStalled() || pendingServers.contains(server)) {
        return;
      }
      pendingServers.add(server);
    }
    sendToServer(server);
  }

  /**
   * Direct mode loads an index into every client and makes them compete for the log. Started by a
   * short stall of overloaded servers, that load would prolong the stall.
   */
  private void waitForStalledServers(Supplier<TableService> direct) {
    if (result.isDone()) {
      return;
    }
    order.forEach(ServerMonitor::probeIfSuspected);
    if (hasLiveAttempt()
        || tryNextServer()
        || order.stream().anyMatch(ServerMonitor::mayBeStalled)) {
      scheduler.scheduleTask(STALL_POLL_INTERVAL, () -> waitForStalledServers(direct));
    } else {
      sendDirectly(direct);
    }
  }

  /**
   * Covers a server that is cut off from storage. No third one is tried, because in an outage of
   * storage every server would fail alike.
   */
  @CanIgnoreReturnValue
  private boolean trySecondLiveServer() {
    ServerMonitor next;
    synchronized (this) {
      next = triedSecondLiveServer || result.isDone() ? null : findNextServer();
      if (next == null || !next.tryAdmitCopy()) {
        return false;
      }
      triedSecondLiveServer = true;
      pendingServers.add(next);
    }
    sendToServer(next);
    return true;
  }

  @CanIgnoreReturnValue
  private boolean tryNextServer() {
    ServerMonitor next;
    synchronized (this) {
      next = findNextServer();
      if (next == null) {
        return false;
      }
      pendingServers.add(next);
    }
    sendToServer(next);
    return true;
  }

  private @Nullable ServerMonitor findNextServer() {
    ServerMonitor next = null;
    for (ServerMonitor server : order) {
      if (isEligible(server) && (next == null || (next.isDemoted() && !server.isDemoted()))) {
        next = server;
      }
    }
    return next;
  }

  private boolean isEligible(ServerMonitor server) {
    return !server.isSuspected()
        && !pendingServers.contains(server)
        && !failedServers.contains(server);
  }

  private void sendToServer(ServerMonitor server) {
    List<String> unreachable = new ArrayList<>(0);
    List<String> slow = new ArrayList<>(0);
    boolean acceptsRedirect;
    synchronized (this) {
      for (ServerMonitor other : order) {
        if (!other.equals(server) && (!isEligible(other) || other.isDemoted())) {
          (other.isSuspected() ? unreachable : slow).add(other.getAddress());
        }
      }
      acceptsRedirect = redirectCount < MAX_REDIRECT_COUNT;
    }
    Runnable watcher = this::failOver;
    server.addWatcher(watcher);
    var unused =
        Futures.callOperation(
                () ->
                    operation.sendToServer(
                        server.getConnection(),
                        new RedirectOptions(unreachable, slow, acceptsRedirect)))
            .whenComplete(
                (response, failure) -> {
                  server.removeWatcher(watcher);
                  if (failure == null) {
                    handleResponse(server, response, acceptsRedirect);
                  } else {
                    handleFailure(server, failure);
                  }
                });
  }

  private void handleResponse(ServerMonitor server, R response, boolean acceptsRedirect) {
    server.recordAnswer();
    if (result.isDone()) {
      return;
    }
    String redirectAddress = operation.getRedirectAddress(response);
    if (redirectAddress.isEmpty() || !acceptsRedirect) {
      synchronized (this) {
        pendingServers.remove(server);
        if (triedSecondLiveServer) {
          failedServers.forEach(ServerMonitor::demoteServer);
          pendingServers.stream()
              .filter(other -> order.indexOf(other) < order.indexOf(server))
              .forEach(ServerMonitor::demoteServer);
        }
      }
      operation.recordResponder(server, response);
      result.complete(response);
    } else {
      chooseRedirectTarget(server, redirectAddress).ifPresent(this::sendToServer);
    }
  }

  /**
   * Returns the member at {@code address}, or empty if it already has the request. If it is unknown
   * or suspected, returns {@code source}, which must then commit.
   */
  private synchronized Optional<ServerMonitor> chooseRedirectTarget(
      ServerMonitor source, String address) {
    for (ServerMonitor member : order) {
      if (member.getAddress().equals(address) && !member.equals(source) && !member.isSuspected()) {
        pendingServers.remove(source);
        if (pendingServers.contains(member)) {
          triedSecondLiveServer = false;
          return Optional.empty();
        }
        redirectCount++;
        failedServers.remove(member);
        pendingServers.add(member);
        return Optional.of(member);
      }
    }
    redirectCount = MAX_REDIRECT_COUNT;
    return Optional.of(source);
  }

  private void handleFailure(ServerMonitor server, Throwable failure) {
    boolean unreachable = hasCode(failure, Code.SERVER_UNAVAILABLE);
    synchronized (this) {
      pendingServers.remove(server);
      failedServers.add(server);
      if (!unreachable) {
        serverFailure = failure;
      }
    }
    if (unreachable) {
      server.suspectServer(String.valueOf(Futures.unwrapFailure(failure).getMessage()));
      failOverUnlessPending();
      return;
    }
    server.recordAnswer();
    if (hasCode(failure, Code.STORAGE_UNAVAILABLE)) {
      server.recordStorageFailure();
    }
    boolean overloaded = hasCode(failure, Code.OVERLOADED);
    if (overloaded && operation.spillsOnOverload()) {
      failOverUnlessPending();
    } else if (!overloaded && !hasCode(failure, Code.STORAGE_UNAVAILABLE)) {
      result.completeExceptionally(failure);
    } else if ((overloaded || !trySecondLiveServer()) && !hasLiveAttempt()) {
      failWithLastError();
    }
  }

  private void failOverUnlessPending() {
    if (!hasLiveAttempt()) {
      failOver();
    }
  }

  private synchronized boolean hasLiveAttempt() {
    return pendingServers.stream().anyMatch(server -> !server.isSuspected());
  }

  private void failWithLastError() {
    Throwable failure;
    synchronized (this) {
      failure = serverFailure;
    }
    result.completeExceptionally(
        failure != null
            ? failure
            : new ServiceException(
                Code.SERVER_UNAVAILABLE,
                "No server is reachable: "
                    + order.stream().map(ServerMonitor::getAddress).toList()));
  }

  private void sendDirectly(Supplier<TableService> direct) {
    if (result.isDone()) {
      return;
    }
    scheduler.scheduleTask(SERVER_RETRY_INTERVAL, this::retryServers);
    var unused =
        Futures.callOperation(() -> operation.sendDirectly(direct.get()))
            .whenComplete(
                (response, failure) -> {
                  if (failure == null) {
                    result.complete(response);
                  } else {
                    result.completeExceptionally(failure);
                  }
                });
  }

  /** A direct writer loses most races against a busy server, so it returns to one that recovers. */
  private void retryServers() {
    if (result.isDone()) {
      return;
    }
    order.forEach(ServerMonitor::probeIfSuspected);
    synchronized (this) {
      failedServers.clear();
    }
    if (!hasLiveAttempt()) {
      tryNextServer();
    }
    scheduler.scheduleTask(SERVER_RETRY_INTERVAL, this::retryServers);
  }
}
