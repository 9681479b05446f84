package io.tablelog.promisecheck.fault;

import com.google.common.base.Preconditions;
import com.google.common.io.MoreFiles;
import io.tablelog.cli.cluster.NodeRole;
import io.tablelog.cli.cluster.NodeStatus;
import io.tablelog.simulator.fault.Faults;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.commons.io.FileUtils;

/** The faults of the object store. Only one node at a time loses its disk. */
record StorageFaults(Deployment deployment) {
  private static final Duration READY_TIMEOUT = Duration.ofMinutes(3);

  List<Fault> createFaults() {
    return List.of(
        new Fault("storage: SIGSTOP", this::pauseNode),
        new Fault("storage: restart with an empty disk", this::restartWithEmptyDisk),
        new Fault("storage: restart with an old disk", this::restartWithOldDisk),
        new Fault("storage: SIGKILL of all nodes", (index, millis) -> restartAllNodes()),
        new Fault(
            "storage: isolated node",
            (index, millis) -> applyFaults(Faults.NONE.withIsolatedNodes(Set.of(index)), millis)),
        new Fault(
            "storage: outage",
            (index, millis) -> applyFaults(Faults.NONE.withOutage(true), 2 * millis)),
        new Fault(
            "storage: lost responses",
            (index, millis) -> applyFaults(Faults.NONE.withLostResponseRatio(0.05), millis)),
        new Fault(
            "storage: late writes and 409s",
            (index, millis) ->
                applyFaults(
                    Faults.NONE
                        .withLateWrites(0.2, Duration.ofMillis(millis))
                        .withConflictRatio(0.1),
                    2 * millis)),
        new Fault(
            "storage: stalls and slow listings",
            (index, millis) ->
                applyFaults(
                    Faults.NONE
                        .withStalls(0.02, Duration.ofSeconds(2))
                        .withListDelay(Duration.ofSeconds(1)),
                    millis)));
  }

  private void applyFaults(Faults faults, long durationMillis)
      throws IOException, InterruptedException {
    deployment.admin.setFaults(faults);
    Thread.sleep(durationMillis);
    deployment.admin.setFaults(Faults.NONE);
  }

  private void pauseNode(int index, long durationMillis) throws IOException, InterruptedException {
    deployment.storage.pauseNode(getNode(index).name());
    Thread.sleep(durationMillis);
    deployment.storage.resumeNode(getNode(index).name());
  }

  private void restartWithEmptyDisk(int index, long durationMillis)
      throws IOException, InterruptedException {
    NodeStatus node = killNode(index);
    MoreFiles.deleteDirectoryContents(node.dataDirectory());
    Thread.sleep(durationMillis / 2);
    startNode(node);
  }

  private void restartWithOldDisk(int index, long durationMillis)
      throws IOException, InterruptedException {
    Path backup = deployment.directory.resolve("backup-" + index);
    if (!Files.exists(backup)) {
      NodeStatus node = killNode(index);
      FileUtils.copyDirectory(node.dataDirectory().toFile(), backup.toFile());
      startNode(node);
      Thread.sleep(durationMillis);
    }
    NodeStatus node = killNode(index);
    MoreFiles.deleteDirectoryContents(node.dataDirectory());
    FileUtils.copyDirectory(backup.toFile(), node.dataDirectory().toFile());
    startNode(node);
  }

  private void restartAllNodes() throws IOException, InterruptedException {
    for (int index = 0; index < Deployment.STORAGE_NODE_COUNT; index++) {
      killNode(index);
    }
    for (int index = 0; index < Deployment.STORAGE_NODE_COUNT; index++) {
      deployment.storage.startNode(getNode(index).name());
    }
    deployment.admin.waitUntilReady(READY_TIMEOUT);
  }

  private NodeStatus killNode(int index) throws IOException, InterruptedException {
    NodeStatus node = getNode(index);
    Preconditions.checkState(node.running(), "%s has crashed; see %s", node.name(), node.logFile());
    deployment.storage.killNode(node.name());
    return node;
  }

  private void startNode(NodeStatus node) throws IOException, InterruptedException {
    deployment.storage.startNode(node.name());
    deployment.admin.waitUntilReady(READY_TIMEOUT);
  }

  private NodeStatus getNode(int index) throws IOException {
    return deployment.storage.getNodes(NodeRole.STORAGE).get(index);
  }
}
