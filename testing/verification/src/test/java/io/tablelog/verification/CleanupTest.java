package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tablelog.client.Append;
import io.tablelog.client.VersionExpiredException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.file.DataFile;
import io.tablelog.verification.SimulatedStorage.Method;
import io.tablelog.verification.SimulatedStorage.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** What a pass deletes, and what it costs. The protection model checks every deletion. */
class CleanupTest extends ScenarioTest {
  @Test
  void deletesARemovedFileOnlyAfterTheRetentionPeriod() {
    DataFile file = appendAndClose("a");
    loop.advanceTime(Duration.ofDays(30));
    long version = deleteRows("a").version();
    loop.advanceTime(Duration.ofDays(7).minusMinutes(1));
    assertThat(runCleanup(CleanupOptions.DEFAULT).oldestRetainedVersion()).isEqualTo(version - 1);
    assertThat(hasObject(file)).isTrue();

    loop.advanceTime(Duration.ofMinutes(2));
    assertThat(runCleanup(CleanupOptions.DEFAULT))
        .isEqualTo(
            new CleanupResult(
                false, version, 0, 1, 0, 0, file.getByteCount(), List.of(file.getPath())));
  }

  @Test
  void retainsAVersionThatTheStoreStampedInThePast() {
    storage.clockOffset = Duration.ofDays(-400);
    DataFile file = appendAndClose("a");
    deleteRows("a");
    storage.clockOffset = Duration.ZERO;
    assertThat(runCleanup(CleanupOptions.DEFAULT).countDeletedObjects()).isZero();

    loop.advanceTime(Duration.ofDays(7));
    assertThat(runCleanup(CleanupOptions.DEFAULT).sampleKeys()).containsExactly(file.getPath());
  }

  @Test
  void expiresVersionsAfterOneThatItsWriterStampedInTheFuture() {
    CheckedTable writer = openTable();
    writer.client.node().clockOffset = Duration.ofDays(400);
    appendRow(writer, "a");
    loop.awaitResult(writer.client.catalog().close());
    deleteRows("a");
    loop.advanceTime(Duration.ofDays(8));

    assertThat(runCleanup(CleanupOptions.DEFAULT).removedFileCount()).isEqualTo(1);
  }

  @Test
  void writesNothingWhenThereIsNothingToDo() {
    createGarbage();
    runCleanup(NO_RETENTION);
    appendRow(openTable(), "a");
    runCleanup(NO_RETENTION);
    Cluster.Client cleaner = startClient();
    storage.requestCounts.clear();

    loop.awaitResult(cleaner.runCleanup(NO_RETENTION));
    loop.awaitResult(cleaner.runCleanup(CleanupOptions.DEFAULT));
    assertThat(storage.requestCounts.elementSet())
        .containsExactlyInAnyOrder(Method.GET, Method.LIST);
    assertThat(storage.requestCounts.count(Method.LIST))
        .as("the listing that opens the log")
        .isOne();
  }

  @Test
  void reportsInADryRunWhatAPassThenDeletes() {
    createGarbage();
    cluster.checkpointObjectCount = Long.MAX_VALUE;
    storage.requestCounts.clear();
    CleanupResult expected = runCleanup(NO_RETENTION.withDryRun(true));
    assertThat(storage.requestCounts).noneMatch(Method::isWrite);

    CleanupResult actual = runCleanup(NO_RETENTION);
    assertThat(actual)
        .usingRecursiveComparison()
        .ignoringFields("dryRun")
        .ignoringCollectionOrder()
        .isEqualTo(expected);
    assertThat(
            List.of(
                actual.expiredLeaseCount(),
                actual.removedFileCount(),
                actual.orphanCount(),
                actual.checkpointPartCount()))
        .doesNotContain(0L);
    assertThat(listGarbage()).isEmpty();
  }

