package io.tablelog.cli.cluster;

import com.google.common.hash.Hashing;
import io.tablelog.cli.framework.CommandFailedException;
import io.tablelog.cli.framework.Processes;
import io.tablelog.simulator.SimulatorAdmin;
import java.io.File;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The operating system process of one node. Its pid file lets any other process control it. */
final class NodeProcess {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(10);
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final int PROBE_TIMEOUT_MILLIS = 5_000;
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final int LOG_TAIL_LINE_COUNT = 10;

  private final ClusterLayout.Node node;
  private final Path nodeDirectory;

  /** Identifies the node in a command line, so that a reused pid is never signalled. */
  private final String markerOption;

  NodeProcess(ClusterLayout.Node node, Path clusterDirectory) {
    this.node = node;
    this.nodeDirectory = clusterDirectory.resolve(node.formatName());
    this.markerOption =
        "-Dtablelog.node="
            + Hashing.farmHashFingerprint64()
                .hashString(nodeDirectory.toString(), StandardCharsets.UTF_8);
  }

  ClusterLayout.Node getNode() {
    return node;
  }

  Path getDataDirectory() {
    return nodeDirectory.resolve("data");
  }

  NodeStatus getStatus() throws IOException {
    Long pid = findProcess().map(ProcessHandle::pid).orElse(null);
    return new NodeStatus(
        node.formatName(),
        node.role(),
        pid,
        pid != null,
        node.formatEndpoint(),
        node.formatHttpEndpoint(),
        getDataDirectory(),
        getLogFile());
  }

  Optional<ProcessHandle> findProcess() throws IOException {
    if (!Files.exists(getPidFile())) {
      return Optional.empty();
    }
    return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile()).strip()))
        .filter(process -> process.info().commandLine().orElse("").contains(markerOption));
  }

  /** Starts {@code javaCommand} in its own session, so that it outlives this terminal. */
  Process startProcess(List<String> javaCommand, Map<String, String> environment)
      throws IOException {
    Files.createDirectories(getDataDirectory());
    List<String> command = new ArrayList<>(javaCommand);
    // The JDK reports only the first 4,096 bytes of a command line.
    command.add(1, markerOption);
    if (Files.isExecutable(SETSID)) {
      command.add(0, SETSID.toString());
    }
    ProcessBuilder builder =
        Processes.createBuilder(command, environment)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()))
            .redirectErrorStream(true);

    Process process = builder.start();
    Path temporaryFile = Files.writeString(nodeDirectory.resolve("pid.tmp"), process.pid() + "\n");
    Files.move(temporaryFile, getPidFile(), StandardCopyOption.ATOMIC_MOVE);
    return process;
  }

  /** Throws an exception with the end of the node's log if {@code process} has exited. */
  void checkAlive(Process process) throws IOException {
    if (!process.isAlive()) {
      List<String> lines =
          new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8).lines().toList();
      throw new CommandFailedException(
          "Node %s exited with code %d. The end of %s:%n%s"
              .formatted(
                  node.formatName(),
                  process.exitValue(),
                  getLogFile(),
                  String.join(
                      "\n",
                      lines.subList(
                          Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()))));
    }
  }

  /** Sends a signal if the node is running. */
  void sendSignal(String signalName) throws IOException, InterruptedException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isPresent()) {
      Processes.sendSignal(process.get(), signalName);
    }
  }

  void killProcess() throws IOException, InterruptedException {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    waitForExit();
  }

  void waitForExit() throws IOException, InterruptedException {
    Processes.waitUntil(node.formatName() + " has exited", EXIT_TIMEOUT, this::hasExited);
    // A dying process loses its command line before it closes its sockets and files. The port may
    // also belong to an unrelated process by now, so a timeout is no error.
    var unused = Processes.pollCondition(PORT_RELEASE_TIMEOUT, node::reservePorts);
  }

  boolean hasExited() throws IOException {
    return findProcess().isEmpty();
  }

  boolean isListening() {
    try (Socket socket = new Socket()) {
      socket.connect(
          new InetSocketAddress(ClusterLayout.HOST, node.port()), CONNECT_TIMEOUT_MILLIS);
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  boolean isReady(SimulatorAdmin admin) {
    if (node.role() == NodeRole.STORAGE) {
      return admin.isReady(node.index());
    }
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              URI.create(node.formatHttpEndpoint() + "/readyz")
                  .toURL()
                  .openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
      connection.setReadTimeout(PROBE_TIMEOUT_MILLIS);
      try {
        return connection.getResponseCode() == HttpURLConnection.HTTP_OK;
      } finally {
        connection.disconnect();
      }
    } catch (IOException e) {
      return false;
    }
  }

  private Path getLogFile() {
    return nodeDirectory.resolve("node.log");
  }

  private Path getPidFile() {
    return nodeDirectory.resolve("pid");
  }
}
