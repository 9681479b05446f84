package io.tablelog.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

final class BackgroundPoolTest {
  @Test
  void runsTasksByPriorityAndLeavesEveryThirdTurnToLowerOnes() {
    BackgroundPool pool = new BackgroundPool(1, new ThreadFactoryBuilder().setDaemon(true).build());
    List<String> order = new CopyOnWriteArrayList<>();
    CompletableFuture<Void> started = new CompletableFuture<>();
    CompletableFuture<Void> gate = new CompletableFuture<>();
    pool.execute(
        () -> {
          started.complete(null);
          gate.join();
        });
    started.join();

    for (int index = 0; index < 3; index++) {
      pool.execute(() -> order.add("other"));
      pool.executeScan(() -> order.add("scan"));
      pool.executeUrgently(() -> order.add("urgent"));
    }
    CompletableFuture<Void> last = CompletableFuture.runAsync(() -> {}, pool);
    gate.complete(null);
    last.join();

    assertThat(String.join(" ", order))
        .isEqualTo("urgent urgent scan urgent scan other scan other other");
  }
}
