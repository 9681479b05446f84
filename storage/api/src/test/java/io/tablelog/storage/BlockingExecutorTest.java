package io.tablelog.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BlockingExecutorTest {
  @Test
  void waitsForARunningOperationWhenItCloses() {
    BlockingExecutor executor = new BlockingExecutor("test", 1);
    Thread closingThread = Thread.currentThread();
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<Void> operation =
        executor.submitAction(
            () -> {
              started.complete(null);
              while (closingThread.getState() != Thread.State.TIMED_WAITING) {
                Thread.onSpinWait();
              }
            });
    started.join();

    executor.closeAndWait(Duration.ofMinutes(1));

    assertThat(operation).isCompleted();
  }
}
