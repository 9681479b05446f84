package io.tablelog.enginebench;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.tablelog.enginebench.ClusterDescription.Node;
import io.tablelog.enginebench.worker.WorkerProcess;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Sums the processor time of this machine's processes by role. Thread-safe. */
final class ProcessorMeter {
  private final Map<ProcessHandle, Role> roles = new ConcurrentHashMap<>();
  private final Map<ProcessHandle, Duration> times = new HashMap<>();

  /** Adds the running processes, and those that the workers have started. */
  void addProcesses(@Nullable LocalCluster cluster, ListMultimap<Role, WorkerProcess> workers)
      throws IOException, InterruptedException {
    workers.forEach(
        (role, worker) -> {
          roles.put(worker.getHandle(), role);
          worker.getHandle().children().forEach(child -> roles.put(child, role));
        });
    if (cluster != null) {
      ClusterDescription status = cluster.readStatus();
      for (Role role : List.of(Role.STORAGE, Role.SERVER)) {
        for (Node node : status.listNodes(role)) {
          node.findProcess().ifPresent(process -> roles.put(process, role));
        }
      }
    }
  }

  /** Reads the times of the running processes. A process that has exited keeps its last time. */
  synchronized void updateTimes() {
    // Servers start their sequencers on demand.
    Maps.filterValues(roles, Role.SERVER::equals).keySet().stream()
        .flatMap(ProcessorMeter::streamSequencers)
        .toList()
        .forEach(process -> roles.put(process, Role.SEQUENCER));
    for (ProcessHandle process : roles.keySet()) {
      process.info().totalCpuDuration().ifPresent(time -> times.put(process, time));
    }
  }

  synchronized Map<String, Double> readProcessorSeconds() {
    updateTimes();
    Map<String, Double> seconds = new TreeMap<>();
    roles.forEach(
        (process, role) -> {
          long timeMs = times.getOrDefault(process, Duration.ZERO).toMillis();
          seconds.merge(role.getLabel(), timeMs / 1000.0, Double::sum);
        });
    return seconds;
  }

  /**
   * The operating system truncates a long command line, so this looks for an option near its start.
   */
  static Stream<ProcessHandle> streamSequencers(ProcessHandle server) {
    return server
        .children()
        .filter(
            child -> child.info().commandLine().orElse("").contains("-Dtablelog.role=sequencer"));
  }
}
