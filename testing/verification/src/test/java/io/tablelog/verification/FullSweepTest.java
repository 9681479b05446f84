package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Garbage that only a full sweep finds. The protection model checks every deletion. */
class FullSweepTest extends ScenarioTest {
  // The keys in these tests use 4771 and 2442, the ids of the first two leases of a new table.

  @Test
  void findsLateUploadsInTheWeeklyFullSweep() {
    appendAndClose("a");
    runCleanup(CleanupOptions.DEFAULT);
    List<String> lateKeys =
        List.of(
            "data/4771/1/0123456789abcdef.parquet",
            "data/4771/2/0123456789abcdef.parquet",
            "metadata/4771/3/0123456789abcdef");
    lateKeys.forEach(
        key -> storage.objects.putObject(StoredTable.PREFIX + key, new byte[0]).join());
    appendAndClose("a");
    assertThat(runCleanup(NO_RETENTION).orphanCount()).isZero();

    loop.advanceTime(Duration.ofDays(8));
    appendAndClose("a");
    assertThat(runCleanup(NO_RETENTION).sampleKeys()).containsExactlyInAnyOrderElementsOf(lateKeys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void continuesAKilledFullSweep(boolean isRequested) {
    int leaseCount = 400;
    CheckedTable writer = openTable();
    for (int count = 0; count < leaseCount; count++) {
      // A lease is listed only if it has an object.
      appendAndClose("a");
    }
    runCleanup(NO_RETENTION);
    loop.advanceTime(Duration.ofDays(8));
    appendRow(writer, "a");
    Cluster.Client cleaner = startClient();
    var unused = cleaner.runCleanup(NO_RETENTION);
    pauseAtRequest(
        cleaner.node(),
        request -> request.method().isWrite() && request.key().endsWith("sweep_progress"),
        Delivery.NORMAL);
    cleaner.node().crashNode();
    loop.advanceTime(Duration.ofSeconds(10));
    List<String> lateKeys = new ArrayList<>();
    List<Upload> uploads =
        storage.listKeys(StoredTable.PREFIX).stream()
            .filter(key -> key.startsWith(Upload.DATA_PREFIX))
            .map(key -> Upload.parseKey(key).orElseThrow())
            .sorted(Comparator.comparingLong(Upload::leaseId))
            .toList();
    for (int index : List.of(0, leaseCount - 1)) {
      lateKeys.add(uploads.get(index).createDataKey("0123456789abcdef"));
    }
    lateKeys.forEach(
        key -> storage.objects.putObject(StoredTable.PREFIX + key, new byte[0]).join());
    appendAndClose("a");

    assertThat(runCleanup(NO_RETENTION.withFullSweep(isRequested)).sampleKeys())
        .filteredOn(lateKeys::contains)
        .containsExactlyInAnyOrderElementsOf(isRequested ? lateKeys : lateKeys.subList(1, 2));

    // The progress of the finished sweep does not shorten the next one.
    storage.objects.putObject(StoredTable.PREFIX + lateKeys.get(0), new byte[0]).join();
    loop.advanceTime(Duration.ofDays(8));
    appendAndClose("a");
    assertThat(runCleanup(NO_RETENTION).sampleKeys()).contains(lateKeys.get(0));
  }

  @Test
  void sweepsAgainAfterTheStoreStampedASweepInTheFuture() {
    appendAndClose("a");
    storage.clockOffset = Duration.ofDays(400);
    runCleanup(NO_RETENTION.withFullSweep(true));
    storage.clockOffset = Duration.ZERO;
    storage
        .objects
        .putObject(StoredTable.PREFIX + "metadata/4771/3/0123456789abcdef", new byte[0])
        .join();
    appendAndClose("a");

    assertThat(runCleanup(NO_RETENTION).sampleKeys())
        .containsExactly("metadata/4771/3/0123456789abcdef");
  }

  @Test
  void findsLateMetadataThatTheStoreStampedInThePast() {
    cluster.partByteCount = 128;
    appendAndClose("a");
    deleteRows("a");
    runCleanup(NO_RETENTION.withFullSweep(true));
    // The second key is beside a staged file list, which the first sweep found to be permanent.
    List<String> lateKeys =
        List.of("metadata/4771/9/0123456789abcdef", "metadata/2442/9/0123456789abcdef");
    storage.clockOffset = Duration.ofDays(-400);
    lateKeys.forEach(
        key -> storage.objects.putObject(StoredTable.PREFIX + key, new byte[0]).join());
    storage.clockOffset = Duration.ZERO;

    assertThat(runCleanup(NO_RETENTION.withFullSweep(true)).sampleKeys())
        .containsExactlyInAnyOrderElementsOf(lateKeys);
  }

  @Test
  void findsOldPartsThatOnlyALostManifestListedAsObsolete() {
    cluster.partByteCount = 128;
    CheckedTable writer = openTable();
    appendAndClose("a");
    appendAndClose("a");
    loop.awaitResult(writer.client.getEngine().writeCheckpoint());
    loop.advanceTime(Duration.ofDays(30));
    runCleanup(NO_RETENTION.withFullSweep(true));
    // A drop makes every file part obsolete.
    loop.awaitResult(startClient().catalog().dropTable(Cluster.TABLE));
    createTable();
    loop.awaitResult(writer.client.getEngine().writeCheckpoint());
    String lostKey = model.protection.getCheckpointKeys().get(0);
    appendAndClose("b");
    loop.awaitResult(writer.client.getEngine().writeCheckpoint());
    appendAndClose("c");
    storage.objects.deleteObjects(List.of(StoredTable.PREFIX + lostKey)).join();

    runCleanup(NO_RETENTION.withFullSweep(true));
    assertThat(listGarbage()).isEmpty();
  }

  @Test
  void searchesTheLogOnlyOnceForStagedFileLists() {
    cluster.partByteCount = 128;
    cluster.checkpointObjectCount = 16;
    appendAndClose("a");
    deleteRows("a");
    for (int index = 0; index < 200; index++) {
      appendAndClose("b");
    }
    runCleanup(NO_RETENTION.withFullSweep(true));
    Set<String> readKeys = new HashSet<>();
    storage.deliveryPolicy =
        request -> {
          readKeys.add(request.key());
          return Delivery.NORMAL;
        };

    runCleanup(NO_RETENTION.withFullSweep(true));
    assertThat(readKeys).filteredOn(key -> key.contains("/log/")).hasSizeBetween(1, 100);
  }

  @Test
  void findsACheckpointPartThatALateWriteCreatedAgain() {
    loop.awaitResult(startClient().getEngine().writeCheckpoint());
    String manifestKey = model.protection.getCheckpointKeys().get(0);
    createGarbage();
    assertThat(runCleanup(NO_RETENTION).sampleKeys()).contains(manifestKey);
    storage.objects.putObject(StoredTable.PREFIX + manifestKey, new byte[0]).join();

    assertThat(runCleanup(NO_RETENTION.withFullSweep(true)).sampleKeys())
        .containsExactly(manifestKey);
  }

  @Test
  void deletesNoLiveFileWhenItsVersionExpiresDuringAFullSweep() {
    cluster.partByteCount = 128;
    List<DataFile> oldFiles = List.of(appendAndClose("a"), appendAndClose("b"));
    loop.awaitResult(startClient().getEngine().writeCheckpoint());
    runCleanup(NO_RETENTION);
    List<String> checkpointKeys = model.protection.getCheckpointKeys();
    Cluster.Client cleaner = startClient();
    CompletableFuture<CleanupResult> pass = cleaner.runCleanup(NO_RETENTION.withFullSweep(true));
    pauseAtRequest(
        cleaner.node(),
        request -> request.key().endsWith(checkpointKeys.get(1)),
        Delivery.LOST_REQUEST);
    // The pause falls between two attempts of the request, so that it is repeated afterwards.
    CheckedTable writer = openTable();
    while (storage.listKeys(StoredTable.PREFIX).contains(checkpointKeys.get(1))) {
      appendRow(writer, "a");
      loop.awaitResult(writer.client.getEngine().writeCheckpoint());
      runCleanup(NO_RETENTION);
    }
    cleaner.node().resumeNode();
    Failures.ignoreExpected(loop, pass);

    assertThat(oldFiles).allMatch(this::hasObject);
  }

  @Test
  void completesAFullSweepWhoseVersionAnotherPassExpires() {
    DataFile file = appendAndClose("a");
    Cluster.Client cleaner = startClient();
    CompletableFuture<CleanupResult> pass = cleaner.runCleanup(NO_RETENTION.withFullSweep(true));
    pauseAtRequest(
        cleaner.node(), request -> request.key().endsWith("cleanup_sweep"), Delivery.NORMAL);
    appendAndClose("b");
    runCleanup(NO_RETENTION);
    // The cleaner's engine learns the new retention while the pass waits for its response.
    CompletableFuture<?> head = cleaner.getEngine().confirmHead();
    cleaner.node().resumeNode();
    loop.awaitResult(head);
    loop.awaitResult(pass);

    assertThat(hasObject(file)).isTrue();
  }
}
