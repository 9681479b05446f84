package io.tablelog.enginebench;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.math.IntMath;
import io.tablelog.enginebench.dashboard.EngineQueries;
import io.tablelog.enginebench.dashboard.IcebergPlans;
import io.tablelog.enginebench.spark.PeerFormat;
import io.tablelog.enginebench.spark.SparkJobs;
import io.tablelog.enginebench.spark.TableFormat;
import io.tablelog.enginebench.worker.Assignment;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import java.math.RoundingMode;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Divides a scenario's work among processes. */
record ProcessLayout(
    Deployment deployment, TableFormat format, Settings settings, LoadOptions options) {
  private static final int PLANS_PER_SECOND_PER_PROCESS = 200;

  /** Gives a peer's one application as many task threads as Tablelog's applications have. */
  private static final int SPARK_APPLICATION_COUNT = 6;

  /** Returns the work of each process, in the same order on every machine. */
  ListMultimap<Role, Assignment> assignJobs() {
    ListMultimap<Role, Assignment> assignments = LinkedListMultimap.create();
    if (format instanceof PeerFormat) {
      int threadCount = SPARK_APPLICATION_COUNT * settings.threadCount();
      assignments.put(
          Role.SPARK, new SparkJobs(deployment, format, settings.listJobs(), threadCount));
      return assignments;
    }
    assignments.putAll(Role.SPARK, divideJobs(Job.Kind.SPARK_STREAM, 1, this::assignToSpark));
    settings.listJobs().stream()
        .filter(job -> job.kind().isStatement())
        .forEach(job -> assignments.put(Role.SPARK, assignToSpark(List.of(job))));
    assignments.putAll(Role.PLANS, assignPlans());
    assignments.putAll(Role.QUERIES, assignQueries());
    assignments.putAll(
        Role.FLINK,
        divideJobs(Job.Kind.FLINK_STREAM, 1, jobs -> Assignment.ofFlinkStreams(deployment, jobs)));
    assignments.putAll(
        Role.WRITER,
        divideJobs(Job.Kind.JAVA_WRITER, options.writerProcessCount, this::assignToJava));
    assignments.putAll(
        Role.UPSERTER, divideJobs(Job.Kind.UPSERT, options.upsertProcessCount, this::assignToJava));
    assignments.put(
        Role.PROBES, Assignment.ofTableProbes(deployment, settings, options.lookupsPerSecond));
    for (int index = 0; index < options.feedConsumerCount; index++) {
      assignments.put(Role.FEED, Assignment.ofFeedConsumer(deployment, index));
    }
    if (options.otherTableCount > 0) {
      assignments.put(
          Role.OTHER_TABLES,
          Assignment.ofOtherTables(deployment, options.otherTableCount, options.activeTableCount));
    }
    return assignments;
  }

  private Assignment assignToSpark(List<Job> jobs) {
    return new SparkJobs(deployment, format, jobs, settings.threadCount());
  }

  private Assignment assignToJava(List<Job> jobs) {
    return Assignment.ofJavaWriters(deployment, jobs);
  }

  private List<Assignment> assignPlans() {
    int rate = options.plansPerSecond;
    int processCount = IntMath.divide(rate, PLANS_PER_SECOND_PER_PROCESS, RoundingMode.CEILING);
    boolean failsOver = !options.faults.isEmpty() || !options.outages.isEmpty();
    return IntStream.range(0, processCount)
        .<Assignment>mapToObj(
            index ->
                new IcebergPlans(
                    deployment, settings, rate, index, processCount, options.planMode, failsOver))
        .toList();
  }

  private List<Assignment> assignQueries() {
    if (options.queryIntervalSeconds <= 0) {
      return List.of();
    }
    Duration interval = Duration.ofSeconds(options.queryIntervalSeconds);
    Duration restTime = Duration.ofSeconds(options.restSeconds);
    return options.queryEngines.stream()
        .distinct()
        .<Assignment>map(
            engine ->
                new EngineQueries(deployment, engine, interval, restTime, settings.threadCount()))
        .toList();
  }

  private List<Assignment> divideJobs(
      Job.Kind kind, int processCount, Function<List<Job>, Assignment> assign) {
    List<Job> jobs = settings.listJobs().stream().filter(job -> job.kind() == kind).toList();
    return IntStream.range(0, processCount)
        .mapToObj(
            index -> jobs.stream().filter(job -> job.index() % processCount == index).toList())
        .filter(share -> !share.isEmpty())
        .map(assign)
        .toList();
  }
}
