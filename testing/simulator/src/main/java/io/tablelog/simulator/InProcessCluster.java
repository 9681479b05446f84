package io.tablelog.simulator;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.simulator.fault.LatencyProfile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A cluster inside this JVM, with real sockets and disks, for tests. Thread-safe. */
public final class InProcessCluster implements AutoCloseable {
  private static final Duration STARTUP_TIMEOUT = Duration.ofMinutes(2);

  private final List<StorageNodeSettings> settings;
  private final Map<Integer, StorageNode> runningNodes = new HashMap<>();
  private final SimulatorAdmin admin;

  private InProcessCluster(List<StorageNodeSettings> settings) {
    this.settings = settings;
    this.admin = new SimulatorAdmin(getEndpoints());
  }

  /**
   * Starts nodes on loopback, with their data under {@code directory}, and waits until all vote.
   */
  public static InProcessCluster startCluster(
      int nodeCount, Path directory, LatencyProfile profile, String... buckets) throws IOException {
    InProcessCluster cluster =
        new InProcessCluster(
            StorageNodeSettings.createLocalCluster(
                nodeCount, directory, profile, List.of(buckets)));
    try {
      for (int nodeIndex = 0; nodeIndex < nodeCount; nodeIndex++) {
        cluster.startNode(nodeIndex);
      }
      cluster.admin.waitUntilReady(STARTUP_TIMEOUT);
      return cluster;
    } catch (IOException | RuntimeException e) {
      cluster.close();
      throw e;
    }
  }

  /** Returns every node's S3 endpoint. Each serves all keys. */
  public List<URI> getEndpoints() {
    return settings.get(0).endpoints();
  }

  public SimulatorAdmin getAdmin() {
    return admin;
  }

  public Path getDataDirectory(int nodeIndex) {
    return settings.get(nodeIndex).dataDirectory();
  }

  /** Starts a stopped node on its old port and directory. It catches up in the background. */
  public synchronized void startNode(int nodeIndex) throws IOException {
    checkArgument(!runningNodes.containsKey(nodeIndex), "Node %s is running", nodeIndex);
    runningNodes.put(nodeIndex, StorageNode.startNode(settings.get(nodeIndex)));
  }

  /** Stops a node if it is running. */
  public synchronized void stopNode(int nodeIndex) {
    StorageNode node = runningNodes.remove(nodeIndex);
    if (node != null) {
      node.close();
    }
  }

  @Override
  public synchronized void close() {
    List.copyOf(runningNodes.keySet()).forEach(this::stopNode);
  }
}
