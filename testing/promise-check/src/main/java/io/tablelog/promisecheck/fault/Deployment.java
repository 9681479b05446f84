package io.tablelog.promisecheck.fault;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import io.tablelog.cli.Main;
import io.tablelog.cli.cluster.ClusterSettings;
import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.cli.cluster.NodeRole;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.client.Table;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.KeyedRequest.Replica;
import io.tablelog.promisecheck.workload.ClientProcess;
import io.tablelog.promisecheck.workload.KeyedWorkload;
import io.tablelog.promisecheck.workload.Workload;
import io.tablelog.simulator.FreePorts;
import io.tablelog.simulator.SimulatorAdmin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Three storage nodes, two table servers behind proxies, and the clients. */
public final class Deployment implements AutoCloseable {
  static final int STORAGE_NODE_COUNT = 3;
  private static final int SERVER_COUNT = 2;

  final LocalCluster storage;
  final SimulatorAdmin admin;
  final List<ChildProcess> servers = new ArrayList<>();
  final List<TcpProxy> serverProxies = new ArrayList<>();
  final List<ChildProcess> clients = new ArrayList<>();
  final Path directory;
  final RunSettings settings;
  private final long originNanos = System.nanoTime();
  private final Thread shutdownHook = new Thread(this::killProcesses);

  /** Starts the storage nodes. */
  public Deployment(Path directory, RunSettings settings) throws IOException, InterruptedException {
    this.directory = directory;
    this.settings = settings;
    storage =
        LocalCluster.startCluster(
            directory.resolve("storage"),
            new ClusterSettings(STORAGE_NODE_COUNT, 0, settings.profile()));
    admin = new SimulatorAdmin(storage.getStorageEndpoints());
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  /** Opens the warehouse in direct mode, without a proxy. */
  public Catalog openCatalog() {
    return openWarehouse(storage.getWarehouse());
  }

  public Catalog openReplicaCatalog(Replica replica) {
    return openWarehouse(KeyedWorkload.getReplicaWarehouse(storage.getWarehouse(), replica));
  }

  private Catalog openWarehouse(String warehouse) {
    return Catalog.builder()
        .setWarehouse(warehouse)
        .setServers(List.of(CatalogBuilder.NO_SERVERS))
        .setEnvironment(storage.getEnvironment())
        .build();
  }

  /** Returns when the store first deleted each key of {@code table}, on the monotonic clock. */
  public Map<String, Long> listDeletions(Table table) throws IOException {
    String prefix = URI.create(table.getLocation()).getPath().substring(1) + "/";
    Instant now = Instant.now();
    long nowNanos = System.nanoTime();
    Map<String, Long> deletionNanos = new HashMap<>();
    admin
        .listDeletions(LocalCluster.BUCKET, prefix)
        .forEach(
            (key, time) ->
                deletionNanos.put(
                    key.substring(prefix.length()),
                    nowNanos + Duration.between(now, time).toNanos()));
    return deletionNanos;
  }

  /** Starts the servers and the clients, which record their calls in {@code historyDirectory}. */
  public void startProcesses(Path historyDirectory) throws IOException {
    List<URI> endpoints = FreePorts.reserveEndpoints(2 * SERVER_COUNT);
    for (int index = 0; index < SERVER_COUNT; index++) {
      serverProxies.add(new TcpProxy(endpoints.get(index).getPort()));
    }
    for (int index = 0; index < SERVER_COUNT; index++) {
      List<String> arguments =
          Lists.newArrayList(
              "server",
              "--no-warm-up",
              "--warehouse=" + storage.getWarehouse(),
              "--port=" + endpoints.get(index).getPort(),
              "--http-port=" + endpoints.get(SERVER_COUNT + index).getPort(),
              "--members=" + String.join(",", getServerAddresses()),
              "--advertised-address=" + getServerAddresses().get(index),
              "--retention=" + Workload.RETENTION.toMillis() + "ms",
              "--sequencer-java-option=-Xmx512m",
              "--cleanup-interval=5s");
      arguments.add(settings.erasure() ? "--worker-java-option=-Xmx512m" : "--no-maintenance");
      startChild(servers, "server-" + index, Main.class, startName -> arguments);
    }
    for (int index = 0; index < settings.clientCount(); index++) {
      int clientIndex = index;
      startChild(
          clients,
          "client-" + index,
          ClientProcess.class,
          startName -> createClientArguments(clientIndex, startName, historyDirectory));
    }
  }

  /** Tells the clients to finish, waits for them, kills the servers, and names the clients. */
  public List<String> finishClients() throws IOException, InterruptedException {
    for (ChildProcess client : clients) {
      client.closeInput();
    }
    for (ChildProcess client : clients) {
      client.awaitExit(ClientProcess.PROGRESS_TIMEOUT.plusMinutes(1));
    }
    for (ChildProcess server : servers) {
      List<ProcessHandle> workers = server.listWorkers();
      server.endProcess(true);
      workers.forEach(ProcessHandle::destroyForcibly);
    }
    return clients.stream().map(ChildProcess::getStartName).toList();
  }

  /** Returns the processes that ended although no fault ended them. */
  public List<String> listUnexpectedExits() throws IOException {
    List<String> exits = new ArrayList<>();
    Iterables.concat(clients, servers).forEach(child -> exits.addAll(child.getUnexpectedExits()));
    storage.getNodes(NodeRole.STORAGE).stream()
        .filter(node -> !node.running())
        .forEach(node -> exits.add(node.name() + " is not running"));
    return exits;
  }

  /**
   * Clients 0 and 1 also clean and purge. Of each three clients, one is direct and one never is.
   */
  private List<String> createClientArguments(int index, String startName, Path historyDirectory) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--name=" + startName,
                "--history-directory=" + historyDirectory,
                "--temporary-directory=" + directory.resolve("client-" + index),
                "--warehouse=" + storage.getWarehouse(),
                "--direct-fallback=" + (index % 3 != 2),
                "--cleaner=" + (index < 2),
                "--purger=" + (index < 2 && settings.erasure()),
                "--seed=" + Digest.computeDigest(List.of(settings.seed() + startName)).hash(),
                "--scenario=" + settings.scenario(),
                "--origin-nanos=" + originNanos,
                "--think-millis=" + settings.thinkMillis()));
    if (usesServers(index)) {
      getServerAddresses().forEach(address -> arguments.add("--server=" + address));
    }
    return arguments;
  }

  public static boolean usesServers(int clientIndex) {
    return clientIndex % 3 != 1;
  }

  private List<String> getServerAddresses() {
    return serverProxies.stream().map(TcpProxy::getAddress).toList();
  }

  private void startChild(
      List<ChildProcess> group,
      String name,
      Class<?> mainClass,
      Function<String, List<String>> argumentFactory)
      throws IOException {
    ChildProcess child =
        new ChildProcess(name, directory.resolve(name), storage, mainClass, argumentFactory);
    group.add(child);
    child.startProcess();
  }

  private void killProcesses() {
    try (Closer closer = Closer.create()) {
      closer.register(storage::close);
      serverProxies.forEach(proxy -> closer.register(proxy::close));
      Iterables.concat(clients, servers).forEach(child -> closer.register(child::close));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    Runtime.getRuntime().removeShutdownHook(shutdownHook);
    killProcesses();
  }
}
