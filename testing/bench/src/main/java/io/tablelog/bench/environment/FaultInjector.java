package io.tablelog.bench.environment;

import com.google.common.collect.Lists;
import io.tablelog.bench.workload.Fault;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.cli.cluster.LocalCluster;
import io.tablelog.cli.cluster.NodeRole;
import io.tablelog.core.runtime.Futures;
import io.tablelog.simulator.SimulatorAdmin;
import io.tablelog.simulator.fault.Faults;
import io.tablelog.simulator.fault.LatencyProfile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies node faults with signals or the user's command, and storage faults through the simulator.
 */
final class FaultInjector {
  private static final Logger LOGGER = LoggerFactory.getLogger(FaultInjector.class);
  private static final double LOST_RESPONSE_RATIO = 0.2;

  private final Optional<LocalCluster> cluster;
  private final Optional<SimulatorAdmin> admin;
  private final NodeMonitor monitor;
  private final Queue<Fault> skippedFaults = new ConcurrentLinkedQueue<>();
  private final Set<String> faultedNodes = new HashSet<>();
  private final List<Fault> activeStorageFaults = new ArrayList<>();
  private volatile LatencyProfile profile = LatencyProfile.NONE;
  private volatile Optional<FaultCommand> faultCommand = Optional.empty();

  FaultInjector(
      Optional<LocalCluster> cluster, Optional<SimulatorAdmin> admin, NodeMonitor monitor) {
    this.cluster = cluster;
    this.admin = admin;
    this.monitor = monitor;
  }

  List<Fault> getSkippedFaults() {
    return List.copyOf(skippedFaults);
  }

  void setFaultCommand(FaultCommand command) {
    faultCommand = Optional.of(command);
  }

  /** Sets the profile that a restarted storage node gets. */
  void setProfile(LatencyProfile profile) {
    this.profile = profile;
  }

  /** Returns when the fault has ended. An interruption ends it early. */
  void applyFault(Fault fault) throws IOException, InterruptedException {
    if (fault.action() == Fault.Action.OUTAGE || fault.action() == Fault.Action.DROP_RESPONSES) {
      applyStorageFault(fault);
    } else if (faultCommand.isPresent()) {
      faultCommand.get().applyFault(fault);
    } else if (fault.action() == Fault.Action.MISCONFIGURE) {
      skipFault(fault);
    } else {
      signalNodes(fault);
    }
  }

  private void signalNodes(Fault fault) throws IOException, InterruptedException {
    List<String> nodes = selectNodes(fault);
    if (nodes.isEmpty()) {
      skipFault(fault);
      return;
    }
    LocalCluster localCluster = cluster.orElseThrow();
    LOGGER.info("Fault at {} s: {} {}", fault.startS(), fault.action(), nodes);
    for (String node : nodes) {
      if (fault.action() == Fault.Action.PAUSE) {
        localCluster.pauseNode(node);
      } else {
        localCluster.killNode(node);
      }
    }
    if (fault.action() != Fault.Action.KILL) {
      try {
        TimeUnit.NANOSECONDS.sleep(Seconds.toNanos(fault.durationS()));
      } finally {
        restoreNodes(localCluster, nodes, fault);
      }
    }
  }

  /** Starts the nodes together, because a storage node is ready only when its peers answer. */
  private void restoreNodes(LocalCluster localCluster, List<String> nodes, Fault fault)
      throws IOException {
    Futures.collectResults(
            nodes.stream()
                .map(
                    node ->
                        CompletableFuture.runAsync(
                            () -> restoreNode(localCluster, node, fault),
                            task -> new Thread(task).start()))
                .toList())
        .join();
    synchronized (faultedNodes) {
      nodes.forEach(faultedNodes::remove);
    }
    if (fault.target() != Fault.Target.SERVICE_NODE && fault.action() == Fault.Action.RESTART) {
      admin.orElseThrow().setProfile(profile);
      updateStorageFaults(() -> {});
    }
  }

  private static void restoreNode(LocalCluster localCluster, String node, Fault fault) {
    try {
      if (fault.action() == Fault.Action.PAUSE) {
        localCluster.resumeNode(node);
      } else {
        localCluster.startNode(node);
      }
    } catch (IOException | InterruptedException e) {
      throw new IllegalStateException("Cannot restore " + node, e);
    }
  }

  private List<String> selectNodes(Fault fault) {
    List<String> busiestFirst =
        monitor.rankNodes(
            fault.target() == Fault.Target.SERVICE_NODE ? NodeRole.SERVER : NodeRole.STORAGE);
    synchronized (faultedNodes) {
      List<String> nodes =
          busiestFirst.stream()
              .filter(node -> !faultedNodes.contains(node))
              .limit(fault.target() == Fault.Target.STORAGE ? Integer.MAX_VALUE : fault.count())
              .toList();
      faultedNodes.addAll(nodes);
      return nodes;
    }
  }

  private void applyStorageFault(Fault fault) throws IOException, InterruptedException {
    if (admin.isEmpty()) {
      skipFault(fault);
      return;
    }
    LOGGER.info("Fault at {} s: storage {}", fault.startS(), fault.action());
    long endNanos = System.nanoTime() + Seconds.toNanos(fault.durationS());
    try {
      updateStorageFaults(() -> activeStorageFaults.add(fault));
      TimeUnit.NANOSECONDS.sleep(endNanos - System.nanoTime());
    } finally {
      updateStorageFaults(() -> activeStorageFaults.remove(fault));
    }
  }

  private synchronized void updateStorageFaults(Runnable update) throws IOException {
    update.run();
    List<Fault.Action> actions = Lists.transform(activeStorageFaults, Fault::action);
    admin
        .orElseThrow()
        .setFaults(
            Faults.NONE
                .withOutage(actions.contains(Fault.Action.OUTAGE))
                .withLostResponseRatio(
                    actions.contains(Fault.Action.DROP_RESPONSES) ? LOST_RESPONSE_RATIO : 0));
  }

  private void skipFault(Fault fault) {
    LOGGER.warn("Skipping {}: this run controls no such target", fault);
    skippedFaults.add(fault);
  }
}
