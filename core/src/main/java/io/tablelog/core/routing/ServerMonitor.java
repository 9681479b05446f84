package io.tablelog.core.routing;

import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The failure detector for one server. A slow request is no evidence against a server, since
 * storage may be slow for all of them. A server is suspected only after a transport error, or when
 * it has answered nothing, including a ping, for the silence timeout. Thread-safe.
 */
final class ServerMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ServerMonitor.class);

  /** The first answer waits for class loading and the TLS handshake. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration PROBE_INTERVAL = Duration.ofMillis(500);
  private static final Duration DEMOTION_PERIOD = Duration.ofSeconds(5);
  private static final Duration RECOVERY_PERIOD = Duration.ofSeconds(4);
  private static final Duration STALL_PERIOD = Duration.ofSeconds(3);

  /** Longer than a server retries its storage requests, so that it lasts through an outage. */
  private static final Duration STORAGE_FAILURE_PERIOD = Duration.ofSeconds(7);

  private static final int CHECKS_PER_TIMEOUT = 6;
  private static final int SILENT_CHECKS_BEFORE_PING = 2;

  private final String address;
  private final ServerConnection connection;
  private final Scheduler scheduler;
  private final long checkIntervalNanos;
  private final Set<Runnable> watchers = new LinkedHashSet<>();
  private boolean hasAnswered;
  private boolean checking;
  private boolean pinging;
  private int silentCheckCount;
  private long pingNanos;
  private long lastProbeNanos;
  private volatile long lastAnswerNanos;
  private long storageFailingUntilNanos;
  private long nextCopyNanos;
  private volatile long demotedUntilNanos;
  private volatile long recoveringUntilNanos;
  private volatile long stalledUntilNanos;
  private volatile boolean suspected;

  ServerMonitor(
      String address, ServerConnection connection, Scheduler scheduler, Duration silenceTimeout) {
    this.address = address;
    this.connection = connection;
    this.scheduler = scheduler;
    this.checkIntervalNanos = silenceTimeout.toNanos() / CHECKS_PER_TIMEOUT;
    this.demotedUntilNanos = scheduler.getNanoTime();
    this.recoveringUntilNanos = demotedUntilNanos;
    this.stalledUntilNanos = demotedUntilNanos;
    this.lastAnswerNanos = demotedUntilNanos;
    this.storageFailingUntilNanos = demotedUntilNanos;
    this.nextCopyNanos = demotedUntilNanos;
  }

  String getAddress() {
    return address;
  }

  ServerConnection getConnection() {
    return connection;
  }

  boolean isSuspected() {
    return suspected;
  }

  /** Returns whether another server recently answered a request that this one did not. */
  boolean isDemoted() {
    return scheduler.getNanoTime() - demotedUntilNanos < 0;
  }

  /** Returns whether the server returned so recently that its caches may be empty. */
  boolean isRecovering() {
    return !suspected && scheduler.getNanoTime() - recoveringUntilNanos < 0;
  }

  /** Returns whether the server became silent so recently that it may only be stalled. */
  boolean mayBeStalled() {
    return suspected && scheduler.getNanoTime() - stalledUntilNanos < 0;
  }

  void extendRecovery() {
    recoveringUntilNanos = scheduler.getNanoTime() + RECOVERY_PERIOD.toNanos();
  }

  void demoteServer() {
    demotedUntilNanos = scheduler.getNanoTime() + DEMOTION_PERIOD.toNanos();
  }

  long getLastAnswerNanos() {
    return lastAnswerNanos;
  }

  synchronized void recordStorageFailure() {
    storageFailingUntilNanos = scheduler.getNanoTime() + STORAGE_FAILURE_PERIOD.toNanos();
  }

  /**
   * Returns whether the server should get a copy of a request that another live server holds or has
   * failed. In an outage it gets only a few, or each server would work off the whole backlog.
   */
  synchronized boolean tryAdmitCopy() {
    long nowNanos = scheduler.getNanoTime();
    if (nowNanos - storageFailingUntilNanos < 0 && nowNanos - nextCopyNanos < 0) {
      return false;
    }
    nextCopyNanos = nowNanos + PROBE_INTERVAL.toNanos();
    return true;
  }

  /** Runs {@code watcher} once if the server becomes suspected before {@link #removeWatcher}. */
  synchronized void addWatcher(Runnable watcher) {
    watchers.add(watcher);
    if (!checking) {
      checking = true;
      silentCheckCount = 0;
      scheduleCheck();
    }
  }

  synchronized void removeWatcher(Runnable watcher) {
    watchers.remove(watcher);
  }

  synchronized void recordAnswer() {
    hasAnswered = true;
    lastAnswerNanos = scheduler.getNanoTime();
    silentCheckCount = 0;
  }

  /** Sends the pending requests elsewhere, and all new ones until a ping succeeds. */
  void suspectServer(String reason) {
    List<Runnable> notified;
    synchronized (this) {
      if (!suspected) {
        LOG.warn("Server {} is unreachable: {}", address, reason);
        lastProbeNanos = scheduler.getNanoTime();
      }
      suspected = true;
      notified = List.copyOf(watchers);
      watchers.clear();
    }
    notified.forEach(Runnable::run);
  }

  /**
   * Pings a suspected server if a probe is due. Requests trigger it, so an idle client is silent.
   */
  void probeIfSuspected() {
    if (!suspected) {
      return;
    }
    synchronized (this) {
      if (scheduler.getNanoTime() - lastProbeNanos < PROBE_INTERVAL.toNanos()) {
        return;
      }
      lastProbeNanos = scheduler.getNanoTime();
    }
    sendPing();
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

  private void sendPing() {
    synchronized (this) {
      if (pinging) {
        return;
      }
      pinging = true;
    }
    long sentNanos = scheduler.getNanoTime();
    var unused =
        Futures.callOperation(connection::pingServer)
            .whenComplete((answer, failure) -> finishPing(sentNanos, failure));
  }

  private void finishPing(long sentNanos, @Nullable Throwable failure) {
    boolean answered =
        failure == null || !RoutedCall.hasCode(failure, ServiceException.Code.SERVER_UNAVAILABLE);
    synchronized (this) {
      pinging = false;
      if (answered) {
        if (hasAnswered) {
          // The cap keeps one long pause of the server from slowing the next detection.
          long sample =
              Math.min(
                  scheduler.getNanoTime() - sentNanos, checkIntervalNanos * CHECKS_PER_TIMEOUT);
          pingNanos += (sample - pingNanos) / 4;
        }
        if (suspected) {
          extendRecovery();
        }
        suspected = false;
        recordAnswer();
      }
    }
    if (failure != null && !answered) {
      suspectServer(String.valueOf(Futures.unwrapFailure(failure).getMessage()));
    }
  }

  private void scheduleCheck() {
    scheduler.scheduleTask(Duration.ofNanos(checkIntervalNanos), this::checkSilence);
  }

  /** Counts checks instead of elapsed time, so that a pause of this process suspects no server. */
  private void checkSilence() {
    int checkCount;
    long checkLimit;
    synchronized (this) {
      if (watchers.isEmpty()) {
        checking = false;
        return;
      }
      checkCount = ++silentCheckCount;
      checkLimit =
          CHECKS_PER_TIMEOUT
              + (hasAnswered ? 2 * pingNanos : CONNECT_TIMEOUT.toNanos()) / checkIntervalNanos;
      if (checkCount >= checkLimit && !suspected) {
        stalledUntilNanos = scheduler.getNanoTime() + STALL_PERIOD.toNanos();
      }
      scheduleCheck();
    }
    if (checkCount >= checkLimit) {
      suspectServer("no answer for %d ms".formatted(checkLimit * checkIntervalNanos / 1_000_000));
    } else if (checkCount >= SILENT_CHECKS_BEFORE_PING) {
      sendPing();
    }
  }
}
