package io.tablelog.bench.worker;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.bench.load.ClientShare;
import io.tablelog.bench.load.Clients;
import io.tablelog.bench.load.LoadedTable;
import io.tablelog.bench.load.Measurements;
import io.tablelog.bench.load.RunClock;
import io.tablelog.bench.workload.ClientGroup;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ThreadFactory;

/** The clients of a run, divided among workers. */
final class RemoteClients implements Clients {
  private static final ThreadFactory THREADS =
      new ThreadFactoryBuilder().setDaemon(true).setNameFormat("bench-coordinator-%d").build();

  private interface WorkerTask {
    void runTask(WorkerConnection worker) throws IOException;
  }

  private final RunDescription run;
  private final List<WorkerConnection> workers;
  private final RunClock clock;
  private final Measurements measurements;
  private List<LoadedTable> tables = List.of();

  RemoteClients(
      RunDescription run,
      List<WorkerConnection> workers,
      RunClock clock,
      Measurements measurements) {
    this.run = run;
    this.workers = workers;
    this.clock = clock;
    this.measurements = measurements;
  }

  @Override
  public void connectClients(List<LoadedTable> tables) throws IOException, InterruptedException {
    this.tables = tables;
    for (LoadedTable table : tables) {
      for (ClientGroup group : table.group().listClientGroups()) {
        checkArgument(
            !listWorkers(group.getKind()).isEmpty(),
            "The workload has clients of kind=%s, but no worker lists it in --kinds",
            group.getKind());
      }
    }
    List<Messages.AssignedTable> assignedTables =
        tables.stream()
            .map(
                table ->
                    new Messages.AssignedTable(
                        table.name(), table.history().getPreload().version()))
            .toList();
    runOnAllWorkers(
        worker ->
            worker.assignClients(
                new Messages.Assignment(run, assignedTables, computeShare(worker))));
  }

  @Override
  public void runClients() throws IOException, InterruptedException {
    runOnAllWorkers(worker -> worker.runClients(clock, tables, measurements));
  }

  private ClientShare computeShare(WorkerConnection worker) {
    Map<String, ClientShare.Shard> shardsByKind = new HashMap<>();
    for (String kind : worker.registration().kinds()) {
      List<WorkerConnection> peers = listWorkers(kind);
      shardsByKind.put(kind, new ClientShare.Shard(peers.indexOf(worker), peers.size()));
    }
    return new ClientShare(shardsByKind);
  }

  private List<WorkerConnection> listWorkers(String kind) {
    return workers.stream().filter(worker -> worker.registration().kinds().contains(kind)).toList();
  }

  /** Fails as soon as one worker does, because a partial history cannot be checked. */
  private void runOnAllWorkers(WorkerTask task) throws IOException, InterruptedException {
    CompletionService<WorkerConnection> completions =
        new ExecutorCompletionService<>(runnable -> THREADS.newThread(runnable).start());
    for (WorkerConnection worker : workers) {
      var unused =
          completions.submit(
              () -> {
                task.runTask(worker);
                return worker;
              });
    }
    try {
      for (int index = 0; index < workers.size(); index++) {
        completions.take().get();
      }
    } catch (ExecutionException failure) {
      throw new IOException("A worker failed: " + failure.getCause(), failure);
    }
  }
}
