package io.tablelog.core.state;

import io.tablelog.core.batch.BatchRuns;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.part.PartStore;

/** A checkpoint whose manifest has been read and checked against the log. */
public record Checkpoint(
    CheckpointReference reference, CheckpointManifest manifest, BatchRuns batches) {
  /** Returns the checkpoint of the empty log, which has sequence 0 and no objects. */
  public static Checkpoint createEmpty(PartStore parts) {
    return new Checkpoint(
        CheckpointReference.getDefaultInstance(),
        CheckpointManifest.getDefaultInstance(),
        BatchRuns.createEmpty(parts));
  }

  public long getSequence() {
    return reference.getSequence();
  }
}
