package io.tablelog.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.Change;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableCreation;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.jobs.compaction.Compactors;
import io.tablelog.jobs.compaction.GroupCopier;
import io.tablelog.jobs.compaction.LocalGroupCopier;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.testing.ObjectText;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * When a purge is complete, or the deadline has passed, no decoded object holds a planted value.
 */
@Tag("slow")
class PurgeTest extends WarehouseTest {
  private static final String SECRET = "SECRET";
  private static final Predicate HAS_SECRET = Predicates.equal("email", SECRET);
  private static final Predicate IS_CLOSED = Predicates.equal("status", "closed");
  private static final CleanupOptions NO_RETENTION =
      CleanupOptions.DEFAULT.withRetention(Duration.ZERO);
  private static final TableDefinition USERS =
      TableDefinition.parseText("id int, email string, region string", "region");

  private enum Removal {
    DELETE,
    DELETE_BY_ID,
    DELETE_WITH_FAST_CLOCK,
    UPDATE,
    OVERWRITE,
    RESTORE,
    DROP_TABLE,
    RECREATE_TABLE,
    DROP_COLUMN
  }

  @TempDir private Path lake;
  private volatile Duration clockOffset = Duration.ZERO;
  private final InstantSource clock = () -> Instant.now().plus(clockOffset);
  private final ObjectStore store = new MemoryObjectStore(clock);
  private Table users;

  /** Whether all requests of the catalog wait for the action of {@link #runAfterCreation}. */
  private boolean pausesDuringAction;

