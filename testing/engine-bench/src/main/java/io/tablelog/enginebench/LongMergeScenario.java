package io.tablelog.enginebench;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import io.tablelog.enginebench.check.RowDigest;
import io.tablelog.enginebench.spark.LongMergeDriver;
import io.tablelog.enginebench.spark.SparkTable;
import io.tablelog.enginebench.spark.StandaloneCluster;
import io.tablelog.enginebench.spark.TablelogFormat;
import io.tablelog.enginebench.worker.Assignment;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.worker.WorkerProcess;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.spark.sql.SparkSession;

/**
 * One SQL merge of every file, beside appends and maintenance. Its executors are killed, its driver
 * is paused, and its batch is run again both during the pause and after the commit.
 */
final class LongMergeScenario {
  /** The share of the run for which the merge is throttled. It must commit in the remainder. */
  private static final double THROTTLED_SHARE = 0.8;

  private static final int WRITERS_PER_PROCESS = 150;
  private static final String SPARK_CLASS_PATH = System.getProperty("java.class.path");
  private static final String WRITER_CLASS_PATH = System.getenv("WRITER_CLASS_PATH");

  private record RunningDriver(LongMergeDriver driver, WorkerProcess process) {}

  private final Archive archive;
  private final Deployment deployment;
  private final Settings settings;
  private final List<Job> writers;
  private final Job merge;
  private final Closer processes = Closer.create();
  private final List<Sample> samples = new ArrayList<>();
  private final Map<String, LongMergeDriver.Outcome> outcomes = new LinkedHashMap<>();
  private final List<Integer> killedExecutorCounts = new ArrayList<>();
  private Instant start = Instant.EPOCH;

  LongMergeScenario(Archive archive, Deployment deployment, Settings settings) {
    this.archive = archive;
    this.deployment = deployment;
    this.settings = settings;
    writers =
        IntStream.range(0, settings.streams().writerCount())
            .mapToObj(index -> new Job(settings, Job.Kind.JAVA_WRITER, index))
            .toList();
    merge = new Job(settings, Job.Kind.LONG_MERGE, writers.size());
  }

  LongMergeReport runScenario() throws IOException, InterruptedException {
    TablelogFormat format = new TablelogFormat();
    int processorCount = Runtime.getRuntime().availableProcessors();
    try (SparkSession spark = SparkTable.startSpark(deployment, List.of(format), processorCount)) {
      SparkTable table = new SparkTable(spark, format, Deployment.TABLE);
      new SparkTable(spark, format, Deployment.WARM_UP_TABLE)
          .createTable(settings.keyShape().type());
      table.createTable(settings.keyShape().type());
      try (processes) {
        startWorker("loader", Assignment.ofDayLoader(deployment, settings, 0, 1), WRITER_CLASS_PATH)
            .close();
        runJobs();
      }
      return LongMergeReport.createReport(
          new LongMergeReport.Observations(writers, merge, samples, outcomes, killedExecutorCounts),
          archive.readHistory(deployment),
          RowDigest.readDigest(spark.newSession().table(table.getFullName())));
    }
  }

  private void runJobs() throws IOException, InterruptedException {
    Path sparkHome = Path.of(deployment.directory(), "spark-home");
    StandaloneCluster cluster = new StandaloneCluster(sparkHome.toString());
    WorkerProcess clusterProcess =
        new WorkerProcess(
            cluster, SPARK_CLASS_PATH, cluster.getEnvironment(SPARK_CLASS_PATH), sparkHome);
    processes.register(clusterProcess::close);
    clusterProcess.waitUntilReady();
    List<WorkerProcess> writerProcesses = new ArrayList<>();
    for (List<Job> jobs : Lists.partition(writers, WRITERS_PER_PROCESS)) {
      Assignment assignment = Assignment.ofJavaWriters(deployment, List.copyOf(jobs));
      writerProcesses.add(
          startWorker("writers-" + writerProcesses.size(), assignment, WRITER_CLASS_PATH));
    }

    start = Instant.now();
    for (WorkerProcess process : writerProcesses) {
      process.startTasks(start, settings);
    }
    runMerges(cluster.readMasterUrl(), clusterProcess);
    for (WorkerProcess process : writerProcesses) {
      samples.addAll(process.readSamples());
    }
  }

  private void runMerges(String masterUrl, WorkerProcess cluster)
      throws IOException, InterruptedException {
    RunningDriver original = startDriver("original", masterUrl);
    killExecutorsAt(0.15, cluster);
    waitUntil(0.25);
    WorkerProcess.sendSignal(original.process().getHandle(), "STOP");
    waitUntil(0.5);
    RunningDriver concurrentRerun = startDriver("concurrent_rerun", masterUrl);
    waitUntil(0.75);
    WorkerProcess.sendSignal(original.process().getHandle(), "CONT");
    killExecutorsAt(0.9, cluster);
    killExecutorsAt(1.02, cluster);
    awaitDriver(original);
    awaitDriver(concurrentRerun);
    awaitDriver(startDriver("late_rerun", masterUrl));
  }

  private RunningDriver startDriver(String name, String masterUrl) throws IOException {
    LongMergeDriver driver = new LongMergeDriver(deployment, masterUrl, merge, getTime(1), name);
    WorkerProcess process = startWorker(name, driver, SPARK_CLASS_PATH);
    process.startTasks(start, settings);
    return new RunningDriver(driver, process);
  }

  private void awaitDriver(RunningDriver running) throws IOException, InterruptedException {
    samples.addAll(running.process().readSamples());
    LongMergeDriver driver = running.driver();
    driver.readOutcome().ifPresent(outcome -> outcomes.put(driver.name(), outcome));
  }

  private WorkerProcess startWorker(String name, Assignment assignment, String classPath)
      throws IOException {
    Path directory = Path.of(deployment.directory(), name);
    WorkerProcess process =
        new WorkerProcess(assignment, classPath, deployment.environment(), directory);
    processes.register(process::close);
    process.waitUntilReady();
    return process;
  }

  private void killExecutorsAt(double progress, WorkerProcess cluster) throws InterruptedException {
    waitUntil(progress);
    killedExecutorCounts.add(cluster.killChildren());
  }

  private void waitUntil(double progress) throws InterruptedException {
    Thread.sleep(Math.max(0, Duration.between(Instant.now(), getTime(progress)).toMillis()));
  }

  /** Returns the start for a {@code progress} of 0, and the end of the throttling for 1. */
  private Instant getTime(double progress) {
    return start.plusMillis((long) (settings.duration().toMillis() * THROTTLED_SHARE * progress));
  }
}
