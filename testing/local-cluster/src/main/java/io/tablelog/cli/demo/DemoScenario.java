package io.tablelog.cli.demo;

import static io.tablelog.cli.framework.Quantities.formatCount;

import io.tablelog.cli.demo.DemoChecker.Check;
import io.tablelog.cli.framework.CommandFailedException;
import io.tablelog.cli.framework.Processes;
import io.tablelog.client.Committed;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.verify.Verification;
import io.tablelog.jobs.JobResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionService;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The demo's jobs and faults. The streams' progress triggers each step, so any speed works. */
final class DemoScenario implements AutoCloseable {
  static final int KILLED_STREAM = 1;
  private static final int PAUSED_STREAM = 2;
  private static final int KILL_BATCH = 5;
  private static final int PAUSE_BATCH = 8;
  private static final int SERVER_KILL_BATCH = 13;
  private static final int STORAGE_KILL_BATCH = 19;
  private static final int BATCHES_PER_UPSERT_RERUN = 12;
  private static final int DASHBOARD_COUNT = 2;
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration DASHBOARD_INTERVAL = Duration.ofMillis(300);
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(4);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final DemoBatch BACKFILL = new DemoBatch(0, 1);

  private interface Task {
    void runTask() throws Exception;
  }

  private final DemoDeployment deployment;
  private final Path directory;
  private final Consumer<String> eventLog;
  private final DemoHistory history = new DemoHistory();
  private final List<WriterProcess> writers = new CopyOnWriteArrayList<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final CompletionService<Boolean> tasks = new ExecutorCompletionService<>(executor);
  private final CountDownLatch unfinishedWriterCount =
      new CountDownLatch(DemoBatch.WRITER_KINDS.size() - 1);
  private final AtomicLong deletedFileCount = new AtomicLong();
  private final Thread shutdownHook = new Thread(this::killWriters, "demo-shutdown");
  private int taskCount;

