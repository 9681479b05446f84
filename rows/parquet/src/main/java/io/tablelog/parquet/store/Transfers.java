package io.tablelog.parquet.store;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tablelog.client.TablelogException;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Runs storage requests concurrently on behalf of a blocking job. */
public final class Transfers {
  private Transfers() {}

  /** Returns the results in the order of {@code inputs}, or throws the first failure. */
  public static <I, O> List<O> runConcurrently(
      List<I> inputs, int concurrency, Function<I, CompletableFuture<O>> operation) {
    return awaitResult(Futures.mapConcurrently(inputs, concurrency, operation));
  }

  /** Like {@link #runConcurrently}, for an operation that blocks. No thread outlives the call. */
  public static <I, O> List<O> runOnThreads(
      List<I> inputs, int threadCount, Function<I, O> operation) {
    ExecutorService executor =
        Executors.newFixedThreadPool(
            threadCount,
            new ThreadFactoryBuilder()
                .setDaemon(true)
                .setNameFormat("tablelog-transfer-%d")
                .build());
    try {
      return runConcurrently(
          inputs,
          threadCount,
          input -> CompletableFuture.supplyAsync(() -> operation.apply(input), executor));
    } finally {
      executor.shutdownNow();
      Uninterruptibles.awaitTerminationUninterruptibly(executor);
    }
  }

  /** Waits for {@code future}. An interrupt throws {@link CancellationException}. */
  public static <T> T awaitResult(CompletableFuture<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      Throwables.throwIfUnchecked(Futures.unwrapFailure(requireNonNull(e.getCause())));
      throw new TablelogException("A storage request failed: " + e.getCause(), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      var cancellation = new CancellationException("Interrupted while waiting for storage");
      cancellation.initCause(e);
      throw cancellation;
    }
  }
}
