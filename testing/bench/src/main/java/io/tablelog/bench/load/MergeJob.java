package io.tablelog.bench.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.bench.driver.PendingWrite;
import io.tablelog.bench.driver.SyntheticFile;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.FileArray;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.workload.KeyRange;
import io.tablelog.bench.workload.MergeGroup;
import io.tablelog.bench.workload.PartitionRange;
import io.tablelog.bench.workload.ReadSet;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;

/** One merge or compaction: reads its slice, writes files over its duration, and commits. */
final class MergeJob implements Job {
  private final GroupContext context;
  private final MergeGroup group;
  private final PartitionRange slice;
  private final long durationNanos;

  MergeJob(GroupContext context, MergeGroup group, int sliceIndex) {
    this.context = context;
    this.group = group;
    this.slice =
        group
            .getPartitions(context.table().group().partitionCount())
            .getSlice(sliceIndex, group.settings().count());
    this.durationNanos = Seconds.toNanos(group.durationS());
  }

  /** Submits the merge's runs to {@code merge}. Each is timed from when its commit is due. */
  void scheduleBatches(
      String writerId, CommittingClient merge, EventLoop loop, SplittableRandom random) {
    CallSchedule schedule =
        CallSchedule.drawSchedule(group, context.workload().durationS(), random);
    schedule.scheduleCalls(
        loop,
        0,
        callIndex ->
            merge.submitBatch(
                new BatchName(writerId, context.getBatchNumber(callIndex)),
                random.nextLong(),
                CallSample.Kind.MERGE,
                schedule.getCallNanos(callIndex) + durationNanos));
  }

  @Override
  public CompletableFuture<OpenAttempt> prepareAttempt(
      ClientProcess process, Batch batch, boolean isFirstAttempt) {
    // A merge that starts late, or again, still needs its whole duration.
    if (!isFirstAttempt
        || process.getNanos() > batch.sample().dueNanos - durationNanos + Seconds.toNanos(1)) {
      batch.sample().dueNanos = process.getNanos() + durationNanos;
    }
    long dueNanos = batch.sample().dueNanos;
    FileQuery query =
        new FileQuery(
            List.of(slice),
            group.readSet() == ReadSet.PREDICATE ? group.getKeys() : KeyRange.UNBOUNDED);
    return process
        .beginTransaction(batch, query, group.readSet())
        .thenCompose(
            attempt ->
                rewriteFiles(process, attempt, new SplittableRandom(batch.seed()), dueNanos)
                    .thenCompose(unused -> process.waitUntil(dueNanos))
                    .thenApply(unused -> attempt));
  }

  /** Writes one share of the files each second, at the start of that second. */
  private CompletableFuture<Void> rewriteFiles(
      ClientProcess process, OpenAttempt attempt, SplittableRandom random, long dueNanos) {
    PendingWrite.Removal removal =
        attempt.write().removeNewestFiles(group.removedFileCount(), group.getKeys());
    attempt.record().removedFiles = removal.files();
    // A compaction of no files has no output.
    int fileCount =
        group.readSet() == ReadSet.FILES && removal.files().getSize() == 0
            ? 0
            : group.addedFileCount();
    int stepCount = Math.min(fileCount, Math.max(1, (int) group.durationS()));
    AtomicInteger nextStep = new AtomicInteger();
    return Futures.repeatStep(
        () -> {
          long step = nextStep.getAndIncrement();
          if (step == stepCount) {
            return completedFuture(false);
          }
          IntStream fileIndexes =
              IntStream.range(
                  (int) (fileCount * step / stepCount), (int) (fileCount * (step + 1) / stepCount));
          return process
              .waitUntil(dueNanos - durationNanos + durationNanos / stepCount * step)
              .thenCompose(
                  unused ->
                      process.writeFiles(
                          attempt,
                          fileIndexes
                              .mapToObj(index -> drawOutputFile(index, removal, random))
                              .toList()))
              .thenApply(unused -> true);
        });
  }

  /** The output files hold the rows of the input files, in their partitions. */
  private SyntheticFile drawOutputFile(
      int index, PendingWrite.Removal removal, SplittableRandom random) {
    FileArray inputs = removal.files();
    if (inputs.getSize() == 0) {
      return SyntheticFile.drawFile(
          random, slice.first() + index % slice.getSize(), group.getKeys());
    }
    int partition =
        inputs.getPartition((int) ((long) index * inputs.getSize() / group.addedFileCount()));
    long rowCount =
        removal.rowCount() / group.addedFileCount()
            + (index < removal.rowCount() % group.addedFileCount() ? 1 : 0);
    return SyntheticFile.drawFile(random, partition, group.getKeys()).withRowCount(rowCount);
  }

  @Override
  public boolean preparesAhead() {
    return false;
  }

  @Override
  public int getMaxAttempts() {
    return group.maxAttempts();
  }

  @Override
  public SystemUnderTest.ClientRole getRole() {
    return SystemUnderTest.ClientRole.MERGE;
  }
}
