package io.tablelog.core.cleanup;

import com.google.common.collect.Comparators;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Divides the time between a delete and its erasure deadline. First the row's file is rewritten,
 * then the versions with the old file expire, and then cleanup erases the metadata.
 */
public record ErasureSchedule(Duration deadline, Duration retention) {
  /** The time outside the retention has this many shares, which are days by default. */
  private static final int SHARE_COUNT = 23;

  private static final int PURGE_SHARE_COUNT = 20;
  private static final int ROUNDS_PER_SHARE = 2;
  private static final int SHARES_PER_FULL_SWEEP = 7;

  /** Keeps a deadline that the retention makes unreachable from causing continuous rewrites. */
  private static final int FALLBACK_MARGIN_DIVISOR = 10;

  /** Returns the schedule of a table whose versions expire after {@code retention}. */
  public static ErasureSchedule of(TableDefinitionProto definition, Duration retention) {
    return new ErasureSchedule(
        TableProperties.findErasureDeadline(definition).orElse(retention.plusDays(SHARE_COUNT)),
        retention);
  }

  /** Returns the schedule under the own retention of the table whose root is {@code store}. */
  public static CompletableFuture<ErasureSchedule> loadSchedule(
      ObjectStore store, TableDefinitionProto definition) {
    return TableProperties.findRetention(definition)
        .map(CompletableFuture::completedFuture)
        .orElseGet(() -> StoredRetention.readRetention(store).thenApply(StoredRetention::period))
        .thenApply(retention -> of(definition, retention));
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

  private Duration getShare() {
    Duration margin =
        deadline.compareTo(retention) > 0
            ? deadline.minus(retention)
            : deadline.dividedBy(FALLBACK_MARGIN_DIVISOR);
    return margin.dividedBy(SHARE_COUNT);
  }
}
