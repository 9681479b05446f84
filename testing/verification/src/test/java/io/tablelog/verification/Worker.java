package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.BatchId;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.runtime.Futures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** A process that runs one random operation on each tick, under one writer id. */
final class Worker {
  /** What a job's scheduler remembers across the processes that run it. */
  static final class Job {
    final String writerId;
    long batchNumber;

    Job(String writerId) {
      this.writerId = writerId;
    }
  }

  private final Simulation simulation;
  private final EventLoop loop;
  private final Cluster.Client client;
  private final Job job;
  private CheckedTable table;
  private boolean repeatsBatch = true;

  Worker(Simulation simulation, Cluster.Client client, Job job) {
    this.simulation = simulation;
    this.loop = simulation.cluster.loop;
    this.client = client;
    this.job = job;
  }

  CompletableFuture<Void> runStep() {
    return loadTable()
        .thenCompose(
            loaded -> {
              table = loaded;
              Operations.Kind kind = loop.drawElement(simulation.settings.operations());
              BatchId batch = drawBatch();
              loop.traceEvent(() -> client.node().name + " starts " + kind + " " + batch);
              return new Operations(simulation.cluster, simulation.settings.tick(), loaded)
                  .runOperation(kind, batch)
                  .whenComplete((result, failure) -> checkLease(kind, failure))
                  .thenCompose(unused -> readAfterOperation());
            })
        .whenComplete(
            (unused, failure) -> {
              Throwable cause = failure == null ? null : Futures.unwrapFailure(failure);
              if (cause instanceof TableNotFoundException
                  || cause instanceof TableDroppedException) {
                table = null;
              }
            });
  }

  /** An outage or a wrong clock alone must not close a lease that its holder keeps renewing. */
  private void checkLease(Operations.Kind kind, Throwable failure) {
    loop.checkInvariant(
        failure == null
            || !(Futures.unwrapFailure(failure) instanceof LeaseClosedException)
            || kind == Operations.Kind.APPEND_UNDER_DURABLE_LEASE
            || simulation.settings.mayCloseHeldLeases(),
        "P5: a running job lost its lease",
        client.node().name);
  }

  /** A stale read right after a commit would show a version that goes backward. */
  private CompletableFuture<Void> readAfterOperation() {
    return loop.drawChance(0.15)
        ? table.planScan(RowFilter.ALL, Duration.ofHours(1)).thenAccept(plan -> {})
        : completedFuture(null);
  }

  private CompletableFuture<CheckedTable> loadTable() {
    if (table != null) {
      return completedFuture(table);
    }
    return Futures.recoverFailure(
        CheckedTable.loadTable(simulation.cluster, client),
        TableNotFoundException.class,
        missing ->
            client
                .catalog()
                .createTable(Cluster.TABLE, simulation.settings.createDefinition())
                .thenCompose(created -> CheckedTable.loadTable(simulation.cluster, client)));
  }

  /** A new process repeats the last batch. Numbers have gaps, and older ones recur. */
  private BatchId drawBatch() {
    long number;
    if (repeatsBatch) {
      number = job.batchNumber;
    } else if (loop.drawChance(0.25)) {
      number = Math.max(0, job.batchNumber - loop.random.nextInt(loop.drawChance(0.7) ? 4 : 30));
    } else {
      job.batchNumber += loop.random.nextInt(1, 3);
      number = job.batchNumber;
    }
    repeatsBatch = false;
    return BatchId.of(job.writerId, number).withSourceId(loop.drawChance(0.05) ? "other" : "usual");
  }
}
