package io.tablelog.sequencer;

import io.tablelog.client.FileTotals;
import io.tablelog.core.log.RowCountsCodec;
import io.tablelog.jobs.JobResult;
import io.tablelog.protocol.BatchResult;
import io.tablelog.protocol.BatchTotals;

/** Converts a batch's result for its way from a sequencer to the client. */
final class BatchResults {
  private BatchResults() {}

  static BatchResult encodeResult(JobResult result) {
    BatchResult.Builder encoded =
        BatchResult.newBuilder()
            .setVersion(result.version())
            .setDuplicate(result.duplicate())
            .setUndone(result.undone())
            .setAdded(encodeTotals(result.added()))
            .setRemoved(encodeTotals(result.removed()))
            .setRoundCount(result.roundCount());
    // The client may recognize a duplicate as its own commit, whose counts are not zero.
    if (!result.duplicate()) {
      result.rowCounts().map(RowCountsCodec::encodeCounts).ifPresent(encoded::setRowCounts);
    }
    return encoded.build();
  }

  static JobResult decodeResult(BatchResult result) {
    JobResult decoded =
        new JobResult(
            result.getVersion(),
            result.getDuplicate(),
            result.getUndone(),
            decodeTotals(result.getAdded()),
            decodeTotals(result.getRemoved()),
            result.getRoundCount());
    return result.hasRowCounts()
        ? decoded.withRowCounts(RowCountsCodec.decodeCounts(result.getRowCounts()))
        : decoded;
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
