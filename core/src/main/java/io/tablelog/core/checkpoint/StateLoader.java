package io.tablelog.core.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.batch.BatchRuns;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.RedactedLogException;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.state.Checkpoint;
import io.tablelog.core.state.TableState;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;

/** Builds the state at any sequence from the newest usable checkpoint and the log. Thread-safe. */
public final class StateLoader {
  private final LogReader log;
  private final PartStore parts;

  /** The manifests of the checkpoints in which an object was missing or corrupt. */
  private final Set<String> damagedManifestKeys = ConcurrentHashMap.newKeySet();

  /** Later checkpoints inherit a damaged part until one of them is written in full. */
  private final Set<String> damagedPartKeys = ConcurrentHashMap.newKeySet();

  public StateLoader(LogReader log, PartStore parts) {
    this.log = log;
    this.parts = parts;
  }

  /** Makes later loads avoid {@code checkpoint}, and every other one with the damaged part. */
  public void markDamaged(CheckpointReference checkpoint, DamagedPartException damage) {
    if (checkpoint.hasManifest()) {
      damagedManifestKeys.add(checkpoint.getManifest().getKey());
      damagedPartKeys.add(damage.getKey());
    }
  }

  public boolean isDamaged(CheckpointReference checkpoint) {
    return damagedManifestKeys.contains(checkpoint.getManifest().getKey());
  }

  /** Returns the keys of the parts that have been found damaged, in ascending order. */
  public List<String> listDamagedParts() {
    return damagedPartKeys.stream().sorted().toList();
  }

  /** Returns the state after the existing log object {@code sequence}, or the empty state for 0. */
  public CompletableFuture<TableState> loadState(long sequence) {
    return loadState(sequence, sequence);
  }

  /**
   * Like {@link #loadState(long)}, but uses only a checkpoint published up to {@code
   * maxPublishSequence}.
   */
  public CompletableFuture<TableState> loadState(long sequence, long maxPublishSequence) {
    if (maxPublishSequence <= 0) {
      return replayFromBaseline(sequence);
    }
    return log.readFile(maxPublishSequence)
        .thenCompose(
            file -> {
              CheckpointReference reference = file.body().getCheckpoint();
              if (reference.getSequence() < log.getBaseline().getSequence()) {
                return replayFromBaseline(sequence);
              }
              // Doubling the distance passes any run of deleted checkpoints in few steps.
              long olderSequence = reference.getSequence() - (sequence - maxPublishSequence);
              return (maxPublishSequence == sequence || reference.getSequence() == 0
                      ? loadFrom(reference, sequence)
                      : loadFromOlder(reference, sequence))
                  .thenCompose(
                      state ->
                          state.isPresent()
                              ? completedFuture(state.get())
                              : loadState(sequence, olderSequence));
            });
  }

  /**
   * Returns the state at {@code sequence} built on {@code reference}, or empty if that is damaged.
   */
  public CompletableFuture<Optional<TableState>> loadFrom(
      CheckpointReference reference, long sequence) {
    if (reference.getSequence() == 0) {
      return loadState(sequence, 0).thenApply(Optional::of);
    }
    // The manifest is requested first, so that its decoding overlaps the requests for the tail.
    CompletableFuture<Optional<Checkpoint>> base = readCheckpoint(reference);
    log.prefetchFiles(reference.getSequence() + 1, sequence);
    return base.thenCompose(
        checkpoint ->
            checkpoint.isEmpty()
                ? completedFuture(Optional.empty())
                : log.readFile(reference.getSequence())
                    .thenCompose(
                        file ->
                            replayLog(
                                TableState.restoreState(checkpoint.get(), file, parts), sequence))
                    .thenApply(Optional::of));
  }

  /**
   * Returns the state at {@code sequence} built on {@code baseline}. It lacks the batches up to the
   * baseline, so it serves only reads of files.
   */
  public CompletableFuture<TableState> loadWithoutBatches(Baseline baseline, long sequence) {
    return Baselines.readManifest(baseline.getManifest(), parts)
        .thenCombine(
            log.readFile(baseline.getSequence()),
            (manifest, file) -> {
              if (!Manifests.matchesLogFile(manifest, file)) {
                throw new CorruptLogException(file.getSequence(), "does not match its baseline");
              }
              Checkpoint base =
                  new Checkpoint(
                      CheckpointReference.getDefaultInstance(),
                      baseline,
                      manifest,
                      BatchRuns.createEmpty(parts),
                      parts);
              return TableState.restoreState(base, file, parts);
            })
        .thenCompose(start -> replayLog(start, sequence));
  }

