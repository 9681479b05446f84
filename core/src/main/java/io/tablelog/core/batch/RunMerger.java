package io.tablelog.core.batch;

import io.tablelog.core.format.BatchMerge;
import io.tablelog.core.format.BatchRun;
import io.tablelog.core.format.BatchSegment;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;

/** Advances one merge by whole segments, on the background executor. */
final class RunMerger {
  private final PartStore store;
  private final PartWriter writer;
  private final RunLimits limits;
  private final BatchMerge merge;
  private final long recordBudget;
  private final PriorityQueue<RunCursor> cursors =
      new PriorityQueue<>((left, right) -> left.getRow().compareKey(right.getRow()));
  private SegmentBuilder segment;
  private final BatchRun.Builder output;

  /** Creates a merger that stops at the first segment boundary after {@code recordBudget} rows. */
  RunMerger(
      PartStore store, PartWriter writer, RunLimits limits, BatchMerge merge, long recordBudget) {
    this.store = store;
    this.writer = writer;
    this.limits = limits;
    this.merge = merge;
    this.recordBudget = recordBudget;
    this.segment = new SegmentBuilder(limits);
    this.output = merge.getOutput().toBuilder();
  }

  /** Returns the advanced merge, which has no inputs if it is complete. */
  CompletableFuture<BatchMerge> advanceMerge() {
    BatchRow startKey = BatchRow.fromSortKey(merge.getNextKey());
    // Every cursor starts its first read here, so the reads are concurrent.
    List<RunCursor> inputs =
        merge.getInputsList().stream()
            .map(input -> new RunCursor(store, input.getSegmentsList(), startKey))
            .toList();
    return Futures.mapConcurrently(inputs, 1, this::advanceAndEnqueue)
        .thenCompose(unused -> Futures.repeatStep(this::scheduleStep))
        .thenApply(unused -> describeProgress());
  }

  private CompletableFuture<Boolean> scheduleStep() {
    return CompletableFuture.completedFuture(this)
        .thenComposeAsync(
            RunMerger::mergeBufferedRows, store.getScheduler().getBackgroundExecutor());
  }

  /** Merges until an input needs a read or the segment is full. Yields whether to continue. */
  private CompletableFuture<Boolean> mergeBufferedRows() {
    while (!cursors.isEmpty() && !segment.isFull()) {
      RunCursor cursor = cursors.remove();
      RunCursor competitor = cursors.peek();
      do {
        segment.addRow(cursor.getRow());
        if (!cursor.tryAdvance()) {
          return advanceAndEnqueue(cursor).thenApply(unused -> true);
        }
      } while (!segment.isFull()
          && (competitor == null || cursor.getRow().compareKey(competitor.getRow()) < 0));
      cursors.add(cursor);
    }
    return segment
        .appendTo(output, writer)
        .thenApply(
            unused -> {
              segment = new SegmentBuilder(limits);
              long writtenCount = output.getRecordCount() - merge.getOutput().getRecordCount();
              return !cursors.isEmpty() && writtenCount < recordBudget;
            });
  }

  private CompletableFuture<Boolean> advanceAndEnqueue(RunCursor cursor) {
    return cursor.advanceRow().thenApply(hasRow -> hasRow && cursors.add(cursor));
  }

  private BatchMerge describeProgress() {
    BatchMerge.Builder advanced = BatchMerge.newBuilder().setOutput(output);
    if (cursors.isEmpty()) {
      return advanced.build();
    }
    BatchRow nextKey = cursors.element().getRow();
    for (BatchRun input : merge.getInputsList()) {
      List<BatchSegment> segments = input.getSegmentsList();
      int firstIndex =
          Math.max(0, SegmentReader.findFloorIndex(segments, BatchSegment::getFirstKey, nextKey));
      advanced.addInputs(
          input.toBuilder()
              .clearSegments()
              .addAllSegments(segments.subList(firstIndex, segments.size())));
    }
    return advanced.setNextKey(nextKey.toSortKey()).build();
  }
}
