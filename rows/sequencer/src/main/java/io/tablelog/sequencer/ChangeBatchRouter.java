package io.tablelog.sequencer;

import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.client.internal.sequencing.SequencerClient;
import io.tablelog.jobs.JobResult;
import io.tablelog.protocol.Wire;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Chooses between the sequencer of a table's servers and one in this process. */
final class ChangeBatchRouter {
  /** A larger batch would delay all streams for seconds, so it runs as a transaction of its own. */
  static final int MAX_SERVED_CHANGE_COUNT = 500_000;

  private ChangeBatchRouter() {}

  /** Uses the process's shared sequencer if no server takes the batch. */
  static CompletableFuture<JobResult> submitBatch(
      Table table, Map<String, String> environment, ChangeBatch changes, GroupedBatch member) {
    return submitBatch(
        table,
        changes,
        member,
        () -> SharedSequencers.submitBatch(table, environment, changes, member),
        /* usesSharedSequencer= */ true);
  }

  /** Uses {@code sequencer} if no server takes the batch. */
  static CompletableFuture<JobResult> submitBatch(
      Table table, Sequencer sequencer, ChangeBatch changes, GroupedBatch member) {
    return submitBatch(
        table,
        changes,
        member,
        () -> sequencer.submitBatch(changes, member),
        /* usesSharedSequencer= */ false);
  }

  private static CompletableFuture<JobResult> submitBatch(
      Table table,
      ChangeBatch changes,
      GroupedBatch member,
      Supplier<CompletableFuture<JobResult>> commitLocally,
      boolean usesSharedSequencer) {
    boolean fitsServers =
        changes.getChangeCount() <= MAX_SERVED_CHANGE_COUNT
            && changes.getByteCount() <= Wire.MAX_BATCH_VALUE_BYTE_COUNT;
    return SequencerClient.submitChanges(
            table,
            member,
            fitsServers ? changes::toBytes : null,
            changes.getByteCount(),
            () -> commitLocally.get().thenApply(BatchResults::encodeResult),
            usesSharedSequencer)
        .thenApply(BatchResults::decodeResult);
  }
}
