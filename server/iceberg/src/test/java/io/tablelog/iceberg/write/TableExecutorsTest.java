package io.tablelog.iceberg.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TableExecutorsTest {
  @Test
  @Timeout(60)
  void runsATaskWhileThoseOfAnotherTableBlock() throws Exception {
    CompletableFuture<Integer> release = new CompletableFuture<>();
    try (TableExecutors executors = new TableExecutors(4)) {
      List<CompletableFuture<Integer>> blocked =
          IntStream.range(0, 10)
              .mapToObj(
                  index -> CompletableFuture.supplyAsync(release::join, executors.getExecutor("a")))
              .toList();

      assertThat(CompletableFuture.supplyAsync(() -> 1, executors.getExecutor("b")).get())
          .isEqualTo(1);
      release.complete(2);
      for (CompletableFuture<Integer> task : blocked) {
        assertThat(task.get()).isEqualTo(2);
      }
    }
  }
}
