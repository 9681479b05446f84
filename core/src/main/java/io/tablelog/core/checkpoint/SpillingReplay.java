package io.tablelog.core.checkpoint;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.core.batch.BatchRuns;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.state.Checkpoint;
import io.tablelog.core.state.EntryBatches;
import io.tablelog.core.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Replays any length of log in bounded memory, by moving the tail into private checkpoints in a
 * temporary file. That needs no lease and no write access, and no other process sees the result.
 */
final class SpillingReplay {
  /** An estimate of the heap that a record takes beyond its stored size. */
  private static final int BYTES_PER_RECORD = 500;

  private static final int MIN_TAIL_PART_COUNT = 4;
  private static final long MAX_TAIL_BYTE_COUNT = 128 << 20;

  private final LogReader log;
  private final PartStore parts;
  private final long publishedSequence;
  private final long maxTailByteCount;
  private TableState state;
  private long tailRecordCount;

  /**
   * @param publishedSequence the sequence of the newest published checkpoint. Private checkpoints
   *     stay below it, so that the result can be rebased on every later one.
   */
  SpillingReplay(LogReader log, PartStore parts, TableState start, long publishedSequence) {
    this.log = log;
    this.parts = parts.createSpillStore();
    this.state = start;
    this.publishedSequence = publishedSequence;
    PartCache cache = parts.getCache();
    maxTailByteCount =
        Longs.constrainToRange(
            cache.getMaxByteCount() / 8,
            (long) MIN_TAIL_PART_COUNT * cache.getPartByteCount(),
            MAX_TAIL_BYTE_COUNT);
  }

  /** Rebuilds the batches of the start, which is a baseline, from the log objects up to it. */
  CompletableFuture<Void> loadBatches() {
    List<BatchRecord> records = new ArrayList<>();
    return log.visitRange(
            1,
            state.getSequence(),
            maxTailByteCount,
            file -> {
              file.getEntries()
                  .forEach(
                      entry -> records.addAll(EntryBatches.listRecords(entry, state.getHeader())));
              boolean isFull = (long) BYTES_PER_RECORD * records.size() >= maxTailByteCount;
              return isFull || file.getSequence() == state.getSequence()
                  ? spillBatches(records)
                  : completedFuture(true);
            })
        .thenRun(
            () -> {
              if (!Manifests.hasMatchingDigests(state.base().manifest())) {
                throw new CorruptLogException(
                    state.getSequence(), "has another batch digest than the entries up to it");
              }
            });
  }

  /** Applies the log objects through {@code sequence}. */
  CompletableFuture<TableState> replayLog(long sequence) {
    return log.visitRange(state.getSequence() + 1, sequence, maxTailByteCount, this::applyFile)
        .thenApply(unused -> state);
  }

  private CompletableFuture<Boolean> applyFile(LogFile file) {
    state = state.applyLogFile(file);
    tailRecordCount += file.body().getRecordsCount();
    boolean isFull =
        state.tail().getByteCount() + BYTES_PER_RECORD * tailRecordCount >= maxTailByteCount;
    return isFull && state.getSequence() < publishedSequence
        ? CheckpointWriter.writeParts(
                state,
                PartWriter.createSpillWriter(parts),
                /* rewriteAll= */ false,
                /* compactsFiles= */ false)
            .thenApply(this::rebaseState)
        : completedFuture(true);
  }

  private CompletableFuture<Boolean> spillBatches(List<BatchRecord> records) {
    Checkpoint base = state.base();
    return base.batches()
        .writeCheckpoint(List.copyOf(records), PartWriter.createSpillWriter(parts), false)
        .thenApply(
            batches -> {
              records.clear();
              List<String> obsoleteKeys =
                  new ArrayList<>(BatchRuns.listPartKeys(base.manifest().getBatches()));
              obsoleteKeys.removeAll(Set.copyOf(BatchRuns.listPartKeys(batches)));
              return rebaseState(
                  base.manifest().toBuilder()
                      .setBatches(batches)
                      .clearObsoleteKeys()
                      .addAllObsoleteKeys(obsoleteKeys)
                      .build());
            });
  }

  private boolean rebaseState(CheckpointManifest manifest) {
    BatchRuns batches = BatchRuns.openRuns(parts, manifest.getBatches());
    state =
        state.rebaseOnCheckpoint(
            new Checkpoint(
                state.base().reference(), state.base().baseline(), manifest, batches, parts));
    parts.deleteSpilledParts(manifest.getObsoleteKeysList());
    tailRecordCount = 0;
    return true;
  }
}
