package io.tablelog.planner.engine;

import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Applies a blocking function to the next inputs on other threads, while the caller consumes
 * earlier results. This hides the store's latency within one task. Not thread-safe.
 */
public final class Prefetcher<I, O> implements AutoCloseable {
  /** Limits the inputs in progress beyond the first two. */
  private static final long MAX_WEIGHT = 128 << 20;

  private final Executor executor;
  private final List<I> inputs;
  private final int maxCount;
  private final ToLongFunction<I> weigher;
  private final Function<I, O> function;
  private final Deque<CompletableFuture<O>> results = new ArrayDeque<>();
  private int startedCount;
  private long weight;

  /** Creates a prefetcher of up to {@code maxCount} inputs, whose weights are in bytes. */
  public Prefetcher(
      Executor executor,
      List<I> inputs,
      int maxCount,
      ToLongFunction<I> weigher,
      Function<I, O> function) {
    this.executor = executor;
    this.inputs = inputs;
    this.maxCount = maxCount;
    this.weigher = weigher;
    this.function = function;
  }

  /**
   * Returns how many files each core should have in progress. On a local disk more threads hide no
   * latency, and they starve the JIT compiler.
   */
  public static int getCountPerCore(ObjectStore store) {
    return isLocal(store) ? 1 : 16;
  }

  public static boolean isLocal(ObjectStore store) {
    return new FileStores.StoredFile(store, "data").findLocalPath().isPresent();
  }

  /** Waits until {@code operation} has succeeded or failed. */
  public static void awaitCompletion(CompletableFuture<?> operation) {
    operation.handle((value, failure) -> true).join();
  }

  /** Returns the result for the next input. */
  public O takeNext() {
    while (startedCount < inputs.size()
        && results.size() < maxCount
        && (results.size() < 2 || weight < MAX_WEIGHT)) {
      I input = inputs.get(startedCount++);
      weight += weigher.applyAsLong(input);
      results.add(CompletableFuture.supplyAsync(() -> function.apply(input), executor));
    }
    O result = Transfers.awaitResult(results.element());
    weight -= weigher.applyAsLong(inputs.get(startedCount - results.size()));
    var unused = results.remove();
    return result;
  }

  /** Waits for the calls in progress, so that none uses an engine that its caller has closed. */
  @Override
  public void close() {
    results.forEach(Prefetcher::awaitCompletion);
  }
}
