package io.tablelog.enginebench.check;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.StreamLoad.UpsertApi;
import io.tablelog.enginebench.workload.TestSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryCheckTest {
  private final Settings settings =
      TestSettings.createSettings(
          10,
          UpsertApi.CHANGE_BATCH,
          Job.Kind.MERGE,
          Job.Kind.MERGE,
          Job.Kind.STREAM_MERGE,
          Job.Kind.TYPE_2_MERGE,
          Job.Kind.INCREMENTAL_MERGE,
          Job.Kind.INSERT_MISSING,
          Job.Kind.DELETE);
  private final List<Sample> samples =
      Lists.transform(
          settings.listJobs(), job -> new Sample("any", job.getName(), 0, 0, 1, null, null));
  private final List<Commit> history =
      Lists.transform(
          settings.listJobs(),
          job -> new Commit(job.index(), job.getName(), 0, 0, TestSettings.ROWS_PER_APPEND, 1));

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
    List<Job> jobs = settings.listJobs();
    RowDigest digest = SerialExecution.executeHistory(jobs, executed).getDigest();
    return HistoryCheck.findViolations(
        jobs, samples, reported, SerialExecution.executeHistory(jobs, reported), digest);
  }
}
