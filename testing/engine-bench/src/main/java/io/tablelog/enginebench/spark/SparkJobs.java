package io.tablelog.enginebench.spark;

import io.tablelog.enginebench.worker.Assignment;
import io.tablelog.enginebench.worker.Recorder;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.spark.sql.SparkSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One Spark application, in which each job has its own session and scheduler pool. */
public record SparkJobs(Deployment deployment, TableFormat format, List<Job> jobs, int threadCount)
    implements Assignment {
  private static final Logger LOG = LoggerFactory.getLogger(SparkJobs.class);
  private static final Duration COMPACTION_INTERVAL = Duration.ofSeconds(30);
  private static final int WARM_UP_BATCH_COUNT = 2;

  @Override
  public List<Consumer<Recorder>> prepareTasks() {
    SparkSession spark = SparkTable.startSpark(deployment, List.of(format), threadCount);
    warmUp(
        new SparkTable(
            spark.newSession(), format, Deployment.WARM_UP_TABLE + "_" + jobs.get(0).index()));
    RoundLog rounds = RoundLog.attachToPlanner();
    List<Consumer<Recorder>> tasks = new ArrayList<>();
    jobs.forEach(job -> tasks.add(recorder -> runJob(spark.newSession(), job, recorder, rounds)));
    if (format instanceof PeerFormat peer) {
      tasks.add(recorder -> runCompactions(spark, peer, recorder));
    }
    return tasks;
  }

  @Override
  public int getHeapGibibytes() {
    return 2 * threadCount;
  }

  private void warmUp(SparkTable table) {
    table.createTable(jobs.get(0).settings().keyShape().type());
    Set<Job.Kind> warmKinds = EnumSet.noneOf(Job.Kind.class);
    for (Job job : jobs) {
      if (!warmKinds.add(job.kind())) {
        continue;
      }
      if (job.kind() == Job.Kind.SPARK_STREAM) {
        createStream(table, job).runFirstBatch();
      } else {
        for (int batchNumber = 0; batchNumber < WARM_UP_BATCH_COUNT; batchNumber++) {
          table.runBatch(job, batchNumber);
        }
      }
    }
  }

  private void runJob(SparkSession session, Job job, Recorder recorder, RoundLog rounds) {
    session.sparkContext().setLocalProperty("spark.scheduler.pool", job.getName());
    SparkTable table = new SparkTable(session, format, Deployment.TABLE);
    if (job.kind() == Job.Kind.SPARK_STREAM || job.kind() == Job.Kind.STREAM_MERGE) {
      createStream(table, job).runStream(recorder);
    } else {
      recorder.runBatches(job, rounds.observeCall(batchNumber -> table.runBatch(job, batchNumber)));
    }
  }

  private SparkStream createStream(SparkTable table, Job job) {
    return new SparkStream(
        table,
        job,
        "%s/checkpoints/%s/%s".formatted(deployment.directory(), table.name(), job.getName()));
  }

  private static void runCompactions(SparkSession spark, PeerFormat peer, Recorder recorder) {
    for (int round = 1; !recorder.hasEnded(); round++) {
      recorder.waitUntil(COMPACTION_INTERVAL.multipliedBy(round));
      try {
        String table = peer.qualifyName(Deployment.TABLE);
        spark.catalog().refreshTable(table);
        spark.sql(peer.formatCompaction(table));
      } catch (RuntimeException failure) {
        LOG.warn("Compaction round={} failed", round, failure);
      }
    }
  }
}
