package io.tablelog.core.state;

import io.tablelog.core.batch.BatchRuns;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A checkpoint whose manifest has been checked against the log.
 *
 * @param reference the published checkpoint. For a private checkpoint, which recovery writes to a
 *     temporary file, it is the older one from which the replay started.
 * @param baseline the baseline from which the replay started, if {@code reference} is empty
 * @param parts reads the parts of {@code manifest}
 */
public record Checkpoint(
    CheckpointReference reference,
    Baseline baseline,
    CheckpointManifest manifest,
    BatchRuns batches,
    PartStore parts) {
  private static final int READ_CONCURRENCY = 4;
  private static final int VERIFICATION_CACHE_BYTE_COUNT = 16 << 20;

  /** Returns the checkpoint of the empty log, which has sequence 0 and no objects. */
  public static Checkpoint createEmpty(PartStore parts) {
    return new Checkpoint(
        CheckpointReference.getDefaultInstance(),
        Baseline.getDefaultInstance(),
        CheckpointManifest.getDefaultInstance(),
        BatchRuns.createEmpty(parts),
        parts);
  }

  public long getSequence() {
    return manifest.getSequence();
  }

  /** Reads all objects from the store. Fails with {@link DamagedPartException}. */
  public CompletableFuture<Void> verifyParts() {
    PartStore uncached =
        new PartStore(
            parts.getObjectStore(),
            new PartCache(VERIFICATION_CACHE_BYTE_COUNT),
            parts.getScheduler());
    List<PartReference> objects = new ArrayList<>(manifest.getFiles().getPartsList());
    if (reference.hasManifest()) {
      objects.add(reference.getManifest());
    }
    return Futures.mapConcurrently(
            objects, READ_CONCURRENCY, part -> uncached.readPart(part).thenAccept(bytes -> {}))
        .thenCompose(unused -> BatchRuns.openRuns(uncached, manifest.getBatches()).verifyRuns());
  }
}
