package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;

/**
 * Keeps a checkpoint exact across an upgrade from, or a rollback to, the first release. Its sink
 * neither writes nor reads {@link SinkCheckpoint}, and commits under the option {@code writer-id}
 * or else {@link MicroBatch#getQueryWriterId}.
 */
final class FirstReleaseSinks {
  private static final int HISTORY_PAGE_SIZE = 1000;

  private FirstReleaseSinks() {}

  /** Returns whether the sink table had format version 1 when this run of the query started. */
  static boolean allowsRollback(StreamExecution query) {
    return ((SinkRun.SinkTable) query.sink()).getTableVersion().snapshot().getFormatVersion() == 1;
  }

  /** Makes the first release refuse a replay of {@code batch}, which {@code writerId} commits. */
  static void fenceReplay(Table table, MicroBatch batch, String writerId) {
    BatchId replay = BatchId.of(batch.getQueryWriterId(), batch.epoch());
    if (!writerId.equals(replay.writerId())
        && table.findBatch(replay).flatMap(WriterFence::parseFence).isEmpty()) {
      WriterFence.commitFence(table, replay, batch, writerId);
    }
  }

  /**
   * Refuses to replay {@code batch} if the history suggests that its checkpoint, which names no
   * writer id, has used one. The source ids of the first release can be equal for two queries, so a
   * match is no proof.
   */
  static void checkNoFormerWriter(StreamExecution query, Table table, MicroBatch batch) {
    // The predecessor's commit also reveals a driver that is paused before its commit of batch.
    MicroBatch earliest = batch.epoch() == 0 ? batch : MicroBatch.getPredecessor(query);
    boolean hasRecentCommit = true;
    for (long endVersion = table.getSnapshot().getVersion();
        endVersion > 0 && hasRecentCommit;
        endVersion -= HISTORY_PAGE_SIZE) {
      hasRecentCommit = false;
      for (HistoryEntry entry :
          table.readHistory(Math.max(0, endVersion - HISTORY_PAGE_SIZE), endVersion)) {
        hasRecentCommit |= earliest.mayPrecedeCommit(entry.timestamp());
        checkState(
            !matchesCommit(table, batch, entry) && !matchesCommit(table, earliest, entry),
            "Cannot replay micro-batch %s under another writer id: the checkpoint may have committed version %s of table %s with writer-id=%s. Complete the micro-batch with that writer-id before you change it",
            batch.epoch(),
            entry.version(),
            table.getName(),
            entry.batch().writerId());
      }
    }
  }

  private static boolean matchesCommit(Table table, MicroBatch batch, HistoryEntry entry) {
    return entry.batch().batchNumber() == batch.epoch()
        && !entry.batch().writerId().equals(batch.getQueryWriterId())
        && batch.madeSinkCommit(table, new CommittedBatch(entry.batch(), entry.version()))
        // The history includes dropped tables of the same name, whose batches are void.
        && table.findBatch(entry.batch()).isPresent();
  }
}
