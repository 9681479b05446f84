package io.tablelog.bench.load;

import io.tablelog.bench.driver.SyntheticFile;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.workload.KeyRange;
import io.tablelog.bench.workload.PartitionRange;
import io.tablelog.bench.workload.ReadSet;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.bench.workload.WriterGroup;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The batches of a writer group, and their schedule. */
final class WriterJob implements Job {
  /** The longest time by which a blind append's files are created before its commit is due. */
  static final double MAX_LEAD_S = 2;

  private final GroupContext context;
  private final WriterGroup group;
  private final PartitionSampler partitions;

  WriterJob(GroupContext context, WriterGroup group) {
    this.context = context;
    this.group = group;
    this.partitions =
        new PartitionSampler(
            group.getPartitions(context.table().group().partitionCount()),
            group.settings().partitionSkew());
  }

  /**
   * Submits the batches of one writer to {@code writer}.
   *
   * @param createRerunClient creates a client on {@code loop} that shares nothing with {@code
   *     writer}
   */
  void scheduleBatches(
      String writerId,
      CommittingClient writer,
      Supplier<CommittingClient> createRerunClient,
      EventLoop loop,
      SplittableRandom random) {
    CallSchedule schedule =
        CallSchedule.drawSchedule(group, context.workload().durationS(), random);
    long leadNanos =
        preparesAhead() ? Seconds.toNanos(Math.min(MAX_LEAD_S, group.getIntervalS() / 2)) : 0;
    long runEndNanos = Seconds.toNanos(context.workload().durationS());
    CallSample.Kind kind =
        preparesAhead() ? CallSample.Kind.APPEND : CallSample.Kind.WRITER_TRANSACTION;
    AtomicBoolean isSwapped = new AtomicBoolean();
    schedule.scheduleCalls(
        loop,
        leadNanos,
        callIndex -> {
          int batchIndex = callIndex;
          if (isSwapped.getAndSet(false)) {
            batchIndex--;
          } else if (random.nextDouble() < group.outOfOrderRatio()
              && schedule.hasCall(callIndex + 1)) {
            isSwapped.set(true);
            batchIndex++;
          }
          BatchName name = new BatchName(writerId, context.getBatchNumber(batchIndex));
          long seed = random.nextLong();
          long dueNanos = schedule.getCallNanos(callIndex);
          writer.submitBatch(name, seed, kind, dueNanos);
          if (random.nextDouble() < group.rerunRatio()) {
            long rerunNanos =
                dueNanos
                    + (random.nextBoolean()
                        ? 0
                        : (long) (random.nextDouble() * (runEndNanos - dueNanos)));
            loop.scheduleAt(
                rerunNanos - leadNanos,
                () ->
                    createRerunClient
                        .get()
                        .submitBatch(name, seed, CallSample.Kind.RERUN, rerunNanos));
          }
        });
  }

  @Override
  public CompletableFuture<OpenAttempt> prepareAttempt(
      ClientProcess process, Batch batch, boolean isFirstAttempt) {
    SplittableRandom random = new SplittableRandom(batch.seed());
    List<SyntheticFile> files =
        Stream.generate(
                () ->
                    SyntheticFile.drawFile(
                        random, partitions.drawPartition(random), group.getKeys()))
            .limit(group.filesPerBatch())
            .toList();
    CompletableFuture<OpenAttempt> begun =
        preparesAhead()
            ? process.beginAppend(batch)
            : process.beginTransaction(batch, createQuery(files), group.readSet());
    return begun.thenCompose(
        attempt ->
            process
                .writeFiles(attempt, files)
                .thenCompose(unused -> process.waitUntil(batch.sample().dueNanos))
                .thenApply(unused -> attempt));
  }

  private FileQuery createQuery(List<SyntheticFile> files) {
    return new FileQuery(
        files.stream()
            .map(file -> new PartitionRange(file.partition(), file.partition() + 1))
            .distinct()
            .toList(),
        group.readSet() == ReadSet.PREDICATE ? group.getKeys() : KeyRange.UNBOUNDED);
  }

  /** A writer removes no files, so the read set {@code files} is a blind append too. */
  @Override
  public boolean preparesAhead() {
    return !group.readSet().includesScan();
  }

  @Override
  public int getMaxAttempts() {
    return group.maxAttempts();
  }

  @Override
  public SystemUnderTest.ClientRole getRole() {
    return SystemUnderTest.ClientRole.WRITER;
  }
}
