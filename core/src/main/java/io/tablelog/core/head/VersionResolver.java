package io.tablelog.core.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tablelog.core.checkpoint.StateLoader;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.format.Entry;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.log.RedactedLogException;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.BatchScopes;
import io.tablelog.core.state.TableState;
import io.tablelog.core.state.TableVersion;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** Gives access to any retained version up to the follower's state. Thread-safe. */
public final class VersionResolver {
  private static final int MAXIMUM_LOADED_COUNT = 32;

  /** After this many damaged checkpoints, a version is rebuilt from the whole log. */
  private static final int MAXIMUM_FALLBACK_COUNT = 3;

  /** {@code baseSequence} is where the replay began, also if that is not a published checkpoint. */
  private record Loaded(
      TableVersion version, CheckpointReference base, long baseSequence, Baseline baseline) {
    Loaded(TableVersion version, TableState origin, Baseline baseline) {
      this(version, origin.base().reference(), origin.base().getSequence(), baseline);
    }
  }

  private final LogFollower follower;
  private final HeadProbe probe;
  private final LogReader log;
  private final StateLoader loader;
  private final OldStateMemory memory;
  private final ReplayCache replays;
  private final Cache<Long, CompletableFuture<Loaded>> loadedVersions =
      CacheBuilder.newBuilder().concurrencyLevel(1).maximumSize(MAXIMUM_LOADED_COUNT).build();

  /** Creates a resolver that replays the log on {@code executor}. */
  public VersionResolver(
      LogFollower follower,
      HeadProbe probe,
      LogReader log,
      StateLoader loader,
      OldStateMemory memory,
      Executor executor) {
    this.follower = follower;
    this.probe = probe;
    this.log = log;
    this.loader = loader;
    this.memory = memory;
    this.replays = new ReplayCache(log, loader, memory, executor);
  }

  /**
   * Runs {@code operation} on {@code version}, and again on another checkpoint if it meets a
   * damaged one. Fails with VERSION_UNAVAILABLE if the version is not retained.
   */
  public <T> CompletableFuture<T> runAt(
      long version, Function<TableVersion, CompletableFuture<T>> operation) {
    return follower.runWithRecovery(
        state ->
            version == state.getVersion()
                ? operation.apply(state.toVersion())
                : runAtOlderVersion(state, version, operation));
  }

  /**
   * Runs {@code operation} once on the state after log object {@code sequence}, which must not be
   * before the baseline. The state may lack batches. After a {@link DamagedPartException}, the next
   * call avoids the damaged checkpoint.
   */
  public <T> CompletableFuture<T> runAtSequence(
      long sequence, Function<TableState, CompletableFuture<T>> operation) {
    return loadState(sequence, log.getBaseline(), /* replaysLog= */ false)
        .thenCompose(
            state ->
                Futures.recoverFailure(
                    operation.apply(state),
                    DamagedPartException.class,
                    damage -> {
                      loader.markDamaged(state.base().reference(), damage);
                      throw damage;
                    }));
  }

  private <T> CompletableFuture<T> runAtOlderVersion(
      TableState head, long version, Function<TableVersion, CompletableFuture<T>> operation) {
    requireRetained(head, version);
    RecentVersions.Item floor = follower.getRecentVersions().findFloor(version);
    if (floor == null) {
      return runAtLoadedVersion(version, operation, 0);
    }
    CompletableFuture<T> result =
        floor.version().header().getVersion() == version
            ? completedFuture(floor.version()).thenCompose(operation)
            : log.readFile(floor.sequence() + 1)
                .thenCompose(
                    file ->
                        file.body().hasRedaction()
                            ? runAtLoadedVersion(version, operation, 0)
                            : operation.apply(applyThrough(floor.version(), file, version)));
    return Futures.recoverFailure(
        result,
        DamagedPartException.class,
        damage -> {
          follower.getRecentVersions().removeThrough(version);
          return probe
              .confirmHead()
              .thenCompose(unused -> runAtLoadedVersion(version, operation, 0));
        });
  }

