package io.tablelog.core.state;

import io.tablelog.core.batch.BatchRuns;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.part.PartStore;

/**
 * A checkpoint whose manifest has been checked against the log.
 *
 * @param reference the published checkpoint. For a private checkpoint, which recovery writes to a
 *     temporary file, it is the older one from which the replay started.
 * @param parts reads the parts of {@code manifest}
 */
public record Checkpoint(
    CheckpointReference reference,
    CheckpointManifest manifest,
    BatchRuns batches,
    PartStore parts) {
  /** Returns the checkpoint of the empty log, which has sequence 0 and no objects. */
  public static Checkpoint createEmpty(PartStore parts) {
    return new Checkpoint(
        CheckpointReference.getDefaultInstance(),
        CheckpointManifest.getDefaultInstance(),
        BatchRuns.createEmpty(parts),
        parts);
  }

  public long getSequence() {
    return manifest.getSequence();
  }
}
