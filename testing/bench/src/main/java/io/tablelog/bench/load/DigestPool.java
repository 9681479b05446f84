package io.tablelog.bench.load;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Computes the digests of large plans, so that they do not delay the delivery of other answers.
 * Each waiting task holds a plan. When the queue is full, the delivering thread therefore runs the
 * task, which slows the client's reads.
 */
final class DigestPool implements Executor {
  static final int QUEUE_CAPACITY = 64;

  private final ThreadPoolExecutor executor;

  DigestPool(int threadCount) {
    executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(QUEUE_CAPACITY),
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("bench-digest-%d").build(),
            new ThreadPoolExecutor.CallerRunsPolicy());
  }

  @Override
  public void execute(Runnable task) {
    executor.execute(task);
  }

  /** Completes the queued tasks. Later ones are discarded. */
  void stopPool() throws InterruptedException {
    executor.shutdown();
    checkState(
        executor.awaitTermination(10, TimeUnit.MINUTES), "The scan digests were not completed");
  }
}
