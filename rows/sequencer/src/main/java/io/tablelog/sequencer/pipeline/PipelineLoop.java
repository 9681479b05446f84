package io.tablelog.sequencer.pipeline;

import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.runtime.CallerRunsExecutor;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the tasks that change a pipeline's state, one at a time. None of them may block. After each,
 * the pipeline starts the work that has become possible.
 */
public final class PipelineLoop implements Executor {
  /** For work that blocks. A commit must end also while the process cannot start threads. */
  public static final Executor THREADS =
      new CallerRunsExecutor(
          Executors.newCachedThreadPool(
              new ThreadFactoryBuilder()
                  .setDaemon(true)
                  .setNameFormat("tablelog-sequencer-%d")
                  .build()));

  private final Executor sequence = MoreExecutors.newSequentialExecutor(THREADS);
  private final Runnable advancePipeline;

  private final Consumer<Throwable> handleFailure;

  PipelineLoop(Runnable advancePipeline, Consumer<Throwable> handleFailure) {
    this.handleFailure = handleFailure;
    this.advancePipeline = advancePipeline;
  }

  @Override
  public void execute(Runnable task) {
    sequence.execute(
        () -> {
          try {
            task.run();
            advancePipeline.run();
          } catch (RuntimeException | Error failure) {
            handleFailure.accept(failure);
          }
        });
  }

  @CanIgnoreReturnValue
  public Scheduler.Cancellable scheduleTask(Duration delay, Runnable task) {
    return SystemScheduler.getInstance().scheduleTask(delay, () -> execute(task));
  }

  /** Passes the result or the unwrapped failure of {@code future} to a task of this loop. */
  public <T> void observeOutcome(
      CompletableFuture<T> future, BiConsumer<@Nullable T, @Nullable Throwable> task) {
    var unused =
        future.whenComplete(
            (result, failure) ->
                execute(
                    () ->
                        task.accept(
                            result, failure == null ? null : Futures.unwrapFailure(failure))));
  }

  /** Blocks until the loop has run {@code task}. */
  <T> T callTask(Supplier<T> task) {
    return Transfers.awaitResult(CompletableFuture.supplyAsync(task, this));
  }

  void runTask(Runnable task) {
    Transfers.awaitResult(CompletableFuture.runAsync(task, this));
  }
}
