package io.tablelog.verification;

import com.google.common.collect.Lists;
import io.tablelog.client.BatchId;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.verify.Verification;
import io.tablelog.verification.ReferenceModel.Version;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;

/** Checks, after the faults have stopped, that new processes make progress and lose nothing. */
record FinalChecks(Simulation simulation, FaultInjector faults) {
  private static final int SAMPLE_COUNT = 6;
  private static final List<Row> ROWS = List.of(new Row(0, "a", 0));

  void runChecks() {
    Cluster cluster = simulation.cluster;
    // Lets requests that are still in flight or in a retry end.
    cluster.loop.advanceTime(Duration.ofSeconds(40));
    try {
      checkProgress(cluster);
      checkGarbage(cluster);
      if (simulation.settings.erasureRatio() > 0 && cluster.model.format.isUpgraded()) {
        checkErasure(cluster);
        checkRecovery(cluster);
      }
    } catch (CompletionException failure) {
      throw new AssertionError("progress: an operation failed without faults", failure.getCause());
    }
  }

  private void checkProgress(Cluster cluster) {
    EventLoop loop = cluster.loop;
    Cluster.Client client = cluster.startClient("final", loop.drawChance(0.5));
    if (cluster.model.getHead().incarnation() == 0) {
      loop.awaitResult(client.catalog().createTable(Cluster.TABLE, Row.DEFINITION));
    }
    CheckedTable table = loop.awaitResult(CheckedTable.loadTable(cluster, client));
    long head = loop.awaitResult(table.appendRows(BatchId.of("final", 0), ROWS)).version();
    loop.awaitResult(table.planScan(RowFilter.ALL, Duration.ZERO));
    long oldest = Math.max(table.incarnation, cluster.model.protection.getOldestRetainedVersion());
    loop.awaitResult(table.travelToVersion(RowFilter.ALL, oldest));
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      Version version = cluster.model.getVersion(loop.random.nextLong(table.incarnation, head) + 1);
      if (!version.batch().isGenerated()) {
        loop.awaitResult(
            table
                .prepareAppend(version.operation(), ROWS)
                .thenCompose(rerun -> rerun.commitBatch(version.batch())));
      }
    }
    checkMembers(cluster, table);
    Verification verification = loop.awaitResult(cluster.verifyTable(client));
    loop.checkInvariant(
        verification.problems().stream()
            .allMatch(
                problem ->
                    faults.hasDamagedCheckpoint() && problem.contains("checkpoint is damaged")),
        "verify reports problems",
        verification.problems());
    if (faults.hasDamagedCheckpoint()) {
      // Only the manifest of the oldest retained checkpoint tells which older parts it still uses,
      // so retention must be able to pass a lost one.
      loop.awaitResult(client.getEngine().writeCheckpoint());
      loop.awaitResult(table.appendRows(BatchId.of("final", 1), ROWS));
    }
    loop.awaitResult(client.catalog().close());
    client.node().crashNode();
  }

  private static void checkMembers(Cluster cluster, CheckedTable table) {
    List<BatchId> members = cluster.model.listMembers(table.incarnation);
    for (int sample = 0; sample < Math.min(SAMPLE_COUNT, members.size()); sample++) {
      cluster.loop.awaitResult(table.checkBatchLookup(cluster.loop.drawElement(members)));
    }
  }

  private void checkErasure(Cluster cluster) {
    CleanupOptions options =
        CleanupOptions.DEFAULT
            .withDefaultRetention(Duration.ZERO)
            .withFullSweep(true)
            .withErasesNow(true);
    cluster.loop.awaitResult(cluster.startClient("final-eraser", false).runCleanup(options));
    cluster.model.erasure.checkErasure();
    cluster.loop.advanceTime(Duration.ZERO);
  }

  /** Checks the files and the batches of a redacted log that has lost every checkpoint. */
  private void checkRecovery(Cluster cluster) {
    EventLoop loop = cluster.loop;
    List<String> checkpointKeys = cluster.model.protection.listAllCheckpointKeys();
    cluster
        .storage
        .objects
        .deleteObjects(Lists.transform(checkpointKeys, key -> StoredTable.PREFIX + key))
        .join();
    CheckedTable table =
        loop.awaitResult(CheckedTable.loadTable(cluster, cluster.startClient("recovery", false)));
    loop.awaitResult(table.planScan(RowFilter.ALL, Duration.ZERO));
    loop.awaitResult(table.planScan(RowFilter.matchIds(0, 10), Duration.ZERO));
    checkMembers(cluster, table);
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      long number = loop.random.nextLong(table.incarnation, cluster.model.getHead().number()) + 1;
      BatchId batch = cluster.model.getVersion(number).batch();
      if (!batch.isGenerated()) {
        loop.awaitResult(table.checkBatchLookup(batch));
      }
    }
  }

  /** Checks that cleanup closes every abandoned lease and leaves only protected objects. */
  private void checkGarbage(Cluster cluster) {
    EventLoop loop = cluster.loop;
    ProtectionModel protection = cluster.model.protection;
    simulation.listLiveNodes().forEach(Node::crashNode);
    protection.minimumRetention = Duration.ZERO;
    cluster.checkpointObjectCount = Long.MAX_VALUE;

    CleanupOptions options =
        CleanupOptions.DEFAULT
            .withDefaultRetention(Duration.ZERO)
            .withFullSweep(simulation.settings.mayNeedFullSweep());
    Cluster.Client cleaner = cluster.startClient("final-cleaner", false);
    // A lease that a wrong clock stamped takes one pass to mark and a later one to close.
    for (int pass = 0; pass < 2; pass++) {
      loop.advanceTime(Duration.ofHours(2));
      loop.awaitResult(cleaner.runCleanup(options.withFullSweep(options.fullSweep() && pass == 1)));
    }
    loop.checkInvariant(
        protection.countOpenLeases() == 0, "progress: abandoned leases are still open");
    for (String key : cluster.storage.listKeys(StoredTable.PREFIX)) {
      loop.checkInvariant(
          !protection.findProtector(key).isEmpty(), "progress: garbage remains", key);
    }
    loop.advanceTime(Duration.ZERO);
  }
}