  @ParameterizedTest
  @EnumSource
  void leavesNoValueWhenItIsComplete(Removal removal) throws InterruptedException {
    plantAndRemoveValue(removal);

    PurgeResult result = purgeUsers(Predicates.alwaysTrue(), NO_RETENTION);

    assertThat(result.complete()).isTrue();
    assertThat(result.delays()).isEmpty();
    assertThat(listKeysWithSecret()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void isCompleteExactlyAfterTheReportedTime(Removal removal) throws InterruptedException {
    plantAndRemoveValue(removal);
    Predicate filter = Predicates.equal("id", 0);
    PurgeResult first = purgeUsers(filter, CleanupOptions.DEFAULT);
    assertThat(first.complete()).isFalse();

    clockOffset = Duration.ofDays(3);
    PurgeResult second = purgeUsers(filter, CleanupOptions.DEFAULT);
    assertThat(second.complete()).isFalse();
    assertThat(second.retainedUntil()).isEqualTo(first.retainedUntil());

    clockOffset = Duration.between(Instant.now(), first.retainedUntil()).plusMinutes(5);
    assertThat(purgeUsers(filter, CleanupOptions.DEFAULT).complete()).isTrue();
    assertThat(listKeysWithSecret()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void dailyMaintenanceLeavesNoValueAfter30Days(Removal removal) {
    plantAndRemoveValue(removal);

    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT)) {
      for (int day = 1; day <= 30; day++) {
        clockOffset = Duration.ofDays(day);
        worker.runOnce();
      }
    }

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void isCompleteDespiteLaterChangesOfOtherRows() throws InterruptedException {
    plantAndRemoveValue(Removal.DELETE);
    long version = startPurge(HAS_SECRET);
    clockOffset = Duration.ofDays(6);
    engine
        .appendRows(users, RowSource.ofRows(List.of(List.of(100, "user", "north"))))
        .commitWithoutBatchId();
    compactAllFiles();
    engine.deleteRows(users, "id = 100").commitWithoutBatchId();
    reopenCatalog();

    clockOffset = Duration.ofDays(8);

    assertCompleteWithoutRewrite(version);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void erasesEarlierRowVersionsThatTheFilterDoesNotMatch(boolean isRedacted) throws Exception {
    appendActiveUsers();
    updateStatus(0, "blocked");
    compactFiles(Predicates.equal("status", "blocked"));
    closeAndDeleteUser();
    if (isRedacted) {
      expireAndRedactLog();
      assertThat(listKeysWithSecret()).anyMatch(key -> key.endsWith(".parquet"));
    }

    assertThat(purgeUsers(IS_CLOSED, NO_RETENTION).complete()).isTrue();

    assertThat(listKeysWithSecret()).isEmpty();
    assertThat(users.getSnapshot().getRowCount()).isEqualTo(199);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void isIncompleteWhileAnEarlierRowVersionIsRetained(boolean isCompacted) throws Exception {
    appendActiveUsers();
    closeAndDeleteUser();
    clockOffset = Duration.ofDays(8);
    if (isCompacted) {
      compactAllFiles();
    }

    PurgeResult first = purgeUsers(IS_CLOSED, CleanupOptions.DEFAULT);

    assertThat(first.complete()).isFalse();
    assertThat(purgeUsers(IS_CLOSED, CleanupOptions.DEFAULT).complete()).isFalse();
    clockOffset = Duration.between(Instant.now(), first.retainedUntil()).plusMinutes(5);
    assertThat(purgeUsers(IS_CLOSED, CleanupOptions.DEFAULT).complete()).isTrue();
    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void rewritesAnEarlierRowVersionThatIsRestoredDuringThePurge() throws Exception {
    appendActiveUsers();
    closeAndDeleteUser();
    long deleteVersion = users.getSnapshot().getVersion();
    compactAllFiles();
    runBeforeFirstCleanup(() -> users.restoreVersion(deleteVersion));

    PurgeResult result =
        purgeUsers(IS_CLOSED, CleanupOptions.DEFAULT.withRetention(Duration.ofDays(8)));

    assertThat(result.rewrittenFileCount()).isEqualTo(1);
  }

  @Test
  void rewritesNoFileForAnUpdateAfterItsVersion() throws Exception {
    appendActiveUsers();
    long version = users.getSnapshot().getVersion();
    appendUser(1000);
    updateStatus(1, "blocked");

    PurgeResult result = resumePurge(version);

    assertThat(result.complete()).isTrue();
    assertThat(result.rewrittenFileCount()).isZero();
  }

  @Test
  void rewritesNoFileForARedactedDeleteAfterItsVersion() throws Exception {
    long version = startPurgeOfClosedUser(/* isPartitioned= */ false);
    engine.deleteRows(users, "id = 1").commitWithoutBatchId();
    expireAndRedactLog();

    assertCompleteWithoutRewrite(version);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void findsAnEarlierDeletionInAVectorThatGrewAfterItsVersion(
      boolean isRestored, boolean isRedacted) throws Exception {
    plantAndRemoveValue(Removal.DELETE_BY_ID);
    long version = users.getSnapshot().getVersion();
    if (isRestored) {
      compactAllFiles();
      users.restoreVersion(version);
    }
    engine.deleteRows(users, "id = 1").commitWithoutBatchId();
    if (isRedacted) {
      expireAndRedactLog();
    }

    PurgeResult result = resumePurge(version);

    assertThat(result.complete()).isFalse();
    assertThat(result.rewrittenFileCount()).isEqualTo(1);
    clockOffset = clockOffset.plusDays(8);
    assertCompleteWithoutRewrite(version);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void completesOnlyWithoutTheValueBesideRandomChanges(int seed) throws Exception {
    SplittableRandom random = new SplittableRandom(seed);
    appendActiveUsers(random.nextBoolean() ? new String[] {"status"} : new String[0]);
    closeAndDeleteUser();
    long version = users.getSnapshot().getVersion();

    for (int day = 1; day <= 60; day++) {
      clockOffset = Duration.ofDays(day);
      Snapshot head = users.getSnapshot();
      switch (random.nextInt(day <= 10 ? 5 : 4)) {
        case 0 -> updateStatus(day, "blocked");
        case 1 ->
            mergeUsers(List.of(day, "changed", "closed"), List.of(1000 + day, "user", "active"));
        case 2 -> compactAllFiles();
        case 3 -> catalog.cleanupTable("users", CleanupOptions.DEFAULT.withErasesNow(true));
        default ->
            users.restoreVersion(
                random.nextLong(
                    Math.max(version, head.getOldestRetainedVersion()), head.getVersion() + 1));
      }
      engine.deleteRows(users, "id = " + (100 + day)).commitWithoutBatchId();
      if (day % 3 == 0 && resumePurge(version).complete()) {
        assertThat(listKeysWithSecret()).isEmpty();
        return;
      }
    }
    throw new AssertionError(
        "The purge of version=%d is incomplete after 60 days".formatted(version));
  }

  @Test
  void findsTheCopyOfACompactionThatBeganBeforeItsVersion() throws Exception {
    appendActiveUsers();
    long deleteVersion = users.getSnapshot().getVersion() + 1;
    try (FileStores fileStores = new FileStores(Map.of())) {
      GroupCopier copier =
          new LocalGroupCopier(fileStores, WriterOptions.DEFAULT, 1, ProgressListener.NONE);
      GroupCopier deletingCopier =
          Reflection.newProxy(
              GroupCopier.class,
              (proxy, method, arguments) -> {
                if (method.getName().equals("copyGroups")) {
                  engine.deleteRows(users, "id = 0").commitWithoutBatchId();
                }
                return method.invoke(copier, arguments);
              });
      CompactionOptions options = CompactionOptions.DEFAULT.withScope(CompactionScope.ALL);
      Compactors.createCompactor(users, fileStores, options, deletingCopier, ProgressListener.NONE)
          .runPass();
    }
    assertThat(users.readChanges(deleteVersion, deleteVersion + 1, Predicates.alwaysTrue()))
        .flatExtracting(Change::addedFiles)
        .extracting(DataFile::getDeletedRowCount)
        .containsExactly(1L);
    clockOffset = Duration.ofDays(8);

    PurgeResult result = resumePurge(deleteVersion);

    assertThat(result.complete()).isFalse();
    assertThat(result.rewrittenFileCount()).isEqualTo(1);
  }

  @Test
  void erasesTheOtherValuesBeforeItReportsAnUnreadableFile() {
    plantAndRemoveValue(Removal.DELETE);
    engine
        .appendRows(
            users,
            RowSource.ofRows(
                IntStream.range(100, 120).mapToObj(id -> List.of(id, "user", "south")).toList()))
        .commitWithoutBatchId();
    engine.deleteRows(users, "id = 100").commitWithoutBatchId();
    String path =
        users.getSnapshot().scanFiles(Predicates.equal("region", "south")).get(0).getPhysicalPath();
    users.getObjectStore().deleteObjects(List.of(path)).join();

    assertThatThrownBy(() -> purgeUsers(HAS_SECRET, NO_RETENTION)).hasMessageContaining(path);

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void findsTheDroppedColumnsOfALargeTableInSeveralSteps() {
    plantAndRemoveValue(Removal.DELETE);
    engine
        .appendRows(
            users,
            RowSource.ofRows(
                IntStream.range(0, 4200).mapToObj(id -> List.of(id, "user", "r" + id)).toList()))
        .commitWithoutBatchId();
    users.alterTable(SchemaChange.dropColumn("email"));
    long byteCount = users.getSnapshot().getByteCount();
    Compactor compactor =
        engine.createCompactor(
            users, CompactionOptions.DEFAULT.withScope(CompactionScope.DUE_PURGES));

    compactor.runStep();
    assertThat(compactor.getBacklog().purgeByteCount()).isStrictlyBetween(0L, byteCount);
    compactor.runStep();
    assertThat(compactor.getBacklog().purgeByteCount()).isEqualTo(byteCount);
    assertThat(compactor.getBacklog().duePartitionCount()).isZero();
    clockOffset = Duration.ofDays(20);
    assertThat(compactor.readBacklog().duePartitionCount()).isEqualTo(4201);
  }

  @Test
  void readsTheFootersOfSeveralPartitionsConcurrently() {
    int partitionCount = 4;
    IntStream.range(0, partitionCount).forEach(partition -> appendFiles(partition, 1, 1));
    table.alterTable(SchemaChange.dropColumn("id"));
    Map<Object, Boolean> requestedKeys = new ConcurrentHashMap<>();
    CompletableFuture<Boolean> allRequested = new CompletableFuture<>();
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              Object result = method.invoke(catalog.getObjectStore(), arguments);
              if (result instanceof CompletableFuture<?> response
                  && arguments[0].toString().endsWith(".parquet")) {
                requestedKeys.put(arguments[0], true);
                if (requestedKeys.size() == partitionCount) {
                  allRequested.complete(true);
                }
                return allRequested
                    .completeOnTimeout(false, 20, TimeUnit.SECONDS)
                    .thenCompose(unused -> response);
              }
              return result;
            });
    Table delayed =
        openCatalog(Catalog.builder().setObjectStore(store), InstantSource.system()).loadTable("t");

    Compactor compactor =
        engine.createCompactor(
            delayed, CompactionOptions.DEFAULT.withScope(CompactionScope.DUE_PURGES));

    assertThat(compactor.readBacklog().purgeByteCount())
        .isEqualTo(table.getSnapshot().getByteCount());
    assertThat(allRequested).isCompletedWithValue(true);
  }

  @Test
  void rewritesTheFilesOfItsFilterFirst() throws Exception {
    appendFiles(0, 1, 20);
    appendFiles(1, 1, 20);
    deleteRow(0);
    deleteRow(20);

    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT)) {
      long version =
          worker.purgeTable("t", Predicates.equal("part", 1), CleanupOptions.DEFAULT).version();

      assertThat(table.readChanges(version, version + 2, Predicates.alwaysTrue()))
          .extracting(Change::addedFiles)
          .containsExactly(listFiles(1), listFiles(0));
    }
  }

  @Test
  void dailyMaintenanceErasesALateFileByTheDeadlineOfItsOldestDrop() {
    catalog = openCatalog(Catalog.builder().setObjectStore(store), clock);
    commitFileAfterItsColumnIsDropped();
    reopenCatalog();

    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT)) {
      for (int day = 1; day <= 30; day++) {
        clockOffset = Duration.ofDays(day);
        if (day == 12) {
          assertThat(listKeysWithSecret()).isNotEmpty();
          users.alterTable(
              SchemaChange.addColumn("age", PrimitiveType.INT), SchemaChange.dropColumn("id"));
        }
        worker.runOnce();
      }
    }

    assertThat(listKeysWithSecret()).isEmpty();
    assertThat(users.getSnapshot().getRowCount()).isEqualTo(1);
  }

  @Test
  void maintenanceRewritesNoFileThatLacksTheDroppedColumn() {
    appendActiveUsers();
    users.alterTable(SchemaChange.addColumn("age", PrimitiveType.INT));
    users.alterTable(SchemaChange.dropColumn("age"));
    long version = users.getSnapshot().getVersion();
    clockOffset = Duration.ofDays(30);

    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT)) {
      worker.runOnce();
    }

    assertThat(users.getSnapshot().getVersion()).isEqualTo(version);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void completesBesideRedactedUpdatesOfOtherRows(boolean isPartitioned, boolean isUpdatedAgain)
      throws Exception {
    long version = startPurgeOfClosedUser(isPartitioned);
    updateStatus(1, "blocked");
    expireAndRedactLog();
    if (isUpdatedAgain) {
      updateStatus(1, "active");
    }

    assertCompleteWithoutRewrite(version);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void completesBesideAMergeThatInsertsMatchingRows(boolean isPartitioned, boolean isRedacted)
      throws Exception {
    long version = startPurgeOfClosedUser(isPartitioned);
    mergeUsers(List.of(1, "changed", "active"), List.of(1000, "user", "closed"));
    if (isRedacted) {
      expireAndRedactLog();
    } else {
      clockOffset = Duration.ofDays(8);
    }

    assertCompleteWithoutRewrite(version);
  }

  @Test
  void completesBesideTwoRedactedUpdatesOfOneOtherRow() throws Exception {
    long version = startPurgeOfClosedUser(/* isPartitioned= */ true);
    updateStatus(1, "blocked");
    updateStatus(1, "active");
    expireAndRedactLog();

    assertCompleteWithoutRewrite(version);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void erasesTheRowVersionBeforeAMergeAndACompaction(
      boolean isMergeRedacted, boolean isDeleteRedacted) throws Exception {
    appendActiveUsers();
    mergeUsers(List.of(0, SECRET, "closed"), List.of(1000, "user", "closed"));
    compactFiles(IS_CLOSED);
    if (isMergeRedacted) {
      expireAndRedactLog();
    }
    engine.deleteRows(users, "id = 0").commitWithoutBatchId();
    if (isDeleteRedacted) {
      expireAndRedactLog();
    }

    assertThat(purgeUsers(IS_CLOSED, NO_RETENTION).complete()).isTrue();

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void erasesTheRowVersionBeforeAnUpdateWithoutADelete(boolean isCompacted, boolean isRedacted)
      throws Exception {
    appendActiveUsers();
    engine
        .updateRows(users, Map.of("status", "'closed'", "email", "NULL"), "id = 0")
        .commitWithoutBatchId();
    if (isCompacted) {
      compactFiles(IS_CLOSED);
    }
    if (isRedacted) {
      expireAndRedactLog();
    }

    assertThat(purgeUsers(IS_CLOSED, NO_RETENTION).complete()).isTrue();

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void erasesTheRowVersionBeforeAMergeThatAlsoInserts() throws Exception {
    appendActiveUsers();
    mergeUsers(List.of(0, "anonymous", "closed"), List.of(1000, "user", "active"));

    assertThat(purgeUsers(IS_CLOSED, NO_RETENTION).complete()).isTrue();

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void namesTheImportedFileThatHoldsAnEarlierRowVersion() throws Exception {
    importUsers();
    engine
        .updateRows(users, Map.of("id", "100"), "email = 'SECRET' AND id = 1")
        .commitWithoutBatchId();
    engine.deleteRows(users, "id = 100").commitWithoutBatchId();

    assertThat(purgeUsers(Predicates.equal("id", 100), NO_RETENTION).delays())
        .singleElement()
        .extracting(ErasureDelay::message)
        .asString()
        .contains("email=SECRET/rows.parquet")
        .doesNotContain("email=other");
  }

  @Test
  void erasesAPartitionValueFromAPuffinObjectThatOtherFilesUse() throws Exception {
    importUsers();
    engine.deleteRows(users, "id = 1").commitWithoutBatchId();
    engine.deleteRows(users, "email = 'SECRET'").commitWithoutBatchId();
    assertThat(listKeysWithSecret()).anyMatch(key -> key.endsWith(".puffin"));

    assertThat(purgeUsers(HAS_SECRET, NO_RETENTION).complete()).isTrue();

    assertThat(listKeysWithSecret()).isEmpty();
    assertThat(users.getSnapshot().getRowCount()).isEqualTo(19);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 100})
  void isCompleteOnlyIfNoRestoreHasUndoneItsLastRewrite(int restoreCount) throws Exception {
    plantAndRemoveValue(Removal.DELETE);
    AtomicInteger remainingCount = new AtomicInteger(restoreCount);
    // The purge could otherwise read its commit back, and expire the version before the restore.
    pausesDuringAction = true;
    runAfterEachRewrite(
        () -> {
          if (remainingCount.getAndDecrement() > 0) {
            users.restoreVersion(users.getSnapshot().getVersion() - 1);
          }
        });

    PurgeResult result = purgeUsers(HAS_SECRET, NO_RETENTION);

    assertThat(result.complete()).isEqualTo(restoreCount == 2);
    assertThat(listKeysWithSecret().isEmpty()).isEqualTo(result.complete());
  }

  @Test
  void reportsItsResultIfTheTableIsDroppedAfterTheRewrite() throws Exception {
    plantAndRemoveValue(Removal.DELETE);
    runAfterEachRewrite(() -> catalog.dropTable("users"));

    PurgeResult result = purgeUsers(HAS_SECRET, CleanupOptions.DEFAULT);

    assertThat(result.complete()).isFalse();
    assertThat(listKeysWithSecret()).isNotEmpty();
  }

  @Test
  void completesIfTheFilteredColumnIsDroppedAfterTheRewrite() throws Exception {
    plantAndRemoveValue(Removal.DELETE);
    AtomicInteger rewriteCount = new AtomicInteger();
    runAfterEachRewrite(
        () -> {
          if (rewriteCount.incrementAndGet() == 1) {
            users.alterTable(SchemaChange.dropColumn("email"));
          }
        });

    assertThat(purgeUsers(HAS_SECRET, NO_RETENTION).complete()).isTrue();
    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void isIncompleteIfAnotherColumnTakesTheFilteredNameAfterTheRewrite() throws Exception {
    plantAndRemoveValue(Removal.DELETE);
    runAfterEachRewrite(
        () ->
            users.alterTable(
                SchemaChange.renameColumn("email", "former_email"),
                SchemaChange.renameColumn("region", "email")));

    PurgeResult result = purgeUsers(HAS_SECRET, CleanupOptions.DEFAULT);

    assertThat(listKeysWithSecret()).isNotEmpty();
    assertThat(result.complete()).isFalse();
  }

  @Test
  void keepsItsFilterIfAnotherColumnIsDroppedAfterTheRewrite() throws Exception {
    plantAndRemoveValue(Removal.DELETE);
    runAfterEachRewrite(() -> users.alterTable(SchemaChange.dropColumn("id")));

    assertThat(purgeUsers(HAS_SECRET, CleanupOptions.DEFAULT).rewrittenFileCount()).isEqualTo(1);
  }

  @Test
  void refusesAnUnknownFilterColumnBeforeAnyCommit() {
    plantAndRemoveValue(Removal.DELETE);
    long version = users.getSnapshot().getVersion();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> purgeUsers(Predicates.equal("phone", SECRET), NO_RETENTION))
        .withMessageContaining("phone");
    assertThat(users.getSnapshot().getVersion()).isEqualTo(version);
  }

  @Test
  void isIncompleteIfTheDeletedRowsFileIsRestoredJustBeforeItExpires() throws Exception {
    plantAndRemoveValue(Removal.DELETE);
    long deleteVersion = users.getSnapshot().getVersion();
    assertThat(purgeUsers(HAS_SECRET, CleanupOptions.DEFAULT).complete()).isFalse();
    clockOffset = Duration.ofDays(9);
    runBeforeFirstCleanup(() -> users.restoreVersion(deleteVersion));

    PurgeResult result =
        purgeUsers(HAS_SECRET, CleanupOptions.DEFAULT.withRetention(Duration.ofDays(8)));

    assertThat(result.complete()).isFalse();
    assertThat(result.rewrittenFileCount()).isEqualTo(1);
    assertThat(result.retainedUntil()).isAfter(clock.instant().plus(Duration.ofDays(7)));
  }

  @Test
  void isIncompleteWhileAStandaloneExportExists() throws InterruptedException {
    plantAndRemoveValue(Removal.DELETE);
    store.putObject("users/iceberg/metadata/0.avro", SECRET.getBytes(UTF_8)).join();

    PurgeResult result = purgeUsers(HAS_SECRET, NO_RETENTION);

    assertThat(result.complete()).isFalse();
    assertThat(result.delays())
        .extracting(ErasureDelay::cause)
        .containsExactly(ErasureDelay.Cause.STANDALONE_EXPORT);
    assertThat(listKeysWithSecret()).containsExactly("users/iceberg/metadata/0.avro");
  }

  @Test
  void namesTheImportedFileThatHoldsTheRow() throws Exception {
    importUsers();
    engine.deleteRows(users, "email = 'SECRET' AND id = 1").commitWithoutBatchId();

    assertThat(purgeUsers(HAS_SECRET, NO_RETENTION).delays())
        .singleElement()
        .extracting(ErasureDelay::message)
        .asString()
        .contains("email=SECRET/rows.parquet")
        .doesNotContain("email=other");
  }

  @Test
  void namesNoImportedFileThatARestoreHasAddedAgain() throws Exception {
    importUsers();
    long importVersion = users.getSnapshot().getVersion();
    engine.deleteRows(users, "email = 'SECRET'").commitWithoutBatchId();
    users.restoreVersion(importVersion);

    assertCompleteWithoutNamedFile(NO_RETENTION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namesNoImportedFileThatIsRestoredDuringThePurge(boolean isRemovedAgain) throws Exception {
    importUsers();
    long importVersion = users.getSnapshot().getVersion();
    engine.deleteRows(users, "email = 'SECRET'").commitWithoutBatchId();
    runBeforeFirstCleanup(
        () -> {
          users.restoreVersion(importVersion);
          if (isRemovedAgain) {
            compactAllFiles();
          }
        });

    PurgeResult result =
        purgeUsers(
            Predicates.alwaysTrue(), CleanupOptions.DEFAULT.withRetention(Duration.ofDays(8)));

    assertThat(users.getSnapshot().getRowCount()).isEqualTo(40);
    assertThat(result.delays())
        .filteredOn(delay -> delay.cause() == ErasureDelay.Cause.IMPORTED_FILES)
        .singleElement()
        .extracting(ErasureDelay::message)
        .asString()
        .doesNotContain("rows.parquet");
  }

  @Test
  void namesNoFileThatANewTableHasImportedAgain() throws Exception {
    importUsers();
    compactAllFiles();
    catalog.dropTable("users");
    engine.createTableForImport(catalog, "users", lake.toString()).commitWithoutBatchId();

    assertCompleteWithoutNamedFile(NO_RETENTION);
  }

  @Test
  void namesNoImportedFileOfARetainedVersion() throws Exception {
    importUsers();
    compactAllFiles();

    assertCompleteWithoutNamedFile(CleanupOptions.DEFAULT);
  }

  @Test
  void erasesADroppedColumnWithoutStatisticsFromALaterCommit() throws InterruptedException {
    commitFileAfterItsColumnIsDropped();

    assertThat(purgeUsers(Predicates.alwaysTrue(), NO_RETENTION).complete()).isTrue();

    assertThat(listKeysWithSecret()).isEmpty();
    assertThat(purgeUsers(Predicates.alwaysTrue(), NO_RETENTION).rewrittenFileCount()).isZero();
  }

  @Test
  void erasesAColumnThatWasDroppedBeforeAnUndrop() throws InterruptedException {
    commitFileAfterItsColumnIsDropped();
    catalog.dropTable("users");
    catalog.undropTable("users");
    users = catalog.loadTable("users");
    users.alterTable(SchemaChange.addColumn("age", PrimitiveType.INT));
    engine.appendRows(users, RowSource.ofRows(List.of(List.of(1, 30)))).commitWithoutBatchId();

    assertThat(purgeUsers(Predicates.alwaysTrue(), NO_RETENTION).rewrittenFileCount()).isEqualTo(1);

    assertThat(listKeysWithSecret()).isEmpty();
    assertThat(purgeUsers(Predicates.alwaysTrue(), NO_RETENTION).rewrittenFileCount()).isZero();
  }

  @Test
  void erasesAColumnThatWasDroppedBeforeARestoredVersion() throws InterruptedException {
    commitFileAfterItsColumnIsDropped();
    replaceAndRestoreUsers();

    assertThat(purgeUsers(Predicates.alwaysTrue(), NO_RETENTION).rewrittenFileCount()).isEqualTo(1);

    assertThat(listKeysWithSecret()).isEmpty();
  }

  @Test
  void erasesARowThatWasDeletedBeforeARestoredVersion() throws InterruptedException {
    plantAndRemoveValue(Removal.DELETE);
    long rowCount = users.getSnapshot().getRowCount();
    replaceAndRestoreUsers();

    assertThat(purgeUsers(Predicates.alwaysTrue(), NO_RETENTION).complete()).isTrue();

    assertThat(listKeysWithSecret()).isEmpty();
    assertThat(users.getSnapshot().getRowCount()).isEqualTo(rowCount).isPositive();
    assertThat(users.verifyTable().problems()).isEmpty();
  }

  private void replaceAndRestoreUsers() {
    long version = users.getSnapshot().getVersion();
    try (TableCreation replacement =
        catalog.beginReplace("users", TableDefinition.parseText("other string"))) {
      replacement.commitWithoutBatchId();
    }
    catalog.loadTable("users").restoreVersion(version);
    users = catalog.loadTable("users");
  }

  @Test
  void namesTheImportLocationOfADroppedTable() throws Exception {
    importUsers();
    catalog.dropTable("users");
    catalog = openCatalog(Catalog.builder().setObjectStore(catalog.getObjectStore()), clock);

    assertThat(purgeUsers(HAS_SECRET, NO_RETENTION).delays())
        .singleElement()
        .extracting(ErasureDelay::message)
        .asString()
        .contains(lake.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "sameDirectory", "renamedDirectory", "afterUndrop"})
  void namesTheImportLocationOfAnErasedTable(String successor) throws Exception {
    importUsers();
    catalog.dropTable("users");
    if (successor.equals("afterUndrop")) {
      catalog.undropTable("users");
      catalog.renameTable("users", "former");
    } else if (!successor.equals("none")) {
      catalog.createTable("users", USERS);
    }
    if (successor.equals("renamedDirectory")) {
      catalog.renameTable("users", "former");
    }
    if (successor.equals("renamedDirectory") || successor.equals("afterUndrop")) {
      catalog.createTable("users", USERS);
    }
    catalog = openCatalog(Catalog.builder().setObjectStore(catalog.getObjectStore()), clock);
    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT)) {
      assertThat(worker.purgeTable("users/", Predicates.alwaysTrue(), NO_RETENTION).complete())
          .isTrue();
    }

    PurgeResult result = purgeUsers(Predicates.alwaysTrue(), NO_RETENTION);

    assertThat(result.complete()).isTrue();
    assertThat(result.delays())
        .hasSize(successor.equals("afterUndrop") ? 0 : 1)
        .allMatch(delay -> delay.message().contains(lake.toString()));
  }

  @Test
  void namesTheImportLocationOfAnErasedTableAfterItsSuccessorIsRenamed() throws Exception {
    catalog.createNamespace("crm");
    importUsers();
    Table numbered = catalog.createTable("crm.staging", users.getDefinition());
    engine.importFiles(numbered, lake.toString()).commitWithoutBatchId();
    catalog.renameTable("crm.staging", "crm.people");
    catalog.dropTable("crm.people");
    catalog.createTable("crm.staging", USERS);
    long version = catalog.renameTable("crm.staging", "crm.people").version();
    var unused = catalog.cleanupTable(numbered.getReference(), NO_RETENTION.withErasesNow(true));
    catalog.renameTable("crm.people", "crm.customers");

    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT)) {
      String reference = catalog.resolveDirectory("crm.customers") + "/";
      assertThat(
              worker
                  .resumePurge(reference, version, Predicates.alwaysTrue(), NO_RETENTION)
                  .delays())
          .anyMatch(delay -> delay.message().contains(lake.toString()));
    }
  }

  @Test
  void isIncompleteWhileACompactedFileWithADroppedColumnIsRetained() throws InterruptedException {
    commitFileAfterItsColumnIsDropped();
    compactAllFiles();

    assertThat(purgeUsers(Predicates.alwaysTrue(), CleanupOptions.DEFAULT).complete()).isFalse();
  }

  @Test
  void isIncompleteAfterACompactionThatDidNotLookForDroppedColumns() throws InterruptedException {
    commitFileAfterItsColumnIsDropped();
    Table copies = catalog.createTable("copies", TableDefinition.parseText("id int"));
    engine.appendRows(copies, RowSource.ofRows(List.of(List.of(0)))).commitWithoutBatchId();
    byte[] copy = readSingleFile(copies);
    try (Transaction transaction = users.beginTransaction()) {
      // The second release commits this, whatever the inputs store.
      transaction.setOperation("compact");
      transaction.removeFiles(transaction.scanFilesForCompaction(Predicates.alwaysTrue()));
      String path = transaction.getFileAllocator().allocatePath();
      users.getObjectStore().putObject(path, copy).join();
      transaction.addFile(
          DataFile.builder().setPath(path).setByteCount(copy.length).setRowCount(1).build());
      transaction.commitWithoutBatchId();
    }

    PurgeResult result = purgeUsers(Predicates.alwaysTrue(), CleanupOptions.DEFAULT);

    assertThat(listKeysWithSecret()).isNotEmpty();
    assertThat(result.complete()).isFalse();
  }

  @Test
  void isCompleteAfterACompactionOfFilesWithoutTheDroppedColumn() throws InterruptedException {
    users = catalog.createTable("users", TableDefinition.parseText("id int, email string"));
    users.alterTable(SchemaChange.dropColumn("email"));
    engine.appendRows(users, RowSource.ofRows(List.of(List.of(0)))).commitWithoutBatchId();
    compactAllFiles();

    assertThat(purgeUsers(Predicates.alwaysTrue(), CleanupOptions.DEFAULT).complete()).isTrue();
  }

  @Test
  void rewritesAnImportedFileWithADroppedMember() throws Exception {
    Path file = lake.resolve("rows.parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT [{'age': 1, 'email': 'SECRET'}] AS profiles) TO '%s'".formatted(file));
    }
    users =
        catalog.createTable(
            "users", TableDefinition.parseText("profiles list<struct<age int, email string>>"));
    users.alterTable(SchemaChange.dropColumn("profiles.element.email"));
    users.importFiles(
        lake + "/",
        List.of(
            DataFile.builder()
                .setPath(file.toString())
                .setByteCount(Files.size(file))
                .setRowCount(1)
                .setHasFieldIds(false)
                .build()));

    assertThat(purgeUsers(Predicates.alwaysTrue(), NO_RETENTION).rewrittenFileCount()).isEqualTo(1);
  }

  private void commitFileAfterItsColumnIsDropped() {
    TableDefinition definition = TableDefinition.parseText("id int, emails list<string>");
    Table source = catalog.createTable("source", definition);
    engine
        .appendRows(source, RowSource.ofRows(List.of(List.of(0, List.of(SECRET)))))
        .commitWithoutBatchId();
    byte[] bytes = readSingleFile(source);
    users = catalog.createTable("users", definition);
    try (Append append = users.beginAppend()) {
      String path = append.getFileAllocator().allocatePath();
      users.getObjectStore().putObject(path, bytes).join();
      append.addFile(
          DataFile.builder().setPath(path).setByteCount(bytes.length).setRowCount(1).build());
      users.alterTable(SchemaChange.dropColumn("emails"));
      append.commitWithoutBatchId();
    }
    assertThat(listKeysWithSecret()).isNotEmpty();
  }

  /** The first cleanup pass of a purge stores its retention, after the search for values. */
  private void runBeforeFirstCleanup(Runnable action) {
    runAfterCreation((key, bytes) -> key.equals("users/retention_1"), action);
  }

  /** Runs {@code action} before the purge learns that one of its compactions has committed. */
  private void runAfterEachRewrite(Runnable action) {
    runAfterCreation(
        (key, bytes) ->
            key.startsWith("users/log/")
                && ObjectText.decodeObject(bytes).contains("compact: purge"),
        action);
  }

  /** Reopens the catalog. Hedged copies of a matching request wait for one run of the action. */
  private void runAfterCreation(BiPredicate<String, byte[]> matchesObject, Runnable action) {
    ObjectStore warehouse = catalog.getObjectStore();
    Map<String, CompletableFuture<?>> resultsByKey = new ConcurrentHashMap<>();
    ObjectStore intercepted =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("createIfAbsent")
                        && matchesObject.test((String) arguments[0], (byte[]) arguments[1])
                    ? resultsByKey
                        .computeIfAbsent(
                            (String) arguments[0],
                            key ->
                                warehouse
                                    .createIfAbsent(key, (byte[]) arguments[1])
                                    .whenCompleteAsync(
                                        (result, failure) -> action.run(),
                                        task -> new Thread(task).start()))
                        .copy()
                    : pausesDuringAction && method.getReturnType() == CompletableFuture.class
                        ? invokeAfter(resultsByKey.values(), warehouse, method, arguments)
                        : method.invoke(warehouse, arguments));
    catalog = openCatalog(Catalog.builder().setObjectStore(intercepted), clock);
  }

  private static CompletableFuture<?> invokeAfter(
      Collection<CompletableFuture<?>> actions,
      ObjectStore store,
      Method method,
      Object[] arguments) {
    return CompletableFuture.allOf(actions.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            unused -> {
              try {
                return (CompletableFuture<?>) method.invoke(store, arguments);
              } catch (ReflectiveOperationException e) {
                throw new LinkageError(e.getMessage(), e);
              }
            });
  }

  private static byte[] readSingleFile(Table source) {
    DataFile file =
        Iterables.getOnlyElement(source.getSnapshot().iterateFiles(Predicates.alwaysTrue()));
    return source.getObjectStore().getObject(file.getPhysicalPath()).join().orElseThrow().bytes();
  }

  private long startPurgeOfClosedUser(boolean isPartitioned) throws InterruptedException {
    appendActiveUsers(isPartitioned ? new String[] {"status"} : new String[0]);
    mergeUsers(List.of(0, SECRET, "closed"), List.of(999, "user", "closed"));
    engine.deleteRows(users, "id = 0").commitWithoutBatchId();
    return startPurge(IS_CLOSED);
  }

  /** Runs a purge that the retention keeps from completing, and returns its version. */
  private long startPurge(Predicate filter) throws InterruptedException {
    PurgeResult result = purgeUsers(filter, CleanupOptions.DEFAULT);
    assertThat(result.complete()).isFalse();
    return result.version();
  }

  private PurgeResult resumePurge(long version) throws InterruptedException {
    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT)) {
      return worker.resumePurge("users", version, Predicates.alwaysTrue(), CleanupOptions.DEFAULT);
    }
  }

