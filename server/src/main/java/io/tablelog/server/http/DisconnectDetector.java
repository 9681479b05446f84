package io.tablelog.server.http;

import java.io.IOException;
import java.time.Duration;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.util.BufferUtil;
import org.eclipse.jetty.util.thread.Scheduler;

/**
 * Detects that a client closed its connection while its request is in progress. Jetty does not read
 * an HTTP/1.1 connection then, so it would find out only by writing the response. Thread-safe.
 */
final class DisconnectDetector {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);

  private final EndPoint connection;
  private final Scheduler scheduler;
  private final Runnable disconnectListener;
  private boolean isStopped;
  private boolean isReusable = true;

  DisconnectDetector(EndPoint connection, Scheduler scheduler, Runnable disconnectListener) {
    this.connection = connection;
    this.scheduler = scheduler;
    this.disconnectListener = disconnectListener;
  }

  /** Starts the periodic checks. The request's body must have been read. */
  void scheduleCheck() {
    scheduler.schedule(this::checkConnection, CHECK_INTERVAL);
  }

  /**
   * Returns whether the connection can carry another request. It cannot if a check has consumed a
   * part of a pipelined one, which the client sends again after the connection closes.
   */
  synchronized boolean stopChecks() {
    isStopped = true;
    return isReusable;
  }

  private void checkConnection() {
    synchronized (this) {
      if (isStopped) {
        return;
      }
      int byteCount = readByte();
      isReusable &= byteCount == 0;
      if (byteCount >= 0) {
        scheduleCheck();
        return;
      }
    }
    disconnectListener.run();
  }

  /** Returns the number of bytes read, or -1 if the connection is closed or broken. */
  private int readByte() {
    try {
      return connection.fill(BufferUtil.allocate(1));
    } catch (IOException broken) {
      return -1;
    }
  }
}
