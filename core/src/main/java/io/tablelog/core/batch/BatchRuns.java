package io.tablelog.core.batch;

import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchMapManifest;
import io.tablelog.core.format.BatchMerge;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.BatchRun;
import io.tablelog.core.format.BatchSegment;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The batch records of one checkpoint. Immutable and thread-safe. Holds only the manifest; indexes
 * and blocks live in the part cache. Futures fail with {@code DamagedPartException} if a segment is
 * missing or corrupt.
 */
public final class BatchRuns {
  private static final int MAX_PREFETCHED_SEGMENT_COUNT = 64;

  private final PartStore store;
  private final BatchMapManifest manifest;
  private final RunLimits limits;

  BatchRuns(PartStore store, BatchMapManifest manifest, RunLimits limits) {
    this.store = store;
    this.manifest = manifest;
    this.limits = limits;
  }

  public static BatchRuns createEmpty(PartStore store) {
    return openRuns(store, BatchMapManifest.getDefaultInstance());
  }

  /** Returns the runs that {@code manifest} names, without I/O. */
  public static BatchRuns openRuns(PartStore store, BatchMapManifest manifest) {
    return new BatchRuns(store, manifest, RunLimits.DEFAULT);
  }

  /** Returns the term that {@code record} adds to the batch digest. */
  public static long hashRecord(BatchRecord record) {
    return BatchRow.fromRecord(record).computeHash();
  }

  /** Returns the keys of all objects that {@code manifest} uses. */
  public static List<String> listPartKeys(BatchMapManifest manifest) {
    return listRuns(manifest).stream()
        .flatMap(run -> run.getSegmentsList().stream())
        .map(BatchSegment::getKey)
        .toList();
  }

  public BatchMapManifest getManifest() {
    return manifest;
  }

  /**
   * Starts to cache what a {@link #lookUpBatch} reads first, unless there are too many segments.
   * That lookup reports any failure.
   */
  public void prefetchIndexes() {
    List<BatchSegment> segments = new ArrayList<>();
    listRuns(manifest).forEach(run -> segments.addAll(run.getSegmentsList()));
    if (segments.size() <= MAX_PREFETCHED_SEGMENT_COUNT) {
      segments.forEach(segment -> new SegmentReader(store, segment).prefetchRoot());
    }
  }

  /** Searches all runs concurrently, with at most two sequential reads in each. */
  public CompletableFuture<BatchLookup> lookUpBatch(BatchKey key) {
    BatchRow target = BatchRow.fromRecord(BatchRecord.newBuilder().setKey(key).build());
    List<CompletableFuture<BatchRow>> floors = new ArrayList<>();
    for (BatchRun run : listRuns(manifest)) {
      for (BatchRow bound : List.of(target, target.getWriterUpperBound())) {
        int segmentIndex =
            SegmentReader.findFloorIndex(run.getSegmentsList(), BatchSegment::getFirstKey, bound);
        if (segmentIndex >= 0) {
          floors.add(new SegmentReader(store, run.getSegments(segmentIndex)).findFloor(bound));
        }
      }
    }
    return Futures.collectResults(floors)
        .thenApply(
            rows -> {
              BatchRecord record = null;
              BatchRow highest = null;
              for (BatchRow row : rows) {
                if (row.hasSameWriter(target)) {
                  highest = highest == null || row.compareKey(highest) > 0 ? row : highest;
                  record = row.batchNumber() == key.getBatchNumber() ? row.toRecord(key) : record;
                }
              }
              return new BatchLookup(
                  record,
                  highest == null
                      ? null
                      : highest.toRecord(
                          key.toBuilder().setBatchNumber(highest.batchNumber()).build()));
            });
  }

  /**
   * Returns, from each run, the {@code maxCount} greatest writer ids of {@code key}'s incarnation
   * that are below its writer id.
   */
  public CompletableFuture<List<String>> listPrecedingWriters(BatchKey key, int maxCount) {
    return Futures.collectResults(
            listRuns(manifest).stream()
                .map(run -> listPrecedingWriters(run, key, maxCount))
                .toList())
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<List<String>> listPrecedingWriters(
      BatchRun run, BatchKey key, int maxCount) {
    List<BatchRow> rows = new ArrayList<>();
    rows.add(BatchRow.fromRecord(BatchRecord.newBuilder().setKey(key).build()));
    return Futures.repeatStep(
            () -> {
              BatchRow bound = rows.get(rows.size() - 1).getWriterLowerBound();
              int segmentIndex =
                  SegmentReader.findFloorIndex(
                      run.getSegmentsList(), BatchSegment::getFirstKey, bound);
              if (segmentIndex < 0 || rows.size() > maxCount) {
                return CompletableFuture.completedFuture(false);
              }
              return new SegmentReader(store, run.getSegments(segmentIndex))
                  .findFloor(bound)
                  .thenApply(row -> row.getIncarnation() == key.getIncarnation() && rows.add(row));
            })
        .thenApply(unused -> rows.stream().skip(1).map(BatchRow::getWriterId).toList());
  }

  /**
   * Writes {@code newRecords} as a run and advances the merges, by an amount that depends on the
   * number of new records and not on the history. The result uses every object that was written.
   *
   * @param newRecords records whose keys are distinct and absent from these runs
   * @param rewriteAll whether to copy all runs instead, so that the result shares no part with them
   */
  public CompletableFuture<BatchMapManifest> writeCheckpoint(
      List<BatchRecord> newRecords, PartWriter writer, boolean rewriteAll) {
    return new RunCompaction(store, writer, limits).writeManifest(manifest, newRecords, rewriteAll);
  }

  /** Reads every index and block, and checks their checksums. */
  public CompletableFuture<Void> verifyRuns() {
    return Futures.mapConcurrently(
            listRuns(manifest),
            1,
            run ->
                Futures.repeatStep(
                    new RunCursor(store, run.getSegmentsList(), BatchRow.MINIMUM)::advanceRow))
        .thenAccept(unused -> {});
  }

  /** Lists the runs to search. A merge's inputs and output may both hold a record. */
  private static List<BatchRun> listRuns(BatchMapManifest manifest) {
    List<BatchRun> runs = new ArrayList<>(manifest.getRunsList());
    for (BatchMerge merge : manifest.getMergesList()) {
      runs.addAll(merge.getInputsList());
      runs.add(merge.getOutput());
    }
    return runs;
  }
}
