package io.tablelog.sequencer;

import io.tablelog.client.Committed;
import io.tablelog.client.GroupedBatch;
import io.tablelog.jobs.JobResult;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A submitted batch, and the future of its own outcome. */
record WaitingBatch(
    ChangeBatch changes, GroupedBatch member, CompletableFuture<JobResult> outcome) {
  void completeAsDuplicate(Committed original) {
    outcome.complete(JobResult.createResult(original, List.of(), List.of(), 0));
  }
}
