package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.Retention;
import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.state.LeasePins;
import io.tablelog.core.state.TableState;
import java.time.Duration;
import java.util.Collection;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Finds the oldest version that the retention period or a lease's pin still protects.
 *
 * @param conditions a request without a record, which is refused once this policy is outdated
 */
record RetentionPolicy(
    LogReader log,
    DroppedIncarnations dropped,
    StoreClock clock,
    ErasureSchedule schedule,
    Function<TableDefinitionProto, Duration> resolveRetention,
    CommitRequest conditions) {
  /**
   * Returns the policy of a pass over {@code state}, and stores a retention that the pass chooses.
   * Fails with {@link IllegalArgumentException} if that is shorter than the table's property.
   */
  static CompletableFuture<RetentionPolicy> loadPolicy(CleanupContext context, TableState state) {
    TableEngine engine = context.engine();
    CleanupOptions options = context.options();
    DroppedIncarnations dropped = new DroppedIncarnations(engine);

    return StoredRetention.storeRetention(
            engine.getStore(), context.committer(), context.tableName(), options)
        .thenCombine(
            dropped.findLastDefinition(state.getHeader()),
            (stored, definition) ->
                new RetentionPolicy(
                    engine.getLog(),
                    dropped,
                    new StoreClock(context, state.getSequence()),
                    options.resolveSchedule(definition, stored),
                    last -> options.resolveRetention(last, stored),
                    createConditions(options, state, stored)));
  }

  private static CommitRequest createConditions(
      CleanupOptions options, TableState state, StoredRetention stored) {
    CommitRequest.Builder conditions =
        CommitRequest.newBuilder()
            .setRequiredDefinitionVersion(state.getHeader().getDefinitionVersion());
    if (stored.isShort()) {
      conditions
          .setRequiredRetentionObjectCount(0)
          .setRequiredShortRetentionObjectCount(stored.objectCount());
    } else if (options.retention().isEmpty()) {
      conditions.setRequiredRetentionObjectCount(stored.objectCount());
    }
    return conditions.build();
  }

  /** Returns a decision that advances the retention of {@code state}, if one is due. */
  CompletableFuture<Optional<Retention>> findRetention(
      TableState state, Collection<Lease> openLeases) {
    long nextVersion = Math.max(1, state.getHeader().getRetention().getVersion()) + 1;
    long maximumVersion =
        openLeases.stream()
            .filter(Lease::hasPinnedVersion)
            .mapToLong(LeasePins::getOldestVersion)
            .reduce(state.getVersion(), Math::min);
    if (maximumVersion < nextVersion) {
      return completedFuture(Optional.empty());
    }
    return findNewestOldVersion(state, nextVersion, schedule.retention())
        .thenApply(oldVersion -> Math.max(oldVersion, getPrecedingDropVersion(state.getHeader())))
        .thenCompose(
            oldVersion -> protectDroppedVersions(state, nextVersion, state.getHeader(), oldVersion))
        .thenCompose(
            oldVersion ->
                oldVersion < nextVersion
                    ? completedFuture(Optional.empty())
                    : locateVersion(state, Math.min(oldVersion, maximumVersion))
                        .thenCompose(retention -> retainWholeStep(state, nextVersion, retention)));
  }

  /**
   * Lowers {@code version} to what the incarnations that were dropped up to {@code header} allow.
   */
  private CompletableFuture<Long> protectDroppedVersions(
      TableState state, long nextVersion, TableHeader header, long version) {
    if (version < nextVersion) {
      return completedFuture(version);
    }
    return dropped
        .findRetainedHeader(header, state.getSequence())
        .thenComposeAsync(
            last ->
                last.isEmpty()
                    ? completedFuture(version)
                    : findIncarnationLimit(state, nextVersion, last.get())
                        .thenCompose(
                            limit ->
                                protectDroppedVersions(
                                    state, nextVersion, last.get(), Math.min(version, limit))),
            dropped.engine().getParts().getScheduler());
  }

  /** Returns the oldest version that the retention of a dropped incarnation still protects. */
  private CompletableFuture<Long> findIncarnationLimit(
      TableState state, long nextVersion, TableHeader last) {
    Duration ownPeriod = resolveRetention.apply(last.getDefinition());
    return findNewestOldVersion(state, nextVersion, ownPeriod)
        .thenApply(
            oldVersion ->
                oldVersion > last.getVersion()
                    ? Long.MAX_VALUE
                    : Math.max(oldVersion, getPrecedingDropVersion(last)));
  }

  /** An incarnation's retention does not protect the versions of its predecessors. */
  private static long getPrecedingDropVersion(TableHeader header) {
    return header.getIncarnation() - 1;
  }

  /** Returns the newest version committed at least {@code age} ago, or 0 if below nextVersion. */
  private CompletableFuture<Long> findNewestOldVersion(
      TableState state, long nextVersion, Duration age) {
    if (age.isZero()) {
      return completedFuture(state.getVersion());
    }
    return LogSearch.findVersion(log, state.getSequence(), nextVersion)
        .thenCompose(
            first ->
                StoreClock.countOldObjects(
                        state.getSequence() - first + 1,
                        index -> clock.isOldByBothTimestamps(first + index, age))
                    .thenCompose(
                        count ->
                            count == 0
                                ? completedFuture(0L)
                                : log.readFile(first + count - 1)
                                    .thenApply(file -> file.body().getVersion())));
  }

  private CompletableFuture<Retention> locateVersion(TableState state, long version) {
    return LogSearch.findVersion(log, state.getSequence(), version)
        .thenApply(
            sequence -> Retention.newBuilder().setVersion(version).setSequence(sequence).build());
  }

  /**
   * A pin can name the version between the alteration and the data entry of a migration's step. A
   * reader needs the preceding definition to tell whether that version misreads files.
   */
  private CompletableFuture<Optional<Retention>> retainWholeStep(
      TableState state, long nextVersion, Retention retention) {
    if (state.getHeader().getSourcesCount() == 0) {
      return completedFuture(Optional.of(retention));
    }
    long version = retention.getVersion();
    return log.readFile(retention.getSequence())
        .thenCompose(
            file -> {
              boolean dividesStep =
                  version < file.body().getVersion()
                      && file.getEntries().stream()
                          .anyMatch(entry -> entry.getVersion() == version && entry.hasAlter());
              if (!dividesStep) {
                return completedFuture(Optional.of(retention));
              }
              return version == nextVersion
                  ? completedFuture(Optional.empty())
                  : locateVersion(state, version - 1).thenApply(Optional::of);
            });
  }
}
