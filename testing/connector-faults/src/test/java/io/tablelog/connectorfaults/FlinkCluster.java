package io.tablelog.connectorfaults;

import com.google.common.collect.ImmutableList;
import io.tablelog.cli.framework.Processes;
import io.tablelog.simulator.FreePorts;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;

/** A standalone Flink cluster that recovers through ZooKeeper, with one job for each writer. */
final class FlinkCluster implements FaultTarget {
  private static final Path BUILD_DIRECTORY = Path.of("flink-job/target").toAbsolutePath();

  private final Supervisor supervisor;
  private final EventsTable events;
  private final Service jobManagers;
  private final List<Service> taskManagers = new ArrayList<>();

  /** Each exits when its job does, with the job's result. */
  private final List<ChildProcess> clients = new ArrayList<>();

  FlinkCluster(Supervisor supervisor, EventsTable events, int taskManagerCount) throws IOException {
    this.supervisor = supervisor;
    this.events = events;
    writeConfiguration(supervisor.getDirectory());
    supervisor.startProcess(
        buildCommand(
            "zookeeper",
            "shaded.zookeeper3.org.apache.zookeeper.server.ZooKeeperServerMain",
            "zoo.cfg"));
    jobManagers =
        startService("job-manager", "runtime.entrypoint.StandaloneSessionClusterEntrypoint");
    for (int index = 0; index < taskManagerCount; index++) {
      taskManagers.add(startService("task-manager", "runtime.taskexecutor.TaskManagerRunner"));
    }
    for (String writer : EventsTable.FLINK_WRITERS) {
      clients.add(
          supervisor.startProcess(
              buildCommand(
                  writer,
                  "client.cli.CliFrontend",
                  "run",
                  "--class=io.tablelog.connectorfaults.flink.FlinkJob",
                  BUILD_DIRECTORY.resolve("job.jar").toString(),
                  writer)));
    }
  }

  private static void writeConfiguration(Path directory) throws IOException {
    int zooKeeperPort = FreePorts.reserveEndpoints(1).get(0).getPort();
    for (String fileName : List.of("config.yaml", "zoo.cfg")) {
      Files.writeString(
          directory.resolve(fileName),
          Files.readString(Path.of("src/test/flink", fileName))
              .replace("$DIRECTORY", directory.toString())
              .replace("$ZOOKEEPER_PORT", Integer.toString(zooKeeperPort)));
    }
  }

  private Service startService(String name, String className) throws IOException {
    return new Service(
        supervisor, buildCommand(name, className, "--configDir=" + supervisor.getDirectory()));
  }

  private JavaCommand buildCommand(String name, String className, String... arguments)
      throws IOException {
    return new JavaCommand(
        name,
        Files.readString(BUILD_DIRECTORY.resolve("classpath.txt"))
            + File.pathSeparator
            + System.getProperty("flink.connector"),
        ImmutableList.<String>builder()
            .add("--add-opens=java.base/java.util=ALL-UNNAMED")
            .add("-Djava.io.tmpdir=" + supervisor.getDirectory())
            .add("-Dorg.slf4j.simpleLogger.showDateTime=true")
            .add("org.apache.flink." + className)
            .add(arguments)
            .build(),
        Map.of("FLINK_CONF_DIR", supervisor.getDirectory().toString()));
  }

  @Override
  public List<String> getRoles() {
    return List.of("job manager", "task manager");
  }

  @Override
  public void injectFault(String role, Action action, Random random) throws Exception {
    long version = events.getVersion();
    for (String writer : EventsTable.FLINK_WRITERS) {
      superviseUntil(() -> !events.readAppends(writer, version).isEmpty());
    }
    Thread.sleep(random.nextInt(4000));
    if (role.equals("job manager")) {
      injectJobManagerFault(action);
    } else {
      ChildProcess taskManager = FaultTarget.chooseElement(awaitWritingTaskManagers(), random);
      switch (action) {
        case KILL -> taskManager.killProcessTree();
        case PAUSE -> FaultTarget.pauseProcess(taskManager.process().toHandle());
      }
    }
  }

  /** A paused job manager loses its leadership to a replacement, and then resumes beside it. */
  private void injectJobManagerFault(Action action) throws Exception {
    jobManagers.restartIfFailed();
    ChildProcess leader = jobManagers.findNewestRunningCopy().orElseThrow();
    if (action == Action.PAUSE) {
      Processes.sendSignal(leader.process().toHandle(), "STOP");
      jobManagers.startCopy();
      FaultTarget.pauseProcess(leader.process().toHandle());
      Thread.sleep(PAUSE_DURATION.toMillis());
    }
    // No standby remains, so the next fault hits the leader.
    leader.killProcessTree();
  }

  private List<ChildProcess> awaitWritingTaskManagers() throws Exception {
    Map<ChildProcess, Long> firstCounts = new HashMap<>();
    List<ChildProcess> writing = new ArrayList<>();
    superviseUntil(
        () -> {
          for (Service service : taskManagers) {
            service
                .findNewestRunningCopy()
                .filter(
                    copy ->
                        firstCounts.computeIfAbsent(copy, ChildProcess::countProgressReports)
                            < copy.countProgressReports())
                .ifPresent(writing::add);
          }
          return !writing.isEmpty();
        });
    return writing;
  }

  @Override
  public void awaitCompletion() throws Exception {
    superviseUntil(() -> clients.stream().allMatch(ChildProcess::hasSucceeded));
  }

  /** Keeps the cluster running until {@code condition} holds, and fails if a job does. */
  private void superviseUntil(Callable<Boolean> condition) throws Exception {
    do {
      jobManagers.restartIfFailed();
      for (Service taskManager : taskManagers) {
        taskManager.restartIfFailed();
      }
      for (ChildProcess client : clients) {
        if (!client.isAlive()) {
          client.awaitSuccess();
        }
      }
      Thread.sleep(500);
    } while (!condition.call());
  }
}
