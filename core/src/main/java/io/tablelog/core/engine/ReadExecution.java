package io.tablelog.core.engine;

import io.tablelog.core.index.ScanExecutor;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Schedules the steps of one read, and discards them once its caller has gone. Thread-safe. */
final class ReadExecution<R> implements ScanExecutor {
  private final String table;
  private final RequestContext context;
  private final EngineResources resources;
  private final CompletableFuture<R> result = new CompletableFuture<>();

  private ReadExecution(String table, RequestContext context, EngineResources resources) {
    this.table = table;
    this.context = context;
    this.resources = resources;
  }

  /** Returns the result of {@code read}, or a failure as soon as one of its steps is discarded. */
  static <R> CompletableFuture<R> runRead(
      String table,
      RequestContext context,
      EngineResources resources,
      Function<ReadExecution<R>, CompletableFuture<R>> read) {
    ReadExecution<R> execution = new ReadExecution<>(table, context, resources);
    Futures.observeOutcome(
        read.apply(execution), execution.result::complete, execution.result::completeExceptionally);
    return execution.result;
  }

  /** Queues a short step. */
  void queueStep(Runnable step) {
    resources.planQueue().queueTask(table, context.getClient(), () -> runUnlessCancelled(step));
  }

  /** Runs a short step on the calling thread if that has time, and otherwise queues it. */
  void runOrQueueStep(Runnable step) {
    resources.planQueue().runOrQueue(table, context.getClient(), () -> runUnlessCancelled(step));
  }

  /** Queues a long step, once the read is admitted as a scan. */
  @Override
  public void execute(Runnable step) {
    var unused =
        context
            .admitScan()
            .thenRun(
                () ->
                    resources
                        .scanQueue()
                        .queueTask(table, context.getClient(), () -> runUnlessCancelled(step)));
  }

  @Override
  public void checkCancellation() {
    context.checkCancellation();
  }

  @Override
  public void checkWideScan() {
    context.checkWideScan();
  }

  private void runUnlessCancelled(Runnable step) {
    if (context.isCancelled()) {
      result.completeExceptionally(ServiceException.createCancellation());
    } else if (!result.isDone()) {
      step.run();
    }
  }
}
