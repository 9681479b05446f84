package io.tablelog.core.routing;

import com.google.common.collect.Comparators;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The health of one server as one client sees it, and the client's retry budget there. A slow
 * request is no evidence against a server, since storage may be slow for all of them. Thread-safe.
 */
final class ServerMonitor {
  /** The states, from the most preferred down, with the time after which each ends by itself. */
  enum Health {
    HEALTHY(Duration.ZERO),
    /** Answers again, but its caches may be empty. It gets commits, and copies of reads. */
    RECOVERING(Duration.ofMinutes(5)),
    /** Answers pings, but held or failed a request that another server then answered. */
    DEGRADED(Duration.ofSeconds(5)),
    /** Answers nothing, but may only be paused, so no request falls back to storage yet. */
    SILENT(Duration.ofSeconds(3)),
    /**
     * Failed in the transport, declined to serve, or stayed silent. Only a ping ends this state.
     */
    UNREACHABLE(Duration.ZERO);

    final Duration period;

    Health(Duration period) {
      this.period = period;
    }

    boolean isReachable() {
      return this != SILENT && this != UNREACHABLE;
    }
  }

  private record HealthPeriod(Health health, long endNanos) {}

  private static final Logger LOG = LoggerFactory.getLogger(ServerMonitor.class);

  /** The first answer waits for class loading and the TLS handshake. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  /** On a slow link, the timeout doubles up to this value until a handshake fits into it. */
  private static final Duration MAX_CONNECT_TIMEOUT = Duration.ofSeconds(8);

  /**
   * A new process on a busy machine may take this long, and must not drop its connection meanwhile.
   */
  private static final Duration FIRST_PING_TIMEOUT = Duration.ofSeconds(20);

  /**
   * Each return of a lost server doubles its silence timeout, until it has been stable this long.
   */
  private static final Duration STABLE_PERIOD = Duration.ofSeconds(10);

  private static final int MAX_TIMEOUT_FACTOR = 8;

