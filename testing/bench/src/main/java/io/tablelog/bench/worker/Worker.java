package io.tablelog.bench.worker;

import com.google.common.collect.Streams;
import com.google.common.net.HostAndPort;
import com.google.common.primitives.Longs;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.environment.BenchEnvironment;
import io.tablelog.bench.history.FileArray;
import io.tablelog.bench.history.Preload;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.load.Clients;
import io.tablelog.bench.load.LoadedTable;
import io.tablelog.bench.load.Measurements;
import io.tablelog.bench.load.RunClock;
import io.tablelog.bench.load.SimulatedClients;
import io.tablelog.bench.load.TablePlan;
import io.tablelog.bench.workload.Workload;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A process that runs a share of the clients of one run, for a coordinator. */
public final class Worker {
  /** A coordinator listens only after its preload. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofHours(1);

  private static final Duration CONNECT_INTERVAL = Duration.ofMillis(500);

  private final MessageChannel channel;
  private final BenchEnvironment environment;
  private final RunClock clock = new RunClock();
  private final Measurements measurements = new Measurements();

  private Worker(MessageChannel channel, BenchEnvironment environment) {
    this.channel = channel;
    this.environment = environment;
  }

  /** Offers to run clients of {@code kinds}, and returns when the coordinator's run has ended. */
  public static void joinRun(
      HostAndPort coordinator, Set<String> kinds, BenchEnvironment environment)
      throws IOException, InterruptedException {
    try (MessageChannel channel = new MessageChannel(connectSocket(coordinator))) {
      channel.sendMessage(
          new Messages.Registration(kinds, environment.getWarehouse(), environment.getServers()));
      new Worker(channel, environment)
          .runAssignment(channel.receiveMessage(Messages.Assignment.class));
    }
  }

  private static Socket connectSocket(HostAndPort coordinator)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return new Socket(coordinator.getHost(), coordinator.getPort());
      } catch (ConnectException refusal) {
        if (System.nanoTime() - startNanos > CONNECT_TIMEOUT.toNanos()) {
          throw new IOException("Cannot connect to coordinator=" + coordinator, refusal);
        }
        Thread.sleep(CONNECT_INTERVAL.toMillis());
      }
    }
  }

  private void runAssignment(Messages.Assignment assignment)
      throws IOException, InterruptedException {
    RunDescription run = assignment.run();
    Workload workload = run.parseWorkload();
    List<LoadedTable> tables =
        Streams.zip(
                TablePlan.planTables(workload, "").stream(),
                assignment.tables().stream(),
                Worker::createTable)
            .toList();
    try (SystemUnderTest system = run.openSystem(environment)) {
      Clients clients =
          new SimulatedClients(
              workload,
              assignment.share(),
              system,
              environment,
              clock,
              run.getDashboardConsistency(),
              measurements);
      clients.connectClients(tables);
      synchronizeClock();
      clients.runClients();
      synchronizeClock();
      channel.sendMessage(createResult(tables));
      // Closing the system resumes its clients, which must not commit while the history is checked.
      channel.waitForClose();
    }
  }

  /** Only the coordinator checks the history, so a worker needs no preloaded files. */
  private static LoadedTable createTable(TablePlan plan, Messages.AssignedTable table) {
    Preload preload = new Preload(table.preloadVersion(), new FileArray(0), Map.of());
    return new LoadedTable(
        table.name(), plan.group(), plan.firstGroupIndex(), new TableHistory(preload));
  }

  private void synchronizeClock() throws IOException {
    Long offsetNanos = null;
    while (offsetNanos == null) {
      channel.sendMessage(new Messages.ClockReading(clock.getNanos()));
      offsetNanos = channel.receiveMessage(Messages.ClockRequest.class).offsetNanos();
    }
    clock.addOffset(offsetNanos);
  }

  private Messages.Result createResult(List<LoadedTable> tables) {
    return new Messages.Result(
        tables.stream()
            .map(LoadedTable::history)
            .map(history -> new Messages.TableCalls(history.getAttempts(), history.getReads()))
            .toList(),
        measurements.getSamples(),
        measurements.getErrorCounts(),
        Longs.asList(measurements.getTimerLagNanos()));
  }
}
