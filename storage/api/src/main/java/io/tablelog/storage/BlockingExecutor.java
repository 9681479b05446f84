package io.tablelog.storage;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a store's blocking operations on a bounded number of daemon threads. Unlike a fixed thread
 * pool, it starts a thread only when no idle thread exists.
 */
public final class BlockingExecutor implements AutoCloseable {
  private static final int MAX_QUEUE_LENGTH = 200_000;

  private final ExecutorService threads;
  private final int maxThreadCount;
  private final FairQueue<Runnable> queue = new FairQueue<>();
  private int activeThreadCount;
  private volatile boolean closed;

  public BlockingExecutor(String threadName, int maxThreadCount) {
    this.maxThreadCount = maxThreadCount;
    this.threads =
        Executors.newCachedThreadPool(
            task -> {
              Thread thread = new Thread(task, threadName);
              thread.setDaemon(true);
              return thread;
            });
  }

  /** Runs {@code operation}, unless its future is cancelled or this executor is closed first. */
  public <T> CompletableFuture<T> submitOperation(Supplier<T> operation) {
    return submitOperation("", operation);
  }

  /** While all threads are busy, the operations of each {@code flow} get an equal share of them. */
  public <T> CompletableFuture<T> submitOperation(String flow, Supplier<T> operation) {
    CompletableFuture<T> future = new CompletableFuture<>();
    Runnable task = () -> completeFuture(future, operation);
    synchronized (this) {
      if (closed) {
        return CompletableFuture.failedFuture(createClosedException());
      }
      if (queue.getSize() >= MAX_QUEUE_LENGTH) {
        return CompletableFuture.failedFuture(
            new StorageException(
                MAX_QUEUE_LENGTH + " storage operations are already queued", true));
      }
      if (activeThreadCount == maxThreadCount) {
        queue.addElement(flow, task);
        return future;
      }
      activeThreadCount++;
    }
    // Starting a thread takes milliseconds on a busy machine, so it must not hold the lock.
    try {
      threads.execute(() -> drainQueue(task));
    } catch (RejectedExecutionException | OutOfMemoryError failure) {
      synchronized (this) {
        activeThreadCount--;
      }
      future.completeExceptionally(
          closed
              ? createClosedException()
              : new StorageException("Cannot start a storage thread: " + failure, true, failure));
    }
    return future;
  }

  /** The counterpart of {@link #submitOperation} for an operation without a result. */
  public CompletableFuture<Void> submitAction(Runnable action) {
    return submitOperation(
            () -> {
              action.run();
              return true;
            })
        .thenAccept(completed -> {});
  }

  @Override
  public synchronized void close() {
    closed = true;
    threads.shutdown();
  }

  /** Like {@link #close}, and waits up to {@code timeout} for the running operations. */
  void closeAndWait(Duration timeout) {
    close();
    try {
      var unused = threads.awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private <T> void completeFuture(CompletableFuture<T> future, Supplier<T> operation) {
    try {
      if (closed) {
        future.completeExceptionally(createClosedException());
      } else if (!future.isDone()) {
        future.complete(operation.get());
      }
    } catch (RuntimeException | Error e) {
      future.completeExceptionally(e);
    }
  }

  private void drainQueue(Runnable firstTask) {
    for (Runnable task = firstTask; task != null; task = pollQueue()) {
      task.run();
    }
  }

  private synchronized @Nullable Runnable pollQueue() {
    Runnable task = queue.pollElement();
    if (task == null) {
      activeThreadCount--;
    }
    return task;
  }

  private static StorageException createClosedException() {
    return new StorageException("The object store is closed", false);
  }
}