  /**
   * Between two pings of a lost server, after an unanswered ping, and between two retries once the
   * budget is spent.
   */
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);

  /**
   * How long after its last request a client pings a lost server. A writer that found out only at
   * its next commit would report a live committer as unreachable, and make another compete with it.
   */
  private static final Duration PROBE_PERIOD = Duration.ofMinutes(1);

  /** From a recovering server's first plan until it has loaded the index. */
  private static final Duration WARM_UP_PERIOD = Duration.ofSeconds(4);

  private static final int RETRY_BUDGET = 16;
  private static final int CHECKS_PER_TIMEOUT = 6;
  private static final int SILENT_CHECKS_BEFORE_PING = 2;

  private final String address;
  private final ServerConnection connection;
  private final Scheduler scheduler;
  private final Duration silenceTimeout;
  private final Set<Consumer<ServerMonitor>> watchers = new LinkedHashSet<>();
  private volatile HealthPeriod current = new HealthPeriod(Health.HEALTHY, 0);
  private String lossReason = "";
  private long lossNanos;
  private volatile long restartNanos;
  private volatile long lastCommitNanos;

  /** Calls that were sent before this time went to a process that has ended. */
  private volatile long processStartNanos;

  /** A restart before this time has been noticed, or has lost no call. */
  private long restartCheckNanos;

  private long stableSinceNanos;
  private int timeoutFactor = 1;
  private long lastUseNanos;
  private boolean hasAnswered;
  private boolean checkScheduled;
  private long lastPingNumber;

  /** The highest number of a ping that has ended, and of one that the server has answered. */
  private long endedPingNumber;

  private long answeredPingNumber;
  private Duration connectTimeout = CONNECT_TIMEOUT;
  private int silentCheckCount;
  private long lastPingNanos;

  /** When the retry budget will be full again. Each retry moves it by one probe interval. */
  private long budgetFullNanos;

  ServerMonitor(
      String address, ServerConnection connection, Scheduler scheduler, Duration silenceTimeout) {
    this.address = address;
    this.connection = connection;
    this.scheduler = scheduler;
    this.silenceTimeout = silenceTimeout;
    this.budgetFullNanos = scheduler.getNanoTime();
    this.lastCommitNanos = budgetFullNanos;
    this.processStartNanos = budgetFullNanos;
    this.restartCheckNanos = budgetFullNanos;
    this.lastPingNanos = budgetFullNanos - PROBE_INTERVAL.toNanos();
  }

  String getAddress() {
    return address;
  }

  ServerConnection getConnection() {
    return connection;
  }

  Health getHealth() {
    HealthPeriod period = current;
    return switch (period.health()) {
      case RECOVERING, DEGRADED -> hasEnded(period) ? Health.HEALTHY : period.health();
      case HEALTHY, SILENT, UNREACHABLE -> period.health();
    };
  }

  boolean isReachable() {
    return current.health().isReachable();
  }

  /** Returns the time since the server was lost, which has no limit if it has never answered. */
  synchronized Duration measureOutage() {
    return hasAnswered
        ? Duration.ofNanos(scheduler.getNanoTime() - lossNanos)
        : ChronoUnit.FOREVER.getDuration();
  }

  /** Returns whether the server has been silent so briefly that it may only be busy. */
  boolean mayBeBusy() {
    return getHealth() == Health.SILENT
        && measureOutage().compareTo(Health.SILENT.period.dividedBy(3)) < 0;
  }

  /** Returns whether the server may still be draining the backlog of an outage. */
  boolean hasJustRestarted() {
    return getHealth() == Health.RECOVERING
        && scheduler.getNanoTime() - restartNanos < STABLE_PERIOD.toNanos();
  }

  /**
   * Reports that the server has answered a commit of any table, which proves its use of storage.
   */
  void recordCommit() {
    lastCommitNanos = scheduler.getNanoTime();
  }

  boolean hasCommittedSince(long sinceNanos) {
    return lastCommitNanos - sinceNanos > 0;
  }

  /**
   * Returns whether the server has restarted since a call was sent at {@code sentNanos}. After a
   * power loss, nothing else may end that call before its deadline.
   */
  boolean hasRestartedSince(long sentNanos) {
    return processStartNanos - sentNanos > 0;
  }

  synchronized String describeLoss() {
    return address + " (" + lossReason + ")";
  }

  /**
   * Takes one retry from the budget, for a copy of a request that another server holds or has
   * failed. Only a copy that succeeds is refunded, so few are sent when all servers fail alike.
   */
  synchronized boolean tryAcquireRetry() {
    long nowNanos = scheduler.getNanoTime();
    long debtNanos = Math.max(0, budgetFullNanos - nowNanos) + PROBE_INTERVAL.toNanos();
    if (debtNanos > RETRY_BUDGET * PROBE_INTERVAL.toNanos()) {
      return false;
    }
    budgetFullNanos = nowNanos + debtNanos;
    return true;
  }

  synchronized void refundRetry() {
    budgetFullNanos -= PROBE_INTERVAL.toNanos();
  }

  /** Reports changes of health to {@code watcher}. A server with watchers must not be silent. */
  synchronized void addWatcher(Consumer<ServerMonitor> watcher) {
    if (watchers.isEmpty() && !isPinging()) {
      silentCheckCount = 0;
    }
    watchers.add(watcher);
    scheduleCheck();
  }

  synchronized void removeWatcher(Consumer<ServerMonitor> watcher) {
    watchers.remove(watcher);
  }

  /** Reports a request that could have used this server, which keeps a lost one being pinged. */
  void recordUse() {
    if (!isReachable()) {
      synchronized (this) {
        lastUseNanos = scheduler.getNanoTime();
        scheduleCheck();
      }
      probeIfDue();
    }
  }

  /** Reports a response, or a failure that the server itself sent. */
  synchronized void recordAnswer() {
    hasAnswered = true;
    silentCheckCount = 0;
    if (current.health() == Health.SILENT) {
      recordReturn(Health.HEALTHY);
    }
  }

  /** Reports a successful read, which starts the end of a recovery. */
  void recordRead() {
    if (getHealth() == Health.RECOVERING) {
      synchronized (this) {
        long endNanos = scheduler.getNanoTime() + WARM_UP_PERIOD.toNanos();
        if (current.health() == Health.RECOVERING && endNanos - current.endNanos() < 0) {
          current = new HealthPeriod(Health.RECOVERING, endNanos);
        }
      }
    }
  }

  /** Reports that the server has a backlog, so that a silence is probably only load. */
  synchronized void recordBacklog() {
    timeoutFactor = MAX_TIMEOUT_FACTOR;
    stableSinceNanos = scheduler.getNanoTime();
  }

  /** Reports a server that has joined a running cluster, and whose caches are empty. */
  synchronized void markNew() {
    restartNanos = scheduler.getNanoTime();
    changeHealth(Health.RECOVERING);
  }

  synchronized void markDegraded() {
    if (isReachable() && getHealth() != Health.DEGRADED) {
      changeHealth(Health.DEGRADED);
    }
  }

  /** Also pings at once, since only the connection may have broken while this client was idle. */
  void markUnreachable(Throwable failure) {
    recordLoss(Health.UNREACHABLE, String.valueOf(failure.getMessage()));
    scheduler.execute(this::probeIfDue);
  }

  /** Opens the connection ahead of a failover. */
  void openConnection() {
    synchronized (this) {
      if (hasAnswered) {
        return;
      }
    }
    sendPing();
  }

  private boolean hasEnded(HealthPeriod period) {
    return scheduler.getNanoTime() - period.endNanos() >= 0;
  }

  private synchronized void recordLoss(Health health, String reason) {
    lossReason = reason;
    if (isReachable()) {
      LOG.warn("Server {} is unreachable: {}", address, reason);
      lossNanos = scheduler.getNanoTime();
      lastUseNanos = lossNanos;
      scheduleCheck();
    }
    if (health.compareTo(current.health()) > 0) {
      changeHealth(health);
    }
  }

  private void recordReturn(Health health) {
    timeoutFactor = Math.min(2 * timeoutFactor, MAX_TIMEOUT_FACTOR);
    stableSinceNanos = scheduler.getNanoTime();
    changeHealth(health);
  }

  private synchronized void changeHealth(Health health) {
    current = new HealthPeriod(health, scheduler.getNanoTime() + health.period.toNanos());
    notifyWatchers();
  }

  synchronized void notifyWatchers() {
    List<Consumer<ServerMonitor>> notified = List.copyOf(watchers);
    scheduler.execute(() -> notified.forEach(watcher -> watcher.accept(this)));
  }

  /** Requests ping more often than the timer does, because they act on the result. */
  void probeIfDue() {
    synchronized (this) {
      if (scheduler.getNanoTime() - lastPingNanos < PROBE_INTERVAL.toNanos() / 4) {
        return;
      }
    }
    sendPing();
  }

  private boolean isPinging() {
    return endedPingNumber < lastPingNumber;
  }

  /** A crash can lose a ping without any error, so the next one does not wait for its timeout. */
  private void sendPing() {
    long pingNumber;
    synchronized (this) {
      if (isPinging() && scheduler.getNanoTime() - lastPingNanos < PROBE_INTERVAL.toNanos()) {
        return;
      }
      pingNumber = ++lastPingNumber;
      lastPingNanos = scheduler.getNanoTime();
    }
    long sentNanos = scheduler.getNanoTime();
    Futures.observeOutcome(
        Futures.callOperation(() -> connection.pingServer(choosePingTimeout())),
        uptime -> {
          recordPingAnswer(pingNumber);
          uptime.ifPresent(this::recordUptime);
        },
        failure -> recordPingFailure(pingNumber, sentNanos, failure));
  }

  /** A ping that times out replaces the connection, so it outlasts any silence of a live server. */
  private synchronized Duration choosePingTimeout() {
    if (hasAnswered && current.health() == Health.UNREACHABLE) {
      return connectTimeout;
    }
    return silenceTimeout
        .multipliedBy(timeoutFactor)
        .plus(hasAnswered ? Health.SILENT.period : FIRST_PING_TIMEOUT);
  }

  private synchronized void recordPingAnswer(long pingNumber) {
    endedPingNumber = Math.max(endedPingNumber, pingNumber);
    answeredPingNumber = Math.max(answeredPingNumber, pingNumber);
    connectTimeout = CONNECT_TIMEOUT;
    if (current.health() == Health.UNREACHABLE) {
      restartNanos = scheduler.getNanoTime();
      recordReturn(Health.RECOVERING);
      recordBacklog();
    }
    recordAnswer();
  }

  /**
   * If the server has restarted since the last ping, expects a backlog and notifies the watchers.
   */
  private synchronized void recordUptime(Duration uptime) {
    long nowNanos = scheduler.getNanoTime();
    if (!uptime.isNegative()
        && uptime.compareTo(Duration.ofNanos(nowNanos - restartCheckNanos)) < 0) {
      processStartNanos = nowNanos - uptime.toNanos();
      recordBacklog();
      notifyWatchers();
    }
    restartCheckNanos = nowNanos;
  }

  private synchronized void recordPingFailure(long pingNumber, long sentNanos, Throwable failure) {
    if (pingNumber < answeredPingNumber) {
      return;
    }
    if (failure instanceof ServiceException known && known.getCode() == Code.SERVER_UNAVAILABLE) {
      endedPingNumber = Math.max(endedPingNumber, pingNumber);
      Duration elapsed = Duration.ofNanos(scheduler.getNanoTime() - sentNanos);
      connectTimeout =
          Comparators.min(
              MAX_CONNECT_TIMEOUT, Comparators.max(connectTimeout, elapsed.multipliedBy(2)));
      recordLoss(
          current.health() == Health.SILENT ? Health.SILENT : Health.UNREACHABLE,
          String.valueOf(failure.getMessage()));
    } else {
      recordPingAnswer(pingNumber);
    }
  }

  private synchronized void scheduleCheck() {
    if (!checkScheduled) {
      checkScheduled = true;
      scheduler.scheduleTask(silenceTimeout.dividedBy(CHECKS_PER_TIMEOUT), this::runCheck);
    }
  }

  private void runCheck() {
    if (advanceHealth()) {
      sendPing();
    }
  }

  /** Applies the transitions that time causes, and returns whether a ping is due. */
  private synchronized boolean advanceHealth() {
    checkScheduled = false;
    long nowNanos = scheduler.getNanoTime();
    if (watchers.isEmpty() && (isReachable() || nowNanos - lastUseNanos > PROBE_PERIOD.toNanos())) {
      return false;
    }
    scheduleCheck();
    if (isReachable()) {
      return countSilence();
    }
    if (current.health() == Health.SILENT && hasEnded(current)) {
      changeHealth(Health.UNREACHABLE);
    }
    return nowNanos - lastPingNanos >= PROBE_INTERVAL.toNanos();
  }

  /** Counts checks instead of elapsed time, so that a pause of this process suspects no server. */
  private boolean countSilence() {
    if (silentCheckCount >= CHECKS_PER_TIMEOUT) {
      // Only the longer timeout has prevented another false alarm.
      stableSinceNanos = scheduler.getNanoTime();
    } else if (scheduler.getNanoTime() - stableSinceNanos > STABLE_PERIOD.toNanos()) {
      timeoutFactor = 1;
    }
    long intervalNanos = silenceTimeout.toNanos() / CHECKS_PER_TIMEOUT;
    long extraNanos = hasAnswered ? 0 : CONNECT_TIMEOUT.toNanos();
    if (++silentCheckCount
        >= (long) timeoutFactor * CHECKS_PER_TIMEOUT + extraNanos / intervalNanos) {
      recordLoss(
          Health.SILENT,
          "no answer for %d ms".formatted(silentCheckCount * intervalNanos / 1_000_000));
    }
    return silentCheckCount >= SILENT_CHECKS_BEFORE_PING;
  }
}
