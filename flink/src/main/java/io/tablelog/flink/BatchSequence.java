package io.tablelog.flink;

import io.tablelog.client.BatchId;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Upload;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Cuts the writers' results into batches. Their numbers are consecutive, unlike checkpoint ids, so
 * state is outdated exactly if the table has its next batch.
 */
final class BatchSequence {
  private final List<DataFile> files = new ArrayList<>();
  private final Set<Long> retiredLeaseIds = new TreeSet<>();
  private SinkState state;

  BatchSequence(SinkState state) {
    this.state = state;
  }

  SinkState getState() {
    return state;
  }

  void addResult(WriteResult result) {
    files.addAll(result.files());
    retiredLeaseIds.addAll(result.retiredLeaseIds());
  }

  /** Returns the results since the last call, which must include one of every running writer. */
  Optional<PendingBatch> finishBatch(boolean isEndOfInput) {
    BatchId id = state.nextBatch();
    FileList batchFiles = FileList.of(files);
    files.clear();
    // Until this batch takes its number, a savepoint of an earlier attempt may hold other files
    // under that number, and need their leases.
    if (!batchFiles.isEmpty() || isEndOfInput) {
      retireAbandonedLeases(batchFiles);
      long nextNumber = id.batchNumber() + (batchFiles.isEmpty() ? 0 : 1);
      state =
          new SinkState(
              state.tableId(), state.runId(), BatchId.of(id.writerId(), nextNumber), List.of());
    }
    if (batchFiles.isEmpty() && retiredLeaseIds.isEmpty()) {
      return Optional.empty();
    }
    WriteResult content = new WriteResult(batchFiles, List.copyOf(retiredLeaseIds));
    retiredLeaseIds.clear();
    String sourceId =
        isEndOfInput ? computeFinalSourceId(batchFiles) : PendingBatch.computeSourceId(batchFiles);
    return Optional.of(new PendingBatch(state.tableId(), id.withSourceId(sourceId), content));
  }

  /** A running writer may have opened its lease before recovery listed it; it then has a file. */
  private void retireAbandonedLeases(FileList firstFiles) {
    Set<Long> abandonedLeaseIds = new TreeSet<>(state.abandonedLeaseIds());
    for (DataFile file : firstFiles) {
      abandonedLeaseIds.remove(Upload.parseKey(file.getPath()).orElseThrow().leaseId());
    }
    retiredLeaseIds.addAll(abandonedLeaseIds);
  }

  /** Every attempt of a run writes the rest of the input to other files, but it is one batch. */
  private String computeFinalSourceId(FileList batchFiles) {
    return state.runId().formatFinalSourcePrefix()
        + batchFiles.stream().mapToLong(DataFile::getLiveRowCount).sum();
  }
}
