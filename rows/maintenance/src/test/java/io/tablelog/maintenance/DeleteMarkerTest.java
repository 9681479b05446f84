package io.tablelog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Catalog;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.sequencer.MarkerEraser;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.testing.KnownBugs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The lifetime of delete markers, and what a purge reports about them. */
@Tag("slow")
class DeleteMarkerTest extends WarehouseTest {
  private static final CleanupOptions NO_RETENTION =
      CleanupOptions.DEFAULT.withRetention(Duration.ZERO);

  private volatile Duration elapsedTime = Duration.ZERO;
  private volatile Duration storeClockError = Duration.ZERO;
  private final InstantSource clock = () -> Instant.now().plus(elapsedTime);
  private final ObjectStore store =
      new MemoryObjectStore(() -> clock.instant().plus(storeClockError));

  @BeforeEach
  void createKeyedTable() {
    catalog = openCatalogWithClockError(0);
    table =
        catalog.createTable(
            "users",
            TableDefinition.parseText("id int, seen int").withPrimaryKey(List.of("id"), "seen"));
    commitChanges(0, "u,1,10", "u,2,10");
  }

  @ParameterizedTest
  @CsvSource({
    "1, false",
    "365, false",
    "-22, false",
    "365, true",
    "-22, true",
  })
  void expiresOnTimeDespiteTheWritersClock(int errorDayCount, boolean isPurged) {
    commitChanges(errorDayCount, "d,1,30");
    if (isPurged) {
      replaceKeysWithDigests();
    }

    // Once it is in the past, the time of a slightly fast clock looks right.
    assertMarkerExpiresBy(Duration.ofDays(errorDayCount == 1 ? 21 : 20));
  }

  @ParameterizedTest
  @ValueSource(ints = {-22, 365})
  void expiresOnTimeDespiteTheStoresClockAtTheDelete(int errorDayCount) {
    storeClockError = Duration.ofDays(errorDayCount);
    commitChanges(0, "d,1,30");
    storeClockError = Duration.ZERO;

    assertMarkerExpiresOnTime();
  }

  @Test
  void expiresOnTimeAfterALatePurge() {
    commitChanges(0, "d,1,30");
    elapsedTime = Duration.ofDays(12);
    replaceKeysWithDigests();

    assertMarkerExpiresOnTime();
  }

  @Test
  void survivesAWorkerWithASlowClock() {
    commitChanges(0, "d,1,30");

    runWorker(-1);

    assertMarkerExpiresOnTime();
  }

