package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.Change;
import io.tablelog.client.Committed;
import io.tablelog.client.internal.commit.TransactionJob;
import io.tablelog.core.driver.CommitPolicy;
import io.tablelog.core.driver.CommitPolicy.Size;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Jobs that run the production commit driver, beside Poisson streams of appends. */
final class LockWorkload {
  /**
   * A job that reads and extends the partitions {@code tags}.
   *
   * @param redoTime the computation of each round. Each large commit in its backlog adds four times
   *     that.
   */
  record JobShape(List<String> tags, Size size, Duration firstRoundTime, Duration redoTime) {}

  /** The operation of the jobs that are neither small nor groups. */
  private static final String LARGE_OPERATION = "large merge";

  /** The commit latencies of the appends, by their partitions. */
  final ListMultimap<List<String>, Duration> appendTimes = ArrayListMultimap.create();

  /** For each job that needed one, the time from its last exclusive phase to its version. */
  final List<Duration> exclusiveTimes = new ArrayList<>();

  int lostPhaseCount;

  private final Cluster cluster;
  private final EventLoop loop;
  private boolean isRunning = true;

  LockWorkload(Cluster cluster) {
    this.cluster = cluster;
    this.loop = cluster.loop;
  }

  CheckedTable openTable() {
    return loop.awaitResult(CheckedTable.loadTable(cluster, cluster.startClient("client", true)));
  }

  /** Starts {@code writerCount} processes, each of which appends once a second on average. */
  void startAppends(List<String> tags, int writerCount) {
    for (int index = 0; index < writerCount; index++) {
      scheduleAppend(openTable(), tags);
    }
  }

  /** Runs one job after another in a new process, and returns the list of their durations. */
  @CanIgnoreReturnValue
  List<Duration> startJobStream(JobShape shape, Duration pause) {
    CheckedTable table = openTable();
    List<Duration> times = new ArrayList<>();
    Futures.observeOutcome(
        Futures.repeatStep(
            () ->
                runJob(table, shape)
                    .thenAccept(times::add)
                    .thenCompose(unused -> table.client.node().completeAfter(pause))
                    .thenApply(unused -> isRunning)),
        unused -> {},
        failure -> loop.reportViolation("progress: a job failed: " + failure, failure));
    return times;
  }

  void stopStreams() {
    isRunning = false;
    loop.advanceTime(Duration.ofSeconds(30));
  }

  /** Runs the jobs at once, each in a new process, and returns their durations. */
  @CanIgnoreReturnValue
  List<Duration> runJobs(List<JobShape> shapes) {
    List<CheckedTable> tables = Stream.generate(this::openTable).limit(shapes.size()).toList();
    List<CompletableFuture<Duration>> jobs = new ArrayList<>();
    for (int index = 0; index < shapes.size(); index++) {
      jobs.add(runJob(tables.get(index), shapes.get(index)));
    }
    return loop.awaitResult(Futures.collectResults(jobs));
  }

  /** Yields the time from the end of the job's first round to its version. */
  CompletableFuture<Duration> runJob(CheckedTable table, JobShape shape) {
    return runJob(table, shape, () -> {});
  }

  /** {@code exclusiveListener} runs when an exclusive phase starts. */
  CompletableFuture<Duration> runJob(
      CheckedTable table, JobShape shape, Runnable exclusiveListener) {
    return table
        .table
        .beginTransaction()
        .thenCompose(transaction -> new Job(table, transaction, shape, exclusiveListener).runJob());
  }

  private void scheduleAppend(CheckedTable table, List<String> tags) {
    loop.scheduleNanos(
        (long) (loop.random.nextExponential() * 1e9),
        () -> {
          if (isRunning) {
            scheduleAppend(table, tags);
            Futures.observeOutcome(
                table
                    .prepareAppend(createRows(tags))
                    .thenCompose(
                        prepared -> timeStep(prepared.append()::commitWithoutBatchIdAsync)),
                time -> appendTimes.put(tags, time),
                failure -> loop.reportViolation("progress: an append failed", failure));
          }
        });
  }

