package io.tablelog.enginebench;

import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.Futures;
import io.tablelog.enginebench.ClusterDescription.Node;
import io.tablelog.enginebench.worker.WorkerProcess;
import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Kills and pauses the processes of a run, from the start of its peak. */
record FaultInjector(
    LocalCluster cluster,
    ListMultimap<Role, WorkerProcess> workers,
    ProcessorMeter processorMeter,
    Settings settings,
    Instant start) {
  private static final Duration OUTAGE_TIME = Duration.ofSeconds(5);
  private static final long SLOW_PAUSE_MS = 450;
  private static final long SLOW_RUN_MS = 50;

  /** The time after an outage that counts toward it, and precedes the next one. */
  static final Duration RECOVERY_TIME = Duration.ofSeconds(5);

  /**
   * One injected fault, with times from the start of the run.
   *
   * @param firstReadyOffsetMs when the first of its processes was ready again
   * @param endOffsetMs when all of them were
   */
  record Outage(String fault, long startOffsetMs, long firstReadyOffsetMs, long endOffsetMs) {}

  private record Targets(List<String> serverNames, List<WorkerProcess> workers) {}

  List<Outage> injectFaults(List<Fault> faults) throws IOException, InterruptedException {
    List<String> serverNames = cluster.listNodes(Role.SERVER).stream().map(Node::name).toList();
    Thread.sleep(Math.max(0, settings.duration().toMillis() / 3 - getOffsetMs()));
    List<Outage> outages = new ArrayList<>();
    for (Fault fault : faults) {
      for (Targets targets : selectTargets(fault, serverNames)) {
        outages.add(fault.isPause() ? pauseTargets(fault, targets) : killTargets(fault, targets));
        Thread.sleep(RECOVERY_TIME.toMillis());
      }
    }
    return outages;
  }

  private List<Targets> selectTargets(Fault fault, List<String> serverNames) {
    return switch (fault) {
      case KILL_SERVER, PAUSE_SERVER ->
          serverNames.stream().map(name -> new Targets(List.of(name), List.of())).toList();
      case KILL_SEQUENCER, PAUSE_SEQUENCER, SLOW_SEQUENCER ->
          List.of(new Targets(List.of(), List.of()));
      case KILL_UPSERTER, PAUSE_UPSERTER ->
          List.of(new Targets(List.of(), workers.get(Role.UPSERTER).subList(0, 1)));
      case KILL_THIRD, PAUSE_THIRD -> {
        List<WorkerProcess> selected = new ArrayList<>(selectThird(workers.get(Role.WRITER)));
        selected.addAll(selectThird(workers.get(Role.UPSERTER)));
        yield List.of(new Targets(selectThird(serverNames), selected));
      }
      case RESTART_SERVERS -> List.of(new Targets(serverNames, List.of()));
    };
  }

  private static <T> List<T> selectThird(List<T> items) {
    return items.subList(0, Math.round(items.size() / 3f));
  }

  private Outage pauseTargets(Fault fault, Targets targets)
      throws IOException, InterruptedException {
    List<ProcessHandle> processes = listProcesses(fault, targets);
    long startOffsetMs = getOffsetMs();
    boolean isSlow = fault == Fault.SLOW_SEQUENCER;
    while (getOffsetMs() - startOffsetMs < OUTAGE_TIME.toMillis()) {
      for (ProcessHandle process : processes) {
        WorkerProcess.sendSignal(process, "STOP");
      }
      Thread.sleep(isSlow ? SLOW_PAUSE_MS : OUTAGE_TIME.toMillis());
      for (ProcessHandle process : processes) {
        WorkerProcess.sendSignal(process, "CONT");
      }
      Thread.sleep(isSlow ? SLOW_RUN_MS : 0);
    }
    return recordOutage(fault, targets, startOffsetMs, getOffsetMs());
  }

  private Outage killTargets(Fault fault, Targets targets)
      throws IOException, InterruptedException {
    List<ProcessHandle> processes = listProcesses(fault, targets);
    processorMeter.updateTimes();
    long startOffsetMs = getOffsetMs();
    processes.forEach(ProcessHandle::destroyForcibly);
    if (fault != Fault.RESTART_SERVERS) {
      Thread.sleep(OUTAGE_TIME.toMillis());
    }
    Outage outage =
        recordOutage(
            fault,
            targets,
            startOffsetMs,
            fault.affectsSequencer() ? getOffsetMs() : restartTargets(targets));
    processorMeter.addProcesses(cluster, workers);
    return outage;
  }

  /** Starts all targets at once, and returns when the first one was ready. */
  private long restartTargets(Targets targets) throws InterruptedException {
    List<Callable<Long>> restarts = new ArrayList<>();
    for (String name : targets.serverNames()) {
      restarts.add(
          () -> {
            cluster.startNode(name);
            return getOffsetMs();
          });
    }
    for (WorkerProcess worker : targets.workers()) {
      restarts.add(
          () -> {
            worker.restartTasks(start, settings);
            return getOffsetMs();
          });
    }
    ExecutorService threads = Executors.newCachedThreadPool();
    try {
      return Collections.min(
          threads.invokeAll(restarts).stream().map(Futures::getUnchecked).toList());
    } finally {
      threads.shutdown();
    }
  }

  private Outage recordOutage(
      Fault fault, Targets targets, long startOffsetMs, long firstReadyOffsetMs) {
    long endOffsetMs = getOffsetMs();
    targets.workers().forEach(worker -> worker.recordOutage(startOffsetMs, endOffsetMs));
    return new Outage(fault.name(), startOffsetMs, firstReadyOffsetMs, endOffsetMs);
  }

  private List<ProcessHandle> listProcesses(Fault fault, Targets targets)
      throws IOException, InterruptedException {
    if (fault.affectsSequencer()) {
      return List.of(findBusiestSequencer());
    }
    List<ProcessHandle> processes = new ArrayList<>();
    for (Node server : cluster.listNodes(Role.SERVER)) {
      if (targets.serverNames().contains(server.name())) {
        processes.add(
            server.findProcess().orElseThrow(() -> new IOException(server + " is not running")));
      }
    }
    targets.workers().forEach(worker -> processes.add(worker.getHandle()));
    return processes;
  }

  private ProcessHandle findBusiestSequencer() throws IOException, InterruptedException {
    Map<ProcessHandle, Duration> initialTimes = new HashMap<>();
    for (Node server : cluster.listNodes(Role.SERVER)) {
      server.findProcess().stream()
          .flatMap(ProcessorMeter::streamSequencers)
          .forEach(process -> initialTimes.put(process, readProcessorTime(process)));
    }
    Thread.sleep(1000);
    return initialTimes.keySet().stream()
        .max(
            Comparator.comparing(
                process ->
                    readProcessorTime(process)
                        .minus(initialTimes.getOrDefault(process, Duration.ZERO))))
        .orElseThrow(() -> new IOException("No server has started a sequencer"));
  }

  private static Duration readProcessorTime(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO);
  }

  private long getOffsetMs() {
    return Duration.between(start, Instant.now()).toMillis();
  }
}
