package io.tablelog.iceberg.write;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** A pool of threads, of which the tasks of one table occupy at most half. Thread-safe. */
final class TableExecutors implements AutoCloseable {
  private final ThreadPoolExecutor pool;
  private final Map<String, TableTasks> tasksByTable = new HashMap<>();

  private static final class TableTasks {
    private final Queue<Runnable> waiting = new ArrayDeque<>();
    private int submittedCount;
  }

  TableExecutors(int threadCount) {
    pool =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            new ThreadFactoryBuilder()
                .setDaemon(true)
                .setNameFormat("tablelog-iceberg-append-%d")
                .build());
    pool.allowCoreThreadTimeOut(true);
  }

  Executor getExecutor(String table) {
    return task -> addTask(table, task);
  }

  @Override
  public void close() {
    pool.shutdownNow();
  }

  private synchronized void addTask(String table, Runnable task) {
    TableTasks tasks = tasksByTable.computeIfAbsent(table, unused -> new TableTasks());
    if (tasks.submittedCount < pool.getMaximumPoolSize() / 2) {
      submitTask(table, tasks, task);
      tasks.submittedCount++;
    } else {
      tasks.waiting.add(task);
    }
  }

  private void submitTask(String table, TableTasks tasks, Runnable task) {
    pool.execute(
        () -> {
          try {
            task.run();
          } finally {
            finishTask(table, tasks);
          }
        });
  }

  private synchronized void finishTask(String table, TableTasks tasks) {
    if (!tasks.waiting.isEmpty() && !pool.isShutdown()) {
      submitTask(table, tasks, tasks.waiting.remove());
    } else if (--tasks.submittedCount == 0) {
      tasksByTable.remove(table);
    }
  }
}
