package io.tablelog.enginebench.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.workload.DayTotals;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.StreamLoad.UpsertApi;
import io.tablelog.enginebench.workload.TestSettings;
import java.util.List;
import org.junit.jupiter.api.Test;

class QueryCheckTest {
  private final List<Commit> history =
      List.of(new Commit(1, "upsert_5", 0, 0, 0, 0), new Commit(1, "upsert_6", 0, 0, 0, 0));
  private final SerialExecution execution =
      SerialExecution.executeHistory(
          TestSettings.createSettings(10, UpsertApi.CHANGE_BATCH).listJobs(), history);
  private final List<DayTotals> states = execution.getHotDayStates();

  @Test
  void acceptsTheNewestVersion() {
    assertThat(checkQuery(2000, states.get(2))).isEqualTo(new QueryCheck(List.of(), List.of(0.0)));
  }

  @Test
  void measuresFreshnessFromTheOldestMissingBatch() {
    assertThat(checkQuery(1100, states.get(0)))
        .isEqualTo(new QueryCheck(List.of(), List.of(600.0)));
  }

  @Test
  void detectsAMissingAcknowledgedBatch() {
    assertThat(checkQuery(1300, states.get(0)).violations())
        .singleElement()
        .asString()
        .contains("acknowledged batch");
  }

  @Test
  void leavesARunningMergeOutOfTheFreshnessButNotAnAcknowledgedOneOutOfTheCheck() {
    List<Commit> merges = List.of(new Commit(1, "merge_7", 0, 0, 0, 0));
    SerialExecution mergeExecution =
        SerialExecution.executeHistory(
            TestSettings.createSettings(10, UpsertApi.CHANGE_BATCH, Job.Kind.MERGE).listJobs(),
            merges);
    Sample merge = new Sample("merge", "merge_7", 0, 0, 5000, null, null);
    Sample.QueryResult result =
        new Sample.QueryResult(mergeExecution.getHotDayStates().get(0), 1, 1);
    Sample earlier = new Sample("query_spark", "query_spark", 0, 4000, 500, null, result);
    Sample later = new Sample("query_spark", "query_spark", 0, 6000, 500, null, result);
    assertThat(QueryCheck.checkQueries(List.of(merge, earlier), merges, mergeExecution))
        .isEqualTo(new QueryCheck(List.of(), List.of(0.0)));
    assertThat(QueryCheck.checkQueries(List.of(merge, later), merges, mergeExecution).violations())
        .singleElement()
        .asString()
        .contains("acknowledged batch");
  }

  @Test
  void detectsPartOfAGroup() {
    assertThat(checkQuery(1100, states.get(1)).violations())
        .singleElement()
        .asString()
        .contains("No version");
  }

  @Test
  void detectsAWrongAnswer() {
    QueryCheck check = checkQuery(0, new DayTotals(2000, 0, 1));
    assertThat(check.violations()).singleElement().asString().contains("No version");
    assertThat(check.freshnessMs()).containsExactly(Double.POSITIVE_INFINITY);
  }

  private QueryCheck checkQuery(long dueOffsetMs, DayTotals answer) {
    Sample.QueryResult result = new Sample.QueryResult(answer, 1, 1);
    List<Sample> samples =
        List.of(
            new Sample("upsert", "upsert_5", 0, 1050, 150, null, null),
            new Sample("upsert", "upsert_6", 0, 1000, 200, null, null),
            new Sample("query_spark", "query_spark", 0, dueOffsetMs, 500, null, result));
    return QueryCheck.checkQueries(samples, history, execution);
  }
}
