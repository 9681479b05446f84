package io.tablelog.sequencer;

import io.tablelog.client.Committed;
import io.tablelog.client.GroupedBatch;
import io.tablelog.jobs.JobResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A submitted batch, and the future of its own outcome. */
record WaitingBatch(
    ChangeBatch changes, GroupedBatch member, CompletableFuture<JobResult> outcome) {
  /** The state, the stored row and the match of a key, for two rounds. */
  private static final int CHANGE_BYTE_COUNT = 400;

  /** Returns the heap that a group needs for this batch, with copies of its values. */
  long estimateWorkingByteCount() {
    return (long) changes.getChangeCount() * CHANGE_BYTE_COUNT + 2 * changes.getByteCount();
  }

  void completeAsDuplicate(Committed original) {
    outcome.complete(JobResult.createResult(original, List.of(), List.of(), 0));
  }
}
