package io.tablelog.bench.worker;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.io.Closer;
import com.google.common.net.HostAndPort;
import io.tablelog.bench.environment.BenchEnvironment;
import io.tablelog.bench.load.Clients;
import io.tablelog.bench.load.Measurements;
import io.tablelog.bench.load.RunClock;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.cli.Main;
import io.tablelog.cli.framework.CommandFailedException;
import io.tablelog.cli.framework.Processes;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The worker processes of a run. Closing the pool ends them. */
public final class WorkerPool implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerPool.class);

  /** How long a worker may take to register, and to answer in addition to the run's duration. */
  private static final Duration WORKER_TIMEOUT = Duration.ofMinutes(10);

  private final RunDescription run;
  private final BenchEnvironment environment;
  private final List<WorkerConnection> workers = new ArrayList<>();
  private final Closer closer = Closer.create();

  public WorkerPool(RunDescription run, BenchEnvironment environment) {
    this.run = run;
    this.environment = environment;
  }

  /** Waits for {@code workerCount} workers that the user starts to connect to {@code address}. */
  public void acceptWorkers(HostAndPort address, int workerCount) throws IOException {
    try (ServerSocket listener =
        new ServerSocket(
            address.getPort(), workerCount, InetAddress.getByName(address.getHost()))) {
      LOGGER.info("Waiting for {} workers on port {}", workerCount, listener.getLocalPort());
      registerWorkers(listener, workerCount);
    }
  }

  /** Starts {@code workerCount} workers on this machine. */
  public void startWorkers(int workerCount) throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket listener = new ServerSocket(0, workerCount, loopback)) {
      HostAndPort address =
          HostAndPort.fromParts(loopback.getHostAddress(), listener.getLocalPort());
      List<String> arguments =
          new ArrayList<>(
              List.of(
                  "bench-worker",
                  "--coordinator=" + address,
                  "--warehouse=" + environment.getWarehouse()));
      if (!environment.getServers().isEmpty()) {
        arguments.add("--servers=" + String.join(",", environment.getServers()));
      }
      ProcessBuilder builder =
          Processes.createBuilder(
                  Processes.buildJavaCommand(List.of(), Main.class.getName(), arguments),
                  environment.getVariables())
              .redirectOutput(ProcessBuilder.Redirect.DISCARD)
              .redirectError(ProcessBuilder.Redirect.INHERIT);
      for (int index = 0; index < workerCount; index++) {
        closer.<Closeable>register(builder.start()::destroy);
      }
      registerWorkers(listener, workerCount);
    }
  }

  public boolean isEmpty() {
    return workers.isEmpty();
  }

  /** Returns the clients of all workers. */
  public Clients createClients(RunClock clock, Measurements measurements) {
    return new RemoteClients(run, workers, clock, measurements);
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }

  private void registerWorkers(ServerSocket listener, int workerCount) throws IOException {
    listener.setSoTimeout((int) WORKER_TIMEOUT.toMillis());
    try {
      while (workers.size() < workerCount) {
        workers.add(registerWorker(closer.register(listener.accept())));
      }
    } catch (SocketTimeoutException timeout) {
      throw new CommandFailedException(
          "Only %d of %d workers connected, and none for %d minutes"
              .formatted(workers.size(), workerCount, WORKER_TIMEOUT.toMinutes()));
    }
  }

  private WorkerConnection registerWorker(Socket socket) throws IOException {
    Duration runDuration = Seconds.toDuration(run.parseWorkload().durationS());
    socket.setSoTimeout(Math.toIntExact(WORKER_TIMEOUT.plus(runDuration).toMillis()));
    MessageChannel channel = new MessageChannel(socket);
    Messages.Registration registration = channel.receiveMessage(Messages.Registration.class);
    checkArgument(
        registration.warehouse().equals(environment.getWarehouse())
            && registration.servers().equals(environment.getServers()),
        "The run has warehouse=%s and servers=%s, but %s has warehouse=%s and servers=%s",
        environment.getWarehouse(),
        environment.getServers(),
        channel,
        registration.warehouse(),
        registration.servers());
    return new WorkerConnection(channel, registration);
  }
}
