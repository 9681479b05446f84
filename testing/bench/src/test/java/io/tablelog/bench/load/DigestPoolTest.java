package io.tablelog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DigestPoolTest {
  @Test
  void runsTasksBeyondTheQueueOnTheCallingThreadAndLosesNone() throws InterruptedException {
    int taskCount = 1000;
    DigestPool pool = new DigestPool(1);
    CompletableFuture<Void> release = new CompletableFuture<>();
    pool.execute(release::join);
    AtomicInteger finishedCount = new AtomicInteger();
    for (int index = 0; index < taskCount; index++) {
      pool.execute(finishedCount::incrementAndGet);
    }
    assertThat(finishedCount).hasValue(taskCount - DigestPool.QUEUE_CAPACITY);

    release.complete(null);
    pool.stopPool();
    assertThat(finishedCount).hasValue(taskCount);
  }
}