  @Test
  void survivesAWorkerWithAFastClock() {
    commitChanges(0, "d,1,30");

    assertThatThrownBy(() -> runWorker(22)).hasMessageContaining("storeTime=");

    assertMarkerExpiresOnTime();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeIsIncompleteUntilTheDigestHasLeft(boolean hasRetention) throws Exception {
    CleanupOptions options = hasRetention ? CleanupOptions.DEFAULT : NO_RETENTION;
    commitChanges(0, "d,1,30");

    PurgeResult first = purgeUsers(table.getSnapshot().getVersion(), options);

    assertThat(first.complete()).isFalse();
    assertThat(first.delays()).map(delay -> delay.cause().name()).containsExactly("DELETE_MARKERS");
    assertThat(Duration.between(clock.instant(), first.retainedUntil()).plusHours(1).toDays())
        .isEqualTo(hasRetention ? 27 : 20);
    String digestPath = listMarkerFiles().get(0).getPhysicalPath();

    // Markers of later deletes delay nothing, whether they hold keys or digests.
    elapsedTime = Duration.ofDays(12);
    commitChanges(0, "d,2,30");
    commitChanges(0, "d,3,30");
    PurgeResult second = purgeUsers(first.version(), options);
    assertThat(second.complete()).isFalse();
    assertThat(second.retainedUntil()).isEqualTo(first.retainedUntil());
    elapsedTime = Duration.ofDays(20).plusMinutes(1);
    commitChanges(0, "d,4,30");
    assertThat(purgeUsers(first.version(), options).complete()).isEqualTo(!hasRetention);
    elapsedTime = Duration.ofDays(27).plusMinutes(10);

    assertThat(purgeUsers(first.version(), options).complete()).isTrue();
    assertThat(listMarkerFiles()).isNotEmpty();
    assertThat(table.getObjectStore().listObjects("data/", "").join().objects())
        .map(ObjectInfo::key)
        .doesNotContain(digestPath);
  }

  @Test
  void refusesARetentionThatShortensTheMarkersLifeUnlessTheDeadlineIsSetToo() {
    SchemaChange longRetention = SchemaChange.setProperty("retention", "29d");
    SchemaChange deadline = SchemaChange.setProperty("erasure-deadline", "30d");
    table.alterTable(longRetention);
    table.alterTable(deadline, SchemaChange.setProperty("retention", "1s"));
    table.alterTable(SchemaChange.setProperty("retention", "7d"));

    assertThatThrownBy(() -> table.alterTable(longRetention))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("delete markers");

    table.alterTable(longRetention, deadline);
    table.alterTable(SchemaChange.setProperty("retention", "20d"));
    table.alterTable(SchemaChange.dropPrimaryKey());
    table.alterTable(longRetention);
    assertThat(table.getDefinition().getProperties()).containsEntry("retention", "29d");
  }

  @ParameterizedTest
  @CsvSource({"8, false", "14, true", "29, true", "90, true"})
  void keepsItsLifetimeUnderALongStoredRetention(int retentionDayCount, boolean isDelayed) {
    table.alterTable(SchemaChange.setProperty("erasure-deadline", "30d"));
    commitChanges(0, "d,1,30");
    var unused =
        table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ofDays(retentionDayCount)));

    assertMarkerExpiresOnTime();