  private void appendUser(int id) {
    engine
        .appendRows(users, RowSource.ofRows(List.of(List.of(id, "user", "active"))))
        .commitWithoutBatchId();
  }

  private void assertCompleteWithoutRewrite(long version) throws InterruptedException {
    PurgeResult result = resumePurge(version);
    assertThat(result.complete()).isTrue();
    assertThat(result.rewrittenFileCount()).isZero();
    assertThat(listKeysWithSecret()).isEmpty();
  }

  private void expireAndRedactLog() {
    clockOffset = clockOffset.plusDays(8);
    catalog.cleanupTable("users", CleanupOptions.DEFAULT.withErasesNow(true));
    long version = users.getSnapshot().getVersion();
    assertThat(users.readChanges(version - 1, version, Predicates.alwaysTrue()))
        .singleElement()
        .matches(Change::isRedacted);
  }

  private void mergeUsers(List<?> first, List<?> second) {
    engine
        .mergeRows(users, RowSource.ofRows(List.of(first, second)), List.of("id"))
        .commitWithoutBatchId();
  }

  private void appendActiveUsers(String... partitionColumns) {
    catalog = openCatalog(Catalog.builder().setObjectStore(store), clock);
    users =
        catalog.createTable(
            "users",
            TableDefinition.parseText("id int, email string, status string", partitionColumns));
    engine
        .appendRows(
            users,
            RowSource.ofRows(
                IntStream.range(0, 200)
                    .mapToObj(id -> List.of(id, id == 0 ? SECRET : "user", "active"))
                    .toList()))
        .commitWithoutBatchId();
    reopenCatalog();
  }

