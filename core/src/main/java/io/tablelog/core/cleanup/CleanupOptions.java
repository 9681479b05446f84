package io.tablelog.core.cleanup;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.schema.TableProperties;
import java.time.Duration;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The settings of one cleanup pass.
 *
 * @param retention how long a version stays readable after the next one is committed; when empty,
 *     the table's {@code retention} property, or else {@code defaultRetention}
 * @param defaultRetention for a table without the property, unless a longer retention is stored in
 *     the table; when empty, {@link #DEFAULT_RETENTION}
 * @param dryRun whether to report the garbage without writing or deleting anything
 * @param fullSweep whether to list all closed leases, even if no full sweep is due
 * @param leaseGrace the time between marking and closing a lease, at most half of its timeout
 * @param erasesNow whether to erase the values of all expired versions from the metadata in this
 *     pass, instead of by the table's erasure deadline
 */
public record CleanupOptions(
    Optional<Duration> retention,
    Optional<Duration> defaultRetention,
    boolean dryRun,
    boolean fullSweep,
    Duration leaseGrace,
    boolean erasesNow) {

  public static final Duration DEFAULT_RETENTION = Duration.ofDays(7);
  public static final CleanupOptions DEFAULT =
      new CleanupOptions(Optional.empty(), false, false, Duration.ofSeconds(20));

  public CleanupOptions {
    Stream.concat(retention.stream(), defaultRetention.stream())
        .forEach(period -> checkArgument(!period.isNegative(), "retention=%s is negative", period));
    checkArgument(
        leaseGrace.compareTo(Duration.ZERO) > 0, "leaseGrace=%s is not positive", leaseGrace);
  }

  /** Creates options without a {@code defaultRetention}. */
  public CleanupOptions(
      Optional<Duration> retention, boolean dryRun, boolean fullSweep, Duration leaseGrace) {
    this(retention, Optional.empty(), dryRun, fullSweep, leaseGrace, /* erasesNow= */ false);
  }

  public CleanupOptions withRetention(Duration value) {
    return new CleanupOptions(
        Optional.of(value), defaultRetention, dryRun, fullSweep, leaseGrace, erasesNow);
  }

  public CleanupOptions withDefaultRetention(Duration value) {
    return new CleanupOptions(
        retention, Optional.of(value), dryRun, fullSweep, leaseGrace, erasesNow);
  }

  public CleanupOptions withDryRun(boolean value) {
    return new CleanupOptions(retention, defaultRetention, value, fullSweep, leaseGrace, erasesNow);
  }

  public CleanupOptions withFullSweep(boolean value) {
    return new CleanupOptions(retention, defaultRetention, dryRun, value, leaseGrace, erasesNow);
  }

  public CleanupOptions withLeaseGrace(Duration value) {
    return new CleanupOptions(retention, defaultRetention, dryRun, fullSweep, value, erasesNow);
  }

  public CleanupOptions withErasesNow(boolean value) {
    return new CleanupOptions(retention, defaultRetention, dryRun, fullSweep, leaseGrace, value);
  }

  /**
   * Returns the schedule of a pass, whose retention may be longer than the table's but not shorter.
   */
  ErasureSchedule resolveSchedule(TableDefinitionProto definition, StoredRetention stored) {
    Duration minimum = TableProperties.findRetention(definition).orElse(Duration.ZERO);
    Duration period = retention.orElseGet(() -> resolveRetention(definition, stored));
    checkArgument(
        period.compareTo(minimum) >= 0,
        "The retention of %s s is shorter than the table's retention property of %s s; alter the property to expire more versions, which is possible only before a drop",
        period.toSeconds(),
        minimum.toSeconds());
    return ErasureSchedule.of(definition, period);
  }

  /** Returns the retention of the incarnation whose last definition is {@code definition}. */
  Duration resolveRetention(TableDefinitionProto definition, StoredRetention stored) {
    Duration fallback =
        defaultRetention
            .filter(period -> stored.objectCount() == 0 || period.compareTo(stored.period()) > 0)
            .orElse(stored.period());
    return Stream.concat(retention.stream(), TableProperties.findRetention(definition).stream())
        .max(Duration::compareTo)
        .orElse(fallback);
  }
}