  private <T> CompletableFuture<T> runAtLoadedVersion(
      long version, Function<TableVersion, CompletableFuture<T>> operation, int fallbackCount) {
    requireRetained(follower.getState(), version);
    CompletableFuture<Loaded> loading = loadedVersions.getIfPresent(version);
    if (loading == null || loading.isCompletedExceptionally()) {
      loading = loadRetainedVersion(version, fallbackCount >= MAXIMUM_FALLBACK_COUNT);
      loadedVersions.put(version, loading);
    }
    recordUse(version, loading);
    return loading.thenCompose(
        loaded ->
            Futures.recoverFailure(
                Futures.callOperation(() -> operation.apply(loaded.version())),
                DamagedPartException.class,
                damage -> {
                  loader.markDamaged(loaded.base(), damage);
                  loadedVersions.invalidate(version);
                  // The usual cause is that retention has just passed this version.
                  return probe
                      .confirmHead()
                      .thenCompose(
                          unused -> {
                            if (loaded.base().getSequence() == 0
                                && loaded.baseSequence() >= log.getBaseline().getSequence()
                                && loaded.baseline().equals(log.getBaseline())) {
                              throw new ServiceException(
                                  ServiceException.Code.INTERNAL, damage.toString(), damage);
                            }
                            return runAtLoadedVersion(version, operation, fallbackCount + 1);
                          });
                }));
  }

  private void recordUse(long version, CompletableFuture<Loaded> loading) {
    var unused =
        loading.thenAccept(
            loaded ->
                memory.recordUse(
                    loadedVersions,
                    version,
                    loading,
                    loaded.version().files().estimateHeapBytes(/* sortedCopyCount= */ 1)));
  }

  private CompletableFuture<Loaded> loadRetainedVersion(long version, boolean replaysLog) {
    requireRetained(follower.getState(), version);
    return BaselineRetry.runReplay(
        log,
        follower.getState().getSequence(),
        () ->
            LogSearch.findVersion(log, follower.getState().getSequence(), version)
                .thenCompose(sequence -> loadVersion(version, sequence, replaysLog)),
        head ->
            probe.confirmHead().thenCompose(unused -> loadRetainedVersion(version, replaysLog)));
  }

  /** Loads {@code version}, which is in log object {@code sequence}. */
  private CompletableFuture<Loaded> loadVersion(long version, long sequence, boolean replaysLog) {
    Baseline baseline = log.getBaseline();
    if (version == baseline.getVersion()) {
      return loader
          .loadWithoutBatches(baseline, baseline.getSequence())
          .thenApply(state -> new Loaded(state.toVersion(), state, baseline));
    }
    return loadState(sequence - 1, baseline, replaysLog)
        .thenCombine(
            log.readFile(sequence),
            (before, file) ->
                new Loaded(applyThrough(before.toVersion(), file, version), before, baseline));
  }

  /** Starts at {@code baseline} wherever erasure has made the state's checkpoint unusable. */
  private CompletableFuture<TableState> loadState(
      long sequence, Baseline baseline, boolean replaysLog) {
    if (sequence < baseline.getSequence()) {
      return CompletableFuture.failedFuture(new RedactedLogException(sequence));
    }
    if (replaysLog || sequence == 0) {
      return loader.loadState(sequence, 0);
    }
    return log.readFile(sequence)
        .thenCompose(
            file ->
                sequence < baseline.getFirstCheckpointSequence()
                        || file.body().getCheckpoint().getSequence() < baseline.getSequence()
                    ? loader.loadWithoutBatches(baseline, sequence)
                    : replays.loadState(sequence));
  }

  private static TableVersion applyThrough(TableVersion before, LogFile file, long version) {
    if (file.body().hasRedaction()) {
      throw new RedactedLogException(file.getSequence());
    }
    TableVersion current = before;
    for (Entry entry : file.getEntries()) {
      if (entry.getVersion() <= version) {
        current = current.applyEntry(entry, file.body().getTimestampMs());
      }
    }
    if (current.header().getVersion() != version) {
      throw new IllegalStateException(
          "sequence=%d does not hold version=%d".formatted(file.getSequence(), version));
    }
    return current;
  }

  private static void requireRetained(TableState head, long version) {
    long oldestVersion = Math.max(1, head.getHeader().getRetention().getVersion());
    if (version < oldestVersion || version > head.getVersion()) {
      // Clients cannot read the versions of a dropped table, even before they expire.
      long oldestReadableVersion =
          Math.max(oldestVersion, BatchScopes.getScope(head.getHeader()).getFirstIncarnation());
      throw new ServiceException(
          ServiceException.Code.VERSION_UNAVAILABLE,
          head.getHeader().hasDefinition()
              ? "version=%d is not available; the retained versions are %d to %d"
                  .formatted(version, oldestReadableVersion, head.getVersion())
              : "version=%d is not available; the table does not exist".formatted(version));
    }
  }
}
