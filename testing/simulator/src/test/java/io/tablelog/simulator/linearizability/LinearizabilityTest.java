package io.tablelog.simulator.linearizability;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.simulator.Directories;
import io.tablelog.simulator.ProcessCluster;
import io.tablelog.simulator.S3TestClient;
import io.tablelog.simulator.fault.Faults;
import io.tablelog.simulator.fault.LatencyProfile;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks recorded histories of three node processes under every node fault. The system properties
 * {@code simulator.rounds} and {@code simulator.seed} make the run longer or different.
 */
@DisabledOnOs(OS.WINDOWS)
@Tag("slow")
class LinearizabilityTest {
  private static final int NODE_COUNT = 3;
  private static final int CLIENT_COUNT = 12;
  private static final int WRITES_PER_PHASE = 300;
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(2);
  private static final long SEED = Long.getLong("simulator.seed", 1);

  private final Random random = new Random(SEED);
  @TempDir private Path directory;
  private ProcessCluster cluster;
  private RecordingWorkload workload;

  private enum NodeFault {
    KILL,
    PAUSE,
    PARTITION,
    OLD_DISK,
    EMPTY_DISK,
    KILL_ALL_AND_EMPTY_DISK
  }

  @AfterEach
  void stopCluster() {
    workload.stopClients();
    cluster.close();
  }

  @Test
  void keepsHistoriesLinearizableUnderNodeFaults() throws Exception {
    cluster = new ProcessCluster(NODE_COUNT, directory, LatencyProfile.NONE);
    workload = new RecordingWorkload();
    cluster.startMissingNodes();
    ExecutorService executor = Executors.newFixedThreadPool(CLIENT_COUNT);
    List<Future<?>> clients = new ArrayList<>();
    for (int index = 0; index < CLIENT_COUNT; index++) {
      Random clientRandom = new Random(random.nextLong());
      URI endpoint = cluster.getEndpoints().get(index % NODE_COUNT);
      clients.add(executor.submit(() -> workload.runClient(endpoint, clientRandom)));
    }
    executor.shutdown();

    for (int round = 0; round < Integer.getInteger("simulator.rounds", 1); round++) {
      for (NodeFault fault : NodeFault.values()) {
        waitForWrites();
        injectFault(fault, random.nextInt(NODE_COUNT));
        cluster.startMissingNodes();
      }
    }
    waitForWrites();
    workload.stopClients();
    for (Future<?> client : clients) {
      client.get();
    }

    checkHistories();
  }

  /** Each fault also shows that two nodes suffice, by waiting for writes while it lasts. */
  private void injectFault(NodeFault fault, int nodeIndex) throws Exception {
    Path disk = cluster.getDataDirectory(nodeIndex);
    Path backup = directory.resolve("backup");
    switch (fault) {
      case KILL -> {
        cluster.killNode(nodeIndex);
        waitForWrites();
      }
      case PAUSE -> {
        cluster.signalNode(nodeIndex, "STOP");
        waitForWrites();
        cluster.signalNode(nodeIndex, "CONT");
      }
      case PARTITION -> {
        isolateNode(nodeIndex);
        isolateNode((nodeIndex + 1) % NODE_COUNT);
        cluster.getAdmin().setFaults(Faults.NONE);
      }
      case OLD_DISK -> {
        cluster.killNode(nodeIndex);
        Directories.replaceDirectory(disk, backup);
        cluster.startMissingNodes();
        killNodeWithUnsharedWrites(nodeIndex);
        Directories.replaceDirectory(backup, disk);
      }
      case EMPTY_DISK -> {
        killNodeWithUnsharedWrites(nodeIndex);
        Directories.deleteDirectory(disk);
      }
      case KILL_ALL_AND_EMPTY_DISK -> {
        isolateNode((nodeIndex + 1) % NODE_COUNT);
        cluster.close();
        Directories.deleteDirectory(disk);
      }
    }
  }

  /** Afterwards recent writes are on one other node only, so losing this disk breaks a majority. */
  private void killNodeWithUnsharedWrites(int nodeIndex) throws Exception {
    isolateNode((nodeIndex + 1) % NODE_COUNT);
    cluster.killNode(nodeIndex);
    cluster.getAdmin().setFaults(Faults.NONE);
  }

  private void isolateNode(int nodeIndex) throws Exception {
    cluster.getAdmin().setFaults(Faults.NONE.withIsolatedNodes(Set.of(nodeIndex)));
    waitForWrites();
  }

  private void waitForWrites() throws InterruptedException {
    long expectedCount = workload.getWriteCount() + WRITES_PER_PHASE;
    long deadlineNanos = System.nanoTime() + PROGRESS_TIMEOUT.toNanos();
    while (workload.getWriteCount() < expectedCount) {
      assertThat(System.nanoTime() - deadlineNanos)
          .as("Writes stopped; seed %d", SEED)
          .isNegative();
      Thread.sleep(10);
    }
  }

  private void checkHistories() {
    Map<Call.Outcome, Integer> callCounts = new EnumMap<>(Call.Outcome.class);
    for (Map.Entry<String, Queue<Call>> history : workload.getHistories().entrySet()) {
      S3TestClient client =
          new S3TestClient(cluster.getEndpoints().get(random.nextInt(NODE_COUNT)));
      assertThat(workload.recordRead(client, history.getKey())).isPresent();
      assertThat(HistoryChecker.isLinearizable(history.getValue()))
          .as(() -> "Key %s, seed %d: %s".formatted(history.getKey(), SEED, history.getValue()))
          .isTrue();
      history.getValue().forEach(call -> callCounts.merge(call.outcome(), 1, Integer::sum));
    }
    System.out.printf("Linearizable: %d keys, %s%n", workload.getHistories().size(), callCounts);
  }
}
