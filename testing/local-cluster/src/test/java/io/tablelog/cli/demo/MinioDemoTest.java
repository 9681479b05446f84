package io.tablelog.cli.demo;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.cli.ManualPolicies;
import io.tablelog.cli.demo.DemoChecker.Check;
import io.tablelog.cli.framework.Processes;
import io.tablelog.simulator.FreePorts;
import io.tablelog.testing.MinioServer;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the demo's scenario on MinIO, which enforces signatures, the manual's policy and SSE-KMS.
 */
@EnabledIfEnvironmentVariable(named = MinioServer.EXECUTABLE_VARIABLE, matches = ".+")
@Tag("slow")
class MinioDemoTest implements DemoDeployment {
  private final Map<String, Process> serversByAddress = new HashMap<>();
  @TempDir private Path directory;
  private MinioServer minio;
  private Map<String, String> environment;

  @BeforeEach
  void startDeployment() throws IOException, InterruptedException {
    minio = MinioServer.startServer(directory);
    List<URI> endpoints = FreePorts.reserveEndpoints(2);
    String members = endpoints.stream().map(URI::getAuthority).collect(Collectors.joining(","));
    environment = ManualPolicies.createEnvironment(minio, "Server", DemoBatch.TABLE_NAME);
    environment.put("TABLELOG_SERVERS", members);
    for (URI endpoint : endpoints) {
      List<String> command =
          Processes.buildJavaCommand(
              List.of("-Xmx512m"),
              Processes.MAIN_CLASS,
              List.of(
                  "server",
                  "--port=" + endpoint.getPort(),
                  "--http-port=0",
                  "--members=" + members,
                  "--no-warm-up"));
      serversByAddress.put(
          endpoint.getAuthority(),
          Processes.createBuilder(command, environment)
              .redirectErrorStream(true)
              .redirectOutput(ProcessBuilder.Redirect.appendTo(getServerLog().toFile()))
              .start());
    }
    for (URI endpoint : endpoints) {
      Processes.waitUntil(
          endpoint + " listens", Duration.ofMinutes(5), () -> isListening(endpoint));
    }
  }

  @AfterEach
  void stopDeployment() {
    serversByAddress.keySet().forEach(this::killServer);
    minio.close();
  }

  @Test
  void passesEveryCheck() throws Exception {
    List<String> events = new CopyOnWriteArrayList<>();
    try (DemoScenario scenario = new DemoScenario(this, directory, events::add)) {
      assertThat(scenario.runScenario()).isNotEmpty().allMatch(Check::passed);
    }
    assertThat(events).contains("FAULT  Killed MinIO");
    assertThat(getServerLog()).content().doesNotContain("AccessDenied");
  }

  @Override
  public Map<String, String> getEnvironment() {
    return environment;
  }

  @Override
  public String killServer(String address) {
    Process server = serversByAddress.get(address);
    List<ProcessHandle> workers = server.descendants().toList();
    server.destroyForcibly().onExit().join();
    workers.forEach(ProcessHandle::destroyForcibly);
    return address;
  }

  /** MinIO has one process here, so it must come back. */
  @Override
  public String killStorageNode() throws IOException, InterruptedException {
    minio.restartServer();
    return "MinIO";
  }

  private Path getServerLog() {
    return directory.resolve("servers.log");
  }

  private static boolean isListening(URI endpoint) {
    try (Socket socket = new Socket(endpoint.getHost(), endpoint.getPort())) {
      return socket.isConnected();
    } catch (IOException e) {
      return false;
    }
  }
}