  private CompletableFuture<Duration> timeStep(Supplier<CompletableFuture<Committed>> step) {
    long startNanos = loop.getNanoTime();
    return step.get().thenApply(committed -> Duration.ofNanos(loop.getNanoTime() - startNanos));
  }

  private static List<Row> createRows(List<String> tags) {
    return tags.stream().map(tag -> new Row(1, tag, 1)).toList();
  }

  /** Each round reads the new files in parallel, computes, and writes to each of its partitions. */
  private final class Job extends TransactionJob<Committed> {
    private static final int MAX_READ_COUNT = 64;

    private final CheckedTable table;
    private final AsyncTransaction transaction;
    private final JobShape shape;
    private final Runnable exclusiveListener;
    private final Map<String, CompletableFuture<List<FileRows>>> reads = new HashMap<>();
    private List<Change> changes = List.of();
    private long grantNanos;

    Job(CheckedTable table, AsyncTransaction transaction, JobShape shape, Runnable listener) {
      super(transaction);
      this.table = table;
      this.transaction = transaction;
      this.shape = shape;
      this.exclusiveListener = listener;
    }

    CompletableFuture<Duration> runJob() {
      shape.tags().forEach(tag -> transaction.recordRead(Predicates.equal("tag", tag)));
      transaction.setOperation(shape.size() == Size.LARGE ? LARGE_OPERATION : "write");
      transaction.setPreviewListener(files -> files.forEach(this::startRead));
      Node node = table.client.node();
      return node.completeAfter(shape.firstRoundTime())
          .thenCompose(unused -> writeFiles())
          .thenAccept(transaction::addFiles)
          .thenCompose(
              unused ->
                  timeStep(
                      () ->
                          driveJob(
                              CommitPolicy.createDefault(shape.size()),
                              node,
                              /* startsExclusively= */ false)))
          .thenApply(
              time -> {
                lostPhaseCount += transaction.getLostHoldCount();
                if (grantNanos != 0) {
                  exclusiveTimes.add(Duration.ofNanos(loop.getNanoTime() - grantNanos));
                }
                return time;
              });
    }

    @Override
    public CompletableFuture<RoundSize> advanceReadVersion() {
      grantNanos = transaction.isHolding() ? loop.getNanoTime() : 0;
      if (transaction.isHolding()) {
        exclusiveListener.run();
      }
      return transaction
          .advanceReadVersion()
          .thenApply(
              advanced -> {
                changes = advanced;
                return changes.isEmpty()
                    ? RoundSize.EMPTY
                    : countLargeCommits() > 0 ? RoundSize.LARGE : RoundSize.SMALL;
              });
    }

    @Override
    public CompletableFuture<Void> runRound() {
      Duration redoTime = shape.redoTime().multipliedBy(1 + 4 * countLargeCommits());
      return Futures.collectResults(
              changes.stream()
                  .flatMap(change -> change.addedFiles().stream())
                  .limit(MAX_READ_COUNT)
                  .map(this::startRead)
                  .toList())
          .thenCompose(unused -> table.client.node().completeAfter(redoTime))
          .thenCompose(unused -> writeFiles())
          .thenCompose(unused -> completedFuture(null));
    }

    @Override
    protected CompletableFuture<Committed> sendCommit() {
      return transaction.commitWithoutBatchId();
    }

    @Override
    protected String getSubject() {
      return "The job " + shape;
    }

    @Override
    protected String describeRemedy() {
      return "";
    }

    /** A group redoes only its own keys. */
    private long countLargeCommits() {
      return shape.size() == Size.GROUP
          ? 0
          : changes.stream()
              .filter(change -> change.entry().operation().equals(LARGE_OPERATION))
              .count();
    }

    @CanIgnoreReturnValue
    private CompletableFuture<List<FileRows>> startRead(DataFile file) {
      return reads.computeIfAbsent(file.getPhysicalPath(), path -> table.readFiles(List.of(file)));
    }

    private CompletableFuture<List<DataFile>> writeFiles() {
      return table.writeFiles(transaction.getFileAllocator(), createRows(shape.tags()));
    }
  }
}
