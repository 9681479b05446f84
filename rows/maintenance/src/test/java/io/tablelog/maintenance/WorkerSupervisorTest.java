package io.tablelog.maintenance;

import static io.tablelog.maintenance.WarehouseTest.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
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

  @Test
  void keepsTheLastBacklogWhileSuccessorsCrash(@TempDir Path directory) throws Exception {
    String script =
        "echo []; mkdir '%s' 2>&- && echo '[{\"table\": \"t\", \"purgeByteCount\": 7}]'"
            .formatted(directory.resolve("started"));
    try (WorkerSupervisor supervisor = superviseScript(script, Duration.ofMinutes(1))) {
      waitUntil(() -> supervisor.getStartCount() >= 3);
      assertThat(supervisor.getStatuses())
          .extracting(MaintenanceStatus::purgeByteCount)
          .containsExactly(7L);
    }
  }

  @Test
  void restartsWorkerWhoseEnvironmentHasChanged() throws Exception {
    AtomicReference<String> report = new AtomicReference<>("[]");
    try (WorkerSupervisor supervisor =
        new WorkerSupervisor(
            () -> {
              ProcessBuilder builder =
                  new ProcessBuilder("sh", "-c", "while echo \"$REPORT\"; do sleep 0.05; done");
              builder.environment().put("REPORT", report.get());
              return builder;
            },
            new WorkerSupervisor.Timeouts(START_DELAY, Duration.ofSeconds(1)))) {
      waitUntil(() -> supervisor.getStartCount() > 0);
      report.set("[{\"table\": \"t\"}]");
      waitUntil(() -> !supervisor.getStatuses().isEmpty());
      assertThat(supervisor.getStartCount()).isGreaterThan(1);
    }
    waitUntil(() -> ProcessHandle.current().children().findAny().isEmpty());
  }

  private static WorkerSupervisor superviseScript(String script, Duration silenceTimeout) {
    return new WorkerSupervisor(
        () -> new ProcessBuilder("sh", "-c", script),
        new WorkerSupervisor.Timeouts(START_DELAY, silenceTimeout));
  }
}
