package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.simulator.InProcessCluster;
import io.tablelog.simulator.fault.Faults;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.spark.session.DriverResources;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerTaskEnd;
import org.apache.spark.scheduler.SparkListenerTaskStart;
import org.junit.jupiter.api.Test;

class S3ThrottlingTest extends SparkFixture {
  private static final Duration THROTTLING_DURATION = Duration.ofSeconds(8);

  private static final class TaskCounter extends SparkListener {
    final Semaphore startedTasks = new Semaphore(0);
    final AtomicInteger failureCount = new AtomicInteger();

    @Override
    public void onTaskStart(SparkListenerTaskStart start) {
      startedTasks.release();
    }

    @Override
    public void onTaskEnd(SparkListenerTaskEnd end) {
      if (!end.taskInfo().successful()) {
        failureCount.incrementAndGet();
      }
    }
  }

  @Test
  void failsNoTaskDuringEightSecondsOfSlowDown() throws Exception {
    TaskCounter tasks = new TaskCounter();
    ExecutorService threads = Executors.newCachedThreadPool();
    try (InProcessCluster storage =
        InProcessCluster.startCluster(
            1,
            Files.createDirectory(directory.resolve("storage")),
            LatencyProfile.NONE,
            "bucket")) {
      createTable(storage);
      spark.sparkContext().listenerBus().waitUntilEmpty();
      spark.sparkContext().addSparkListener(tasks);

      storage.getAdmin().setFaults(Faults.NONE.withPrefixRateLimit("t/data/", 0));
      Future<List<String>> read =
          threads.submit(() -> queryRows("SELECT id FROM s3.default.t WHERE id < 2"));
      Future<?> write = threads.submit(() -> runSql("INSERT INTO s3.default.t VALUES (2)"));
      assertThat(tasks.startedTasks.tryAcquire(2, 2, TimeUnit.MINUTES)).isTrue();
      Thread.sleep(THROTTLING_DURATION.toMillis());
      assertThat(List.of(read, write)).noneMatch(Future::isDone);
      storage.getAdmin().setFaults(Faults.NONE);

      assertThat(read.get()).containsExactly("1");
      write.get();
      assertThat(queryRows("SELECT id FROM s3.default.t")).containsExactlyInAnyOrder("1", "2");
      spark.sparkContext().listenerBus().waitUntilEmpty();
      assertThat(tasks.failureCount).hasValue(0);
      DriverResources.getCurrent().closeWarehouses();
    } finally {
      threads.shutdownNow();
      spark.sparkContext().removeSparkListener(tasks);
    }
  }

  private void createTable(InProcessCluster storage) {
    Map.of(
            "spark.sql.catalog.s3", TablelogCatalog.class.getName(),
            "spark.sql.catalog.s3.warehouse", "s3a://bucket",
            "fs.s3a.bucket.bucket.endpoint", storage.getEndpoints().get(0).toString(),
            "fs.s3a.bucket.bucket.endpoint.region", "us-east-1",
            "fs.s3a.bucket.bucket.access.key", "test",
            "fs.s3a.bucket.bucket.secret.key", "test")
        .forEach(spark.conf()::set);
    runSql("CREATE TABLE s3.default.t AS SELECT 1 AS id");
    assertThat(queryRows("SELECT id FROM s3.default.t")).containsExactly("1");
  }
}
