package io.tablelog.bench.environment;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import io.tablelog.bench.load.Infrastructure;
import io.tablelog.bench.workload.Fault;
import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.core.runtime.Futures;
import io.tablelog.simulator.SimulatorAdmin;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/** The warehouse and the table servers of a run, with whatever control over them is available. */
public final class BenchEnvironment implements Infrastructure, AutoCloseable {
  private static final String S3_SCHEME = "s3://";
  private static final int PUT_CONCURRENCY = 64;

  private final String warehouse;
  private final Map<String, String> variables;
  private final List<String> servers;
  private final ObjectStore store;
  private final Optional<SimulatorAdmin> admin;
  private final NodeMonitor monitor;
  private final FaultInjector faultInjector;
  private final Map<String, Instant> observedDeletions = new ConcurrentHashMap<>();

  private BenchEnvironment(
      String warehouse,
      Map<String, String> variables,
      List<String> servers,
      Optional<LocalCluster> cluster) {
    this.warehouse = warehouse.replaceFirst("/+$", "");
    this.variables = variables;
    this.servers = servers;
    this.store = ObjectStores.openStore(warehouse, variables);
    this.admin =
        Optional.ofNullable(variables.get("TABLELOG_S3_ENDPOINTS"))
            .filter(endpoints -> warehouse.startsWith(S3_SCHEME))
            .map(
                endpoints ->
                    new SimulatorAdmin(
                        Arrays.stream(endpoints.split(",")).map(URI::create).toList()));
    this.monitor = new NodeMonitor(cluster, admin);
    this.faultInjector = new FaultInjector(cluster, admin, monitor);
  }

  /** Uses a local cluster, which the caller stops. */
  public static BenchEnvironment ofCluster(LocalCluster cluster) {
    return new BenchEnvironment(
        cluster.getWarehouse(),
        cluster.getEnvironment(),
        cluster.getServerAddresses(),
        Optional.of(cluster));
  }

  /**
   * Uses nodes that cannot be signalled. The store is taken to be the simulator if {@code
   * variables} has {@code TABLELOG_S3_ENDPOINTS}.
   */
  public static BenchEnvironment ofWarehouse(
      String warehouse, Map<String, String> variables, List<String> servers) {
    return new BenchEnvironment(warehouse, variables, servers, Optional.empty());
  }

  public String getWarehouse() {
    return warehouse;
  }

  public Map<String, String> getVariables() {
    return variables;
  }

  public List<String> getServers() {
    return servers;
  }

  public NodeMonitor getMonitor() {
    return monitor;
  }

  /** Applies node faults by running {@code program}, instead of by signals. */
  public void setFaultProgram(String program) {
    faultInjector.setFaultCommand(new FaultCommand(program));
  }

  /** Returns the faults that had no target. */
  public List<Fault> getSkippedFaults() {
    return faultInjector.getSkippedFaults();
  }

  @Override
  public ObjectStore getStore() {
    return store;
  }

  /** Returns the store for cleanup, which records deletions unless the simulator does. */
  public ObjectStore getCleanupStore() {
    if (admin.isPresent()) {
      return store;
    }
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (method.getName().equals("deleteObjects")) {
            ((List<?>) arguments[0])
                .forEach(key -> observedDeletions.putIfAbsent((String) key, Instant.now()));
          }
          return method.invoke(store, arguments);
        });
  }

  /** Passes the warehouse key and the time of each deletion to {@code consumer}. */
  public void visitDeletions(BiConsumer<String, Instant> consumer) throws IOException {
    if (admin.isEmpty()) {
      observedDeletions.forEach(consumer);
      return;
    }
    String prefix = getKeyPrefix();
    admin
        .get()
        .listDeletions(getBucket(), prefix)
        .forEach((key, time) -> consumer.accept(key.substring(prefix.length()), time));
  }

  /** Sets the simulator's latency profile. Any other store keeps its real latency. */
  public void setProfile(String profileName) throws IOException {
    if (admin.isPresent()) {
      admin.get().setProfile(LatencyProfile.parseName(profileName));
    }
    faultInjector.setProfile(LatencyProfile.parseName(profileName));
  }

  @Override
  public void createEmptyObjects(List<String> keys) {
    if (admin.isEmpty()) {
      Futures.mapConcurrently(keys, PUT_CONCURRENCY, key -> store.putObject(key, new byte[0]))
          .join();
      return;
    }
    String keyPrefix = getKeyPrefix();
    try {
      admin.get().createEmptyObjects(getBucket(), Lists.transform(keys, key -> keyPrefix + key));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void applyFault(Fault fault) throws InterruptedException {
    try {
      faultInjector.applyFault(fault);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() {
    monitor.stopMonitoring();
    store.close();
  }

  private String getBucket() {
    return warehouse.substring(S3_SCHEME.length()).split("/")[0];
  }

  private String getKeyPrefix() {
    return (warehouse + "/").substring(S3_SCHEME.length() + getBucket().length() + 1);
  }
}
