package io.tablelog.enginebench;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.enginebench.FaultInjector.Outage;
import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.check.SerialExecution;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.workload.DayTotals;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.SourceRow;
import io.tablelog.enginebench.workload.StreamLoad.UpsertApi;
import io.tablelog.enginebench.workload.TestSettings;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioReportTest {
  private Settings settings =
      TestSettings.createSettings(10, UpsertApi.CHANGE_BATCH, Job.Kind.MERGE);
  private final List<Sample> samples = new ArrayList<>();
  private final List<Commit> history = new ArrayList<>();
  private final List<Outage> outages = new ArrayList<>();
  private long coldRowCount;

  @BeforeEach
  void commitAllBatches() {
    for (Job job : settings.listJobs()) {
      for (long number = 0; number < job.getBatchCount(); number++) {
        samples.add(
            new Sample(
                job.kind().getLabel(),
                job.getName(),
                number,
                1000L * job.index(),
                100,
                null,
                null));
        long rowCount = job.countAppendedRows(number + 1) - job.countAppendedRows(number);
        history.add(new Commit(history.size(), job.getName(), number, 0, rowCount, 1));
      }
    }
  }

  @Test
  void acceptsARunInWhichEveryCallSucceeds() {
    assertThat(ReportSummary.formatSummary(createReport()))
        .startsWith("valid=true")
        .contains("upsert 100/100/100 n=2", "$233/month");
  }

  @ParameterizedTest
  @CsvSource({
    "dashboard_plan, refused",
    "dashboard_plan,",
    "query_spark,",
    "merge,",
    "upsert,",
    "other_table_append,",
    "faulted_java_writer,"
  })
  void rejectsAFailedOrUnfinishedCall(String group, String error) {
    samples.add(Sample.ofFailure(group, group, 0, Duration.ZERO, error));
    ScenarioReport report = createReport();
    assertThat(report.valid()).isFalse();
    assertThat(report.violations()).singleElement().asString().contains(group);
    assertThat(ReportSummary.formatSummary(report)).containsPattern(group + " \\w+/inf/inf");
  }

  @Test
  void rejectsAWrongQueryAnswer() {
    Sample.QueryResult result = new Sample.QueryResult(new DayTotals(1, 2, 3), 1, 1);
    samples.add(new Sample("query_spark", "query_spark", 0, 0, 100, null, result));
    assertThat(createReport().valid()).isFalse();
  }

  @Test
  void rejectsAGrowingFileCount() {
    history.add(new Commit(100, "", 0, 9000, 0, 20));
    assertThat(createReport().valid()).isTrue();
    history.add(new Commit(101, "", 0, 9000, 0, 1));
    assertThat(createReport().violations()).singleElement().asString().contains("Compaction");
  }

  @ParameterizedTest
  @CsvSource({"0, false", "29, false", "30, true"})
  void comparesTheGrowthWithTheNewFilesIfBatchesShareFiles(
      int compactedFileCount, boolean expectedValidity) {
    settings = TestSettings.createSettings(3000, UpsertApi.CHANGE_BATCH);
    samples.clear();
    history.clear();
    commitAllBatches();
    // The last third has 700 batches, and only 120 new files.
    for (int round = 0; round < 3; round++) {
      history.add(new Commit(history.size(), "", 0, 2_500_000, 0, -compactedFileCount));
      history.add(new Commit(history.size(), "", 0, 2_500_000, 0, 40));
    }
    assertThat(createReport().valid()).isEqualTo(expectedValidity);
  }

  @Test
  void rejectsAJobThatNeverStarted() {
    samples.removeIf(sample -> sample.group().equals("merge"));
    history.removeIf(commit -> commit.writerId().startsWith("merge"));
    assertThat(createReport().violations()).singleElement().asString().contains("job=merge");
  }

  @Test
  void rejectsBatchesOfOneJobThatCommittedOutOfOrder() {
    settings = TestSettings.createSettings(20, UpsertApi.CHANGE_BATCH);
    samples.clear();
    history.clear();
    commitAllBatches();
    Collections.swap(history, history.size() - 2, history.size() - 1);
    assertThat(createReport().violations()).singleElement().asString().contains("job=upsert");
  }

  @Test
  void rejectsMoreAppendedRowsThanAWriterHas() {
    history.add(history.get(0));
    assertThat(createReport().violations()).singleElement().asString().contains("job=java_writer");
  }

  @Test
  void rejectsAQueryThatReadsAnOlderVersionThanItsPredecessor() {
    List<DayTotals> states =
        SerialExecution.executeHistory(settings.listJobs(), history).getHotDayStates();
    addQuery("query_spark", 0, states.get(history.size()));
    addQuery("query_trino", 1, states.get(0));
    assertThat(createReport().valid()).isTrue();
    addQuery("query_spark", 1, states.get(0));
    assertThat(createReport().violations()).singleElement().asString().contains("older");
  }

  private void addQuery(String group, long number, DayTotals totals) {
    Sample.QueryResult result = new Sample.QueryResult(totals, 1, 1);
    samples.add(new Sample(group, group, number, number, 20_000, null, result));
  }

  @Test
  void attributesOnlyOverlappingBatchesToAFault() {
    outages.add(new Outage("KILL_SERVER", 2050, 2500, 2500));
    ScenarioReport.FaultEffect effect = createReport().faults().get(0);
    assertThat(effect.append().count()).isEqualTo(2);
    assertThat(effect.upsert().count()).isEqualTo(2);
  }

  @Test
  void rejectsAFaultThatOutlastsTheLoad() {
    outages.add(new Outage("KILL_SERVER", 9000, 14_000, 14_000));
    assertThat(createReport().valid()).isFalse();
  }

  @Test
  void timesTheWarmUpApartAndStillChecksIt() {
    samples.add(new Sample("dashboard_plan", "plans", 0, 4999, 9000, null, null));
    samples.add(new Sample("dashboard_plan", "plans", 1, 5000, 40, null, null));
    ScenarioReport report = createReport();
    assertThat(report.groups().get("dashboard_plan").maxMs()).isEqualTo(40);
    assertThat(report.warmUp().get("dashboard_plan").maxMs()).isEqualTo(9000);
    assertThat(report.groups()).containsKey("flink_stream");
    samples.add(Sample.ofFailure("dashboard_plan", "plans", 2, Duration.ZERO, "refused"));
    assertThat(createReport().violations()).singleElement().asString().contains("dashboard_plan");
  }

  @Test
  void dividesTheCostByTheStreamedRows() {
    // In 10 s, 1,200 rows cost 100 PUTs and 1,000 GETs, and upload 120,000 bytes.
    ScenarioReport report = createReport();
    assertThat(report.dollarsPerMillionRows()).isEqualTo(0.75);
    assertThat(report.cost()).isEqualTo(new StorageCost(120, 10, 2.0, 0.5));
  }

  @Test
  void timesAMergeFromItsFirstRound() {
    Sample.Details rounds = Sample.Details.ofRounds(List.of(5500L, 5900L));
    samples.set(
        samples.size() - 1, new Sample("merge", "merge_7", 0, 5000, 1050, null, null, rounds));
    ScenarioReport report = createReport();
    assertThat(report.merges().firstRound().maxMs()).isEqualTo(500);
    assertThat(report.merges().lastFirstRoundToLastCommitMs()).isEqualTo(550);
    assertThat(report.besideMerges()).containsOnlyKeys("merge", "upsert");
  }

  @Test
  void dividesTheLatencyOfAnUpsertAtTheCommits() {
    history.set(5, new Commit(5, "upsert_5", 0, 6020, 0, 1));
    history.set(6, new Commit(6, "upsert_6", 0, 6070, 0, 1));
    Sample.Details stacks = Sample.Details.NONE.withStackTimes(Map.of("waiting", 100L));
    samples.set(6, new Sample("upsert", "upsert_6", 0, 6000, 100, null, null, stacks));
    assertThat(createReport().waits().get("upsert").steps())
        .isEqualTo(
            Map.of(
                "until_previous_group", 20L, "until_log_write", 50L, "until_acknowledgement", 30L));
  }

  @Test
  void rejectsAChangeOfTheColdFiles() {
    coldRowCount = -1;
    assertThat(createReport().violations()).singleElement().asString().contains("cold files");
  }

  @Test
  void rejectsAFeedThatLacksARow() {
    Commit firstAppend = history.get(0);
    DayTotals change = DayTotals.EMPTY;
    for (SourceRow row : settings.listJobs().get(0).listBatchRows(0)) {
      addFeedPoll(firstAppend.version(), change);
      change = change.addTotals(new DayTotals(1, row.revision(), row.seed()));
    }
    addFeedPoll(firstAppend.version(), change);
    assertThat(createReport().violations())
        .hasSize(TestSettings.ROWS_PER_APPEND)
        .allMatch(violation -> violation.startsWith("The feed"));
  }

  private void addFeedPoll(long version, DayTotals change) {
    Sample.Details details =
        Sample.Details.ofFeedPosition(new Sample.FeedPosition(version, change));
    samples.add(new Sample("feed", "feed_0", change.rowCount(), 0, 1, null, null, details));
  }

  @Test
  void limitsTheLengthOfTheSummary() {
    for (int index = 0; index < 20; index++) {
      samples.add(Sample.ofFailure("group_" + index, "job", 0, Duration.ZERO, "x".repeat(1000)));
    }
    assertThat(ReportSummary.formatSummary(createReport()))
        .startsWith("valid=false")
        .hasSizeLessThan(1800);
  }

  private ScenarioReport createReport() {
    ResourceUsage usage =
        new ResourceUsage(
            Map.of(),
            Map.of("PUT", 10.0, "GET", 100.0, "DELETE", 50.0),
            Map.of("log", 3000.0, "data", 9000.0),
            null);
    SerialExecution execution = SerialExecution.executeHistory(settings.listJobs(), history);
    return ScenarioReport.createReport(
        settings,
        new Measurements(Instant.EPOCH, samples, outages, usage, 50),
        new TableContents(history, execution, execution.getDigest(), coldRowCount),
        Map.of());
  }
}
