package io.tablelog.server.maintenance;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.cleanup.StoredRetention;
import java.time.Duration;
import java.util.Optional;

/**
 * When a server cleans the tables that it commits to.
 *
 * @param interval between the starts of passes over an active table
 * @param retention how long a superseded version stays readable, in tables without the {@code
 *     retention} property; when empty, each table's {@link StoredRetention}
 */
public record CleanupSchedule(Duration interval, Optional<Duration> retention) {
  public static final CleanupSchedule DEFAULT =
      new CleanupSchedule(Duration.ofMinutes(5), Optional.empty());

  public CleanupSchedule {
    checkArgument(
        interval.toMillis() > 0, "The cleanup interval %s must be at least 1 ms", interval);
    retention.ifPresent(
        period ->
            checkArgument(!period.isNegative(), "The retention %s must not be negative", period));
  }
}
