package io.tablelog.sequencer;

import io.tablelog.client.FileTotals;
import io.tablelog.jobs.JobResult;
import io.tablelog.protocol.BatchResult;
import io.tablelog.protocol.BatchTotals;

/** Converts a batch's result for its way from a sequencer to the client. */
final class BatchResults {
  private BatchResults() {}

  static BatchResult encodeResult(JobResult result) {
    return BatchResult.newBuilder()
        .setVersion(result.version())
        .setDuplicate(result.duplicate())
        .setUndone(result.undone())
        .setAdded(encodeTotals(result.added()))
        .setRemoved(encodeTotals(result.removed()))
        .setRoundCount(result.roundCount())
        .build();
  }

  static JobResult decodeResult(BatchResult result) {
    return new JobResult(
        result.getVersion(),
        result.getDuplicate(),
        result.getUndone(),
        decodeTotals(result.getAdded()),
        decodeTotals(result.getRemoved()),
        result.getRoundCount());
  }

  private static BatchTotals encodeTotals(FileTotals totals) {
    return BatchTotals.newBuilder()
        .setFileCount(totals.fileCount())
        .setRowCount(totals.rowCount())
        .setByteCount(totals.byteCount())
        .build();
  }

  private static FileTotals decodeTotals(BatchTotals totals) {
    return new FileTotals(totals.getFileCount(), totals.getRowCount(), totals.getByteCount());
  }
}