  @Test
  void resumesAfterAKillAtEachWrite() {
    boolean finished = false;
    for (int writeCount = 0; !finished; writeCount++) {
      createGarbage();
      Cluster.Client cleaner = startClient();
      int[] remainingWriteCount = {writeCount};
      storage.deliveryPolicy =
          request -> {
            if (request.method().isWrite() && remainingWriteCount[0]-- == 0) {
              cleaner.node().crashNode();
            }
            return cleaner.node().isCrashed() ? Delivery.LOST_REQUEST : Delivery.NORMAL;
          };
      CompletableFuture<CleanupResult> pass = cleaner.runCleanup(NO_RETENTION);
      loop.advanceTime(Duration.ofMinutes(1));
      finished = pass.isDone();
      storage.deliveryPolicy = request -> Delivery.NORMAL;
      runCleanup(NO_RETENTION);
      assertThat(listGarbage()).as("after %d writes", writeCount).isEmpty();
    }
  }

  @Test
  void deletesARemovedFileUnderAnOpenLease() {
    CheckedTable writer = openTable();
    appendRow(writer, "a");
    long restoredVersion = appendRow(writer, "b").version();
    deleteRows("b");
    loop.awaitResult(writer.table.restoreVersion(restoredVersion, createBatchId()));
    deleteRows("a");
    DataFile uncommitted = loop.awaitResult(writer.prepareAppend(createRows("a"))).files().get(0);
    assertThat(runCleanup(NO_RETENTION).removedFileCount()).isEqualTo(1);
    assertThat(hasObject(uncommitted)).isTrue();

    loop.awaitResult(writer.client.catalog().close());
    assertThat(runCleanup(NO_RETENTION).orphanCount()).isEqualTo(1);
    assertThat(listGarbage()).isEmpty();
  }

  @Test
  void keepsAFileThatARestoreAddsWhileThePassIsPaused() {
    DataFile file = appendAndClose("a");
    deleteRows("a");
    Cluster.Client cleaner = startClient();
    CompletableFuture<CleanupResult> pass = cleaner.runCleanup(NO_RETENTION);
    pauseAtRequest(cleaner.node(), Request::createsLogObject, Delivery.LOST_REQUEST);
    loop.awaitResult(openTable().table.restoreVersion(2, createBatchId()));
    cleaner.node().resumeNode();
    Failures.ignoreExpected(loop, pass);

    assertThat(runCleanup(NO_RETENTION).oldestRetainedVersion()).isEqualTo(4);
    assertThat(hasObject(file)).isTrue();
  }

  @Test
  void refusesARestoreThatTheRetentionDecisionPrecedes() {
    appendAndClose("a");
    deleteRows("a");
    CheckedTable table = openTable();
    CompletableFuture<?> restore = table.table.restoreVersion(2, createBatchId());
    pauseAtRequest(table.client.node(), Request::createsLogObject, Delivery.NORMAL);
    loop.advanceTime(Duration.ofSeconds(1));
    assertThat(runCleanup(NO_RETENTION).removedFileCount()).isEqualTo(1);
    table.client.node().resumeNode();

    assertFailure(restore, VersionExpiredException.class);
  }

  @Test
  void deletesAFailedAttemptInACommittedUpload() {
    CheckedTable writer = openTable();
    Append append = loop.awaitResult(writer.table.beginAppend());
    List<DataFile> abandoned =
        loop.awaitResult(writer.writeFiles(append.getFileAllocator(), createRows("a")));
    append.addFiles(
        loop.awaitResult(writer.writeFiles(append.getFileAllocator(), createRows("a"))));
    loop.awaitResult(append.commitBatchAsync(createBatchId()));
    loop.awaitResult(writer.client.catalog().close());

    assertThat(runCleanup(CleanupOptions.DEFAULT).sampleKeys())
        .isEqualTo(Lists.transform(abandoned, DataFile::getPath));
  }

  @Test
  void deletesADroppedIncarnationAfterTheRetentionPeriod() {
    DataFile dropped = appendAndClose("a");
    loop.awaitResult(startClient().catalog().dropTable(Cluster.TABLE));
    createTable();
    DataFile live = appendAndClose("a");
    runCleanup(CleanupOptions.DEFAULT.withFullSweep(true));
    assertThat(hasObject(dropped)).isTrue();

    runCleanup(NO_RETENTION);
    assertThat(List.of(hasObject(dropped), hasObject(live))).containsExactly(false, true);
  }