    assertThat(listDelayCauses()).isEqualTo(isDelayed ? List.of("DELETE_MARKERS") : List.of());
    table.alterTable(
        SchemaChange.setProperty("retention", retentionDayCount + "d"),
        SchemaChange.setProperty("erasure-deadline", "30d"));
    assertThat(listDelayCauses()).isEmpty();
  }

  @Test
  void reportsNoDelayUnderALongStoredRetentionWithoutADeadlineOrASequenceColumn() {
    var unused = table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ofDays(29)));
    assertThat(listDelayCauses()).isEmpty();

    table.alterTable(
        SchemaChange.dropPrimaryKey(), SchemaChange.setProperty("erasure-deadline", "30d"));

    assertThat(listDelayCauses()).isEmpty();
  }

  @Test
  void ignoresALateUpsertAfterASqlDelete() throws Exception {
    engine.deleteRows(table, "id = 1").commitWithoutBatchId();

    commitChanges(0, "u,1,5");

    assertThat(readIds()).containsExactly(2);
    assertThat(purgeUsers(table.getSnapshot().getVersion(), NO_RETENTION).delays())
        .map(delay -> delay.cause().name())
        .containsExactly("DELETE_MARKERS");
    commitChanges(0, "u,1,5");
    assertThat(readIds()).containsExactly(2);
  }

  @ParameterizedTest
  @CsvSource({"timestamp, false", "timestamp, true", "timestamp_ntz, false", "date, false"})
  void refusesAnInsertBelowAnExpiredMarkerOfATime(String type, boolean isPurged) throws Exception {
    createTimedTable(type);
    commitChanges(0, "u,2,2001-01-01", "d,1,2020-01-10", "d,3,9999-12-31");
    if (isPurged) {
      replaceKeysWithDigests();
    }
    expireMarkers();

    assertThatThrownBy(() -> commitChanges(0, "u,1,2020-01-09"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("2020-01-10", "allow-late-inserts");
    // An update, an insert at the bound, and one above a marker of its own key are not late.
    commitChanges(0, "u,2,2002-01-01", "u,4,2020-01-10", "d,5,2003-01-01", "u,5,2004-01-01");
    assertThat(readIds()).containsExactly(2, 4, 5);
    table.alterTable(SchemaChange.setProperty("allow-late-inserts", "true"));
    commitChanges(0, "u,1,2020-01-09");
    assertThat(readIds()).containsExactly(1, 2, 4, 5);
  }

  @Test
  void keepsOneBoundThatOnlyRisesUntilATruncation() throws Exception {
    createTimedTable("date");
    for (String date : List.of("2020-01-10", "2021-01-10", "2019-01-10")) {
      commitChanges(0, "d,1," + date);
      expireMarkers();
    }
    long version = table.getSnapshot().getVersion();
    expireMarkers();

    assertThat(table.getSnapshot().getVersion()).isEqualTo(version);
    assertThat(listMarkerFiles())
        .map(MarkerFiles::getBound)
        .containsExactly(LocalDate.parse("2021-01-10").toEpochDay());
    assertThat(purgeUsers(version, NO_RETENTION).complete()).isTrue();
    assertThat(table.verifyTable().problems()).isEmpty();
    engine.deleteRows(table, "true").commitWithoutBatchId();
    commitChanges(0, "u,2,2001-01-01");
    assertThat(readIds()).containsExactly(2);
    table.restoreVersion(version);
    assertThatThrownBy(() -> commitChanges(0, "u,2,2001-01-01")).hasMessageContaining("2021-01-10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void purgeWaitsForADigestThatALaterDeleteHasCopied(boolean isStatement) throws Exception {
    commitChanges(0, "d,1,30", "d,2,30");
    long version = table.getSnapshot().getVersion();
    assertThat(purgeUsers(version, NO_RETENTION).complete()).isFalse();
    Path file = Files.writeString(directory.resolve("rows.csv"), "id,seen\n2,5");
    engine.appendRows(table, RowSource.ofFiles(List.of(file))).commitWithoutBatchId();

    // The lower marker of id=2 replaces the stored one, which copies the digest of id=1.
    if (isStatement) {
      engine.deleteRows(table, "id = 2").commitWithoutBatchId();
    } else {
      commitChanges(0, "d,2,5");
    }

    assertThat(purgeUsers(version, NO_RETENTION).delays())
        .map(delay -> delay.cause().name())
        .containsExactly("DELETE_MARKERS");
    elapsedTime = Duration.ofDays(20).plusMinutes(10);
    assertThat(purgeUsers(version, NO_RETENTION).complete()).isTrue();
  }

  @Test
  void refusesAnInsertBetweenAnEarlierMarkerAndAnExpiredOne() throws Exception {
    catalog.dropTable("users");
    table =
        catalog.createTable(
            "users",
            TableDefinition.parseText("id int, seen date", "id")
                .withPrimaryKey(List.of("id"), "seen"));
    List<Integer> ids = IntStream.range(0, 64).boxed().toList();
    for (String change : List.of("d,%d,2020-01-05", "u,%d,2020-01-07", "d,%d,2020-01-09")) {
      commitChanges(0, ids.stream().map(change::formatted).toArray(String[]::new));
    }
    // Each file expires at a random age of 13 to 20 days, so a quarter of the keys keep only their
    // earlier marker.
    elapsedTime = Duration.ofHours(400);
    runWorker(0);

    for (int id : ids) {
      try {
        commitChanges(0, "u,%d,2020-01-07".formatted(id));
      } catch (IllegalArgumentException refusal) {
        assertThat(refusal).hasMessageContaining("allow-late-inserts");
      }
    }

    List<Object> revivedIds = readIds();
    KnownBugs.expectFailure(
        "earlier-marker-bypasses-insert-bound",
        "Expecting empty but was",
        () -> assertThat(revivedIds).isEmpty());
  }

  @Test
  void hasNoBoundWithASequenceColumnThatIsNoTime() {
    commitChanges(0, "d,1,30");
    expireMarkers();

    commitChanges(0, "u,3,1");

    assertThat(readIds()).containsExactly(2, 3);
  }

  private void createTimedTable(String type) {
    catalog.dropTable("users");
    table =
        catalog.createTable(
            "users",
            TableDefinition.parseText("id int, seen " + type, "bucket(4, id)")
                .withPrimaryKey(List.of("id"), "seen"));
  }

  private void expireMarkers() {
    elapsedTime = elapsedTime.plusDays(23);
    runWorker(0);
  }

  @Test
  void ignoresALateUpsertAfterADeleteWithTheStoredSequenceValue() throws Exception {
    commitChanges(0, "d,1,10");
    assertThat(purgeUsers(table.getSnapshot().getVersion(), NO_RETENTION).rewrittenFileCount())
        .isPositive();

    commitChanges(0, "u,1,5");

    assertThat(readIds()).containsExactly(2);
  }

  private List<String> listDelayCauses() {
    return catalog
        .getErasureBacklog("users", CleanupOptions.DEFAULT, Instant.EPOCH)
        .delays()
        .stream()
        .map(delay -> delay.cause().name())
        .toList();
  }

  private void assertMarkerExpiresOnTime() {
    assertMarkerExpiresBy(Duration.ofDays(20));
  }

  private void assertMarkerExpiresBy(Duration maxAge) {
    runWorker(0);
    elapsedTime = Duration.ofDays(13);
    runWorker(0);
    commitChanges(0, "u,1,20");
    assertThat(readIds()).containsExactly(2);

    elapsedTime = maxAge.plusMinutes(1);
    runWorker(0);
    assertThat(listMarkerFiles()).isEmpty();
  }

  private void replaceKeysWithDigests() {
    int fileCount = listMarkerFiles().size();
    assertThat(fileCount).isPositive();
    try (FileStores fileStores = new FileStores(Map.of())) {
      assertThat(new MarkerEraser(table, fileStores).eraseKeys()).isEqualTo(fileCount);
    }
  }

  private void commitChanges(int errorDayCount, String... lines) {
    try (Catalog writer = openCatalogWithClockError(errorDayCount)) {
      Path file =
          Files.writeString(
              directory.resolve("changes.csv"), "op,id,seen\n" + String.join("\n", lines));
      engine
          .upsertRows(writer.loadTable("users"), RowSource.ofFiles(List.of(file)), "op")
          .commitWithoutBatchId();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void runWorker(int errorDayCount) {
    WorkerSettings defaults = WorkerSettings.DEFAULT;
    try (Catalog opened = openCatalogWithClockError(errorDayCount);
        MaintenanceWorker worker =
            new MaintenanceWorker(
                opened,
                new WorkerSettings(
                    Optional.empty(),
                    defaults.interval(),
                    2,
                    defaults.temporaryDirectory(),
                    /* runsCleanup= */ false,
                    Map.of()))) {
      worker.runOnce();
    }
  }

  private PurgeResult purgeUsers(long version, CleanupOptions options) throws InterruptedException {
    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT)) {
      return worker.resumePurge("users", version, Predicates.alwaysTrue(), options);
    }
  }

  private Catalog openCatalogWithClockError(int dayCount) {
    return openCatalog(
        Catalog.builder().setObjectStore(store),
        InstantSource.offset(clock, Duration.ofDays(dayCount)));
  }

  private List<DataFile> listMarkerFiles() {
    return table.getSnapshot().scanFiles(Predicates.alwaysTrue()).stream()
        .filter(MarkerFiles::isMarkerFile)
        .toList();
  }

  private List<Object> readIds() {
    return engine.runQuery(catalog, "SELECT id FROM users ORDER BY id").readAllRows().stream()
        .map(row -> row.get(0))
        .toList();
  }
}
