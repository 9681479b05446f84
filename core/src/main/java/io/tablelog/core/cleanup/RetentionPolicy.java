package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.Lease;
import io.tablelog.core.format.Retention;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.state.TableState;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds the oldest version that the retention period or a lease's pin still protects. */
record RetentionPolicy(LogReader log, StoreClock clock, Duration period) {
  /** Returns a decision that advances the retention of {@code state}, if one is due. */
  CompletableFuture<Optional<Retention>> findRetention(
      TableState state, Collection<Lease> openLeases) {
    long nextVersion = Math.max(1, state.getHeader().getRetention().getVersion()) + 1;
    long maximumVersion =
        openLeases.stream()
            .filter(Lease::hasPinnedVersion)
            .mapToLong(Lease::getPinnedVersion)
            .reduce(state.getVersion(), Math::min);
    if (maximumVersion < nextVersion) {
      return completedFuture(Optional.empty());
    }
    return findNewestOldVersion(state, nextVersion)
        .thenCompose(
            oldVersion ->
                oldVersion < nextVersion
                    ? completedFuture(Optional.empty())
                    : locateVersion(state, Math.min(oldVersion, maximumVersion)));
  }

  /** Returns the newest version committed a whole period ago, or 0 if it precedes nextVersion. */
  private CompletableFuture<Long> findNewestOldVersion(TableState state, long nextVersion) {
    if (period.isZero()) {
      return completedFuture(state.getVersion());
    }
    return LogSearch.findVersion(log, state.getSequence(), nextVersion)
        .thenCompose(
            first ->
                StoreClock.countOldObjects(
                        state.getSequence() - first + 1,
                        index -> clock.isOldByBothTimestamps(first + index, period))
                    .thenCompose(
                        count ->
                            count == 0
                                ? completedFuture(0L)
                                : log.readFile(first + count - 1)
                                    .thenApply(file -> file.body().getVersion())));
  }

  private CompletableFuture<Optional<Retention>> locateVersion(TableState state, long version) {
    return LogSearch.findVersion(log, state.getSequence(), version)
        .thenApply(
            sequence ->
                Optional.of(
                    Retention.newBuilder().setVersion(version).setSequence(sequence).build()));
  }
}
