package io.tablelog.bench;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tablelog.bench.check.Findings;
import io.tablelog.bench.check.HistoryChecker;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.environment.BenchEnvironment;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.load.ClientShare;
import io.tablelog.bench.load.Clients;
import io.tablelog.bench.load.LoadGenerator;
import io.tablelog.bench.load.LoadedTable;
import io.tablelog.bench.load.Measurements;
import io.tablelog.bench.load.RunClock;
import io.tablelog.bench.load.SimulatedClients;
import io.tablelog.bench.report.HistoryReport;
import io.tablelog.bench.report.LatencyReport;
import io.tablelog.bench.report.Summary;
import io.tablelog.bench.worker.RunDescription;
import io.tablelog.bench.worker.WorkerPool;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.bench.workload.Workload;
import io.tablelog.cli.framework.Json;
import io.tablelog.simulator.fault.RequestKind;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a workload on preloaded tables, checks the history, and builds the report. */
final class BenchRun {
  private static final Logger LOGGER = LoggerFactory.getLogger(BenchRun.class);

  private final RunDescription run;
  private final Workload workload;
  private final RunOptions options;
  private final BenchEnvironment environment;
  private final List<LoadedTable> tables;
  private final RunClock clock = new RunClock();
  private final Findings findings = new Findings();
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong liveFileCount = new AtomicLong();

  BenchRun(
      RunDescription run,
      RunOptions options,
      BenchEnvironment environment,
      List<LoadedTable> tables) {
    this.run = run;
    this.workload = run.parseWorkload();
    this.options = options;
    this.environment = environment;
    this.tables = tables;
  }

  ObjectNode runWorkload() throws IOException, InterruptedException {
    try (SystemUnderTest system = run.openSystem(environment);
        WorkerPool workers = new WorkerPool(run, environment)) {
      environment.setProfile("none");
      tables.parallelStream().forEach(table -> system.warmTable(table.name()));
      environment.setProfile(workload.storageProfile());
      Measurements measurements = runLoad(system, workers);

      LatencyReport latencies = new LatencyReport(workload, measurements.getSamples());
      Map<String, Object> latencyFields = latencies.createFields();
      LOGGER.info("append: {}; plan: {}", latencyFields.get("append"), latencyFields.get("plan"));
      if (options.timeSeriesFile != null) {
        latencies.writeTimeSeries(options.timeSeriesFile);
      }

      OptionalLong serverBytes = environment.getMonitor().measureServerBytes();
      LoadedTable largestTable =
          Collections.max(tables, Comparator.comparingInt(table -> table.group().fileCount()));
      Summary oldBatchReruns = OldBatchProbe.rerunSampledBatches(system, largestTable, clock);
      ColdStartProbe coldStart =
          new ColdStartProbe(options.systemName, environment, largestTable, measurements);
      if (!options.skipsColdStart) {
        coldStart.measureReads(clock);
      }
      checkHistories(system);
      if (!options.skipsColdStart) {
        coldStart.measureAppend();
      }

      ObjectNode report = Json.MAPPER.createObjectNode();
      report.put("violation_count", findings.getViolationCount());
      latencyFields.forEach(report::putPOJO);
      report.set("cold_start", coldStart.getFields());
      report.put(
          "server_bytes_per_file",
          serverBytes.isPresent()
              ? computeRatio(serverBytes.getAsLong(), liveFileCount.get())
              : null);
      report.putPOJO("old_batch_rerun", oldBatchReruns);
      addCheckFields(report);
      addResourceFields(report, measurements);
      return Json.MAPPER.valueToTree(report);
    }
  }

  private Measurements runLoad(SystemUnderTest system, WorkerPool workers)
      throws IOException, InterruptedException {
    if (options.listenAddress != null) {
      workers.acceptWorkers(options.listenAddress, options.workerCount);
    } else if (options.workerCount > 0) {
      workers.startWorkers(options.workerCount);
    }
    if (options.faultProgram != null) {
      environment.setFaultProgram(options.faultProgram);
    }
    Measurements measurements = new Measurements();
    Clients clients =
        workers.isEmpty()
            ? new SimulatedClients(
                workload,
                ClientShare.ALL,
                system,
                environment,
                clock,
                run.getDashboardConsistency(),
                measurements)
            : workers.createClients(clock, measurements);
    clients.connectClients(tables);
    LoadGenerator generator = new LoadGenerator(workload, system, environment, clock, measurements);
    generator.startClock(Optional.ofNullable(options.startTime));
    environment.getMonitor().startMonitoring();
    generator.runLoad(tables, clients);
    environment.getMonitor().stopMonitoring();
    return measurements;
  }

