package io.tablelog.connectorfaults;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.function.Executable;

/** Concurrent tasks with one deadline. A failure of any ends every wait. */
final class TaskGroup implements AutoCloseable {
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<CompletableFuture<?>> tasks = new ArrayList<>();
  private final CompletableFuture<?> firstFailure;

  TaskGroup(Duration timeout) {
    firstFailure = new CompletableFuture<>().orTimeout(timeout.toSeconds(), TimeUnit.SECONDS);
  }

  void startTask(Executable task) {
    CompletableFuture<?> completion = new CompletableFuture<>();
    tasks.add(completion);
    threads.execute(
        () -> {
          try {
            task.execute();
            completion.complete(null);
          } catch (Throwable failure) {
            firstFailure.completeExceptionally(failure);
          }
        });
  }

  void awaitTasks() throws Exception {
    CompletableFuture<?> all = CompletableFuture.allOf(tasks.toArray(CompletableFuture[]::new));
    CompletableFuture.anyOf(firstFailure, all).get();
  }

  @Override
  public void close() throws InterruptedException {
    threads.shutdownNow();
    threads.awaitTermination(1, TimeUnit.MINUTES);
  }
}
