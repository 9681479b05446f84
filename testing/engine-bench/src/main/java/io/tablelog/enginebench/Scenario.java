package io.tablelog.enginebench;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.check.RowDigest;
import io.tablelog.enginebench.spark.PeerFormat;
import io.tablelog.enginebench.spark.SparkJobs;
import io.tablelog.enginebench.spark.SparkTable;
import io.tablelog.enginebench.spark.TableFormat;
import io.tablelog.enginebench.worker.Assignment;
import io.tablelog.enginebench.worker.Dashboards;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.worker.WorkerProcess;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;

/** The main job: streams, merges, deletes, compaction and dashboards on one table at once. */
record Scenario(
    Archive archive,
    Deployment deployment,
    MachineGroup machines,
    TableFormat format,
    Settings settings) {
  private static final int WRITERS_PER_PROCESS = 30;
  private static final String SAMPLES = "samples";

  /** Gives a peer's one application as many task threads as Tablelog's applications have. */
  private static final int SPARK_APPLICATION_COUNT = 6;

  /** Runs this machine's jobs. Only the coordinator returns a report. */
  Optional<ScenarioReport> runScenario() throws IOException, InterruptedException {
    int processorCount = Runtime.getRuntime().availableProcessors();
    try (SparkSession spark = SparkTable.startSpark(deployment, List.of(format), processorCount)) {
      SparkTable table = new SparkTable(spark, format, Deployment.TABLE);
      if (machines.isCoordinator()) {
        new SparkTable(spark, format, Deployment.WARM_UP_TABLE).createTable();
        table.createTable();
      }
      machines.waitForAll("created");
      table.loadDays(settings, machines::ownsItem);
      machines.waitForAll("loaded");
      Instant start = runWorkers();
      if (!machines.isCoordinator()) {
        return Optional.empty();
      }

      List<Sample> samples =
          machines.gatherValues(SAMPLES, Sample[].class).stream().flatMap(Stream::of).toList();
      SparkSession reader = spark.newSession();
      List<Commit> history =
          format instanceof PeerFormat peer
              ? peer.readHistory(reader, table.getFullName())
              : archive.readHistory(deployment);
      RowDigest digest = RowDigest.readDigest(reader, table.getFullName());
      return Optional.of(ScenarioReport.createReport(settings, start, samples, history, digest));
    }
  }

  /** Publishes the samples of this machine's workers, and returns when their tasks started. */
  private Instant runWorkers() throws IOException, InterruptedException {
    try (Closer closer = Closer.create()) {
      List<WorkerProcess> workers = new ArrayList<>();
      int assignmentIndex = 0;
      for (Map.Entry<Assignment, String> entry : assignJobs().entrySet()) {
        if (!machines.ownsItem(assignmentIndex++)) {
          continue;
        }
        Path directory = Path.of(deployment.directory(), "worker-" + workers.size());
        WorkerProcess worker =
            new WorkerProcess(
                entry.getKey(), entry.getValue(), deployment.environment(), directory);
        closer.register(worker::close);
        workers.add(worker);
      }
      for (WorkerProcess worker : workers) {
        worker.waitUntilReady();
      }
      Instant start = machines.waitForAll("ready").plusSeconds(3);
      for (WorkerProcess worker : workers) {
        worker.startTasks(start, settings.duration());
      }
      List<Sample> samples = new ArrayList<>();
      for (WorkerProcess worker : workers) {
        samples.addAll(worker.readSamples());
      }
      machines.publishValue(SAMPLES, samples);
      return start;
    }
  }

  /** Returns the work of each process, with its class path. */
  private Map<Assignment, String> assignJobs() {
    String sparkClassPath = System.getProperty("java.class.path");
    if (format instanceof PeerFormat) {
      // Delta Lake supports concurrent writers on S3 only within one driver.
      int threadCount = SPARK_APPLICATION_COUNT * settings.threadCount();
      return Map.of(
          new SparkJobs(deployment, format, settings.listJobs(), threadCount), sparkClassPath);
    }
    Map<Assignment, String> classPaths = new LinkedHashMap<>();
    List<List<Job>> applications = new ArrayList<>(List.of(listJobs(Job.Kind.SPARK_STREAM)));
    settings.listJobs().stream()
        .filter(job -> !job.kind().isAppend())
        .forEach(job -> applications.add(List.of(job)));
    for (List<Job> jobs : applications) {
      classPaths.put(
          new SparkJobs(deployment, format, jobs, settings.threadCount()), sparkClassPath);
    }
    classPaths.put(new Dashboards(deployment, settings), sparkClassPath);
    classPaths.put(
        Assignment.ofFlinkStreams(deployment, listJobs(Job.Kind.FLINK_STREAM)),
        System.getenv("FLINK_CLASS_PATH"));
    for (List<Job> jobs : Lists.partition(listJobs(Job.Kind.JAVA_WRITER), WRITERS_PER_PROCESS)) {
      classPaths.put(
          Assignment.ofJavaWriters(deployment, List.copyOf(jobs)),
          System.getenv("WRITER_CLASS_PATH"));
    }
    return classPaths;
  }

  private List<Job> listJobs(Job.Kind kind) {
    return settings.listJobs().stream().filter(job -> job.kind() == kind).toList();
  }
}
