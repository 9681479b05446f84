package io.tablelog.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.format.Predecessor;
import java.io.Serializable;

/**
 * The batch that another batch of the same writer must directly follow. It must be the writer's
 * highest committed batch, and have exactly this source id.
 */
public record PreviousBatch(long batchNumber, String sourceId) implements Serializable {
  /** Requires that the writer has committed no batch. */
  public static final PreviousBatch NONE = new PreviousBatch(-1, "");

  public PreviousBatch {
    checkArgument(
        batchNumber >= 0 || (batchNumber == -1 && sourceId.isEmpty()),
        "The predecessor's batchNumber=%s must not be negative",
        batchNumber);
    BatchId.checkSourceId(sourceId);
  }

  /** Returns the predecessor that is {@code batch}. */
  public static PreviousBatch of(BatchId batch) {
    return new PreviousBatch(batch.batchNumber(), batch.sourceId());
  }

  Predecessor toProto() {
    return Predecessor.newBuilder().setBatchNumber(batchNumber).setSourceId(sourceId).build();
  }
}
