package io.tablelog.connectorfaults;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.tablelog.cli.cluster.ClusterSettings;
import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.client.Catalog;
import io.tablelog.client.HistoryEntry;
import io.tablelog.connectorfaults.SerialExecution.Event;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.data.DataEngine;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs two Spark streams, two Flink jobs, merges of their keys, compaction and cleanup on one
 * table, while their processes and the cluster's are killed and paused.
 */
class ConnectorFaultsIT {
  private static final long SEED = Long.getLong("faults.seed", 0);
  private static final boolean IS_LONG = Boolean.getBoolean("faults.long");
  private static final String MERGE_SYNTAX = System.getProperty("faults.merge", "sql");
  private static final int ROUND_COUNT = Integer.getInteger("faults.rounds", IS_LONG ? 2 : 1);
  private static final Duration ROUND_TIMEOUT = Duration.ofMinutes(20);

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Random seeds = new Random(SEED);
  private final FaultSchedule schedule = new FaultSchedule();

  @Test
  void producesTheRowsOfASerialExecution() throws Exception {
    System.out.printf("seed=%d; the logs are in %s%n", SEED, directory);
    ClusterSettings settings =
        new ClusterSettings(
            3, 2, "s3-standard", List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"), List.of());
    try (LocalCluster cluster = LocalCluster.startCluster(directory.resolve("cluster"), settings);
        Catalog catalog =
            Catalog.builder()
                .setWarehouse(cluster.getWarehouse())
                .setServers(cluster.getServerAddresses())
                .setEnvironment(cluster.getEnvironment())
                .build();
        DataEngine engine = DataEngine.builder().setEnvironment(cluster.getEnvironment()).build();
        ObjectStore checkpointStore =
            ObjectStores.openStore(SparkCheckpoints.LOCATION, cluster.getEnvironment());
        Supervisor supervisor = new Supervisor(directory, cluster.getEnvironment())) {
      EventsTable events = EventsTable.createTable(catalog);
      Input input = new Input(directory, catalog, engine);
      List<Merge> merges =
          runJobs(cluster, supervisor, input, events, new SparkCheckpoints(checkpointStore));

      checkRows(supervisor, SerialExecution.computeRows(events, input.getRowCount(), merges));
      checkHistory(events, merges);
      supervisor.startProcess(JavaCommand.ofTablelog("verify", "events")).awaitSuccess();
    }
  }

  private List<Merge> runJobs(
      LocalCluster cluster,
      Supervisor supervisor,
      Input input,
      EventsTable events,
      SparkCheckpoints checkpoints)
      throws Exception {
    SparkInstallation spark = new SparkInstallation(supervisor, cluster, IS_LONG ? 2 : 1);
    List<FaultTarget> streams = new ArrayList<>();
    streams.add(new FlinkCluster(supervisor, events, IS_LONG ? 3 : 2));
    for (List<String> writers : Lists.partition(EventsTable.SPARK_WRITERS, IS_LONG ? 1 : 2)) {
      streams.add(new SparkStreams(spark, checkpoints, writers));
    }
    SparkMerges merges = new SparkMerges(spark, MERGE_SYNTAX, input, events);
    ClusterNodes nodes = new ClusterNodes(cluster, events);

    // The input ends once the streams and nodes have had their faults, and the merges have
    // committed.
    CountDownLatch remainingTargets = new CountDownLatch(streams.size() + 2);
    try (TaskGroup tasks = new TaskGroup(ROUND_TIMEOUT.multipliedBy(ROUND_COUNT))) {
      for (FaultTarget stream : streams) {
        Random random = new Random(seeds.nextLong());
        tasks.startTask(() -> runStreams(stream, random, remainingTargets));
      }
      Random mergeRandom = new Random(seeds.nextLong());
      tasks.startTask(() -> runMerges(merges, mergeRandom, remainingTargets));
      Random nodeRandom = new Random(seeds.nextLong());
      tasks.startTask(() -> injectNodeFaults(nodes, nodeRandom, remainingTargets));
      tasks.startTask(() -> appendInput(input, remainingTargets));
      tasks.startTask(() -> runCompaction(supervisor, remainingTargets));
      tasks.startTask(() -> runCleanup(events, remainingTargets));
      tasks.awaitTasks();
    }
    merges.checkReportedVersions();
    return merges.getMerges();
  }

  private void runRounds(FaultTarget target, Random random) throws Exception {
    for (int round = 0; round < ROUND_COUNT; round++) {
      schedule.runRound(target, random);
    }
  }

  private void runStreams(FaultTarget streams, Random random, CountDownLatch remainingTargets)
      throws Exception {
    runRounds(streams, random);
    streams.injectFinalFault();
    remainingTargets.countDown();
    streams.awaitCompletion();
  }

  private void runMerges(SparkMerges merges, Random random, CountDownLatch remainingTargets)
      throws Exception {
    runRounds(merges, random);
    merges.awaitLastCommit();
    remainingTargets.countDown();
    merges.rerunFirstMerge();
    merges.awaitCompletion();
  }

  private void injectNodeFaults(ClusterNodes nodes, Random random, CountDownLatch remainingTargets)
      throws Exception {
    runRounds(nodes, random);
    remainingTargets.countDown();
    schedule.runRoundsUntil(nodes, random, () -> remainingTargets.getCount() == 0);
  }

  private static void appendInput(Input input, CountDownLatch remainingTargets) throws Exception {
    while (!remainingTargets.await(1, TimeUnit.SECONDS)) {
      input.appendBatch();
    }
    // Every stream then appends after every merge.
    input.appendBatch();
    input.endInput();
  }

  private static void runCompaction(Supervisor supervisor, CountDownLatch remainingTargets)
      throws Exception {
    new Service(
            supervisor,
            JavaCommand.ofTablelog("compact", "events", "--continuous", "--interval=10s"))
        .superviseUntil(() -> remainingTargets.getCount() == 0);
  }

  /** Cleans the table until the input has ended and a pass has deleted a removed file. */
  private static void runCleanup(EventsTable events, CountDownLatch remainingTargets)
      throws InterruptedException {
    long deletedFileCount = 0;
    while (remainingTargets.getCount() > 0 || deletedFileCount == 0) {
      Thread.sleep(5000);
      deletedFileCount += events.table().runCleanup(CleanupOptions.DEFAULT).removedFileCount();
    }
    System.out.printf("Cleanup deleted %d removed files%n", deletedFileCount);
  }

  private void checkRows(Supervisor supervisor, Multiset<Event> expected) throws Exception {
    JavaCommand query =
        JavaCommand.ofTablelog("query", "SELECT writer, id, p, revision FROM events");
    Multiset<Event> actual =
        ImmutableMultiset.copyOf(
            new ObjectMapper()
                .readValue(supervisor.startProcess(query).awaitSuccess(), Event[].class));
    Multiset<Event> lost = Multisets.difference(expected, actual);
    Multiset<Event> extra = Multisets.difference(actual, expected);
    assertThat(lost.size() + extra.size())
        .as(
            "%d lost rows, such as %s, and %d extra rows, such as %s",
            lost.size(), Iterables.limit(lost, 5), extra.size(), Iterables.limit(extra, 5))
        .isZero();
    Multiset<String> faults = schedule.getInjectedFaults();
    System.out.printf(
        "All %d rows are exact after %d faults: %s%n", actual.size(), faults.size(), faults);
  }

  private static void checkHistory(EventsTable events, List<Merge> merges) {
    Iterable<HistoryEntry> history = events.table().readHistory(0, events.getVersion());
    assertThat(history).anyMatch(entry -> entry.kind() == HistoryEntry.Kind.COMPACTION);
    assertThat(history)
        .filteredOn(entry -> entry.batch().writerId().equals(Merge.WRITER_ID))
        .hasSameSizeAs(merges);
    long mergeVersion = events.getMergeVersion(Iterables.getLast(merges));
    assertThat(EventsTable.WRITERS)
        .flatMap(writer -> events.readAppends(writer, 0))
        .as("the streams' commits around the last merge, version %d", mergeVersion)
        .anyMatch(append -> append.version() < mergeVersion)
        .anyMatch(append -> append.version() > mergeVersion);
  }
}