  @Test
  void deletesNeitherImportedFilesNorForeignKeys() {
    DataFile imported =
        appendAndClose("a").toBuilder().setPath("/outside/f").setRowCount(0).build();
    storage.objects.putObject("outside/f", new byte[(int) imported.getByteCount()]).join();
    List<String> keys =
        List.of("outside/f", "t/data/4771/notes.txt", "t/data/x/1/f", "t/metadata/4771/f");
    keys.forEach(key -> storage.objects.putObject(key, new byte[0]).join());
    CheckedTable table = openTable();
    loop.awaitResult(table.table.importFiles("/outside", List.of(imported), createBatchId()));
    loop.awaitResult(table.table.restoreVersion(1, createBatchId()));

    assertThat(runCleanup(NO_RETENTION.withFullSweep(true)).countDeletedObjects()).isEqualTo(1);
    assertThat(storage.listKeys("")).containsAll(keys);
  }

  @Test
  void deletesTheOrphansOfALeaseThatADropClosed() {
    CheckedTable writer = openTable();
    loop.awaitResult(writer.prepareAppend(createRows("a")));
    loop.awaitResult(startClient().catalog().dropTable(Cluster.TABLE));
    createTable();

    // The drop has not expired, so no full sweep runs.
    assertThat(runCleanup(CleanupOptions.DEFAULT).orphanCount()).isEqualTo(1);
  }

  @Test
  void deletesWhatExpiresDuringTheLeaseGrace() {
    createGarbage();
    CompletableFuture<CleanupResult> pass = startClient().runCleanup(NO_RETENTION);
    loop.advanceTime(Duration.ofSeconds(3));
    DataFile file = appendAndClose("c");
    deleteRows("c");
    loop.advanceTime(Duration.ofSeconds(8));

    assertThat(hasObject(file)).isFalse();
    assertThat(pass).isNotDone();
    loop.awaitResult(pass);
  }

  @Test
  void stopsAtAnUnreadableFileList() {
    cluster.partByteCount = 128;
    appendAndClose("a");
    List<String> earlierKeys = storage.listKeys(StoredTable.PREFIX + "metadata/");
    deleteRows("a");
    List<String> stagedKeys = new ArrayList<>(storage.listKeys(StoredTable.PREFIX + "metadata/"));
    stagedKeys.removeAll(earlierKeys);
    String key = StoredTable.PREFIX + "metadata/" + stagedKeys.get(0);
    byte[] original = storage.objects.getObject(key).join().orElseThrow().bytes();
    storage.objects.deleteObjects(List.of(key)).join();
    storage.requestCounts.clear();

    assertThatThrownBy(() -> runCleanup(CleanupOptions.DEFAULT.withFullSweep(true)))
        .hasMessageContaining(StoredTable.removePrefix(key) + " is damaged");
    assertThat(storage.requestCounts).doesNotContain(Method.DELETE);
    storage.objects.putObject(key, original).join();
  }

  @Test
  void sendsRequestsInProportionToTheGarbageAndNotTheTable() {
    cluster.checkpointObjectCount = 128;
    List<Integer> requestCounts = new ArrayList<>();
    for (int appendCount : List.of(100, 2000)) {
      CheckedTable writer = openTable();
      for (int index = 0; index < appendCount; index++) {
        appendRow(writer, "old");
      }
      loop.awaitResult(writer.client.catalog().close());
      runCleanup(NO_RETENTION);
      appendAndClose("a");
      deleteRows("a");
      Cluster.Client cleaner = startClient();
      loop.awaitResult(cleaner.getEngine().confirmHead());
      storage.requestCounts.clear();
      assertThat(loop.awaitResult(cleaner.runCleanup(NO_RETENTION)).removedFileCount())
          .isEqualTo(1);
      assertThat(storage.requestCounts.count(Method.LIST)).isLessThanOrEqualTo(6);
      requestCounts.add(storage.requestCounts.size());
    }

    assertThat(requestCounts.get(1)).isLessThan(2 * requestCounts.get(0));
  }
}
