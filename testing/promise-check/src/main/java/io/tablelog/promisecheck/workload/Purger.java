package io.tablelog.promisecheck.workload;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.data.DataEngine;
import io.tablelog.jobs.JobResult;
import io.tablelog.maintenance.MaintenanceWorker;
import io.tablelog.maintenance.PurgeResult;
import io.tablelog.maintenance.WorkerSettings;
import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Recorder;
import io.tablelog.promisecheck.history.Request.Overwrite;
import io.tablelog.promisecheck.history.Request.RunTask;
import io.tablelog.promisecheck.history.Request.Task;
import io.tablelog.promisecheck.history.Response;
import io.tablelog.promisecheck.history.RowRange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Purges in a loop in the coordinator. A client's purge is usually ended by a kill or by its short
 * request timeout, and only a complete purge promises anything.
 */
public final class Purger implements AutoCloseable {
  private static final Duration INTERVAL = Duration.ofSeconds(1);
  private static final Duration FINISH_TIMEOUT = Duration.ofMinutes(5);

  /** Longer than a purge without faults, and shorter than its wait for a pin. */
  private static final Duration PIN_DURATION = Duration.ofSeconds(20);

  private final Catalog catalog;
  private final Path historyDirectory;
  private final FutureTask<Integer> task = new FutureTask<>(this::purgeUntilStopped);
  private volatile boolean isStopping;

  /** The purger closes {@code catalog}. */
  public Purger(Catalog catalog, Path historyDirectory) {
    this.catalog = catalog;
    this.historyDirectory = historyDirectory;
  }

  public void startPurging() {
    new Thread(task, "purger").start();
  }

  /** Starts no further purge once one has been complete. */
  public void requestStop() {
    isStopping = true;
  }

  /** Waits for the last purge after {@link #requestStop}. */
  public void awaitStop() throws InterruptedException, ExecutionException {
    try {
      task.get(FINISH_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      throw new IllegalStateException(
          "A purge is blocked, or none was complete, after %s without faults"
              .formatted(FINISH_TIMEOUT),
          e);
    }
  }

  /**
   * Deletes a partition while a transaction pins its files, and purges. The faults leave few pins
   * that outlast a purge, so this is what exposes a purge that does not wait for one. Call it after
   * {@link #awaitStop}.
   */
  public void purgeBesidePin(Path temporaryDirectory)
      throws IOException, InterruptedException, ExecutionException {
    Table table = catalog.loadTable(Workload.TABLE_NAME);
    try (Recorder recorder = new Recorder(historyDirectory, "pinned-purger");
        DataEngine engine =
            DataEngine.builder()
                .setTemporaryDirectory(temporaryDirectory)
                .setThreadCount(1)
                .build()) {
      FutureTask<Response> purge = new FutureTask<>(() -> recordPurge(recorder));
      try (Transaction unusedPin = table.beginTransaction()) {
        deleteBusiestPartition(table, engine, recorder);
        new Thread(purge, "pinned-purger").start();
        try {
          purge.get(PIN_DURATION.toSeconds(), TimeUnit.SECONDS);
        } catch (TimeoutException expected) {
          // A correct purge waits for the pin.
        }
      }
      purge.get(FINISH_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    } catch (TimeoutException e) {
      throw new IllegalStateException("A purge is blocked after the release of a pin", e);
    }
  }

  private static void deleteBusiestPartition(Table table, DataEngine engine, Recorder recorder) {
    Batch batch = new Batch("pinned-purger", 1, "");
    var unused =
        recorder.recordCall(
            new Overwrite(batch, new RowRange(0, 0, Long.MAX_VALUE), List.of()),
            () -> {
              JobResult result =
                  engine.deleteRows(table, "part = 0").commitBatch(Conversions.toBatchId(batch));
              return Response.createCommitted(result.version(), result.duplicate());
            });
  }

  private Response recordPurge(Recorder recorder) {
    return recorder.recordCall(new RunTask(Task.PURGE), () -> purgeTable(catalog));
  }

  static Response purgeTable(Catalog catalog) {
    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT)) {
      PurgeResult result =
          worker.purgeTable(Workload.TABLE_NAME, Predicates.alwaysTrue(), Workload.CLEANUP_OPTIONS);
      return result.complete()
          ? Response.createResult(0, Digest.EMPTY)
          : Response.createFailure(Outcome.INCOMPLETE_PURGE, 0, result.toString());
    } catch (RuntimeException e) {
      return Conversions.toResponse(e);
    } catch (InterruptedException e) {
      throw new AssertionError("Only a failed run interrupts a purge", e);
    }
  }

  /** Returns the number of complete purges. */
  private int purgeUntilStopped() throws IOException, InterruptedException {
    int completeCount = 0;
    try (Recorder recorder = new Recorder(historyDirectory, "purger")) {
      while (!task.isCancelled() && (!isStopping || completeCount == 0)) {
        if (recordPurge(recorder).outcome() == Outcome.OK) {
          completeCount++;
        }
        Thread.sleep(INTERVAL.toMillis());
      }
    }
    return completeCount;
  }

  @Override
  public void close() {
    task.cancel(/* mayInterruptIfRunning= */ true);
    catalog.close();
  }
}
