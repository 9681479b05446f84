package io.tablelog.promisecheck.fault;

import io.tablelog.cli.cluster.LocalCluster;
import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A client or a table server: a JVM that reaches storage through proxies of its own. */
final class ChildProcess implements AutoCloseable {
  private final String name;
  private final Path directory;
  private final Class<?> mainClass;
  private final Function<String, List<String>> argumentFactory;
  private final Map<String, String> environment;
  private final List<TcpProxy> storageProxies = new ArrayList<>();
  private final List<String> unexpectedExits = new ArrayList<>();
  private volatile @Nullable Process process;
  private int startCount;

  /** {@code argumentFactory} maps the name of each start to its command-line arguments. */
  ChildProcess(
      String name,
      Path directory,
      LocalCluster storage,
      Class<?> mainClass,
      Function<String, List<String>> argumentFactory)
      throws IOException {
    this.name = name;
    this.directory = Files.createDirectories(directory);
    this.mainClass = mainClass;
    this.argumentFactory = argumentFactory;
    for (URI endpoint : storage.getStorageEndpoints()) {
      storageProxies.add(new TcpProxy(endpoint.getPort()));
    }
    List<String> endpoints =
        storageProxies.stream().map(proxy -> "http://" + proxy.getAddress()).toList();
    environment = new HashMap<>(storage.getEnvironment());
    environment.put("TABLELOG_S3_ENDPOINTS", String.join(",", endpoints));
    environment.put("AWS_ENDPOINT_URL", endpoints.get(0));
  }

  /** Returns the name of the current start, such as "client-0.2". */
  String getStartName() {
    return name + "." + startCount;
  }

  List<String> getUnexpectedExits() {
    return unexpectedExits;
  }

  void startProcess() throws IOException {
    startCount++;
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx768m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                "-XX:+ExitOnOutOfMemoryError",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                System.getProperty("java.class.path"),
                mainClass.getName()));
    command.addAll(argumentFactory.apply(getStartName()));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(getStartName() + ".log").toFile());
    builder
        .environment()
        .keySet()
        .removeIf(key -> key.startsWith("AWS_") || key.startsWith("TABLELOG_"));
    builder.environment().putAll(environment);
    process = builder.start();
  }

  /** Sends SIGKILL, or SIGTERM if not {@code forcibly}, and waits for the exit. */
  void endProcess(boolean forcibly) throws IOException, InterruptedException {
    Process running = getProcess();
    if (!running.isAlive()) {
      unexpectedExits.add(getStartName() + " exited with code " + running.exitValue());
    }
    if (forcibly) {
      running.destroyForcibly();
    } else {
      running.destroy();
    }
    running.waitFor();
    // A killed JVM leaves its extracted native libraries.
    try (DirectoryStream<Path> libraries = Files.newDirectoryStream(directory, "*.so")) {
      for (Path library : libraries) {
        Files.delete(library);
      }
    }
  }

  void sendSignal(String signalName) throws IOException, InterruptedException {
    sendSignal(getProcess().toHandle(), signalName);
  }

  /** Returns the maintenance worker and the sequencer that a server has at this moment. */
  List<ProcessHandle> listWorkers() {
    return getProcess().children().toList();
  }

  static void sendSignal(ProcessHandle running, String signalName)
      throws IOException, InterruptedException {
    if (running.isAlive()) {
      new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + running.pid()).start().waitFor();
    }
  }

  void setStorageMode(TcpProxy.Mode mode) {
    storageProxies.forEach(proxy -> proxy.setMode(mode));
  }

  void closeInput() throws IOException {
    getProcess().getOutputStream().close();
  }

  void awaitExit(Duration timeout) throws InterruptedException {
    Process running = getProcess();
    if (!running.waitFor(timeout.toMillis(), TimeUnit.MILLISECONDS)) {
      unexpectedExits.add(getStartName() + " did not exit within " + timeout);
    } else if (running.exitValue() != 0) {
      unexpectedExits.add(getStartName() + " exited with code " + running.exitValue());
    }
  }

  private Process getProcess() {
    return Objects.requireNonNull(process, "The process has not been started");
  }

  @Override
  public void close() throws IOException {
    // After the exit, onExit() would wait for an unrelated process that reuses the process id.
    if (process != null && process.isAlive()) {
      process.destroyForcibly().onExit().join();
    }
    for (TcpProxy proxy : storageProxies) {
      proxy.close();
    }
  }
}
