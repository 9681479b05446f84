package io.tablelog.promisecheck;

import com.google.common.base.Preconditions;
import com.google.common.collect.Comparators;
import io.tablelog.client.Backup;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.verify.Verification;
import io.tablelog.data.DataEngine;
import io.tablelog.promisecheck.fault.Deployment;
import io.tablelog.promisecheck.fault.FaultScheduler;
import io.tablelog.promisecheck.fault.RunSettings;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.History;
import io.tablelog.promisecheck.history.KeyedRequest.CreateKeyedTable;
import io.tablelog.promisecheck.history.KeyedRequest.Replica;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Recorder;
import io.tablelog.promisecheck.history.Request.RunTask;
import io.tablelog.promisecheck.history.Request.Task;
import io.tablelog.promisecheck.history.Response;
import io.tablelog.promisecheck.history.RunSummary;
import io.tablelog.promisecheck.workload.Conversions;
import io.tablelog.promisecheck.workload.KeyedWorkload;
import io.tablelog.promisecheck.workload.ReplicaPromoter;
import io.tablelog.promisecheck.workload.Scenario;
import io.tablelog.promisecheck.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;

/**
 * Runs a workload with a primary key under faults. One replica is promoted by force when the last
 * fault ends, beside the writers and its backups. The other is promoted after a fence, at the end.
 */
final class KeyedHistoryRun {
  private static final Duration MAX_FAULT_FREE_DURATION = Duration.ofSeconds(90);

  private KeyedHistoryRun() {}

  static History recordHistory(Path directory, RunSettings settings)
      throws IOException, InterruptedException, ExecutionException {
    Path historyDirectory = Files.createDirectories(directory.resolve("history"));
    try (Deployment deployment = new Deployment(directory, settings);
        Recorder recorder = new Recorder(historyDirectory, "coordinator");
        DataEngine engine = DataEngine.builder().setTemporaryDirectory(directory).build()) {
      createTableAndReplicas(deployment, settings, recorder);
      HistoryRun.startWorkload(deployment, historyDirectory);
      runFaultFreeLoad(deployment, settings, recorder);
      Map<String, Integer> faultCounts = FaultScheduler.injectFaults(deployment, settings);
      long recoveryNanos = System.nanoTime();
      try (Catalog source = deployment.openCatalog();
          Catalog forcedTarget = deployment.openReplicaCatalog(Replica.FORCED);
          Catalog fencedTarget = deployment.openReplicaCatalog(Replica.FENCED)) {
        ReplicaPromoter forced =
            new ReplicaPromoter(Replica.FORCED, forcedTarget, engine, recorder);
        ReplicaPromoter fenced =
            new ReplicaPromoter(Replica.FENCED, fencedTarget, engine, recorder);
        long forcedVersion = forced.promoteReplica(source);
        List<String> survivors = deployment.finishClients();
        long fencedVersion = fenced.promoteReplica(source);

        Table table = source.loadTable(Workload.TABLE_NAME);
        List<LogEntry> log =
            Conversions.toBatchEntries(table.readHistory(0, table.getSnapshot().getVersion()));
        History.writeSummary(
            historyDirectory,
            new RunSummary(
                log,
                deployment.listDeletions(table),
                List.of(),
                Workload.RETENTION.toMillis(),
                Workload.LEASE_TIMEOUT.toMillis(),
                recoveryNanos,
                survivors,
                deployment.listUnexpectedExits(),
                faultCounts));
        List<Call> calls = History.readDirectory(historyDirectory).calls();
        forced.probePromotedTable(forcedVersion, log, calls);
        fenced.probePromotedTable(fencedVersion, log, calls);
        Verification verification = table.verifyTable();
        Preconditions.checkState(
            verification.isValid(), "The final check failed: %s", verification);
      }
    }
    return History.readDirectory(historyDirectory);
  }

  /** Starts when the servers' sequencers are warm, since a cold process is slow anyway. */
  private static void runFaultFreeLoad(
      Deployment deployment, RunSettings settings, Recorder recorder) throws InterruptedException {
    waitForServedUpserts(deployment, settings.clientCount());
    long startNanos = System.nanoTime();
    Thread.sleep(Comparators.min(settings.duration(), MAX_FAULT_FREE_DURATION).toMillis());
    recorder.recordEndedCall(
        new RunTask(Task.FAULT_FREE_LOAD), startNanos, Response.createResult(0, Digest.EMPTY));
  }

  private static void waitForServedUpserts(Deployment deployment, int clientCount)
      throws InterruptedException {
    try (Catalog catalog = deployment.openCatalog()) {
      Table table = catalog.loadTable(Workload.TABLE_NAME);
      HistoryRun.waitUntil(
          "an upsert of each client that uses the servers",
          () ->
              IntStream.range(0, clientCount)
                  .filter(Deployment::usesServers)
                  .allMatch(index -> !table.listWriterIds("upsert-client-" + index).isEmpty()));
    }
  }

  /** A replica cannot be promoted before its first copy, which faults could prevent. */
  private static void createTableAndReplicas(
      Deployment deployment, RunSettings settings, Recorder recorder) {
    var unused =
        recorder.recordCall(
            new CreateKeyedTable(settings.scenario() == Scenario.SEQUENCED_UPSERTS),
            () -> {
              HistoryRun.createTable(
                  deployment, settings, KeyedWorkload.createDefinition(settings.scenario()));
              return Response.createResult(1, Digest.EMPTY);
            });
    for (Replica replica : Replica.values()) {
      try (Catalog source = deployment.openCatalog();
          Catalog target = deployment.openReplicaCatalog(replica);
          Backup backup = Backup.openBackup(source, Workload.TABLE_NAME, target)) {
        backup.copyChanges();
      }
    }
  }
}
