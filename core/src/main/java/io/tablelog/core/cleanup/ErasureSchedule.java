package io.tablelog.core.cleanup;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Comparators;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Divides the time between a delete and its erasure deadline. First the row's file is rewritten,
 * then the versions with the old file expire, and then cleanup erases the metadata.
 *
 * @param markerAge the age by which a delete marker expires. Only the table's properties can
 *     shorten it, because an expired marker lets a late change revive its row.
 */
public record ErasureSchedule(Duration deadline, Duration retention, Duration markerAge) {
  /** The time outside the retention has this many shares, which are days by default. */
  private static final int SHARE_COUNT = 23;

  private static final int PURGE_SHARE_COUNT = 20;
  private static final int ROUNDS_PER_SHARE = 2;
  private static final int SHARES_PER_FULL_SWEEP = 7;

  /** Keeps a deadline that the retention makes unreachable from causing continuous rewrites. */
  private static final int FALLBACK_MARGIN_DIVISOR = 10;

  /** Returns the schedule of a table whose versions expire after {@code retention}. */
  public static ErasureSchedule of(TableDefinitionProto definition, Duration retention) {
    Duration declaredRetention =
        TableProperties.findRetention(definition).orElse(CleanupOptions.DEFAULT_RETENTION);
    Duration deadline = resolveDeadline(definition, retention);
    return new ErasureSchedule(
        deadline,
        retention,
        Comparators.max(
                computeShare(deadline, retention),
                computeShare(resolveDeadline(definition, declaredRetention), declaredRetention))
            .multipliedBy(PURGE_SHARE_COUNT));
  }

  private static Duration resolveDeadline(TableDefinitionProto definition, Duration retention) {
    return TableProperties.findErasureDeadline(definition).orElse(retention.plusDays(SHARE_COUNT));
  }

  /** Returns the schedule under the own retention of the table whose root is {@code store}. */
  public static CompletableFuture<ErasureSchedule> loadSchedule(
      ObjectStore store, TableDefinitionProto definition) {
    return TableProperties.findRetention(definition)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> StoredRetention.readRetention(store).thenApply(StoredRetention::period))
        .thenApply(retention -> of(definition, retention));
  }

  /**
   * Refuses {@code changes} if they shorten the life of delete markers as a side effect: a marker
   * must leave one retention before the erasure deadline.
   */
  public static void checkMarkerLifetime(
      TableDefinition previous, TableDefinition next, List<SchemaChange> changes) {
    if (previous.findPrimaryKey().filter(key -> key.sequenceFieldId() != 0).isEmpty()
        || next.findPrimaryKey().filter(key -> key.sequenceFieldId() != 0).isEmpty()
        || changes.stream()
            .anyMatch(
                change ->
                    change instanceof SchemaChange.SetProperty property
                        && property.key().equals(TableProperties.ERASURE_DEADLINE))
        || Objects.equals(
            previous.getProperties().get(TableProperties.RETENTION),
            next.getProperties().get(TableProperties.RETENTION))) {
      return;
    }
    ErasureSchedule before;
    ErasureSchedule after;
    try {
      before = resolveOwnSchedule(previous);
      after = resolveOwnSchedule(next);
    } catch (IllegalArgumentException invalidProperty) {
      // The alteration may correct a stored value, under which no marker has expired.
      return;
    }
    // Returning to the default after a purge with a short retention stays possible.
    checkArgument(
        after.retention.compareTo(CleanupOptions.DEFAULT_RETENTION) <= 0
            || after.getPurgeAge().compareTo(before.getPurgeAge()) >= 0,
        "retention=%s would shorten the life of delete markers from at most %s to %s, after which a late change revives a deleted row; raise erasure-deadline in the same alteration, or set it to its current value to accept that",
        next.getProperties().get(TableProperties.RETENTION),
        before.getPurgeAge().truncatedTo(ChronoUnit.SECONDS),
        after.getPurgeAge().truncatedTo(ChronoUnit.SECONDS));
  }

  private static ErasureSchedule resolveOwnSchedule(TableDefinition definition) {
    TableDefinitionProto encoded = TableDefinitionCodec.encodeDefinition(definition);
    return of(
        encoded, TableProperties.findRetention(encoded).orElse(CleanupOptions.DEFAULT_RETENTION));
  }

  /** Returns the age of its oldest deleted row at which a file must be rewritten. */
  public Duration getPurgeAge() {
    return getShare().multipliedBy(PURGE_SHARE_COUNT);
  }

  /** Returns the time within which the metadata of a removed file must be erased. */
  Duration getMetadataDeadline() {
    return deadline.minus(getPurgeAge());
  }

  /** Returns the minimum time between two baselines, and between two full checkpoints. */
  Duration getRoundInterval() {
    return getShare().dividedBy(ROUNDS_PER_SHARE);
  }

  /**
   * Returns the time between the full sweeps that delete the late writes of paused processes. If
   * the table {@code hasBaseline}, those may copy rows whose deadline is near.
   */
  Duration getFullSweepInterval(boolean hasBaseline) {
    return Comparators.min(getShare(), Duration.ofDays(1))
        .multipliedBy(hasBaseline ? 1 : SHARES_PER_FULL_SWEEP);
  }

  /** Returns whether a retention that the table does not declare keeps markers too long. */
  boolean keepsMarkersBeyondDeadline() {
    return markerAge.compareTo(getPurgeAge()) > 0
        && markerAge.plus(retention).plus(getShare()).compareTo(deadline) > 0;
  }

  private Duration getShare() {
    return computeShare(deadline, retention);
  }

  private static Duration computeShare(Duration deadline, Duration retention) {
    Duration margin =
        deadline.compareTo(retention) > 0
            ? deadline.minus(retention)
            : deadline.dividedBy(FALLBACK_MARGIN_DIVISOR);
    return margin.dividedBy(SHARE_COUNT);
  }
}
