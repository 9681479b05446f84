package io.tablelog.parquet.batch;

import io.tablelog.parquet.store.Transfers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Spreads the columns over the processors, for rows whose commit a caller waits for. */
public final class ParallelColumns implements ColumnLoop {
  public static final ParallelColumns LOOP = new ParallelColumns();

  private static final int THREAD_COUNT = Math.min(8, Runtime.getRuntime().availableProcessors());

  private ParallelColumns() {}

  /** The caller takes columns too, and waits for no thread that has not taken one. */
  @Override
  public void forEachColumn(int columnCount, ColumnTask task) {
    List<CompletableFuture<Void>> results =
        Stream.generate(CompletableFuture<Void>::new).limit(columnCount).toList();
    AtomicInteger nextIndex = new AtomicInteger();
    Runnable worker =
        () -> {
          for (int index; (index = nextIndex.getAndIncrement()) < columnCount; ) {
            try {
              task.processColumn(index);
              results.get(index).complete(null);
            } catch (IOException failure) {
              results.get(index).completeExceptionally(new UncheckedIOException(failure));
            } catch (RuntimeException | Error failure) {
              results.get(index).completeExceptionally(failure);
            }
          }
        };
    for (int count = 1; count < Math.min(columnCount, THREAD_COUNT); count++) {
      ForkJoinPool.commonPool().execute(worker);
    }
    worker.run();
    Transfers.awaitResult(CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)));
  }
}
