package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.VersionExpiredException;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.file.DataFile;
import io.tablelog.verification.SimulatedStorage.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A restore across a replacement, beside the cleanup of the replaced table. */
class ReplacingRestoreTest extends ScenarioTest {
  @Test
  void keepsAFileThatTheRestoreAddsWhileThePassIsPaused() {
    DataFile file = appendAndReplace();
    Cluster.Client cleaner = startClient();
    CompletableFuture<CleanupResult> pass = cleaner.runCleanup(NO_RETENTION.withFullSweep(true));
    pauseAtRequest(cleaner.node(), Request::createsLogObject, Delivery.LOST_REQUEST);
    long version = loop.awaitResult(openTable().table.restoreVersion(2, createBatchId())).version();
    cleaner.node().resumeNode();
    Failures.ignoreExpected(loop, pass);

    assertThat(runCleanup(NO_RETENTION.withFullSweep(true)).oldestRetainedVersion())
        .isEqualTo(version);
    assertThat(hasObject(file)).isTrue();
  }

  @Test
  void refusesARestoreThatTheRetentionDecisionPrecedes() {
    DataFile file = appendAndReplace();
    CheckedTable table = openTable();
    CompletableFuture<?> restore = table.table.restoreVersion(2, createBatchId());
    // The first log object opens the lease, and the second is the checked restore.
    AtomicInteger objectCount = new AtomicInteger();
    pauseAtRequest(
        table.client.node(),
        request -> request.createsLogObject() && objectCount.incrementAndGet() == 2,
        Delivery.LOST_REQUEST);
    runCleanup(NO_RETENTION.withFullSweep(true));
    assertThat(hasObject(file)).isFalse();
    table.client.node().resumeNode();

    assertFailure(restore, VersionExpiredException.class);
  }

  /** Returns the only file of version 2, which a replacement has removed. */
  private DataFile appendAndReplace() {
    DataFile file = appendAndClose("a");
    Cluster.Client client = startClient();
    loop.awaitResult(openTable().table.upgradeFormat());
    loop.awaitResult(
        new ReplacementJob(cluster, client, RowFilter.matchTag("b"), Duration.ZERO)
            .replaceTable(createBatchId()));
    return file;
  }
}
