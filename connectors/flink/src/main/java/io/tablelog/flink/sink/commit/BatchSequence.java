package io.tablelog.flink.sink.commit;

import io.tablelog.client.BatchId;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.flink.sink.PendingBatch;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.SinkState;
import io.tablelog.flink.sink.WriteResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Cuts the writers' results into batches. Their numbers are consecutive, unlike checkpoint ids, so
 * state is outdated exactly if the table has its next batch.
 */
public final class BatchSequence {
  private final List<DataFile> files = new ArrayList<>();
  private final Set<Long> retiredLeaseIds = new TreeSet<>();
  private final Set<Long> activeLeaseIds = new TreeSet<>();
  private final SinkSettings settings;
  private SinkState state;
  private long rowDigest;

  public BatchSequence(SinkSettings settings, SinkState state) {
    this.settings = settings;
    this.state = state;
  }

  SinkState getState() {
    return state;
  }

  public void addResult(WriteResult result) {
    files.addAll(result.files());
    rowDigest += result.rowDigest();
    activeLeaseIds.addAll(result.collectUsedLeaseIds());
    retireLeases(result.retiredLeaseIds());
  }

  /** Lets the next batch release {@code leaseIds}. */
  void retireLeases(List<Long> leaseIds) {
    retiredLeaseIds.addAll(leaseIds);
    leaseIds.forEach(activeLeaseIds::remove);
  }

  /** Retires the leases of this attempt, whose writers have stopped. */
  void retireActiveLeases() {
    retireLeases(List.copyOf(activeLeaseIds));
  }

  /**
   * Returns the results since the last call, which must include one of every running writer. A
   * fence precedes the first batch of a new writer id.
   */
  public List<PendingBatch> finishBatch(boolean isEndOfInput) {
    List<PendingBatch> batches = new ArrayList<>();
    BatchId id = state.nextBatch();
    FileList batchFiles = FileList.of(files);
    files.clear();
    // Until this batch takes its number, an earlier attempt may still be running, or its savepoint
    // may hold other files
    // under that number, and need their leases.
    if (!batchFiles.isEmpty()) {
      if (settings.replacesWriterId(id.writerId())) {
        batches.add(
            new PendingBatch(
                state.tableId(),
                id.withSourceId(state.runId().formatFenceSourceId()),
                new WriteResult(FileList.EMPTY, List.of())));
        id = settings.resolveNextBatch(id);
      }
      retireAbandonedLeases();
      state =
          new SinkState(
              state.tableId(),
              state.runId(),
              BatchId.of(id.writerId(), id.batchNumber() + 1),
              List.of());
    }
    if (!batchFiles.isEmpty() || !retiredLeaseIds.isEmpty()) {
      WriteResult content = new WriteResult(batchFiles, List.copyOf(retiredLeaseIds));
      retiredLeaseIds.clear();
      String sourceId =
          isEndOfInput
              ? computeFinalSourceId(batchFiles)
              : PendingBatch.computeSourceId(batchFiles);
      batches.add(
          new PendingBatch(
              state.tableId(), id.withSourceId(sourceId), content, settings.upserts()));
    }
    return batches;
  }

  /** A running writer may have opened its lease before recovery listed it; it then has a file. */
  private void retireAbandonedLeases() {
    retireLeases(
        state.abandonedLeaseIds().stream().filter(id -> !activeLeaseIds.contains(id)).toList());
  }

  /**
   * Every attempt of a run writes the rest of the input to other files. Equal rows are one batch.
   * The number of changes that lead to them may differ.
   */
  private String computeFinalSourceId(FileList batchFiles) {
    return state.runId().formatFinalSourcePrefix()
        + (settings.upserts() ? 0 : batchFiles.stream().mapToLong(DataFile::getLiveRowCount).sum())
        + "-"
        + Long.toHexString(rowDigest);
  }
}
