package io.tablelog.sequencer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.MoreExecutors;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.SequencerClient;
import io.tablelog.client.Table;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.jobs.JobResult;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.Wire;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Chooses between the sequencer of a table's servers and one in this process. */
final class ChangeBatchRouter {
  /** A larger batch would delay all streams for seconds, so it runs as a transaction of its own. */
  static final int MAX_SERVED_CHANGE_COUNT = 500_000;

  private ChangeBatchRouter() {}

  static CompletableFuture<JobResult> submitBatch(
      Table table, Map<String, String> environment, ChangeBatch changes, GroupedBatch member) {
    return SequencerClient.runInWriterOrder(
        table,
        member.getBatch(),
        () ->
            submitToServers(table, changes, member)
                .thenCompose(
                    result ->
                        result
                            .map(CompletableFuture::completedFuture)
                            .orElseGet(
                                () ->
                                    SharedSequencers.submitBatch(
                                        table, environment, changes, member))));
  }

  /** Yields empty if this process must commit the batch itself. */
  static CompletableFuture<Optional<JobResult>> submitToServers(
      Table table, ChangeBatch changes, GroupedBatch member) {
    // Only a batch that waits for a lease's closure is encoded outside the caller's thread.
    CompletableFuture<?> fenced = SequencerClient.fenceEarlierBatches(table, member.getBatch());
    return fenced.thenComposeAsync(
        unused -> sendIfAccepted(table, changes, member),
        fenced.isDone()
            ? MoreExecutors.directExecutor()
            : SystemScheduler.getInstance().getUrgentExecutor());
  }

  private static CompletableFuture<Optional<JobResult>> sendIfAccepted(
      Table table, ChangeBatch changes, GroupedBatch member) {
    if (changes.getChangeCount() > MAX_SERVED_CHANGE_COUNT
        || changes.getByteCount() > Wire.MAX_BATCH_VALUE_BYTE_COUNT
        || !SequencerClient.mayAcceptBatch(table, BatchRequest.Kind.CHANGES)) {
      return completedFuture(Optional.empty());
    }
    return SequencerClient.submitBatch(
            table, BatchRequest.Kind.CHANGES, member, changes.toBytes(), changes.getByteCount())
        .thenApply(result -> result.map(BatchResults::decodeResult));
  }
}