  /** Reads a manifest and checks it against the log's digest. Returns empty if it is damaged. */
  public CompletableFuture<Optional<Checkpoint>> readCheckpoint(CheckpointReference reference) {
    if (isDamaged(reference)) {
      return completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<CheckpointManifest>> verified =
        parts
            .readPart(reference.getManifest())
            .thenCombine(log.readFile(reference.getSequence()), StateLoader::verifyManifest);
    return Futures.recoverFailure(
            verified, DamagedPartException.class, damage -> completedFuture(Optional.empty()))
        .thenApply(manifest -> manifest.filter(this::avoidsDamagedParts))
        .thenApply(
            manifest -> {
              if (manifest.isEmpty()) {
                damagedManifestKeys.add(reference.getManifest().getKey());
              }
              return manifest.map(
                  valid ->
                      new Checkpoint(
                          reference,
                          Baseline.getDefaultInstance(),
                          valid,
                          BatchRuns.openRuns(parts, valid.getBatches()),
                          parts));
            });
  }

  /** Applies the log objects after {@code state}, through {@code sequence}. */
  public CompletableFuture<TableState> replayLog(TableState state, long sequence) {
    AtomicReference<TableState> current = new AtomicReference<>(state);
    return log.visitRange(
            state.getSequence() + 1,
            sequence,
            file -> {
              current.updateAndGet(before -> before.applyLogFile(file));
              return completedFuture(true);
            })
        .thenApply(unused -> current.get());
  }

  /** Like {@link #loadFrom}, for a checkpoint that may be any distance before {@code sequence}. */
  private CompletableFuture<Optional<TableState>> loadFromOlder(
      CheckpointReference reference, long sequence) {
    return Futures.recoverFailure(
        loadFrom(reference, reference.getSequence())
            .thenCompose(
                start ->
                    start.isEmpty()
                        ? completedFuture(start)
                        : replayWithSpills(start.get(), sequence).thenApply(Optional::of)),
        DamagedPartException.class,
        damage -> {
          markDamaged(reference, damage);
          return completedFuture(Optional.empty());
        });
  }

  /** Uses no checkpoint: the files come from the baseline, if any, and the batches from the log. */
  private CompletableFuture<TableState> replayFromBaseline(long sequence) {
    if (sequence == 0) {
      return completedFuture(TableState.createEmpty(parts));
    }
    return log.readFile(sequence)
        .thenCompose(
            file -> {
              Baseline baseline = log.getBaseline();
              if (baseline.getSequence() == 0) {
                return replayWithSpills(TableState.createEmpty(parts), sequence);
              }
              if (baseline.getSequence() > sequence) {
                throw new RedactedLogException(sequence);
              }
              long publishedSequence = file.body().getCheckpoint().getSequence();
              return loadWithoutBatches(baseline, baseline.getSequence())
                  .thenApply(start -> new SpillingReplay(log, parts, start, publishedSequence))
                  .thenCompose(
                      replay ->
                          replay.loadBatches().thenCompose(unused -> replay.replayLog(sequence)));
            });
  }

  /** Replays in bounded memory up to the checkpoint that is current at {@code sequence}. */
  private CompletableFuture<TableState> replayWithSpills(TableState start, long sequence) {
    if (sequence == start.getSequence()) {
      return completedFuture(start);
    }
    return log.readFile(sequence)
        .thenCompose(
            file -> {
              long publishedSequence = file.body().getCheckpoint().getSequence();
              return publishedSequence <= start.getSequence()
                  ? replayLog(start, sequence)
                  : new SpillingReplay(log, parts, start, publishedSequence).replayLog(sequence);
            });
  }

  private boolean avoidsDamagedParts(CheckpointManifest manifest) {
    return damagedPartKeys.isEmpty()
        || Manifests.listPartKeys(manifest).stream().noneMatch(damagedPartKeys::contains);
  }

  private static Optional<CheckpointManifest> verifyManifest(byte[] bytes, LogFile file) {
    return Manifests.parseManifest(bytes)
        .filter(
            manifest ->
                Manifests.matchesLogFile(manifest, file) && Manifests.hasMatchingDigests(manifest));
  }

  public Scheduler getScheduler() {
    return parts.getScheduler();
  }
}
