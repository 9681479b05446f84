package io.tablelog.core.batch;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.BatchMapManifest;
import io.tablelog.core.format.BatchMerge;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.BatchRun;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Size-tiered compaction for one checkpoint. It merges only runs of the previous manifest, so it
 * never writes an object that the new manifest omits.
 */
record RunCompaction(PartStore store, PartWriter writer, RunLimits limits) {
  /** The number of runs that fills a tier, and the ratio between the sizes of adjacent tiers. */
  private static final int FAN_IN = 4;

  /** Rows that each merge advances per new record. Above 1, it ends before its tier refills. */
  private static final int MERGE_RATE = 2;

  CompletableFuture<BatchMapManifest> writeManifest(
      BatchMapManifest previous, List<BatchRecord> newRecords, boolean rewriteAll) {
    List<CompletableFuture<BatchMerge>> results = new ArrayList<>();
    long recordBudget = (long) MERGE_RATE * newRecords.size();
    for (BatchMerge merge : previous.getMergesList()) {
      results.add(rewriteAll ? rewriteMerge(merge) : advanceMerge(merge, recordBudget));
    }
    for (List<BatchRun> tier : groupByTier(previous.getRunsList())) {
      if (rewriteAll || tier.size() >= FAN_IN) {
        BatchMerge merge = BatchMerge.newBuilder().addAllInputs(tier).build();
        results.add(advanceMerge(merge, rewriteAll ? Long.MAX_VALUE : recordBudget));
      } else {
        tier.forEach(run -> results.add(completedFuture(createCompletedMerge(run))));
      }
    }
    if (!newRecords.isEmpty()) {
      results.add(writeRun(newRecords).thenApply(RunCompaction::createCompletedMerge));
    }
    return Futures.collectResults(results).thenApply(RunCompaction::buildManifest);
  }

  private List<List<BatchRun>> groupByTier(List<BatchRun> runs) {
    Map<Integer, List<BatchRun>> tiers = new TreeMap<>();
    for (BatchRun run : runs) {
      int tier = 0;
      for (long size = limits.smallestTierRecordCount();
          size <= run.getRecordCount();
          size *= FAN_IN) {
        tier++;
      }
      tiers.computeIfAbsent(tier, unused -> new ArrayList<>()).add(run);
    }
    return List.copyOf(tiers.values());
  }

  private CompletableFuture<BatchMerge> advanceMerge(BatchMerge merge, long recordBudget) {
    return new RunMerger(store, writer, limits, merge, recordBudget).advanceMerge();
  }

  /** Copies the output so far, and appends the rest of the inputs to the copy. */
  private CompletableFuture<BatchMerge> rewriteMerge(BatchMerge merge) {
    return advanceMerge(
            BatchMerge.newBuilder().addInputs(merge.getOutput()).build(), Long.MAX_VALUE)
        .thenCompose(
            copy ->
                advanceMerge(
                    merge.toBuilder().setOutput(copy.getOutput()).build(), Long.MAX_VALUE));
  }

  private CompletableFuture<BatchRun> writeRun(List<BatchRecord> records) {
    BatchRun.Builder run = BatchRun.newBuilder();
    return CompletableFuture.supplyAsync(
            () -> records.stream().map(BatchRow::fromRecord).sorted(BatchRow::compareKey).toList(),
            store.getScheduler().getBackgroundExecutor())
        .thenApply(List::iterator)
        .thenCompose(rows -> Futures.repeatStep(() -> appendSegment(run, rows)))
        .thenApply(unused -> run.build());
  }

  private CompletableFuture<Boolean> appendSegment(BatchRun.Builder run, Iterator<BatchRow> rows) {
    return completedFuture(new SegmentBuilder(limits))
        .thenComposeAsync(
            segment -> {
              while (rows.hasNext() && !segment.isFull()) {
                segment.addRow(rows.next());
              }
              return segment.appendTo(run, writer);
            },
            store.getScheduler().getBackgroundExecutor())
        .thenApply(unused -> rows.hasNext());
  }

  private static BatchMerge createCompletedMerge(BatchRun run) {
    return BatchMerge.newBuilder().setOutput(run).build();
  }

  private static BatchMapManifest buildManifest(List<BatchMerge> merges) {
    BatchMapManifest.Builder manifest = BatchMapManifest.newBuilder();
    long digest = 0;
    for (BatchMerge merge : merges) {
      if (merge.getInputsCount() == 0) {
        manifest.addRuns(merge.getOutput());
        digest += merge.getOutput().getDigest();
      } else {
        manifest.addMerges(merge);
        digest += merge.getInputsList().stream().mapToLong(BatchRun::getDigest).sum();
      }
    }
    return manifest.setDigest(digest).build();
  }
}