  private void updateStatus(int id, String status) {
    engine
        .updateRows(users, Map.of("status", "'%s'".formatted(status)), "id = " + id)
        .commitWithoutBatchId();
  }

  private void closeAndDeleteUser() {
    updateStatus(0, "closed");
    engine.deleteRows(users, "status = 'closed'").commitWithoutBatchId();
  }

  private void compactAllFiles() {
    compactFiles(Predicates.alwaysTrue());
  }

  private void compactFiles(Predicate filter) {
    CompactionOptions options =
        CompactionOptions.DEFAULT.withScope(CompactionScope.ALL).withFilter(filter);
    assertThat(engine.createCompactor(users, options).runPass().commitCount()).isPositive();
  }

  private void assertCompleteWithoutNamedFile(CleanupOptions options) throws InterruptedException {
    PurgeResult result = purgeUsers(Predicates.alwaysTrue(), options);
    assertThat(result.complete()).isTrue();
    assertThat(result.delays())
        .singleElement()
        .extracting(ErasureDelay::message)
        .asString()
        .doesNotContain("rows.parquet");
  }

  private void importUsers() throws IOException, SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      for (String email : List.of(SECRET, "other")) {
        Path file = Files.createDirectory(lake.resolve("email=" + email)).resolve("rows.parquet");
        statement.execute("COPY (SELECT range AS id FROM range(20)) TO '%s'".formatted(file));
      }
    }
    engine.createTableForImport(catalog, "users", lake.toString()).commitWithoutBatchId();
    users = catalog.loadTable("users");
  }

  private void plantAndRemoveValue(Removal removal) {
    catalog = openCatalog(Catalog.builder().setObjectStore(store), clock);
    users = catalog.createTable("users", USERS);
    engine
        .appendRows(
            users,
            RowSource.ofRows(
                IntStream.range(0, 20)
                    .mapToObj(id -> List.of(id, id == 0 ? SECRET : "user", "north"))
                    .toList()))
        .commitWithoutBatchId();
    reopenCatalog();
    assertThat(users.writeCheckpoint()).isTrue();
    assertThat(listKeysWithSecret())
        .extracting(key -> key.split("/", 3)[1])
        .contains("data", "log", "metadata");
    switch (removal) {
      case DELETE -> engine.deleteRows(users, "email = 'SECRET'").commitWithoutBatchId();
      case DELETE_BY_ID -> engine.deleteRows(users, "id = 0").commitWithoutBatchId();
      case DELETE_WITH_FAST_CLOCK ->
          engine
              .deleteRows(
                  openCatalog(
                          Catalog.builder().setObjectStore(store),
                          InstantSource.offset(clock, Duration.ofDays(365)))
                      .loadTable("users"),
                  "id = 0")
              .commitWithoutBatchId();
      case UPDATE ->
          engine.updateRows(users, Map.of("email", "'user'"), "id = 0").commitWithoutBatchId();
      case OVERWRITE ->
          engine
              .overwriteRows(
                  users, RowSource.ofRows(List.of(List.of(0, "user", "north"))), "region = 'north'")
              .commitWithoutBatchId();
      case RESTORE -> users.restoreVersion(1);
      case DROP_TABLE -> catalog.dropTable("users");
      case RECREATE_TABLE -> {
        catalog.dropTable("users");
        users = catalog.createTable("users", USERS);
      }
      case DROP_COLUMN -> users.alterTable(SchemaChange.dropColumn("email"));
    }
  }

  /** Releases the lease of the appends, whose expiry would take a grace of real time. */
  private void reopenCatalog() {
    catalog.close();
    catalog = openCatalog(Catalog.builder().setObjectStore(store), clock);
    users = catalog.loadTable("users");
  }

  private PurgeResult purgeUsers(Predicate filter, CleanupOptions options)
      throws InterruptedException {
    try (MaintenanceWorker worker = new MaintenanceWorker(catalog, WorkerSettings.DEFAULT)) {
      return worker.purgeTable("users", filter, options);
    }
  }

  private List<String> listKeysWithSecret() {
    ObjectStore warehouse = catalog.getObjectStore();
    return warehouse.listObjects("users/", "").join().objects().stream()
        .map(ObjectInfo::key)
        .filter(
            key ->
                ObjectText.decodeObject(warehouse.getObject(key).join().orElseThrow().bytes())
                    .contains(SECRET))
        .toList();
  }
}
