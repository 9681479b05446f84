package io.tablelog.enginebench;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.io.Closer;
import io.tablelog.enginebench.FaultInjector.Outage;
import io.tablelog.enginebench.spark.PeerFormat;
import io.tablelog.enginebench.spark.SparkTable;
import io.tablelog.enginebench.spark.TableFormat;
import io.tablelog.enginebench.worker.Assignment;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.worker.WorkerProcess;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;

/**
 * The main job: streams, merges, deletes, compaction and dashboards on one table at once.
 *
 * @param localCluster null if the benchmark has not started the cluster itself
 */
record Scenario(
    Archive archive,
    @Nullable LocalCluster localCluster,
    StorageMeter storageMeter,
    Deployment deployment,
    MachineGroup machines,
    TableFormat format,
    Settings settings,
    LoadOptions options) {
  private static final String SAMPLES = "samples";

  private static final String OUTAGES = "outages";

  /** The check of a table with many small files mostly waits for the store. */
  private static final int THREADS_PER_CORE = 8;

  /** For all machines together. With 768 scans at once, six storage nodes dropped responses. */
  private static final int MAX_THREAD_COUNT = 64;

  /** Runs this machine's jobs. Only the coordinator returns a report. */
  Optional<ScenarioReport> runScenario() throws IOException, InterruptedException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int threadCount =
        Math.max(
            coreCount,
            Math.min(THREADS_PER_CORE * coreCount, MAX_THREAD_COUNT / machines.getCount()));
    try (SparkSession spark = SparkTable.startSpark(deployment, List.of(format), threadCount)) {
      SparkTable table = new SparkTable(spark, format, Deployment.TABLE);
      double bytesPerRow = prepareTable(table);
      Optional<Measurements> measurements;
      try (Closer closer = Closer.create()) {
        measurements = runWorkers(startWorkers(closer), bytesPerRow);
      }
      finishPhase("stopped");

      TableChecker checker = new TableChecker(archive, deployment, machines, settings, table);
      if (measurements.isEmpty()) {
        checker.publishDigest();
        finishPhase("checked");
        return Optional.empty();
      }
      TableContents contents = checker.readContents();
      finishPhase("checked");
      return Optional.of(
          ScenarioReport.createReport(
              settings, measurements.get(), contents, machines.getPhaseTimes()));
    }
  }

  /** Returns {@link Measurements#bytesPerRow}. */
  private double prepareTable(SparkTable table) throws IOException, InterruptedException {
    TableLoader loader = new TableLoader(archive, deployment, machines, settings);
    if (machines.isCoordinator()) {
      loader.createTable(new SparkTable(table.session(), format, Deployment.WARM_UP_TABLE));
      loader.createTable(table);
    }
    finishPhase("created");
    loader.loadRows(table);
    finishPhase("loaded");
    double bytesPerRow = 0;
    if (machines.isCoordinator() && !(format instanceof PeerFormat)) {
      bytesPerRow = (double) archive.readTotals(deployment).byteCount() / settings.rowCount();
    }
    finishPhase("described");
    loader.loadColdFiles();
    finishPhase("cold_files");
    return bytesPerRow;
  }

  private ListMultimap<Role, WorkerProcess> startWorkers(Closer closer) throws IOException {
    ListMultimap<Role, WorkerProcess> workers = ArrayListMultimap.create();
    ProcessLayout layout = new ProcessLayout(deployment, format, settings, options);
    int assignmentIndex = 0;
    for (Map.Entry<Role, Assignment> entry : layout.assignJobs().entries()) {
      if (!machines.ownsItem(assignmentIndex++)) {
        continue;
      }
      Role role = entry.getKey();
      Path directory =
          Path.of(deployment.directory(), role.getLabel() + "-" + workers.get(role).size());
      WorkerProcess worker =
          new WorkerProcess(
              entry.getValue(), role.getClassPath(), deployment.environment(), directory);
      closer.register(worker::close);
      workers.put(role, worker);
    }
    for (WorkerProcess worker : workers.values()) {
      worker.waitUntilReady();
    }
    return workers;
  }

  /** Runs the tasks of this machine. The coordinator returns the measurements of all machines. */
  private Optional<Measurements> runWorkers(
      ListMultimap<Role, WorkerProcess> workers, double bytesPerRow)
      throws IOException, InterruptedException {
    finishPhase("prepared");
    if (!machines.isCoordinator()) {
      injectOutages(workers, startTasks(workers));
      publishSamples(workers);
      return Optional.empty();
    }
    ProcessorMeter processorMeter = new ProcessorMeter();
    processorMeter.addProcesses(localCluster, workers);
    Double idleRate = null;
    if (options.idleSeconds > 0) {
      idleRate = RunMonitor.measureIdleRate(storageMeter, Duration.ofSeconds(options.idleSeconds));
    }
    Instant start = startTasks(workers);
    RunMonitor monitor =
        new RunMonitor(storageMeter, processorMeter, start, settings.duration(), idleRate);
    List<Outage> outages =
        localCluster == null || options.faults.isEmpty()
            ? injectOutages(workers, start)
            : new FaultInjector(localCluster, workers, processorMeter, settings, start)
                .injectFaults(options.faults);
    List<Sample> samples = new ArrayList<>(monitor.awaitProbeSamples());
    ResourceUsage usage = monitor.awaitUsage();
    publishSamples(workers);
    machines.gatherValues(SAMPLES, Sample[].class).forEach(part -> samples.addAll(List.of(part)));
    System.err.println(ReportSummary.formatUnchecked(samples, usage));
    return Optional.of(new Measurements(start, samples, outages, usage, bytesPerRow));
  }

  /** Returns each scheduled outage as the machine saw it whose processes were ready last. */
  private List<Outage> injectOutages(ListMultimap<Role, WorkerProcess> workers, Instant start)
      throws IOException, InterruptedException {
    List<Outage> outages = new ArrayList<>();
    for (ScheduledOutage outage : options.outages) {
      outages.add(outage.injectOutage(machines.getIndex(), workers, settings, start));
    }
    machines.publishValue(OUTAGES, outages);
    for (Outage[] observed : machines.gatherValues(OUTAGES, Outage[].class)) {
      for (int index = 0; index < observed.length; index++) {
        if (observed[index].endOffsetMs() > outages.get(index).endOffsetMs()) {
          outages.set(index, observed[index]);
        }
      }
    }
    return outages;
  }

  private Instant startTasks(ListMultimap<Role, WorkerProcess> workers)
      throws IOException, InterruptedException {
    Instant start = finishPhase("ready").plusSeconds(3);
    machines.publishValue("start", start.toEpochMilli());
    for (WorkerProcess worker : workers.values()) {
      worker.startTasks(start, settings);
    }
    return start;
  }

  private void publishSamples(ListMultimap<Role, WorkerProcess> workers)
      throws IOException, InterruptedException {
    List<Sample> samples = new ArrayList<>();
    for (WorkerProcess worker : workers.values()) {
      samples.addAll(worker.readSamples());
    }
    machines.publishValue(SAMPLES, samples);
    finishPhase("measured");
  }

  private Instant finishPhase(String phase) throws IOException, InterruptedException {
    Instant end = machines.waitForAll(phase);
    System.err.println(end + " phase=" + phase);
    return end;
  }
}
