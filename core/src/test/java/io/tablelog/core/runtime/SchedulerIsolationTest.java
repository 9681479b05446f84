package io.tablelog.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.junit.jupiter.api.Test;

class SchedulerIsolationTest {
  private final Scheduler scheduler = SystemScheduler.getInstance();

  @Test
  void runsUrgentTasksAndScansWhileAllBackgroundThreadsAreBusy() {
    CompletableFuture<Void> released = new CompletableFuture<>();
    try {
      for (int index = 0; index < scheduler.getThreadCount(); index++) {
        scheduler.getBackgroundExecutor().execute(released::join);
      }

      for (Executor executor :
          List.of(scheduler.getUrgentExecutor(), scheduler.getScanExecutor())) {
        assertThat(CompletableFuture.runAsync(() -> {}, executor))
            .succeedsWithin(Duration.ofMinutes(1));
      }
    } finally {
      released.complete(null);
    }
  }
}
