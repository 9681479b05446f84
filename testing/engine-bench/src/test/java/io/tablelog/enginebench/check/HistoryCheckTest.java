package io.tablelog.enginebench.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryCheckTest {
  private final Settings settings =
      new Settings(4000, 2, 5, 1, Duration.ofSeconds(10), 1, Duration.ofMinutes(1), true);
  private final List<Sample> samples =
      Lists.transform(settings.listJobs(), job -> new Sample("any", job.getName(), 0, 0, 1, null));
  private final List<Commit> history =
      Lists.transform(
          settings.listJobs(), job -> new Commit(job.getName(), 0, 0, Job.ROWS_PER_APPEND, 1));

  @Test
  void acceptsTheRowsOfTheHistory() {
    assertThat(findViolations(history, history)).isEmpty();
  }

  @Test
  void detectsTheRowsOfAnotherOrder() {
    assertThat(findViolations(history, Lists.reverse(history)))
        .singleElement()
        .asString()
        .contains("serial execution");
  }

  @Test
  void detectsEachLostCommit() {
    for (Commit lost : history) {
      List<Commit> remaining = history.stream().filter(commit -> !commit.equals(lost)).toList();
      assertThat(findViolations(remaining, remaining))
          .singleElement()
          .asString()
          .endsWith(lost.writerId());
    }
  }

  @Test
  void detectsARepeatedStatement() {
    List<Commit> repeated = new ArrayList<>(history);
    repeated.add(history.get(history.size() - 1));
    assertThat(findViolations(repeated, repeated)).singleElement().asString().contains("repeats");
  }

  private List<String> findViolations(List<Commit> reported, List<Commit> executed) {
    SerialExecution execution = new SerialExecution(settings);
    execution.applyHistory(settings.listJobs(), executed);
    return HistoryCheck.findViolations(settings, samples, reported, execution.computeDigest());
  }
}
