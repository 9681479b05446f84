package io.tablelog.planner.engine;

import io.tablelog.jobs.ProgressListener;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Runs tasks on {@code threadCount} threads of this process. */
public record ThreadExecution(int threadCount, ProgressListener progress) implements Execution {
  /** A source is in memory twice while its splits are joined, beside the tasks' buffers. */
  private static final int HEAP_DIVISOR = 6;

  @Override
  public int getParallelism() {
    return threadCount;
  }

  @Override
  public long getMaxBroadcastByteCount() {
    return Runtime.getRuntime().maxMemory() / HEAP_DIVISOR;
  }

  @Override
  public long getBlockByteCount() {
    return Math.min(
        Execution.super.getBlockByteCount(), getMaxBroadcastByteCount() / 4 / threadCount);
  }

  @Override
  public <T extends Serializable> SerializableSupplier<T> broadcastValue(T value) {
    return () -> value;
  }

  @Override
  public <T extends Serializable> List<T> runTasks(
      String description, List<SerializableSupplier<T>> tasks) {
    List<T> results = new ArrayList<>();
    try (var running =
        new Prefetcher<SerializableSupplier<T>, T>(
            SharedThreads.EXECUTOR, tasks, threadCount, task -> 0, Supplier::get)) {
      while (results.size() < tasks.size()) {
        progress.reportProgress(description, results.size(), tasks.size());
        results.add(running.takeNext());
      }
    }
    return results;
  }
}