  private void checkHistories(SystemUnderTest system) throws IOException {
    LOGGER.info("Checking the history");
    environment.setProfile("none");
    try {
      recordDeletions();
      tables.parallelStream().forEach(table -> checkHistory(system, table));
    } finally {
      environment.setProfile(workload.storageProfile());
    }
  }

  private void recordDeletions() throws IOException {
    Instant startTime = Instant.now().minusNanos(clock.getNanos());
    Map<String, TableHistory> histories =
        tables.stream().collect(Collectors.toMap(LoadedTable::name, LoadedTable::history));
    environment.visitDeletions(
        (key, time) -> {
          String[] tableAndPath = key.split("/", 2);
          TableHistory history = histories.get(tableAndPath[0]);
          if (history != null) {
            history.recordDeletion(tableAndPath[1], Duration.between(startTime, time).toNanos());
          }
        });
  }

  private void checkHistory(SystemUnderTest system, LoadedTable table) {
    TableHistory history = table.history();
    long sentNanos = clock.getNanos();
    SystemUnderTest.FinalState state =
        system.readFinalState(table.name(), history.getPreload().version());
    history.recordRead(
        new ReadCall(
            "final-scan",
            ReadCall.Consistency.LINEARIZABLE,
            FileQuery.ALL_FILES,
            sentNanos,
            clock.getNanos(),
            state.version(),
            state.files()));
    HistoryChecker.checkHistory(
        history, state.log(), workload.cleanup(), Seconds.toNanos(workload.durationS()), findings);
    commitCount.addAndGet(state.log().size());
    liveFileCount.addAndGet(state.files().fileCount());
  }

  private void addCheckFields(ObjectNode report) {
    report.put("cleanup_deleted_ratio", findings.getDeletedRatio());
    report.put("garbage_file_count", findings.getGarbageFileCount());
    report.put("commit_count", commitCount.get());
    report.put(
        "checked_read_count",
        tables.stream().mapToLong(table -> table.history().getReads().size()).sum());
    report.putPOJO("commit_outcomes", HistoryReport.countOutcomes(tables));
    report.put("unjustified_refusal_count", findings.getUnjustifiedRefusalCount());
    report.putPOJO(
        "snapshot_age", HistoryReport.summarizeSnapshotAges(tables, workload.durationS()));
    report.putPOJO("violations", findings.getViolationCounts());
    report.putPOJO("violation_examples", findings.getExamples());
  }

  private void addResourceFields(ObjectNode report, Measurements measurements) {
    Map<RequestKind, Long> requestCounts = environment.getMonitor().getRequestCounts();
    Long logWriteCount = requestCounts.get(RequestKind.CONDITIONAL_PUT);
    report.put(
        "log_writes_per_commit",
        logWriteCount == null ? null : computeRatio(logWriteCount, commitCount.get()));
    ObjectNode requestsPerCommit = report.putObject("storage_requests_per_commit");
    requestCounts.forEach(
        (kind, count) ->
            requestsPerCommit.put(
                kind.name().toLowerCase(Locale.ROOT), computeRatio(count, commitCount.get())));
    report.putPOJO("storage_request_counts", requestCounts);
    report.putPOJO("mean_core_counts", environment.getMonitor().getMeanCoreCounts());
    report.putPOJO(
        "generator_lag",
        Summary.summarizeLatencies(
            Arrays.stream(measurements.getTimerLagNanos()), workload.durationS()));
    report.put("clock_error_ms", measurements.getMaxClockErrorNanos() / 1e6);
    report.putPOJO("errors", measurements.getErrorCounts());
    report.putPOJO("skipped_faults", environment.getSkippedFaults());
  }

  private static @Nullable Double computeRatio(long dividend, long divisor) {
    return divisor == 0 ? null : Math.round(1000.0 * dividend / divisor) / 1000.0;
  }
}
