package io.tablelog.jobs.revert;

import io.tablelog.client.BatchId;
import java.util.List;

/**
 * The outcome of a revert.
 *
 * @param version the commit that has undone the reverted one
 * @param duplicate whether an earlier call had made that commit
 * @param undone whether a restore or a revert has since undone that commit
 * @param revertedBatches the batches of the reverted commit, whose reruns remain duplicates
 */
public record RevertResult(
    long version, boolean duplicate, boolean undone, List<BatchId> revertedBatches) {
  public RevertResult {
    revertedBatches = List.copyOf(revertedBatches);
  }
}
