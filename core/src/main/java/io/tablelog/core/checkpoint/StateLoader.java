package io.tablelog.core.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tablelog.core.batch.BatchRuns;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.Checkpoint;
import io.tablelog.core.state.ControlState;
import io.tablelog.core.state.TableState;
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

  public StateLoader(LogReader log, PartStore parts) {
    this.log = log;
    this.parts = parts;
  }

  /** Makes later loads avoid {@code checkpoint}. */
  public void markDamaged(CheckpointReference checkpoint) {
    damagedManifestKeys.add(checkpoint.getManifest().getKey());
  }

  public boolean isDamaged(CheckpointReference checkpoint) {
    return damagedManifestKeys.contains(checkpoint.getManifest().getKey());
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
      return replayLog(TableState.createEmpty(parts), sequence);
    }
    return log.readFile(maxPublishSequence)
        .thenCompose(
            file -> {
              CheckpointReference reference = file.body().getCheckpoint();
              // Doubling the distance passes any run of deleted checkpoints in few steps.
              long olderSequence = reference.getSequence() - (sequence - maxPublishSequence);
              return loadFrom(reference, sequence)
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
        .thenApply(
            manifest -> {
              if (manifest.isEmpty()) {
                markDamaged(reference);
              }
              return manifest.map(
                  valid ->
                      new Checkpoint(
                          reference, valid, BatchRuns.openRuns(parts, valid.getBatches())));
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

  private static Optional<CheckpointManifest> verifyManifest(byte[] bytes, LogFile file) {
    CheckpointManifest manifest;
    try {
      manifest = CheckpointManifest.parseFrom(bytes);
    } catch (InvalidProtocolBufferException e) {
      return Optional.empty();
    }
    long digest =
        ControlState.restoreState(manifest.getHeader(), manifest.getLeasesList()).computeDigest();
    return digest == file.body().getStateDigest() && Manifests.hasMatchingDigests(manifest)
        ? Optional.of(manifest)
        : Optional.empty();
  }
}
