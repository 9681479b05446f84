package io.tablelog.promisecheck;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.promisecheck.check.HistoryChecker;
import io.tablelog.promisecheck.check.Violation;
import io.tablelog.promisecheck.fault.RunSettings;
import io.tablelog.promisecheck.history.History;
import io.tablelog.promisecheck.history.KeyedRequest.Upsert;
import io.tablelog.promisecheck.workload.Scenario;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class PromiseCheckTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryPromiseUnderFaults(
      boolean erasure, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    RunSettings settings =
        new RunSettings(1, Duration.ofSeconds(45), 3, 150, "none", erasure, Scenario.FILES);

    History history = runCheck(directory, settings);

    assertThat(history.summary().deletionNanos().keySet()).anyMatch(key -> key.startsWith("data/"));
    assertThat(history.calls().stream().anyMatch(call -> !call.response().redactedFeed().isEmpty()))
        .isEqualTo(erasure);
  }

  @ParameterizedTest
  @EnumSource(names = {"UPSERTS", "SEQUENCED_UPSERTS"})
  void keepsThePromisesOfAPrimaryKeyUnderFaults(
      Scenario scenario, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
      throws Exception {
    RunSettings settings =
        new RunSettings(1, Duration.ofSeconds(20), 3, 150, "none", /* erasure= */ false, scenario);

    History history = runCheck(directory, settings);

    assertThat(history.calls()).anyMatch(call -> call.request() instanceof Upsert);
  }

  private static History runCheck(Path directory, RunSettings settings) throws Exception {
    History history = HistoryRun.recordHistory(directory, settings);
    List<Violation> violations = HistoryChecker.findViolations(history);
    String report = Report.formatReport(history, violations);
    System.out.println(report);
    assertThat(violations).withFailMessage("%s in %s%n%s", settings, directory, report).isEmpty();
    return history;
  }
}
