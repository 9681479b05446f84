package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.Change;
import io.tablelog.client.Committed;
import io.tablelog.client.SimulatedCatalogs;
import io.tablelog.client.Snapshot;
import io.tablelog.client.VersionExpiredException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.ErasureBacklog;
import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.cleanup.ErasureQueries;
import io.tablelog.core.cleanup.StepLimits;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.testing.KnownBugs;
import io.tablelog.testing.ObjectText;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ErasureTest extends ScenarioTest {
  private static final String SECRET = "secret-value";
  private static final CleanupOptions ERASURE = NO_RETENTION.withErasesNow(true);

  @Test
  void answersAPausedWriterWhoseObjectWasRedacted() {
    CheckedTable writer = openTable();
    CompletableFuture<Committed> commit = startPausedAppend(writer, Delivery.LOST_RESPONSE);
    long version = model.getHead().number();
    deleteRows(SECRET);
    runCleanup(ERASURE);
    assertThat(listKeysWithSecret()).isEmpty();

    writer.client.node().resumeNode();

    assertThat(loop.awaitResult(commit)).isEqualTo(new Committed(version, false));
    assertThat(loop.awaitResult(writer.planScan(RowFilter.ALL, Duration.ZERO)).files()).isEmpty();
    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void commitsForAPausedWriterThatLostToARedactedObject() {
    CheckedTable other = openTable();
    appendRow(other, "a");
    CheckedTable writer = openTable();
    CompletableFuture<Committed> commit = startPausedAppend(writer, Delivery.HELD);
    appendRow(other, "a");
    long version = deleteRows("a").version();
    runCleanup(ERASURE);

    heldRequests.forEach(Runnable::run);
    writer.client.node().resumeNode();

    assertThat(loop.awaitResult(commit)).isEqualTo(new Committed(version + 1, false));
    assertThat(loop.awaitResult(writer.planScan(RowFilter.ALL, Duration.ZERO)).files()).hasSize(1);
  }

  @Test
  void ignoresAPackThatArrivesAfterTheRedaction() {
    interceptOnce(
        request -> request.method().isWrite() && request.key().contains("log_pack_"),
        Delivery.HELD,
        () -> {});
    CheckedTable writer = openTable();
    while (heldRequests.isEmpty()) {
      appendRow(writer, SECRET);
    }
    deleteRows(SECRET);
    runCleanup(ERASURE);

    heldRequests.forEach(Runnable::run);

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void deletesAStagedListThatArrivesAgainAfterItsRedaction() {
    cluster.partByteCount = 128;
    appendAndClose(SECRET);
    deleteRows(SECRET);
    String prefix = StoredTable.PREFIX + "metadata/";
    String key = prefix + storage.listKeys(prefix).get(0);
    byte[] original = storage.objects.getObject(key).join().orElseThrow().bytes();
    runCleanup(ERASURE);
    assertThat(storage.objects.headObject(key).join()).isEmpty();
    storage.objects.putObject(key, original).join();

    runCleanup(NO_RETENTION.withFullSweep(true));

    assertThat(storage.objects.headObject(key).join()).isEmpty();
  }

  @Test
  void continuesTheRoundOfAKilledPass() {
    appendAndClose(SECRET);
    deleteRows(SECRET);
    Cluster.Client killed = startClient();
    var unused = killed.runCleanup(ERASURE);
    pauseAtRequest(killed.node(), ErasureTest::isRedaction, Delivery.LOST_REQUEST);
    assertThat(listKeysWithSecret()).isNotEmpty();

    runCleanup(CleanupOptions.DEFAULT);

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void reportsBothEndsOfAnErasedFileWhileOnlyItsAdditionIsRedacted() {
    appendAndClose(SECRET);
    long version = deleteRows(SECRET).version();
    Cluster.Client cleaner = startClient();
    var unused = cleaner.runCleanup(ERASURE, createLimits(/* objectCount= */ 1));
    loop.runUntil(() -> model.erasure.countRedactions() > 0, Duration.ofMinutes(1));
    cleaner.node().crashNode();

    loop.awaitResult(
        new ChangeFeedCheck(cluster, openTable().table, RowFilter.matchTag("a"), 1)
            .readThrough(version));
  }

  @Test
  void marksTheRedactedChangesBeforeADrop() {
    CheckedTable reader = openTable();
    appendAndClose(SECRET);
    loop.awaitResult(startClient().catalog().dropTable(Cluster.TABLE));
    createTable();
    runCleanup(ERASURE);

    assertThat(loop.awaitResult(reader.table.readChanges(1, 3, RowFilter.ALL.predicate())).items())
        .singleElement()
        .matches(Change::isRedacted);
  }

  @Test
  void deletesLateWritesWithinAShortDeadline() {
    loop.awaitResult(
        openTable()
            .table
            .alterTable(
                List.of(
                    SchemaChange.setProperty(TableProperties.RETENTION, "1h"),
                    SchemaChange.setProperty(TableProperties.ERASURE_DEADLINE, "24h"))));
    DataFile file = appendAndClose(SECRET);
    deleteRows(SECRET);

    for (int hour = 1; hour <= 24; hour++) {
      loop.advanceTime(Duration.ofHours(1));
      runCleanup(CleanupOptions.DEFAULT);
      if (hour == 15) {
        for (String key : List.of(file.getPath(), "log/inbox/0")) {
          storage
              .objects
              .putObject(StoredTable.PREFIX + key, SECRET.getBytes(StandardCharsets.UTF_8))
              .join();
        }
        assertThat(listKeysWithSecret()).hasSize(2);
      }
    }

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void erasesWithoutExpiringARetainedVersion() {
    appendAndClose(SECRET);
    appendAndClose("a");
    loop.awaitResult(startClient().getEngine().writeCheckpoint());
    deleteRows(SECRET);
    loop.advanceTime(Duration.ofDays(8));
    appendAndClose("b");
    deleteRows("a");

    assertThat(runCleanup(CleanupOptions.DEFAULT).oldestRetainedVersion()).isEqualTo(4);

    assertThat(listKeysWithSecret()).isEmpty();
    assertThat(readBacklog().oldestDeadline().orElseThrow())
        .isAfter(loop.getTrueTime().plus(Duration.ofDays(9)));
  }

  @Test
  void waitsForTheRetentionOfACheckpointThatSavesALongReplay() {
    appendAndClose(SECRET);
    loop.awaitResult(startClient().getEngine().writeCheckpoint());
    deleteRows(SECRET);
    loop.advanceTime(Duration.ofDays(8));
    cluster.checkpointObjectCount = Long.MAX_VALUE;
    CheckedTable writer = openTable();
    for (int index = 0; index < 2100; index++) {
      appendRow(writer, "a");
    }

    runCleanup(CleanupOptions.DEFAULT);
    assertThat(listKeysWithSecret()).isNotEmpty().allMatch(key -> key.startsWith("metadata/"));
    assertThat(readBacklog().oldestDeadline()).isPresent();

    loop.advanceTime(Duration.ofDays(8));
    runCleanup(CleanupOptions.DEFAULT);
    assertThat(listKeysWithSecret()).isEmpty();
    assertThat(readBacklog().oldestDeadline()).isEmpty();
  }

  @Test
  void spreadsTheRedactionOfABusyLog() {
    CheckedTable writer = openTable();
    Cluster.Client cleaner = startClient();
    appendRow(writer, SECRET);
    deleteRows(SECRET);
    StepLimits limits = createLimits(/* objectCount= */ 4);
    int maxRedactionCount = 0;
    for (int hour = 0; hour < 9 * 24; hour++) {
      for (int index = 0; index < 6; index++) {
        appendRow(writer, "a");
      }
      deleteRows("a");
      loop.advanceTime(Duration.ofHours(1));
      int earlierCount = model.erasure.countRedactions();
      loop.awaitResult(cleaner.runCleanup(CleanupOptions.DEFAULT, limits));
      maxRedactionCount =
          Math.max(maxRedactionCount, model.erasure.countRedactions() - earlierCount);
    }

    // An hour has 7 entries, and a round covers 12 hours.
    assertThat(maxRedactionCount).isBetween(7, 14);
    assertThat(listKeysWithSecret()).isEmpty();
    assertThat(readBacklog().oldestDeadline().orElseThrow()).isAfter(loop.getTrueTime());
  }

  @Test
  void deletesOtherGarbageDuringALongRound() {
    CheckedTable writer = openTable();
    for (int index = 0; index < 1000; index++) {
      appendRow(writer, SECRET);
    }
    deleteRows(SECRET);
    CompletableFuture<?> pass =
        startClient().runCleanup(ERASURE, createLimits(/* objectCount= */ 1));
    loop.runUntil(() -> model.erasure.countRedactions() > 0, Duration.ofMinutes(1));

    DataFile garbage = appendAndClose("a");
    deleteRows("a");
    loop.runUntil(() -> !hasObject(garbage), Duration.ofMinutes(2));

    assertThat(model.erasure.countRedactions()).isLessThan(1000);
    loop.awaitResult(pass);
    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void reportsAPinAndWaitsForIt() {
    appendAndClose(SECRET);
    AsyncTransaction transaction = loop.awaitResult(openTable().table.beginTransaction());
    deleteRows(SECRET);
    loop.awaitResult(
        openTable()
            .table
            .alterTable(List.of(SchemaChange.setProperty(TableProperties.RETENTION, "0s"))));

    runCleanup(ERASURE);
    assertThat(listKeysWithSecret()).isNotEmpty();
    assertThat(readBacklog().delays())
        .extracting(ErasureDelay::cause)
        .containsExactly(ErasureDelay.Cause.PIN);

    loop.awaitResult(transaction.close());
    runCleanup(ERASURE);
    assertThat(listKeysWithSecret()).isEmpty();
    assertThat(readBacklog().oldestDeadline()).isEmpty();
  }

  @Test
  void waitsForAPinThatWasExtendedToAnEarlierVersion() {
    appendAndClose(SECRET);
    long version = model.getHead().number();
    deleteRows(SECRET);
    loop.awaitResult(
        openTable()
            .table
            .alterTable(List.of(SchemaChange.setProperty(TableProperties.RETENTION, "0s"))));
    AsyncTransaction transaction = loop.awaitResult(openTable().table.beginTransaction());
    loop.awaitResult(transaction.pinEarlierVersion(version));
    loop.awaitResult(transaction.pinEarlierVersion(version + 1));

    runCleanup(ERASURE);
    assertThat(listKeysWithSecret()).isNotEmpty();
    assertThat(readBacklog().delays())
        .extracting(ErasureDelay::cause)
        .containsExactly(ErasureDelay.Cause.PIN);

    loop.awaitResult(transaction.close());
    runCleanup(ERASURE);
    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void erasesThePredicateOfATransactionThatCommittedNothing() {
    AsyncTransaction transaction = loop.awaitResult(openTable().table.beginTransaction());
    loop.awaitResult(transaction.declareRewrite(RowFilter.matchTag(SECRET).predicate()));
    loop.awaitResult(transaction.close());
    assertThat(listKeysWithSecret()).isNotEmpty();
    loop.advanceTime(Duration.ofDays(1));

    runCleanup(CleanupOptions.DEFAULT);

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void refusesATransactionWhoseConflictsWereRedacted() {
    appendAndClose("a");
    CheckedTable table = openTable();
    Snapshot expired = loop.awaitResult(table.table.getSnapshot(Duration.ZERO));
    deleteRows("a");
    runCleanup(ERASURE);
    AsyncTransaction transaction = loop.awaitResult(table.table.beginTransaction(expired));
    transaction.recordRead(RowFilter.matchTag("b").predicate());

    assertFailure(transaction.advanceReadVersion(), VersionUnavailableException.class);
    assertFailure(transaction.commitBatch(createBatchId()), VersionExpiredException.class);
  }

  @Test
  void replacesALostBaselineInAFullSweep() {
    appendAndClose("a");
    appendAndClose(SECRET);
    deleteRows(SECRET);
    runCleanup(ERASURE);
    String prefix = StoredTable.PREFIX + Baselines.KEY_PREFIX;
    storage
        .objects
        .deleteObjects(Lists.transform(storage.listKeys(prefix), key -> prefix + key))
        .join();
    assertThat(loop.awaitResult(cluster.verifyTable(startClient())).problems())
        .singleElement()
        .asString()
        .contains(Baselines.KEY_PREFIX);

    runCleanup(CleanupOptions.DEFAULT.withFullSweep(true));

    assertThat(loop.awaitResult(cluster.verifyTable(startClient())).problems()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void repairsTheBaselineOfARetainedVersionInADefaultPass(int lostObjectIndex) {
    appendAndClose("a");
    appendAndClose("b");
    appendAndClose(SECRET);
    deleteRows(SECRET);
    loop.advanceTime(Duration.ofDays(7).plusHours(1));
    deleteRows("a");
    loop.advanceTime(Duration.ofDays(2));
    deleteRows("b");
    appendAndClose("c");
    long oldestVersion = runCleanup(CleanupOptions.DEFAULT).oldestRetainedVersion();
    String prefix = StoredTable.PREFIX + Baselines.KEY_PREFIX;
    storage
        .objects
        .deleteObjects(List.of(prefix + storage.listKeys(prefix).get(lostObjectIndex)))
        .join();
    model.erasure.recordBaselineLoss();

    assertThat(runCleanup(CleanupOptions.DEFAULT).oldestRetainedVersion()).isEqualTo(oldestVersion);

    checkRetainedVersions();
    String metadata = StoredTable.PREFIX + Upload.METADATA_PREFIX;
    storage
        .objects
        .deleteObjects(Lists.transform(storage.listKeys(metadata), key -> metadata + key))
        .join();
    assertThat(loop.awaitResult(startClient().getEngine().writeCheckpoint())).isTrue();
    loop.advanceTime(Duration.ofDays(6));
    assertThat(runCleanup(CleanupOptions.DEFAULT).oldestRetainedVersion())
        .isEqualTo(oldestVersion + 1);
  }

  @Test
  void deletesTheUploadOfAWriterThatWasPausedFor27DaysByTheDeadline() {
    DataFile file = appendAndClose(SECRET);
    deleteRows(SECRET);

    for (int day = 1; day < 30; day++) {
      loop.advanceTime(Duration.ofDays(1));
      if (day > 7) {
        runCleanup(CleanupOptions.DEFAULT);
      }
      if (day == 23 || day == 27) {
        assertThat(listKeysWithSecret()).isEmpty();
        storage
            .objects
            .putObject(StoredTable.PREFIX + file.getPath(), SECRET.getBytes(StandardCharsets.UTF_8))
            .join();
      }
    }

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void storesNoDeletedValueThatAWriterUploadsAfterTheDeadline() throws Exception {
    appendAndClose(SECRET);
    CheckedTable writer = openTable();
    String path = loop.awaitResult(writer.table.beginAppend()).getFileAllocator().allocatePath();
    interceptOnce(
        request -> request.key().endsWith(path), Delivery.HELD, writer.client.node()::crashNode);
    var unused =
        writer.table.getObjectStore().putObject(path, SECRET.getBytes(StandardCharsets.UTF_8));
    deleteRows(SECRET);
    loop.advanceTime(Duration.ofDays(30));
    runCleanup(ERASURE.withFullSweep(true));
    assertThat(listKeysWithSecret()).isEmpty();

    heldRequests.forEach(Runnable::run);

    KnownBugs.expectFailure(
        "cleanup-late-upload-outlasts-deadline",
        "Expecting empty but was: \\[\"data/[^\"]+\"\\]",
        () -> assertThat(listKeysWithSecret()).isEmpty());
    loop.advanceTime(Duration.ofHours(25));
    runCleanup(CleanupOptions.DEFAULT);
    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void keepsTheValuesOfALiveFileOutOfTheRedactedLog() {
    appendAndClose(SECRET);
    appendAndClose("b");
    deleteRows("b");

    runCleanup(ERASURE);

    assertThat(listKeysWithSecret())
        .map(key -> key.substring(0, key.indexOf('/')))
        .containsOnly("baseline", "metadata", "data");
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 365})
  void erasesTheLastCommitOfAWriterWhoseClockIsAhead(int errorDays) {
    appendAndClose(SECRET);
    CheckedTable writer = openTable();
    RewriteJob job =
        prepareRewrite(writer, RewriteJob.Plan.createDeletion(RowFilter.matchTag(SECRET)));
    writer.client.node().clockOffset = Duration.ofDays(errorDays);
    loop.awaitResult(job.commitBatch(createBatchId(), 0));
    assertThat(readBacklog().oldestDeadline().orElseThrow())
        .isBefore(loop.getTrueTime().plus(Duration.ofDays(11)));

    for (int day = 1; day <= 9; day++) {
      loop.advanceTime(Duration.ofDays(1));
      runCleanup(CleanupOptions.DEFAULT);
    }

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void reportsADroppedTableWithALongerRetention() {
    loop.awaitResult(
        openTable()
            .table
            .alterTable(List.of(SchemaChange.setProperty(TableProperties.RETENTION, "365d"))));
    loop.awaitResult(startClient().catalog().dropTable(Cluster.TABLE));
    assertThat(readBacklog().delays()).isEmpty();
    createTable();
    appendAndClose(SECRET);
    deleteRows(SECRET);

    assertThat(readBacklog().delays())
        .singleElement()
        .extracting(ErasureDelay::message)
        .asString()
        .contains("version 3 dropped is retained until");

    loop.advanceTime(Duration.ofDays(366));
    runCleanup(CleanupOptions.DEFAULT);
    assertThat(readBacklog().delays()).isEmpty();
    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void withdrawsAnExportThatEachNewLeasePinsAgain() {
    Cluster.Client server = publishExport();
    appendAndClose(SECRET);
    deleteRows(SECRET);
    CommitRequest.Builder opening = CommitRequest.newBuilder().setTable(Cluster.TABLE);
    opening.getLeaseHolderBuilder().setKind(LeaseHolder.Kind.EXPORT);
    opening
        .getRecordBuilder()
        .getOpenLeaseBuilder()
        .setTimeoutMs(Duration.ofMinutes(70).toMillis());

    for (int loadIndex = 0; loadIndex < 20; loadIndex++) {
      loop.awaitResult(server.service().submitCommit(opening.build()));
      loop.advanceTime(Duration.ofMinutes(50));
      runCleanup(NO_RETENTION);
    }

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void keepsForeignObjectsBesideDeleteFilesAndInboxSlots() {
    publishExport();
    List<String> foreignKeys = List.of("export/deletes/2026-01-31/users.csv", "log/inbox/letter");
    foreignKeys.forEach(
        key ->
            storage
                .objects
                .putObject(StoredTable.PREFIX + key, SECRET.getBytes(StandardCharsets.UTF_8))
                .join());
    loop.advanceTime(Duration.ofMinutes(1));

    runCleanup(ERASURE.withFullSweep(true));

    assertThat(listKeysWithSecret()).isEqualTo(foreignKeys);
  }

  @Test
  void yieldsToACheckpointThatIsPublishedWhileAnotherLoads() {
    Cluster.Client cleaner = startClient();
    loop.awaitResult(cleaner.getEngine().confirmHead());
    loop.awaitResult(startClient().getEngine().writeCheckpoint());
    storage.deliveryPolicy =
        request ->
            request.node().equals(cleaner.node()) && request.key().contains("/metadata/")
                ? Delivery.HELD
                : Delivery.NORMAL;
    CompletableFuture<Boolean> isPublished =
        cleaner.getEngine().compactCheckpoint(cleaner.service());
    loop.advanceTime(Duration.ofSeconds(2));
    loop.awaitResult(startClient().getEngine().writeCheckpoint());
    loop.awaitResult(cleaner.getEngine().confirmHead());

    List.copyOf(heldRequests).forEach(Runnable::run);

    assertThat(loop.awaitResult(isPublished)).isFalse();
  }

  @Test
  void continuesAfterAnOutageBelowTheRequestTimeout() {
    appendAndClose(SECRET);
    deleteRows(SECRET);
    Cluster.Client cleaner = startClient();
    interceptOnce(
        ErasureTest::isRedaction,
        Delivery.LOST_REQUEST,
        () -> {
          storage.unavailable = true;
          loop.scheduleTask(Duration.ofSeconds(100), () -> storage.unavailable = false);
        });

    loop.awaitResult(
        SimulatedCatalogs.cleanupTable(cleaner.catalog(), cleaner.getEngine(), ERASURE));

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void keepsTheStagedListsOfABackupThatOnlyAddedKeys() {
    cluster.partByteCount = 128;
    appendAndClose(SECRET);
    StoredTable stored = new StoredTable(storage);
    Map<String, byte[]> backup =
        Maps.toMap(storage.listKeys(StoredTable.PREFIX), stored::readBytes);
    deleteRows(SECRET);
    runCleanup(ERASURE);
    backup.forEach(
        (key, bytes) -> storage.objects.putObject(StoredTable.PREFIX + key, bytes).join());

    runCleanup(ERASURE.withFullSweep(true));

    assertThat(loop.awaitResult(cluster.verifyTable(startClient())).problems()).isEmpty();
    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void purgesASingleRestoredOriginalOfALongLog() {
    cluster.checkpointObjectCount = 1000;
    appendAndClose(SECRET);
    Map<String, byte[]> backup =
        Maps.toMap(listKeysWithSecret(), new StoredTable(storage)::readBytes);
    CheckedTable writer = openTable();
    long leaseId = loop.awaitResult(writer.table.openLease(Duration.ofDays(1))).getId();
    for (int index = 0; index < 4200; index++) {
      loop.awaitResult(writer.table.renewLease(leaseId));
    }
    deleteRows(SECRET);
    runCleanup(ERASURE);

    for (int attempt = 0; attempt < 3; attempt++) {
      backup.forEach(
          (key, bytes) -> storage.objects.putObject(StoredTable.PREFIX + key, bytes).join());
      // These limits allow a sample of 250 objects.
      loop.awaitResult(startClient().runCleanup(ERASURE.withFullSweep(true), createLimits(1)));
      assertThat(listKeysWithSecret()).isEmpty();
    }
  }

  @Test
  void redactsTheOriginalsOfARestoredBackupAgain() {
    appendAndClose(SECRET);
    String key =
        listKeysWithSecret().stream()
            .filter(name -> name.startsWith("log/0"))
            .findFirst()
            .orElseThrow();
    byte[] original = new StoredTable(storage).readBytes(key);
    deleteRows(SECRET);
    runCleanup(ERASURE);
    storage.objects.putObject(StoredTable.PREFIX + key, original).join();
    assertThat(loop.awaitResult(cluster.verifyTable(startClient())).problems())
        .singleElement()
        .asString()
        .contains(key);

    runCleanup(ERASURE.withFullSweep(true));

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @CanIgnoreReturnValue
  private Cluster.Client publishExport() {
    Cluster.Client server = startClient();
    while (loop.awaitResult(server.getEngine().confirmHead()).getHeader().getExportsList().stream()
        .noneMatch(ExportReference::hasRoot)) {
      loop.awaitResult(new ExportJob(loop, server, Duration.ofSeconds(1)).exportHead());
    }
    return server;
  }

  private CompletableFuture<Committed> startPausedAppend(CheckedTable writer, Delivery delivery) {
    CompletableFuture<Committed> commit =
        loop.awaitResult(writer.prepareAppend(createRows(SECRET))).commitBatch(createBatchId());
    pauseAtRequest(writer.client.node(), SimulatedStorage.Request::createsLogObject, delivery);
    loop.advanceTime(Duration.ofSeconds(1));
    return commit;
  }

  private ErasureBacklog readBacklog() {
    return loop.awaitResult(
        ErasureQueries.readBacklog(
            startClient().getEngine(), CleanupOptions.DEFAULT, Optional.empty()));
  }

  private List<String> listKeysWithSecret() {
    StoredTable stored = new StoredTable(storage);
    return storage.listKeys(StoredTable.PREFIX).stream()
        .filter(key -> ObjectText.decodeObject(stored.readBytes(key)).contains(SECRET))
        .toList();
  }

  private static StepLimits createLimits(int objectCount) {
    return new StepLimits(1000, 1000, 1000, 1000, objectCount);
  }

  private static boolean isRedaction(SimulatedStorage.Request request) {
    return request.method() == SimulatedStorage.Method.PUT && request.key().contains("/log/0");
  }
}
