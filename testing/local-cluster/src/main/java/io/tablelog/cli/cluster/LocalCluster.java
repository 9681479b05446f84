package io.tablelog.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.cli.framework.Processes;
import io.tablelog.simulator.SimulatorAdmin;
import io.tablelog.storage.s3.S3Settings;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Storage nodes and table servers as processes on the loopback interface. All state is in the
 * cluster's directory, so another process can {@link #openCluster} it. Different nodes may be
 * controlled concurrently.
 */
public final class LocalCluster implements AutoCloseable {
  /** The bucket that holds the warehouse. */
  public static final String BUCKET = ClusterLayout.BUCKET;

  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration CATCH_UP_WAIT = Duration.ofSeconds(30);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterLayout layout;
  private final List<NodeProcess> nodes;
  private final Thread shutdownHook = new Thread(this::killNodesAtExit, "cluster-shutdown");

  private LocalCluster(Path directory, ClusterLayout layout) throws IOException {
    Path realDirectory = directory.toRealPath();
    this.layout = layout;
    this.nodes = layout.nodes().stream().map(node -> new NodeProcess(node, realDirectory)).toList();
  }

  /**
   * Starts every node that is not running, and waits until all are ready. Existing data directories
   * are reused. The nodes end with this JVM, unless {@link #detachNodes} is called.
   *
   * @throws IllegalArgumentException if {@code settings} do not fit the cluster in {@code
   *     directory}
   */
  public static LocalCluster startCluster(Path directory, ClusterSettings settings)
      throws IOException, InterruptedException {
    Files.createDirectories(directory);
    LocalCluster cluster = new LocalCluster(directory, chooseLayout(directory, settings));
    cluster.layout.writeLayout(directory);
    boolean alreadyRunning = cluster.isAnyNodeRunning();
    if (!alreadyRunning) {
      Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    }
    try {
      cluster.startStoppedNodes();
    } catch (IOException | InterruptedException | RuntimeException e) {
      if (!alreadyRunning) {
        cluster.close();
      }
      throw e;
    }
    return cluster;
  }

