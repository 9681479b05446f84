package io.tablelog.core.cleanup;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.schema.TableProperties;
import java.time.Duration;
import java.util.Optional;

/**
 * The settings of one cleanup pass.
 *
 * @param retention how long a version stays readable after the next one is committed; when empty,
 *     the table's {@code retention} property, or else {@link #DEFAULT_RETENTION}
 * @param dryRun whether to report the garbage without writing or deleting anything
 * @param fullSweep whether to list all closed leases, even if no full sweep is due
 * @param leaseGrace the time between marking and closing a lease, at most half of its timeout
 */
public record CleanupOptions(
    Optional<Duration> retention, boolean dryRun, boolean fullSweep, Duration leaseGrace) {
  public static final Duration DEFAULT_RETENTION = Duration.ofDays(7);
  public static final CleanupOptions DEFAULT =
      new CleanupOptions(Optional.empty(), false, false, Duration.ofSeconds(20));

  public CleanupOptions {
    retention.ifPresent(
        period -> checkArgument(!period.isNegative(), "retention=%s is negative", period));
    checkArgument(
        leaseGrace.compareTo(Duration.ZERO) > 0, "leaseGrace=%s is not positive", leaseGrace);
  }

  public CleanupOptions withRetention(Duration value) {
    return new CleanupOptions(Optional.of(value), dryRun, fullSweep, leaseGrace);
  }

  public CleanupOptions withDryRun(boolean value) {
    return new CleanupOptions(retention, value, fullSweep, leaseGrace);
  }

  public CleanupOptions withFullSweep(boolean value) {
    return new CleanupOptions(retention, dryRun, value, leaseGrace);
  }

  public CleanupOptions withLeaseGrace(Duration value) {
    return new CleanupOptions(retention, dryRun, fullSweep, value);
  }

  /** Returns the retention of a pass, which may be longer than the table's but not shorter. */
  Duration resolveRetention(TableDefinitionProto definition) {
    Optional<Duration> property = TableProperties.findRetention(definition);
    Duration period = retention.or(() -> property).orElse(DEFAULT_RETENTION);
    Duration minimum = property.orElse(Duration.ZERO);
    checkArgument(
        period.compareTo(minimum) >= 0,
        "The retention of %s s is shorter than the table's retention property of %s s; alter the property to expire more versions",
        period.toSeconds(),
        minimum.toSeconds());
    return period;
  }
}
