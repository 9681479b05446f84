package io.tablelog.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Tests the executors of a process that cannot start threads for a while. */
@Timeout(120)
final class ThreadLimitTest {
  private final AtomicBoolean isAtLimit = new AtomicBoolean(true);

  @Test
  void runsACallbackOnceThreadsCanStartAgain() throws Exception {
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    CompletableFuture<Boolean> ranAtLimit = new CompletableFuture<>();
    try {
      new CallbackPool(2, this::createThread, timer)
          .execute(() -> ranAtLimit.complete(isAtLimit.get()));
      isAtLimit.set(false);

      assertThat(ranAtLimit.get()).isFalse();
    } finally {
      timer.shutdownNow();
    }
  }

  @Test
  void runsAStepOnTheCallingThread() {
    CompletableFuture<Thread> runner = new CompletableFuture<>();

    new CallerRunsExecutor(Executors.newCachedThreadPool(this::createThread))
        .execute(() -> runner.complete(Thread.currentThread()));

    assertThat(runner).isCompletedWithValue(Thread.currentThread());
  }

  private Thread createThread(Runnable task) {
    if (isAtLimit.get()) {
      throw new OutOfMemoryError("unable to create native thread");
    }
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    return thread;
  }
}
