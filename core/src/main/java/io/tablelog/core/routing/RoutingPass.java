package io.tablelog.core.routing;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.routing.RoutedCall.CallSettings;
import io.tablelog.core.routing.ServerMonitor.Health;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.RequestClass;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One pass of a request over a table's servers, in which each may fail once. After every event,
 * {@link #chooseNextStep} derives from the servers' health where the request should be. The first
 * answer wins and cancels the other attempts. Thread-safe: effects run outside the lock.
 */
final class RoutingPass<R> {
  /** In an outage of storage every server fails alike, so a third one waits for the next pass. */
  private static final int MAX_LIVE_SERVER_COUNT = 2;

  private static final int MAX_REDIRECT_COUNT = 2;

  /** Lets a ping replace a broken connection first. A jitter of the same length is added. */
  private static final Duration FALLBACK_DELAY = Duration.ofMillis(50);

  /** How often to ask again whether a silent committer is still writing the log. */
  private static final Duration REDIRECT_POLL_INTERVAL = Duration.ofMillis(100);

  private final CallSettings settings;
  private final Scheduler scheduler;
  private final Route route;
  private final RequestWindow window;
  private final TableRequest<R> request;
  private final CallHistory history;

  /** The servers that could not reach storage in earlier passes. They get a copy last. */
  private final List<ServerMonitor> avoidedServers;

  private final long deadlineNanos;
  private final CompletableFuture<R> result = new CompletableFuture<>();
  private final Consumer<ServerMonitor> watcher = this::handleHealthChange;
  private final Map<ServerMonitor, Attempt> attempts = new LinkedHashMap<>(2);
  private final Map<ServerMonitor, ServiceException> failures = new LinkedHashMap<>(2);
  private final List<ServerMonitor> watchedServers = new ArrayList<>(1);
  private final List<ServerMonitor> budgetedServers = new ArrayList<>(0);
  private final List<Runnable> effects = new ArrayList<>(2);
  private @Nullable Attempt directAttempt;
  private Scheduler.@Nullable Cancellable stallTimer;
  private int redirectCount;
  private boolean awaitsSilentCommitter;
  private boolean hasCheckedStall;
  private boolean isOnlyTableStalled;
  private boolean finished;

  RoutingPass(
      CallSettings settings,
      Route route,
      TableRequest<R> request,
      CallHistory history,
      long deadlineNanos) {
    this.settings = settings;
    this.scheduler = settings.scheduler();
    this.route = route;
    this.window = route.getWindow(request.getRequestClass());
    this.request = request;
    this.history = history;
    this.avoidedServers = history.listServersWithoutStorage();
    this.deadlineNanos = deadlineNanos;
  }

  CompletableFuture<R> startPass() {
    route.getServers().forEach(ServerMonitor::recordUse);
    handleEvent(() -> {});
    return result;
  }

  /** Cancels all attempts. The future then never completes. */
  void stopPass() {
    handleEvent(() -> finishPass(() -> {}));
  }

  private void handleEvent(Runnable update) {
    List<Runnable> dueEffects;
    synchronized (this) {
      if (!finished) {
        update.run();
      }
      if (!finished) {
        chooseNextStep();
      }
      dueEffects = List.copyOf(effects);
      effects.clear();
    }
    dueEffects.forEach(Runnable::run);
  }

  private void chooseNextStep() {
    for (ServerMonitor server : List.copyOf(attempts.keySet())) {
      if (server.getHealth() == Health.UNREACHABLE
          || server.hasRestartedSince(requireNonNull(attempts.get(server)).getSentNanos())) {
        effects.add(requireNonNull(attempts.remove(server))::cancelRequest);
      }
    }
    if (route.getServers().stream().noneMatch(ServerMonitor::isReachable)) {
      waitForServer();
      return;
    }
    cancelDirectAttempt();
    if (countLiveAttempts() > 0 || awaitsSilentCommitter) {
      return;
    }
    ServerMonitor next = chooseUntriedServer();
    Optional<ServiceException> refusal = findRefusal();
    if (next != null && refusal.isEmpty()) {
      startAttempt(next);
      return;
    }
    // A second committer would compete for the same log keys, and lower the throughput.
    boolean staysOnCommitter = route.carriesCommits() && countFailures(Code.OVERLOADED) > 0;
    if (staysOnCommitter || !tryStartCopy()) {
      history.recordStorageFailures(
          Maps.filterValues(failures, failure -> failure.getCode() == Code.STORAGE_UNAVAILABLE)
              .keySet(),
          route.getServers().stream().filter(ServerMonitor::isReachable).toList());
      failPass(
          refusal.orElseGet(
              () ->
                  Iterables.getLast(
                      failures.values(),
                      new ServiceException(Code.SERVER_UNAVAILABLE, "No server is reachable"))));
    }
  }

  /** Returns a failure that a live server sent, and a transient one if there is any. */
  private Optional<ServiceException> findRefusal() {
    return failures.values().stream()
        .filter(failure -> failure.getCode() != Code.SERVER_UNAVAILABLE)
        .max(Comparator.comparing(ServiceException::isTransient));
  }

  private long countFailures(Code code) {
    return failures.values().stream().filter(failure -> failure.getCode() == code).count();
  }

  private long countLiveAttempts() {
    return attempts.keySet().stream().filter(ServerMonitor::isReachable).count();
  }

  private @Nullable ServerMonitor chooseUntriedServer() {
    return route.chooseServer(this::isTried);
  }

  private boolean isTried(ServerMonitor server) {
    return attempts.containsKey(server) || failures.containsKey(server);
  }

  private @Nullable ServerMonitor chooseCopyServer() {
    ServerMonitor preferred =
        route.chooseServer(server -> isTried(server) || avoidedServers.contains(server));
    return preferred != null ? preferred : chooseUntriedServer();
  }

  /** An internal error needs no budget, because it ends the call unless this one copy succeeds. */
  @CanIgnoreReturnValue
  private boolean tryStartCopy() {
    ServerMonitor next = chooseCopyServer();
    long internalCount = countFailures(Code.INTERNAL);
    if (next == null
        || countLiveAttempts() + countFailures(Code.STORAGE_UNAVAILABLE) + internalCount
            >= MAX_LIVE_SERVER_COUNT) {
      return false;
    }
    if (next.tryAcquireRetry()) {
      budgetedServers.add(next);
    } else if (internalCount == 0) {
      return false;
    }
    startAttempt(next);
    return true;
  }

  private void handleHealthChange(ServerMonitor server) {
    handleEvent(
        () -> {
          if (server.getHealth() == Health.DEGRADED) {
            leaveDegradedServer(server);
          } else if (server.getHealth() == Health.RECOVERING) {
            moveToReturnedServer(server);
          }
        });
  }

  /** Once a copy has shown that a server is degraded, its other requests need no budget. */
  private void leaveDegradedServer(ServerMonitor server) {
    ServerMonitor next = chooseUntriedServer();
    if (attempts.keySet().equals(Set.of(server))
        && next != null
        && next.getHealth() != Health.DEGRADED) {
      startAttempt(next);
    }
  }

  /** Servers that restart together return in any order, but only one should start to commit. */
  private void moveToReturnedServer(ServerMonitor server) {
    if (!route.hasAnswer()
        && !attempts.containsKey(server)
        && server.equals(route.chooseServer(other -> false))) {
      attempts.values().forEach(attempt -> effects.add(attempt::cancelRequest));
      attempts.clear();
      failures.clear();
    }
  }

  private void watchServer(ServerMonitor server, boolean assumesReachable) {
    if (!watchedServers.contains(server)) {
      watchedServers.add(server);
      server.addWatcher(watcher);
      if (server.isReachable() != assumesReachable) {
        // The health changed before the watcher was registered.
        effects.add(() -> watcher.accept(server));
      }
    }
  }

  private void startAttempt(ServerMonitor server) {
    if (countLiveAttempts() == 0) {
      scheduleStallCheck(route.getStallTimeout(server, request));
    }
    if (route.carriesCommits() && window.hasWaitingRequests()) {
      server.recordBacklog();
    }
    Attempt attempt = new Attempt(scheduler, deadlineNanos, true);
    attempts.put(server, attempt);
    history.recordCopy();
    TableRequest<R> copy = request.editCommit(commit -> addRedirectOptions(commit, server));
    effects.add(
        () ->
            Futures.observeOutcome(
                Futures.callOperation(() -> server.getConnection().sendRequest(copy, attempt)),
                response ->
                    handleOutcome(server, attempt, () -> acceptResponse(server, attempt, response)),
                failure ->
                    handleOutcome(
                        server,
                        attempt,
                        () -> acceptFailure(server, attempt, history.resolveFailure(failure)))));
    watchServer(server, true);
  }

  private void scheduleStallCheck(Duration interval) {
    if (stallTimer != null) {
      stallTimer.cancelTask();
    }
    long startNanos = scheduler.getNanoTime();
    stallTimer =
        scheduler.scheduleTask(interval, () -> handleEvent(() -> checkStall(interval, startNanos)));
  }

  /**
   * Commits of other tables show that the server is alive, but this table may be stuck on it. They
   * excuse it at a commit's first check only.
   */
  private void checkStall(Duration interval, long startNanos) {
    scheduleStallCheck(interval.multipliedBy(2));
    boolean isAlive =
        attempts.keySet().stream().anyMatch(server -> route.hasAnsweredSince(server, startNanos));
    isOnlyTableStalled =
        isAlive
            && hasCheckedStall
            && route.carriesCommits()
            && attempts.keySet().stream()
                .noneMatch(server -> route.hasServedTableSince(server, startNanos));
    hasCheckedStall = true;
    if (countLiveAttempts() > 0 && (!isAlive || isOnlyTableStalled)) {
      tryStartCopy();
    }
  }

  /** A server that has failed the request counts as unreachable: a redirect would fail again. */
  private CommitRequest addRedirectOptions(CommitRequest commit, ServerMonitor receiver) {
    CommitRequest.Builder options =
        commit.toBuilder().setAcceptsRedirect(redirectCount < MAX_REDIRECT_COUNT);
    for (ServerMonitor other : route.getServers()) {
      if (other.equals(receiver)) {
        continue;
      }
      if (other.mayBeBusy() || (!other.isReachable() && !route.hasAnswer())) {
        options.addSilentServers(other.getAddress());
      }
      ServiceException failure = failures.get(other);
      if (!other.isReachable() || (failure != null && failure.getCode() != Code.OVERLOADED)) {
        options.addUnreachableServers(other.getAddress());
      } else if (attempts.containsKey(other)
          || avoidedServers.contains(other)
          || other.getHealth() == Health.DEGRADED) {
        options.addSlowServers(other.getAddress());
      }
    }
    return options.build();
  }

  /** Ignores the outcome of a cancelled attempt. */
  private void handleOutcome(ServerMonitor server, Attempt attempt, Runnable accept) {
    handleEvent(
        () -> {
          if (attempts.remove(server, attempt)) {
            accept.run();
          }
        });
  }

  private void acceptResponse(ServerMonitor server, Attempt attempt, R response) {
    server.recordAnswer();
    history.recordResponse();
    if (response instanceof CommitResponse commit && commit.hasRedirectAddress()) {
      followRedirect(server, commit.getRedirectAddress());
      return;
    }
    if (budgetedServers.contains(server)) {
      server.refundRetry();
    }
    // A server that is cut off from storage still answers a repeated batch or a lock from memory.
    if (!(response instanceof CommitResponse commit
        && (commit.getAccepted().getDuplicate() || commit.hasLock()))) {
      degradeOvertakenServers(attempt.getSentNanos());
      avoidedServers.stream()
          .filter(
              other ->
                  !other.equals(server) && !route.hasAnsweredSince(other, attempt.getSentNanos()))
          .forEach(ServerMonitor::markDegraded);
      route.recordAnswer(server, attempt.getSentNanos(), scheduler.getNanoTime());
    }
    completePass(attempt, response);
  }

  private void completePass(Attempt attempt, R response) {
    window.setSize(attempt.getWindow());
    finishPass(() -> result.complete(response));
  }

  private void degradeOvertakenServers(long winnerSentNanos) {
    failures.forEach(
        (server, failure) -> {
          if (failure.getCode() == Code.STORAGE_UNAVAILABLE || failure.getCode() == Code.INTERNAL) {
            server.markDegraded();
          }
        });
    attempts.forEach(
        (server, attempt) -> {
          if (!isOnlyTableStalled
              && attempt.getSentNanos() - winnerSentNanos < 0
              && !route.hasAnsweredSince(server, winnerSentNanos)) {
            server.markDegraded();
          }
        });
  }

  /**
   * If {@code address} is unreachable or no member, {@code source} must commit the request itself.
   */
  private void followRedirect(ServerMonitor source, String address) {
    ServerMonitor target =
        route.getServers().stream()
            .filter(
                member ->
                    member.getAddress().equals(address)
                        && (member.isReachable() || member.mayBeBusy()))
            .findFirst()
            .orElse(source);
    if (!target.isReachable()) {
      awaitsSilentCommitter = true;
      scheduler.scheduleTask(
          REDIRECT_POLL_INTERVAL, () -> handleEvent(() -> awaitsSilentCommitter = false));
    }
    if (!attempts.containsKey(target)) {
      redirectCount = target.equals(source) ? MAX_REDIRECT_COUNT : redirectCount + 1;
      failures.remove(target);
      startAttempt(target);
    }
  }

  private void acceptFailure(ServerMonitor server, Attempt attempt, Throwable failure) {
    if (scheduler.getNanoTime() - deadlineNanos >= 0) {
      // The transport has noticed the deadline first, which is no evidence against the server.
      finishPass(() -> {});
    } else if (failure instanceof ServiceException known
        && known.getCode() == Code.SERVER_UNAVAILABLE) {
      failures.put(server, known);
      server.markUnreachable(known);
    } else if (failure instanceof ServiceException known
        && (known.isTransient() || known.getCode() == Code.INTERNAL)) {
      failures.put(server, known);
      server.recordAnswer();
      window.setSize(attempt.getWindow());
    } else {
      server.recordAnswer();
      failPass(failure);
    }
  }

  private void waitForServer() {
    route.getServers().forEach(server -> watchServer(server, false));
    Optional<ServerMonitor> silent = route.findSilentServer();
    if (silent.isPresent()) {
      silent
          .filter(server -> !attempts.containsKey(server) && !failures.containsKey(server))
          .ifPresent(this::startAttempt);
      return;
    }
    failures.clear();
    route.recordOutage();
    TableService direct =
        route.getServers().isEmpty() ? settings.serverlessService() : settings.directService();
    if (direct != null && directAttempt == null) {
      startDirectAttempt(direct);
    }
  }

  /**
   * A wide scan loads the index into this process only after half of the timeout without servers.
   */
  private void startDirectAttempt(TableService direct) {
    Optional<Duration> outage =
        route.getServers().stream()
            .map(ServerMonitor::measureOutage)
            .min(Comparator.naturalOrder());
    Duration maxWait = settings.timeout().dividedBy(2);
    Attempt attempt =
        new Attempt(scheduler, deadlineNanos, outage.orElse(maxWait).compareTo(maxWait) >= 0);
    directAttempt = attempt;
    if (outage.isEmpty()) {
      effects.add(() -> sendDirectly(direct, attempt));
      return;
    }
    Duration minOutage =
        request.getRequestClass() == RequestClass.RENEWAL
            ? Duration.ZERO
            : Comparators.min(settings.fallbackDelay(), maxWait);
    Duration delay =
        Comparators.max(FALLBACK_DELAY, minOutage.minus(Comparators.min(outage.get(), minOutage)));
    scheduler.scheduleTask(
        delay.plus(scheduler.drawJitter(FALLBACK_DELAY)), () -> sendDirectly(direct, attempt));
  }

  private void sendDirectly(TableService direct, Attempt attempt) {
    // Counted first, so that a copy which is sent while it is being cancelled is never missed.
    history.recordCopy();
    if (attempt.isCancelled()) {
      history.cancelCopy();
    } else {
      Futures.observeOutcome(
          Futures.callOperation(() -> direct.sendRequest(request, attempt)),
          response -> handleEvent(() -> completePass(attempt, response)),
          failure ->
              handleEvent(() -> acceptDirectFailure(attempt, history.resolveFailure(failure))));
    }
  }

  private void acceptDirectFailure(Attempt attempt, Throwable failure) {
    if (attempt.equals(directAttempt)) {
      failPass(failure);
    }
  }

  private void cancelDirectAttempt() {
    if (directAttempt != null) {
      effects.add(directAttempt::cancelRequest);
      directAttempt = null;
    }
  }

  private void failPass(Throwable failure) {
    finishPass(() -> result.completeExceptionally(failure));
  }

  private void finishPass(Runnable completeResult) {
    finished = true;
    if (stallTimer != null) {
      stallTimer.cancelTask();
    }
    watchedServers.forEach(server -> server.removeWatcher(watcher));
    attempts.values().forEach(attempt -> effects.add(attempt::cancelRequest));
    cancelDirectAttempt();
    effects.add(completeResult);
  }
}
