package io.tablelog.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

final class BackgroundPoolTest {
  @Test
  void runsUrgentTasksBeforeThoseThatHaveNotWaitedLong() {
    AtomicLong nanos = new AtomicLong();
    BackgroundPool pool =
        new BackgroundPool(1, new ThreadFactoryBuilder().setDaemon(true).build(), nanos::get);
    List<String> order = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> gate = new CompletableFuture<>();
    pool.execute(gate::join);

    pool.execute(() -> order.add("old"));
    nanos.addAndGet(BackgroundPool.MAX_YIELD.toNanos());
    CompletableFuture<Void> last = CompletableFuture.runAsync(() -> order.add("new"), pool);
    pool.executeUrgently(() -> order.add("urgent-1"));
    pool.executeUrgently(() -> order.add("urgent-2"));
    gate.complete(null);
    last.join();

    assertThat(order).containsExactly("old", "urgent-1", "urgent-2", "new");
  }
}