  /** Opens the cluster in {@code directory} without starting anything. */
  public static LocalCluster openCluster(Path directory) throws IOException {
    return new LocalCluster(
        directory,
        ClusterLayout.readLayout(directory)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "Directory "
                            + directory
                            + " holds no cluster; run 'tablelog cluster up' first")));
  }

  public String getWarehouse() {
    return "s3://" + BUCKET + "/warehouse";
  }

  public List<URI> getStorageEndpoints() {
    return layout.listStorageUris();
  }

  /** Returns each table server's {@code host:port}. */
  public List<String> getServerAddresses() {
    return layout.listEndpoints(NodeRole.SERVER);
  }

  /** Returns the variables that a client needs. The simulator accepts any credentials. */
  public Map<String, String> getEnvironment() {
    List<String> storageEndpoints = layout.listEndpoints(NodeRole.STORAGE);
    Map<String, String> environment = new LinkedHashMap<>();
    environment.put("TABLELOG_WAREHOUSE", getWarehouse());
    environment.put("TABLELOG_SERVERS", String.join(",", getServerAddresses()));
    environment.put(S3Settings.ENDPOINTS_VARIABLE, String.join(",", storageEndpoints));
    environment.put("AWS_ENDPOINT_URL", storageEndpoints.get(0));
    environment.put("AWS_REGION", "us-east-1");
    environment.put("AWS_ACCESS_KEY_ID", "simulator");
    environment.put("AWS_SECRET_ACCESS_KEY", "simulator");
    environment.put("AWS_EC2_METADATA_DISABLED", "true");
    return environment;
  }

  public ClusterStatus getStatus() throws IOException {
    List<NodeStatus> servers = getNodes(NodeRole.SERVER);
    List<NodeStatus> allNodes = new ArrayList<>(getNodes(NodeRole.STORAGE));
    allNodes.addAll(servers);
    String icebergRestEndpoint =
        servers.stream()
            .filter(NodeStatus::running)
            .findFirst()
            .or(() -> servers.stream().findFirst())
            .map(server -> server.httpEndpoint() + "/iceberg")
            .orElse(null);
    return new ClusterStatus(
        getEnvironment(), BUCKET, icebergRestEndpoint, layout.settings().profile(), allNodes);
  }

  /** Returns the nodes with {@code role}, in index order. */
  public List<NodeStatus> getNodes(NodeRole role) throws IOException {
    List<NodeStatus> statuses = new ArrayList<>();
    for (NodeProcess node : selectNodes(role)) {
      statuses.add(node.getStatus());
    }
    return statuses;
  }

  /**
   * Starts a node unless it is running, and waits until it listens.
   *
   * @return whether the node also became ready, which requires the storage nodes that it depends on
   */
  @CanIgnoreReturnValue
  public boolean startNode(String name) throws IOException, InterruptedException {
    NodeProcess node = findNode(name);
    if (node.findProcess().isEmpty()) {
      Process process = launchNode(node);
      Processes.waitUntil(
          name + " listens",
          START_TIMEOUT,
          () -> {
            node.checkAlive(process);
            return node.isListening();
          });
    }
    boolean storageComplete = getNodes(NodeRole.STORAGE).stream().allMatch(NodeStatus::running);
    SimulatorAdmin admin = new SimulatorAdmin(getStorageEndpoints());
    return Processes.pollCondition(
        storageComplete ? CATCH_UP_WAIT : Duration.ZERO, () -> node.isReady(admin));
  }

  /** Sends SIGTERM, and SIGKILL if the node has not drained within 30 s. */
  public void stopNode(String name) throws IOException, InterruptedException {
    NodeProcess node = findNode(name);
    node.sendSignal("TERM");
    node.sendSignal("CONT");
    var unused = Processes.pollCondition(DRAIN_TIMEOUT, node::hasExited);
    node.killProcess();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killNode(String name) throws IOException, InterruptedException {
    findNode(name).killProcess();
  }

  /** Sends SIGSTOP. */
  public void pauseNode(String name) throws IOException, InterruptedException {
    findNode(name).sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resumeNode(String name) throws IOException, InterruptedException {
    findNode(name).sendSignal("CONT");
  }

  /** Lets the nodes outlive this JVM. */
  public void detachNodes() {
    Processes.removeShutdownHook(shutdownHook);
  }

  /** Kills all nodes, which loses no acknowledged write. The directory stays. */
  @Override
  public void close() throws IOException {
    // SIGKILL goes out first, so that an interrupt of the wait leaves no process behind.
    for (NodeProcess node : nodes) {
      node.findProcess().ifPresent(ProcessHandle::destroyForcibly);
    }
    detachNodes();
    try {
      for (NodeProcess node : nodes) {
        node.waitForExit();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static ClusterLayout chooseLayout(Path directory, ClusterSettings settings)
      throws IOException {
    ClusterLayout previous = ClusterLayout.readLayout(directory).orElse(null);
    if (previous == null) {
      return ClusterLayout.allocateLayout(settings);
    }
    checkArgument(
        previous.settings().storageNodeCount() == settings.storageNodeCount(),
        "The data in %s is spread over %s storage nodes; that number cannot change to %s",
        directory,
        previous.settings().storageNodeCount(),
        settings.storageNodeCount());
    boolean sameSettings = previous.settings().equals(settings);
    if (new LocalCluster(directory, previous).isAnyNodeRunning()) {
      checkArgument(
          sameSettings,
          "The cluster in %s runs with other settings; run 'tablelog cluster down' first",
          directory);
      return previous;
    }
    return sameSettings && previous.reservePorts()
        ? previous
        : ClusterLayout.allocateLayout(settings);
  }

  private boolean isAnyNodeRunning() throws IOException {
    return getStatus().nodes().stream().anyMatch(NodeStatus::running);
  }

  private void startStoppedNodes() throws IOException, InterruptedException {
    Map<NodeProcess, Process> launched = new LinkedHashMap<>();
    for (NodeProcess node : nodes) {
      if (node.findProcess().isEmpty()) {
        launched.put(node, launchNode(node));
      }
    }
    SimulatorAdmin admin = new SimulatorAdmin(getStorageEndpoints());
    for (NodeProcess node : nodes) {
      Processes.waitUntil(
          node.getNode().formatName() + " is ready",
          START_TIMEOUT,
          () -> {
            for (Map.Entry<NodeProcess, Process> entry : launched.entrySet()) {
              entry.getKey().checkAlive(entry.getValue());
            }
            return node.isReady(admin);
          });
    }
  }

  private Process launchNode(NodeProcess node) throws IOException {
    return node.startProcess(NodeCommands.buildCommand(layout, node), getEnvironment());
  }

  private List<NodeProcess> selectNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.getNode().role() == role).toList();
  }

  private NodeProcess findNode(String name) {
    List<String> names = nodes.stream().map(node -> node.getNode().formatName()).toList();
    checkArgument(
        names.contains(name), "The cluster has no node \"%s\"; its nodes are %s", name, names);
    return nodes.get(names.indexOf(name));
  }

  private void killNodesAtExit() {
    try {
      close();
    } catch (IOException e) {
      System.err.println("Cannot stop the cluster's nodes: " + e);
    }
  }
}
