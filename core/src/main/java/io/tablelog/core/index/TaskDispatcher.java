package io.tablelog.core.index;

import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** Keeps long computations off the calling thread, which may be the commit loop's. */
final class TaskDispatcher {
  /** The number of files that can be sorted or evaluated in about a millisecond. */
  static final int MAX_INLINE_FILE_COUNT = 4096;

  private TaskDispatcher() {}

  /** Starts {@code task} on {@code executor} if {@code isLong}, and otherwise now. */
  static <T> CompletableFuture<T> runTask(
      Executor executor, boolean isLong, Supplier<CompletableFuture<T>> task) {
    return isLong ? runOnExecutor(executor, task) : Futures.callOperation(task);
  }

  /** Like {@link #runTask}, for a synchronous computation. */
  static <T> CompletableFuture<T> computeValue(
      Executor executor, boolean isLong, Supplier<T> task) {
    return runTask(executor, isLong, () -> CompletableFuture.completedFuture(task.get()));
  }

  /** Like {@link #runTask}, for a task that a commit waits for. It passes scans and checkpoints. */
  static <T> CompletableFuture<T> runUrgentTask(
      PartStore store, boolean isLong, Supplier<CompletableFuture<T>> task) {
    return runTask(store.getScheduler().getUrgentExecutor(), isLong, task);
  }

  /** Like {@link #runUrgentTask}, for a synchronous computation. */
  static <T> CompletableFuture<T> computeUrgently(
      PartStore store, boolean isLong, Supplier<T> task) {
    return runUrgentTask(store, isLong, () -> CompletableFuture.completedFuture(task.get()));
  }

  static <T> CompletableFuture<T> runInBackground(
      PartStore store, Supplier<CompletableFuture<T>> task) {
    return runOnExecutor(store.getScheduler().getBackgroundExecutor(), task);
  }

  static <T> CompletableFuture<T> runOnExecutor(
      Executor executor, Supplier<CompletableFuture<T>> task) {
    return CompletableFuture.completedFuture(task).thenComposeAsync(Supplier::get, executor);
  }
}
