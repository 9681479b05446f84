package io.tablelog.iceberg.export;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Limits the rate at which one server's exports of a table write objects. An export runs at full
 * speed, and the next one waits for that debt, so that more loads share it. Thread-safe.
 */
final class ExportPacer {
  /** 100 writes a second are a third of what a table with scattered upserts should cost. */
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(10);

  /** An idle exporter saves up this much, so that occasional commits never delay a load. */
  private static final Duration MAX_CREDIT = Duration.ofSeconds(10);

  /** Clients give up on a load after a minute. */
  private static final Duration MAX_DEBT = Duration.ofSeconds(30);

  private final LongSupplier getNanoTime;
  private long repaidNanos;
  private long lastExportNanos;

  ExportPacer(LongSupplier getNanoTime) {
    this.getNanoTime = getNanoTime;
    this.lastExportNanos = getNanoTime.getAsLong();
    this.repaidNanos = lastExportNanos - MAX_CREDIT.toNanos();
  }

  synchronized void recordExport(int writeCount) {
    lastExportNanos = getNanoTime.getAsLong();
    long debtNanos =
        Math.max(repaidNanos - lastExportNanos, -MAX_CREDIT.toNanos())
            + writeCount * WRITE_INTERVAL.toNanos();
    repaidNanos = lastExportNanos + Math.min(debtNanos, MAX_DEBT.toNanos());
  }

  synchronized boolean hasDebt() {
    return repaidNanos - getNanoTime.getAsLong() > 0;
  }

  /**
   * Returns how long an export of {@code vectorCount} changed vectors must still wait. That is no
   * longer than a write for each of them would cost, so one large export does not delay small ones.
   */
  synchronized Duration getDelay(long vectorCount) {
    long nowNanos = getNanoTime.getAsLong();
    long ownNanos = lastExportNanos + vectorCount * WRITE_INTERVAL.toNanos() - nowNanos;
    return Duration.ofNanos(Math.max(0, Math.min(repaidNanos - nowNanos, ownNanos)));
  }
}