  DemoScenario(DemoDeployment deployment, Path directory, Consumer<String> eventLog) {
    this.deployment = deployment;
    this.directory = directory;
    this.eventLog = eventLog;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Runs all jobs to their end, and checks the outcome. */
  List<Check> runScenario() throws IOException, InterruptedException, ExecutionException {
    try (TableJobs jobs = openClient()) {
      JobResult result = jobs.createTable(BACKFILL);
      eventLog.accept(
          "Created "
              + DemoBatch.TABLE_NAME
              + " with "
              + formatCount(result.added().rowCount(), "row"));
    }
    eventLog.accept(
        "Starting 3 stream processes, 3 upsert streams, 2 merge jobs, a delete job, 2 dashboards, compaction and cleanup");
    IntStream.range(1, DemoBatch.WRITER_KINDS.size()).forEach(this::startWriter);
    startTask(this::killNodes);
    for (int index = 0; index < DASHBOARD_COUNT; index++) {
      startPeriodicTask(DASHBOARD_INTERVAL, TableJobs::refreshDashboard);
    }
    startPeriodicTask(
        MAINTENANCE_INTERVAL,
        jobs -> {
          var unused = jobs.compactTable();
        });
    startPeriodicTask(MAINTENANCE_INTERVAL, this::runCleanup);
    startPeriodicTask(PROGRESS_INTERVAL, jobs -> reportProgress());
    waitForTasks();
    return checkOutcome();
  }

  @Override
  public void close() {
    killWriters();
    Processes.removeShutdownHook(shutdownHook);
  }

  private void killWriters() {
    executor.shutdownNow();
    writers.forEach(WriterProcess::killProcess);
  }

  private void startWriter(int writerIndex) {
    startTask(
        () -> {
          switch (writerIndex) {
            case KILLED_STREAM -> runKilledStream();
            case PAUSED_STREAM -> runPausedStream();
            case DemoBatch.HEALTHY_STREAM -> startStream(writerIndex, 0).waitForCompletion();
            default -> runStatements(writerIndex);
          }
          unfinishedWriterCount.countDown();
        });
  }

  private void runKilledStream() throws IOException, InterruptedException {
    WriterProcess original = startStream(KILLED_STREAM, KILL_BATCH);
    original.waitForBreakpoint();
    original.killProcess();
    eventLog.accept(
        "FAULT  Killed stream-1 just before it commits batch "
            + KILL_BATCH
            + "; rerunning it from batch 1");
    WriterProcess rerun = startStream(KILLED_STREAM, 0);
    Committed commit = rerun.waitForBatch(KILL_BATCH);
    eventLog.accept(
        "The rerun of stream-1 skipped its committed batches; batch %d is version %d"
            .formatted(KILL_BATCH, commit.version()));
    rerun.waitForCompletion();
  }

  private void runPausedStream() throws IOException, InterruptedException {
    WriterProcess original = startStream(PAUSED_STREAM, PAUSE_BATCH);
    original.waitForBreakpoint();
    original.pauseProcess();
    eventLog.accept(
        "FAULT  Paused stream-2 just before it commits batch "
            + PAUSE_BATCH
            + "; starting a retry");
    WriterProcess retry = startStream(PAUSED_STREAM, 0);
    eventLog.accept(
        "The retry of stream-2 committed batch %d as version %d"
            .formatted(PAUSE_BATCH, retry.waitForBatch(PAUSE_BATCH).version()));
    original.resumeProcess();
    Committed commit = original.waitForBatch(PAUSE_BATCH);
    eventLog.accept(
        "Resumed stream-2: it got version %d, duplicate=%s. Both copies keep running"
            .formatted(commit.version(), commit.duplicate()));
    original.waitForCompletion();
    retry.waitForCompletion();
  }

  private void runStatements(int writerIndex) throws IOException, InterruptedException {
    try (TableJobs jobs = openClient()) {
      for (DemoBatch batch : DemoBatch.listBatches(writerIndex)) {
        waitForHealthyStream(batch.getTrigger().batchNumber());
        long version = jobs.runStatement(batch).version();
        if (batch.getKind() == DemoBatch.Kind.UPSERT
            && batch.batchNumber() % BATCHES_PER_UPSERT_RERUN != 0) {
          continue;
        }
        eventLog.accept(
            "%s committed batch %d as version %d; its blind rerun got version %d"
                .formatted(
                    batch.toBatchId().writerId(),
                    batch.batchNumber(),
                    version,
                    jobs.runStatement(batch).version()));
      }
    }
  }

  private void killNodes() throws IOException, InterruptedException {
    waitForHealthyStream(SERVER_KILL_BATCH);
    String address;
    try (TableJobs jobs = openClient()) {
      address = jobs.findCommittingServer();
    }
    String serverName = deployment.killServer(address);
    eventLog.accept("FAULT  Killed " + serverName + ", the committing server");
    waitForHealthyStream(STORAGE_KILL_BATCH);
    String storageNodeName = deployment.killStorageNode();
    eventLog.accept("FAULT  Killed " + storageNodeName);
  }

  private void runCleanup(TableJobs jobs) {
    CleanupResult result = jobs.cleanUpTable();
    deletedFileCount.addAndGet(result.removedFileCount() + result.orphanCount());
  }

  private void reportProgress() {
    eventLog.accept(
        "       version %d: %d of %d batches, %s, %s deleted"
            .formatted(
                history.findHighestVersion(),
                history.countBatches(),
                DemoBatch.listAllBatches().size(),
                formatCount(history.getObservations().size(), "dashboard read"),
                formatCount(deletedFileCount.get(), "file")));
  }

  private List<Check> checkOutcome() throws IOException, InterruptedException {
    eventLog.accept("All jobs have finished; checking the table with a new client");
    try (TableJobs jobs = openClient()) {
      Processes.waitUntil(
          "cleanup has deleted a file",
          STEP_TIMEOUT,
          () -> {
            runCleanup(jobs);
            return deletedFileCount.get() > 0;
          });
      Verification verification = jobs.loadTable().verifyTable();
      DemoChecker checker = new DemoChecker(history);
      return List.of(
          checker.checkRows(DemoBatch.listAllBatches(), jobs.readAllRows()),
          checker.checkReruns(),
          checker.checkAtomicity(),
          checker.checkFreshness(),
          new Check(
              "The log, checkpoints and retained files are intact after cleanup",
              verification.isValid(),
              formatCount(deletedFileCount.get(), "file")
                  + " deleted"
                  + (verification.isValid() ? "" : "; " + verification.problems())));
    }
  }

  private void waitForHealthyStream(int batchNumber) throws IOException, InterruptedException {
    DemoBatch batch = new DemoBatch(DemoBatch.HEALTHY_STREAM, batchNumber);
    Processes.waitUntil(batch + " is committed", STEP_TIMEOUT, () -> history.isAcknowledged(batch));
  }

  private WriterProcess startStream(int writerIndex, int breakpointBatch) throws IOException {
    WriterProcess writer =
        new WriterProcess(
            writerIndex, breakpointBatch, deployment.getEnvironment(), directory, history);
    writers.add(writer);
    if (executor.isShutdown()) {
      // close() may have run before this writer was in the list.
      writer.killProcess();
    }
    return writer;
  }

  private TableJobs openClient() {
    return new TableJobs(deployment.getEnvironment(), history);
  }

  private void startPeriodicTask(Duration interval, Consumer<TableJobs> step) {
    startTask(
        () -> {
          try (TableJobs jobs = openClient()) {
            while (!unfinishedWriterCount.await(interval.toMillis(), TimeUnit.MILLISECONDS)) {
              step.accept(jobs);
            }
          }
        });
  }

  private void startTask(Task task) {
    taskCount++;
    var unused =
        tasks.submit(
            () -> {
              task.runTask();
              return true;
            });
  }

  /** Throws the first failure of any task. */
  private void waitForTasks() throws InterruptedException, ExecutionException {
    for (int index = 0; index < taskCount; index++) {
      Future<Boolean> task = tasks.poll(STEP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      if (task == null) {
        throw new CommandFailedException(
            "No job of the demo finished within " + STEP_TIMEOUT.toMinutes() + " minutes");
      }
      task.get();
    }
  }
}
