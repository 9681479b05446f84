package io.tablelog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.simulator.fault.LatencyProfile;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Storage nodes as child processes, which receive real signals. */
public final class ProcessCluster implements AutoCloseable {
  private final List<StorageNodeSettings> settings;
  private final Map<Integer, Process> processes = new ConcurrentHashMap<>();
  private final SimulatorAdmin admin;

  /** Creates the settings; no node runs yet. */
  public ProcessCluster(int nodeCount, Path directory, LatencyProfile profile) {
    settings =
        StorageNodeSettings.createLocalCluster(
            nodeCount, directory, profile, List.of(S3TestClient.BUCKET));
    admin = new SimulatorAdmin(getEndpoints());
  }

  public List<URI> getEndpoints() {
    return settings.get(0).endpoints();
  }

  public SimulatorAdmin getAdmin() {
    return admin;
  }

  public Path getDataDirectory(int nodeIndex) {
    return settings.get(nodeIndex).dataDirectory();
  }

  public long getPid(int nodeIndex) {
    return processes.get(nodeIndex).pid();
  }

  /** Starts every node that is not running, and waits until all have caught up. */
  public void startMissingNodes() throws IOException {
    for (StorageNodeSettings node : settings) {
      if (!processes.containsKey(node.nodeIndex())) {
        File logFile = new File(node.dataDirectory() + ".log");
        processes.put(
            node.nodeIndex(),
            new ProcessBuilder(StorageNodeCommand.buildProcessCommand(node))
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile))
                .start());
      }
    }
    admin.waitUntilReady(Duration.ofMinutes(3));
  }

  public void killNode(int nodeIndex) {
    var unused = processes.remove(nodeIndex).destroyForcibly().onExit().join();
  }

  /** Sends a signal such as {@code STOP} or {@code CONT}. */
  public void signalNode(int nodeIndex, String signal) throws IOException {
    Process kill =
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + getPid(nodeIndex)).start();
    assertThat(kill.onExit().join().exitValue()).isZero();
  }

  /** Kills all nodes at once. */
  @Override
  public void close() {
    processes.values().forEach(Process::destroyForcibly);
    List.copyOf(processes.keySet()).forEach(this::killNode);
  }
}
