package io.tablelog.maintenance;

import static io.tablelog.maintenance.WarehouseTest.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class WorkerSupervisorTest {
  private static final Duration START_DELAY = Duration.ofMillis(10);

  @ParameterizedTest
  @ValueSource(strings = {"exit 3", "exec sleep 600"})
  void replacesWorkerThatExitsOrHangs(String script) throws Exception {
    try (WorkerSupervisor supervisor = superviseScript(script, Duration.ofMillis(100))) {
      waitUntil(() -> supervisor.getStartCount() >= 3);
      assertThat(ProcessHandle.current().children().count()).isLessThanOrEqualTo(1);
    }
    waitUntil(() -> ProcessHandle.current().children().findAny().isEmpty());
  }

  @Test
  void readsReportsAmongOtherOutputAndSignalsTheEnd(@TempDir Path directory) throws Exception {
    Path marker = directory.resolve("stopped");
    String script =
        "echo 'Full thread dump'; echo '[{\"table\": \"t\", \"failureCount\": 2}]'; cat; touch '%s'"
            .formatted(marker);
    try (WorkerSupervisor supervisor = superviseScript(script, Duration.ofMinutes(1))) {
      waitUntil(() -> !supervisor.getStatuses().isEmpty());
      assertThat(supervisor.getStatuses().get(0).failureCount()).isEqualTo(2);
    }
    assertThat(marker).exists();
  }

  private static WorkerSupervisor superviseScript(String script, Duration silenceTimeout) {
    return new WorkerSupervisor(
        () -> new ProcessBuilder("sh", "-c", script),
        new WorkerSupervisor.Timeouts(START_DELAY, silenceTimeout));
  }
}
