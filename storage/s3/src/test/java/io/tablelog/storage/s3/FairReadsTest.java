package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.storage.BlockingExecutor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** A read of a log passes the backlogs of other tables and of its own table's index. */
class FairReadsTest {
  private static final List<String> ARRIVED_KEYS =
      List.of("a/metadata/1/x", "a/metadata/2/y", "b/log/1", "b/log/2", "b/log/3", "a/log/7");
  private static final List<String> EXPECTED_KEYS =
      List.of("a/metadata/1/x", "b/log/1", "a/log/7", "a/metadata/2/y", "b/log/2", "b/log/3");

  private final List<String> readKeys = new CopyOnWriteArrayList<>();

  @Test
  void ordersTheReadsThatWaitForAPermit() throws InterruptedException {
    FairSemaphore semaphore = new FairSemaphore(0);
    List<Thread> threads = new ArrayList<>();
    for (String key : ARRIVED_KEYS) {
      Thread thread =
          new Thread(
              () -> {
                semaphore.acquirePermit(ReadLimiter.getFlow(key));
                readKeys.add(key);
                semaphore.releasePermit();
              });
      threads.add(thread);
      thread.start();
      while (!(LockSupport.getBlocker(thread) instanceof Condition)) {
        Thread.sleep(1);
      }
    }

    semaphore.releasePermit();
    for (Thread thread : threads) {
      thread.join();
    }

    assertThat(readKeys).isEqualTo(EXPECTED_KEYS);
  }

  @Test
  void ordersTheReadsThatWaitForAThread() {
    try (BlockingExecutor executor = new BlockingExecutor("read", 1)) {
      CompletableFuture<Void> released = new CompletableFuture<>();
      var unused = executor.submitAction(released::join);
      List<CompletableFuture<Boolean>> reads =
          ARRIVED_KEYS.stream()
              .map(key -> ReadLimiter.submitRead(executor, key, () -> readKeys.add(key)))
              .toList();

      released.complete(null);
      reads.forEach(CompletableFuture::join);
    }

    assertThat(readKeys).isEqualTo(EXPECTED_KEYS);
  }
}
