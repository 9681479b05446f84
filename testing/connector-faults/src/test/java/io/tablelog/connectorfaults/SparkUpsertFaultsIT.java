package io.tablelog.connectorfaults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import io.tablelog.cli.cluster.ClusterSettings;
import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.cli.cluster.NodeRole;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills and pauses the drivers and executors of two streams that upsert the same keys, and the
 * servers. The short form pauses no executor, and lets both streams commit before each fault.
 */
class SparkUpsertFaultsIT {
  private static final boolean IS_LONG = Boolean.getBoolean("faults.long");
  private static final int KEY_COUNT = 1000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void commitsEachMicroBatchOnceAndInOrder() throws Exception {
    ClusterSettings settings =
        new ClusterSettings(
            1, 2, "s3-standard", List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"), List.of());
    try (LocalCluster cluster = LocalCluster.startCluster(directory.resolve("cluster"), settings);
        Catalog catalog =
            Catalog.builder()
                .setWarehouse(cluster.getWarehouse())
                .setServers(cluster.getServerAddresses())
                .setEnvironment(cluster.getEnvironment())
                .build();
        DataEngine engine = DataEngine.builder().setEnvironment(cluster.getEnvironment()).build();
        Supervisor supervisor = new Supervisor(directory, cluster.getEnvironment());
        TaskGroup tasks = new TaskGroup(Duration.ofMinutes(20))) {
      Table counts =
          catalog.createTable(
              "counts",
              TableDefinition.parseText("id bigint, collected bigint, sharded bigint")
                  .withPrimaryKey(List.of("id")));
      Input input = new Input(directory, catalog, engine);
      SparkApplication application =
          new SparkApplication(
              new SparkInstallation(supervisor, cluster, 1)
                  .startApplication("upserts", "UpsertJob", List.of(Integer.toString(KEY_COUNT))));
      CountDownLatch faultsEnded = new CountDownLatch(1);
      tasks.startTask(
          () -> {
            while (!faultsEnded.await(1, TimeUnit.SECONDS)) {
              input.appendBatch();
            }
            input.endInput();
          });
      tasks.startTask(
          () -> {
            injectFaults(application, cluster, counts);
            faultsEnded.countDown();
            application.awaitCompletion();
          });
      tasks.awaitTasks();

      JavaCommand query =
          JavaCommand.ofTablelog(
              "query",
              "SELECT count(*) AS n, sum(collected)::BIGINT AS c, sum(sharded)::BIGINT AS s FROM counts");
      JsonNode totals =
          new ObjectMapper().readTree(supervisor.startProcess(query).awaitSuccess()).get(0);
      assertThat(totals)
          .extracting(JsonNode::longValue)
          .containsExactly((long) KEY_COUNT, input.getRowCount(), input.getRowCount());
      checkHistory(counts, "collected");
      checkHistory(counts, "sharded");
      supervisor.startProcess(JavaCommand.ofTablelog("verify", "counts")).awaitSuccess();
    }
  }

  private static void injectFaults(SparkApplication application, LocalCluster cluster, Table counts)
      throws Exception {
    Random random = new Random(Long.getLong("faults.seed", 0));
    for (FaultTarget.Action action : FaultTarget.Action.values()) {
      boolean includesExecutor = IS_LONG || action == FaultTarget.Action.KILL;
      for (boolean targetsDriver : includesExecutor ? List.of(true, false) : List.of(true)) {
        if (!IS_LONG) {
          awaitCommits(application, counts);
        }
        boolean isInjected = false;
        while (!isInjected) {
          isInjected = application.tryInjectFault(targetsDriver, action, random);
        }
      }
    }
    if (!IS_LONG) {
      awaitCommits(application, counts);
    }
    for (var server : cluster.getNodes(NodeRole.SERVER)) {
      cluster.killNode(server.name());
      cluster.startNode(server.name());
    }
  }

  /** Waits until each stream has committed another micro-batch. */
  private static void awaitCommits(SparkApplication application, Table counts) throws Exception {
    long version = counts.getSnapshot().getVersion();
    for (String writerId : List.of("collected", "sharded")) {
      application
          .drivers()
          .superviseUntil(
              () ->
                  counts
                      .findLastBatch(writerId)
                      .filter(last -> last.version() > version)
                      .isPresent());
    }
  }

  private static void checkHistory(Table table, String writerId) {
    List<Long> batchNumbers =
        Streams.stream(table.readHistory(0, table.getSnapshot().getVersion()))
            .flatMap(entry -> entry.members().stream())
            .map(member -> member.batch())
            .filter(batch -> batch.writerId().equals(writerId))
            .map(BatchId::batchNumber)
            .toList();
    assertThat(batchNumbers)
        .hasSizeGreaterThan(1)
        .isEqualTo(LongStream.range(0, batchNumbers.size()).boxed().toList());
    System.out.printf("writerId=%s committed %d batches%n", writerId, batchNumbers.size());
  }
}
