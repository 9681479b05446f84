package io.tablelog.client;

import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.client.internal.replica.Replica;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.StoredRetention;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.ReplicaState;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.LogHint;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.testing.ObjectText;
import io.tablelog.testing.StoppingStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class BackupTest extends DirectModeFixture {
  private static final CleanupOptions PURGE =
      CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withFullSweep(true).withErasesNow(true);

  /** The list of so many files is staged. */
  private static final int STAGED_FILE_COUNT = 200;

  private final Closer closer = Closer.create();
  private MemoryObjectStore targetStore = new MemoryObjectStore(InstantSource.system());

  @AfterEach
  void closeCatalogs() throws IOException {
    closer.close();
  }

  @Test
  void copiesOnlyNewObjectsAndKeepsEveryVersionSinceTheFirstCopy() {
    appendBatch(table, 0, "a", 2);
    assertThat(copyTable()).isEqualTo(new BackupResult(2, 2, 2, 200));
    appendBatch(table, 1, "b", 3);
    appendBatch(table, 2, "b", 1);
    assertThat(copyTable()).isEqualTo(new BackupResult(4, 2, 4, 400));
    assertThat(copyTable().objectCount()).isZero();
    appendBatch(table, 3, "c", 1);

    Table promoted = forcePromotion();

    assertThat(promoted.getSnapshot().getVersion()).isEqualTo(4);
    assertThat(promoted.getSnapshotAt(2).getFileCount()).isEqualTo(2);
    assertThatThrownBy(() -> promoted.getSnapshotAt(1))
        .isInstanceOf(VersionUnavailableException.class);
    assertThat(appendBatch(promoted, 2, "b", 1).duplicate()).isTrue();
    assertThat(appendBatch(promoted, 3, "c", 1).duplicate()).isFalse();
    assertThat(promoted.verifyTable().problems()).isEmpty();
  }

  @Test
  void refusesEveryUseOfAnUnpromotedReplica() {
    IntStream.range(0, 40).forEach(batch -> appendBatch(table, batch, "a", 1));
    table.writeCheckpoint();
    copyTable();
    List<String> keys = listKeys(targetStore, "tags/");
    Catalog target = openCatalog(targetStore);

    assertThatThrownBy(() -> target.loadTable("tags")).hasMessageContaining("tablelog promote");
    assertThatThrownBy(() -> target.createTable("tags", TestFiles.DEFINITION))
        .hasMessageContaining("tablelog promote");
    assertThatThrownBy(() -> target.cleanupTable("tags", PURGE))
        .hasMessageContaining("tablelog promote");
    assertThat(listKeys(targetStore, "tags/")).isEqualTo(keys);
  }

  @Test
  void promotesAConsistentTableWhereverACopyStopped() throws Exception {
    for (int writeCount = 0; ; writeCount++) {
      targetStore = new MemoryObjectStore(InstantSource.system());
      String name = "t" + writeCount;
      Table source = catalog.createTable(name, TestFiles.DEFINITION);
      appendBatch(source, 0, "a", 1);
      copyTable(name, targetStore);
      appendBatch(source, 1, "a", 1);
      source.writeCheckpoint();
      appendBatch(source, 2, "a", 1);
      StoppingStore<ObjectStore> stopping =
          new StoppingStore<>(ObjectStore.class, targetStore, writeCount);
      runUntilStop(stopping, () -> copyTable(name, stopping.createView()));

      Table promoted = forcePromotion(name);
      stopping.deliverWrites();

      assertThat(promoted.getSnapshot().getFileCount()).isEqualTo(stopping.hasStopped() ? 1 : 3);
      IntStream.range(0, 3).forEach(batch -> appendBatch(promoted, batch, "a", 1));
      Table reopened = openCatalog(targetStore).loadTable(name);
      assertThat(reopened.getSnapshot().getFileCount()).isEqualTo(3);
      assertThat(reopened.verifyTable().problems()).isEmpty();
      if (!stopping.hasStopped()) {
        assertThat(writeCount).isGreaterThan(10);
        return;
      }
    }
  }

  @Test
  void finishesAFirstCopyAndAPromotionWhereverTheyStopped() throws Exception {
    for (int writeCount = 0; ; writeCount++) {
      targetStore = new MemoryObjectStore(InstantSource.system());
      String name = "t" + writeCount;
      appendBatch(catalog.createTable(name, TestFiles.DEFINITION), 0, "a", 1);
      StoppingStore<ObjectStore> stopping =
          new StoppingStore<>(ObjectStore.class, targetStore, writeCount);
      runUntilStop(
          stopping,
          () -> {
            copyTable(name, stopping.createView());
            ReplicaPromotion.findReplica(openCatalog(stopping.createView()), name)
                .promoteWithoutFence();
          });
      if (new Replica(targetStore, name)
          .findState()
          .filter(state -> !state.getPromotionId().isEmpty())
          .isEmpty()) {
        copyTable(name, targetStore);
      }

      appendBatch(forcePromotion(name), 1, "a", 1);
      stopping.deliverWrites();

      Table reopened = openCatalog(targetStore).loadTable(name);
      assertThat(reopened.getSnapshot().getFileCount()).isEqualTo(2);
      assertThat(reopened.verifyTable().problems()).isEmpty();
      if (!stopping.hasStopped()) {
        return;
      }
    }
  }

  @Test
  void fencesTheSourceAndLosesNoCommit() {
    copyTable();
    MemoryObjectStore secondStore = new MemoryObjectStore(InstantSource.system());
    copyTable("tags", secondStore);
    appendBatch(table, 0, "a", 1);
    ReplicaPromotion promotion = ReplicaPromotion.findReplica(openCatalog(targetStore), "tags");

    assertThat(promotion.promoteAfterFence(catalog)).isEqualTo(2);
    assertThat(promotion.promoteAfterFence(catalog)).isEqualTo(2);

    assertThatThrownBy(() -> appendBatch(table, 1, "a", 1))
        .isInstanceOf(TableDroppedException.class)
        .hasMessageContaining("promoted");
    assertThatThrownBy(
            () ->
                ReplicaPromotion.findReplica(openCatalog(secondStore), "tags")
                    .promoteAfterFence(catalog))
        .hasMessageContaining("not fenced for it");
    assertThatThrownBy(this::copyTable).hasMessageContaining("has been promoted");
    Table promoted = openCatalog(targetStore).loadTable("tags");
    assertThat(appendBatch(promoted, 1, "a", 1).version()).isEqualTo(3);
    assertThat(promoted.verifyTable().problems()).isEmpty();

    catalog.dropTable("tags");
    assertThatThrownBy(() -> catalog.undropTable("tags")).hasMessageContaining("promoted");
    assertThatThrownBy(() -> catalog.createTable("tags", TestFiles.DEFINITION))
        .hasMessageContaining("promoted");
    catalog.cleanupTable("tags", PURGE);
    assertThat(listKeys(store, "tags/data/")).isEmpty();
  }

  @Test
  void refusesStateAndFilesFromTheLostTail() {
    appendBatch(table, 0, "a", 1);
    DurableLease copiedLease = table.openLease(Duration.ofHours(1));
    copyTable();
    appendBatch(table, 1, "a", 1);
    DurableLease lostLease = table.openLease(Duration.ofHours(1));
    String formerId = table.getId();

    Table promoted = forcePromotion();

    assertThat(promoted.getLeases()).isEmpty();
    IntStream.range(0, 5).forEach(index -> promoted.openLease(Duration.ofHours(1)).close());
    for (DurableLease lease : List.of(copiedLease, lostLease)) {
      List<DataFile> files = TestFiles.createFiles(lease.createFileAllocator(), "a", 1);
      assertThatThrownBy(() -> promoted.commitFiles(files, BatchId.of("sink", 0)))
          .isInstanceOf(LeaseClosedException.class);
    }
    assertThat(promoted.getId()).isNotEqualTo(formerId);
    assertThat(promoted.resumeReader(formerId, 2).getSnapshotAt(2).getFileCount()).isEqualTo(1);
    assertThatThrownBy(() -> promoted.resumeReader(formerId, 3))
        .isInstanceOf(ResumeRefusedException.class);
    TableIdentity identity = promoted.getIdentity();
    identity.checkSinkState(formerId, Optional.of(BatchId.of("w", 0)), List.of());
    assertThatThrownBy(
            () -> identity.checkSinkState(formerId, Optional.of(BatchId.of("w", 1)), List.of()))
        .isInstanceOf(ResumeRefusedException.class);
  }

  @Test
  void erasesWhatTheSourceErasedBetweenTwoCopies() {
    appendBatch(table, 0, "SECRET", STAGED_FILE_COUNT);
    appendBatch(table, 1, "kept", 1);
    table.writeCheckpoint();
    copyTable();
    assertThat(findValue("SECRET")).anyMatch(key -> key.contains("/metadata/"));
    appendBatch(table, 2, "SECRET", STAGED_FILE_COUNT);
    appendBatch(table, 3, "kept", 1);
    removeFiles(table, "SECRET" + "x".repeat(900));
    table.runCleanup(PURGE);

    copyTable();

    assertThat(findValue("SECRET")).isEmpty();
    assertThat(listKeys(targetStore, "tags/data/"))
        .hasSize(2)
        .isEqualTo(listKeys(store, "tags/data/"));
    Table promoted = forcePromotion();
    assertThat(listFiles(promoted)).isEqualTo(listFiles(table));
    assertThat(appendBatch(promoted, 2, "a", 1).duplicate()).isTrue();
    assertThat(promoted.verifyTable().problems()).isEmpty();
  }

  @Test
  void erasesTheStagedListsOfCommitsThatAPromotionCutOff() throws Exception {
    copyTable();
    appendBatch(table, 0, "SECRET", STAGED_FILE_COUNT);
    StoppingStore<ObjectStore> stopping =
        new StoppingStore<>(ObjectStore.class, targetStore, STAGED_FILE_COUNT + 1);
    runUntilStop(stopping, () -> copyTable("tags", stopping.createView()));
    assertThat(findValue("SECRET")).isNotEmpty();

    forcePromotion().runCleanup(PURGE);

    assertThat(findValue("SECRET")).isEmpty();
    assertThat(listKeys(targetStore, "tags/data/")).isEmpty();
  }

  @Test
  void keepsADroppedTableForUndropAfterTheRetentionHasPassedTheReplica() {
    copyTable();
    appendBatch(table, 0, "a", 1);
    table.runCleanup(PURGE);
    catalog.dropTable("tags");
    copyTable();
    Catalog target = openCatalog(targetStore);
    ReplicaPromotion.findReplica(target, "tags").promoteWithoutFence();

    target.undropTable("tags");

    assertThat(target.loadTable("tags").getSnapshot().getFileCount()).isEqualTo(1);
    assertThat(target.loadTable("tags").verifyTable().problems()).isEmpty();
  }

  @Test
  void keepsTheReplicaWhenTheSourceLosesAFile() {
    appendBatch(table, 0, "a", 1);
    copyTable();
    appendBatch(table, 1, "a", 1);
    store.deleteObjects(listKeys(store, "tags/data/")).join();

    assertThatThrownBy(this::copyTable).hasMessageContaining("missing");

    Table promoted = forcePromotion();
    assertThat(promoted.getSnapshot().getFileCount()).isEqualTo(1);
    assertThat(promoted.verifyTable().problems()).isEmpty();
  }

  @Test
  void refusesImportedFilesAndForeignDirectoriesBeforeItCopies() {
    Table importing = catalog.createTable("importing", TestFiles.DEFINITION);
    importing.importFiles("/lake", List.of(TestFiles.createFile("/lake/0.parquet", "a")));
    assertThatThrownBy(() -> copyTable("importing", targetStore))
        .hasMessageContaining("imported file /lake/0.parquet");
    assertThat(listKeys(targetStore, "")).isEmpty();

    assertThatThrownBy(() -> copyTable("tags", store)).hasMessageContaining("holds a table");

    copyTable();
    Catalog other = openCatalog(new MemoryObjectStore(InstantSource.system()));
    appendBatch(other.createTable("tags", TestFiles.DEFINITION), 0, "a", 1);
    try (Backup backup = Backup.openBackup(other, "tags", openCatalog(targetStore))) {
      assertThatThrownBy(backup::copyChanges).hasMessageContaining("another table");
    }

    table.importFiles("/lake", List.of(TestFiles.createFile("/lake/0.parquet", "a")));
    assertThatThrownBy(this::copyTable).hasMessageContaining("imported file");
    assertThat(forcePromotion().getSnapshot().getVersion()).isEqualTo(1);
  }

  @Test
  void keepsTheNameAndTheStoredRetention() {
    copyTable();
    catalog.createNamespace("sales");
    catalog.renameTable("tags", "sales.labels");
    catalog.cleanupTable("sales.labels", CleanupOptions.DEFAULT.withRetention(Duration.ofDays(30)));
    copyTable("sales.labels", targetStore);

    Table promoted = forcePromotion("sales.labels");

    assertThat(promoted.getCatalog().listTables()).containsExactly("sales.labels");
    assertThat(StoredRetention.readRetention(promoted.getObjectStore()).join().period())
        .isEqualTo(Duration.ofDays(30));
  }

  @Test
  void restoresEveryBatchOnceAfterTheSourceIsDestroyedUnderLoad() throws Exception {
    int writerCount = 8;
    AtomicBoolean isDestroyed = new AtomicBoolean();
    Catalog primary =
        openCatalog(
            Reflection.newProxy(
                ObjectStore.class,
                (proxy, method, arguments) ->
                    isDestroyed.get() && method.getReturnType() == CompletableFuture.class
                        ? CompletableFuture.failedFuture(
                            new StorageException("NoSuchBucket", false))
                        : method.invoke(store, arguments)));
    Table source = primary.loadTable("tags");
    AtomicLong copiedVersion = new AtomicLong();
    ExecutorService executor = Executors.newCachedThreadPool();
    closer.register(executor::shutdownNow);
    Backup backup = Backup.openBackup(primary, "tags", openCatalog(targetStore));
    Future<?> copier =
        executor.submit(
            () -> backup.copyContinuously(result -> copiedVersion.set(result.version())));
    List<Future<Integer>> writers = new ArrayList<>();
    for (int writer = 0; writer < writerCount; writer++) {
      String writerId = "w" + writer;
      writers.add(
          executor.submit(
              () -> {
                for (int batch = 0; ; batch++) {
                  try {
                    appendBatch(source, BatchId.of(writerId, batch), writerId + "-" + batch, 1);
                    Thread.sleep(20);
                  } catch (RuntimeException failure) {
                    assertThat(isDestroyed).isTrue();
                    return batch + 1;
                  }
                }
              }));
    }
    while (copiedVersion.get() < 200 && !copier.isDone()) {
      Thread.sleep(10);
    }
    assertThat(copier).isNotDone();
    long lastVersion = appendBatch(source, 0, "last", 1).version();
    isDestroyed.set(true);

    Table promoted = forcePromotion();

    assertThat(promoted.getSnapshot().getVersion()).isGreaterThanOrEqualTo(200);
    boolean hasLastBatch = promoted.getSnapshot().getVersion() >= lastVersion;
    assertThat(appendBatch(promoted, 0, "last", 1).duplicate()).isEqualTo(hasLastBatch);
    long expectedCount = 1;
    for (int writer = 0; writer < writerCount; writer++) {
      int batchCount = writers.get(writer).get(1, TimeUnit.MINUTES);
      for (int batch = 0; batch < batchCount; batch++) {
        appendBatch(promoted, BatchId.of("w" + writer, batch), "w" + writer + "-" + batch, 1);
      }
      expectedCount += batchCount;
    }
    assertThat(listFiles(promoted))
        .map(DataFile::getPartition)
        .doesNotHaveDuplicates()
        .hasSize((int) expectedCount);
    assertThat(promoted.verifyTable().problems()).isEmpty();
  }

  @Test
  void survivesAnErasureAndASecondCopierAtEveryWriteOfACopy() {
    for (boolean isFirstCopy : List.of(true, false)) {
      for (int writeCount = 0; ; writeCount++) {
        targetStore = new MemoryObjectStore(InstantSource.system());
        String name = "t" + isFirstCopy + writeCount;
        Table source = catalog.createTable(name, TestFiles.DEFINITION);
        if (!isFirstCopy) {
          copyTable(name, targetStore);
        }
        appendBatch(source, 0, "SECRET", 1);
        source.writeCheckpoint();
        appendBatch(source, 1, "kept", 1);
        Runnable erasure =
            () -> {
              removeFiles(source, "SECRET");
              source.runCleanup(PURGE);
              copyTable(name, targetStore);
            };

        boolean hasPaused = copyWithPause(name, writeCount, erasure);

        if (!hasPaused) {
          assertThat(writeCount).isGreaterThan(5);
          break;
        }
        source.runCleanup(PURGE);
        copyTable(name, targetStore);
        assertThat(findValue("SECRET")).as(name).isEmpty();
        assertThat(listKeys(targetStore, name + "/data/")).as(name).hasSize(1);
        Table promoted = forcePromotion(name);
        assertThat(listFiles(promoted)).isEqualTo(listFiles(source));
        assertThat(promoted.verifyTable().problems()).isEmpty();
      }
    }
  }

  @Test
  void copiesAReplacementWithALargeFile() {
    appendBatch(table, 0, "a", 1);
    copyTable();
    byte[] bytes = new byte[5 << 20];
    new Random(1).nextBytes(bytes);
    String path;
    try (TableCreation replacement =
        catalog.beginReplace("tags", TableDefinition.parseText("x int"))) {
      path = replacement.getFileAllocator().allocatePath();
      table.getObjectStore().putObject(path, bytes).join();
      replacement.addFiles(
          List.of(
              DataFile.builder().setPath(path).setByteCount(bytes.length).setRowCount(1).build()));
      replacement.commitBatch(BatchId.of("replacement", 0));
    }
    ReplicaPromotion.findReplica(openCatalog(targetStore), "tags").promoteAfterFence(catalog);

    Table promoted = openCatalog(targetStore).loadTable("tags");

    assertThat(listFiles(promoted)).map(DataFile::getPath).containsExactly(path);
    assertThat(promoted.getObjectStore().getObject(path).join().orElseThrow().bytes())
        .isEqualTo(bytes);
    assertThat(promoted.verifyTable().problems()).isEmpty();
    assertThatThrownBy(
            () -> {
              try (TableCreation late = catalog.beginReplace("tags", TestFiles.DEFINITION)) {
                late.commitBatch(BatchId.of("replacement", 1));
              }
            })
        .hasMessageContaining("promoted");
  }

  @Test
  void changesNoTableOfTheDestinationWarehouse() {
    appendBatch(table, 0, "a", 1);
    copyTable();
    List<String> sourceKeys = listKeys(store, "");
    assertThatThrownBy(() -> Backup.openBackup(openCatalog(targetStore), "tags", catalog))
        .hasMessageContaining("tablelog promote");
    Catalog promoted = forcePromotion().getCatalog();
    assertThatThrownBy(() -> Backup.openBackup(promoted, "tags", catalog))
        .hasMessageContaining("holds a table");
    assertThat(listKeys(store, "")).isEqualTo(sourceKeys);

    targetStore = new MemoryObjectStore(InstantSource.system());
    Catalog target = openCatalog(targetStore);
    appendBatch(target.createTable("other", TestFiles.DEFINITION), 0, "b", 2);
    target.renameTable("other", "tags");
    List<String> dataKeys = listKeys(targetStore, "other/data/");
    assertThatThrownBy(this::copyTable).hasMessageContaining("holds a table");
    assertThat(listKeys(targetStore, "other/data/")).hasSize(2).isEqualTo(dataKeys);
    assertThat(target.loadTable("tags").getSnapshot().getFileCount()).isEqualTo(2);
  }

  @Test
  void forgetsTheUnpublishedLogObjectsOfAReplicaThatItTriedToOpen() {
    for (boolean hasOpenedEmptyDirectory : List.of(false, true)) {
      targetStore = new MemoryObjectStore(InstantSource.system());
      String name = "t" + hasOpenedEmptyDirectory;
      Table source = catalog.createTable(name, TestFiles.DEFINITION);
      Catalog standby = openCatalog(targetStore);
      if (hasOpenedEmptyDirectory) {
        assertThatThrownBy(() -> standby.loadTable(name))
            .isInstanceOf(TableNotFoundException.class);
      }
      appendBatch(source, 0, "a", 1);
      copyTable(name, targetStore);
      ReplicaState published = new Replica(targetStore, name).readState();
      appendBatch(source, 1, "discarded", 1);
      copyTable(name, targetStore);
      // This is the state of a copier that was killed before it published.
      var unused =
          new Replica(targetStore, name)
              .updateState(
                  state ->
                      published.toBuilder()
                          .setReservedSequence(state.getReservedSequence())
                          .build());
      assertThatThrownBy(() -> standby.loadTable(name)).hasMessageContaining("tablelog promote");

      forcePromotion(name);

      assertThat(standby.loadTable(name).getSnapshot().getFileCount()).isEqualTo(1);
      appendBatch(standby.loadTable(name), 2, "a", 1);
      assertThat(openCatalog(targetStore).loadTable(name).verifyTable().problems()).isEmpty();
    }
  }

  @Test
  void refusesAReplicaWhoseHintNamesAStoredObject() {
    appendBatch(table, 0, "a", 1);
    table.writeCheckpoint();
    copyTable();
    Replica replica = new Replica(targetStore, "tags");
    LogHint.writeHint(replica.getStore(), replica.readState().getPublishedSequence()).join();

    assertThatThrownBy(() -> openCatalog(targetStore).loadTable("tags"))
        .hasMessageContaining("tablelog promote");
    assertThat(forcePromotion().verifyTable().problems()).isEmpty();
  }

  @Test
  void sweepsTheObjectsThatAPausedCopierStoresAfterTheirErasure() {
    for (String prefix : List.of("data", "metadata")) {
      targetStore = new MemoryObjectStore(InstantSource.system());
      Table source = catalog.createTable(prefix, TestFiles.DEFINITION);
      copyTable(prefix, targetStore);
      appendBatch(source, 0, "SECRET", STAGED_FILE_COUNT);
      removeFiles(source, "SECRET" + "x".repeat(900));
      AtomicBoolean hasPaused = new AtomicBoolean();

      copyWithPause(
          prefix,
          key -> key.startsWith(prefix + "/" + prefix + "/") && !hasPaused.getAndSet(true),
          () -> {
            source.runCleanup(PURGE);
            copyTable(prefix, targetStore);
          });

      assertThat(hasPaused).isTrue();
      assertThat(listKeys(targetStore, prefix + "/data/")).isEmpty();
      assertThat(findValue("SECRET")).isEmpty();
      assertThat(forcePromotion(prefix).verifyTable().problems()).isEmpty();
    }
  }

  @Test
  void promotesTablesThatHaveExchangedTheirNames() {
    appendBatch(table, 0, "a", 1);
    appendBatch(catalog.createTable("next", TestFiles.DEFINITION), 0, "a", 2);
    catalog.renameTable("tags", "swap");
    catalog.renameTable("next", "tags");
    catalog.renameTable("swap", "next");
    copyTable("tags", targetStore);
    copyTable("next", targetStore);

    assertThat(forcePromotion("tags").getSnapshot().getFileCount()).isEqualTo(2);
    assertThat(forcePromotion("next").getSnapshot().getFileCount()).isEqualTo(1);

    Catalog target = openCatalog(targetStore);
    assertThat(target.listTables()).containsExactly("next", "tags");
    target.renameTable("next", "last");
    assertThat(target.loadTable("last").getSnapshot().getFileCount()).isEqualTo(1);
  }

  @Test
  void takesANameFromADroppedTableButNotFromAnExistingOne() {
    catalog.renameTable("tags", "labels");
    copyTable("labels", targetStore);
    Catalog target = openCatalog(targetStore);
    target.createTable("labels", TestFiles.DEFINITION);
    ReplicaPromotion promotion = ReplicaPromotion.findReplica(target, "labels");

    assertThatThrownBy(() -> promotion.promoteAfterFence(catalog))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("another table or a view");
    appendBatch(table, 0, "a", 1);
    target.dropTable("labels");
    promotion.promoteAfterFence(catalog);

    assertThat(target.loadTable("labels").getSnapshot().getFileCount()).isEqualTo(1);
  }

  @Test
  void endsTheClaimOfTheDirectoryThatHasThePromotedName() {
    catalog.renameTable("tags", "labels");
    copyTable("labels", targetStore);

    Catalog target = forcePromotion("labels").getCatalog();

    TableHeader header = target.getEngine("labels").confirmHead().join().getHeader();
    assertThat(header.getNaming().getIsReleased()).isTrue();
    assertThat(target.listTables()).containsExactly("labels");
  }

  @Test
  void promotesUnderThePublishedNameIfTheStateHasAFormerOne() {
    catalog.createNamespace("sales");
    catalog.renameTable("tags", "sales.labels");
    copyTable("sales.labels", targetStore);
    var unused =
        new Replica(targetStore, "tags")
            .updateState(state -> state.toBuilder().setTableName("tags").build());
    Catalog target = openCatalog(targetStore);

    ReplicaPromotion.findReplica(target, "tags").promoteWithoutFence();

    assertThat(target.listNamespaces()).contains("sales");
    assertThat(target.loadTable("sales.labels").getName()).isEqualTo("sales.labels");
  }

  @Test
  void reportsThatAForcedPromotionHasNotFencedItsSource() {
    copyTable();
    appendBatch(table, 0, "a", 1);
    Catalog target = forcePromotion().getCatalog();

    assertThatThrownBy(
            () -> ReplicaPromotion.findReplica(target, "tags").promoteAfterFence(catalog))
        .hasMessageContaining("--force at version 1. Its source is at version 2 and is not fenced");
  }

  @Test
  void createsNoLogInALostSource() {
    copyTable();
    MemoryObjectStore emptyStore = new MemoryObjectStore(InstantSource.system());

    try (Backup backup =
        Backup.openBackup(openCatalog(emptyStore), "tags", openCatalog(targetStore))) {
      assertThatThrownBy(backup::copyChanges).hasMessageContaining("has lost commits");
    }

    assertThat(listKeys(emptyStore, "")).isEmpty();
  }

  @Test
  void refusesToFollowOrPromoteANameThatHasPassedToAnotherTable() {
    Catalog target = openCatalog(targetStore);
    try (Backup backup = Backup.openBackup(catalog, "tags", target)) {
      catalog.renameTable("tags", "labels");
      assertThat(backup.copyChanges().version()).isEqualTo(2);
      catalog.renameTable("labels", "tags");
      catalog.dropTable("tags");
      backup.copyChanges();
      catalog.createTable("next", TestFiles.DEFINITION);
      catalog.renameTable("next", "tags");

      assertThatThrownBy(backup::copyChanges).hasMessageContaining("the table in next/");
    }
    assertThatThrownBy(
            () -> ReplicaPromotion.findReplica(target, "tags").promoteAfterFence(catalog))
        .hasMessageContaining("the table in next/");

    copyTable();
    ReplicaPromotion.findReplica(target, "next/").promoteAfterFence(catalog);
    ReplicaPromotion.findReplica(target, "tags/").promoteAfterFence(catalog);
    assertThat(target.resolveDirectory("tags")).isEqualTo("next");
  }

  @Test
  void resumesAPassAfterATimeoutWithoutUploadingAFileAgain() {
    copyTable();
    appendBatch(table, 0, "a", 150);
    AtomicLong uploadCount = new AtomicLong();
    ObjectStore slowLink =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("putObject")
                        && ((String) arguments[0]).contains("/data/")
                        && uploadCount.incrementAndGet() == 100
                    ? CompletableFuture.failedFuture(new TableUnavailableException("timeout", null))
                    : method.invoke(targetStore, arguments));

    BackupResult result = copyTable("tags", slowLink);

    assertThat(result.version()).isEqualTo(2);
    assertThat(result.objectCount()).isEqualTo(150);
    assertThat(forcePromotion().verifyTable().problems()).isEmpty();
  }

  @Test
  void copiesTheSuccessorOfAMigratedTableOnceThatHasExpired() {
    try (MigrationStep step = MigrationStep.beginCreation(catalog, "t", TestFiles.DEFINITION)) {
      var unused =
          step.commitFiles(
              MigrationSource.newBuilder()
                  .setRoot("/lake")
                  .setPhase(MigrationSource.Phase.ADOPTED)
                  .build(),
              List.of(),
              List.of());
    }
    assertThatThrownBy(() -> copyTable("t", targetStore)).hasMessageContaining("migrated");
    catalog.dropTable("t");
    appendBatch(catalog.createTable("t", TestFiles.DEFINITION), 0, "a", 1);
    assertThatThrownBy(() -> copyTable("t", targetStore)).hasMessageContaining("migrated");

    catalog.cleanupTable("t", PURGE);
    copyTable("t", targetStore);

    assertThat(forcePromotion("t").getSnapshot().getFileCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updatesTheReplicaOfTheTableThatARenameHasReplaced(boolean isDropped) {
    appendBatch(table, 0, "secret", 1);
    copyTable();
    Table successor = catalog.createTable("successor", table.getDefinition());
    appendBatch(successor, 0, "a", 3);
    if (isDropped) {
      catalog.dropTable("tags");
    } else {
      removeFiles(table, "secret");
      catalog.renameTable("tags", "former");
    }
    catalog.renameTable("successor", "tags");
    var unused = catalog.cleanupTable("tags/", PURGE);
    assertThat(findValue("secret")).isNotEmpty();
    targetStore.putObject("damaged/backup_state", new byte[] {-1}).join();

    copyTable();

    targetStore.deleteObjects(List.of("damaged/backup_state")).join();
    assertThat(findValue("secret")).isEmpty();
    assertThat(forcePromotion().getSnapshot().getFileCount()).isEqualTo(3);
  }

  @Test
  void releasesItsPinDuringAnOutageOfTheReplica() {
    AtomicBoolean isUnavailable = new AtomicBoolean();
    ObjectStore failing =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                isUnavailable.get() && method.getReturnType() == CompletableFuture.class
                    ? CompletableFuture.failedFuture(new StorageException("HTTP 503", true))
                    : method.invoke(targetStore, arguments));
    appendBatch(table, 0, "a", 1);
    Catalog source =
        Catalog.builder()
            .setObjectStore(catalog.getObjectStore())
            .setRequestTimeout(Duration.ofSeconds(5))
            .build();
    closer.register(source::close);

    try (Backup backup = Backup.openBackup(source, "tags", openCatalog(failing))) {
      backup.copyChanges();
      removeFiles(table, "a");
      isUnavailable.set(true);
      assertThatThrownBy(backup::copyChanges).isInstanceOf(TableUnavailableException.class);

      assertThat(table.runCleanup(PURGE).oldestRetainedVersion())
          .isEqualTo(table.getSnapshot().getVersion());

      isUnavailable.set(false);
      appendBatch(table, 1, "b", 2);
      backup.copyChanges();
    }
    Table promoted = forcePromotion();
    assertThat(promoted.getSnapshot().getFileCount()).isEqualTo(2);
    assertThat(promoted.verifyTable().problems()).isEmpty();
  }

  @Test
  void copiesALargeFileThroughADirectoryThatLaterProcessesDelete() throws Exception {
    byte[] bytes = new byte[5 << 20];
    Table source = catalog.createTable("large", TableDefinition.parseText("x int"));
    try (Append append = source.beginAppend()) {
      String path = append.getFileAllocator().allocatePath();
      source.getObjectStore().putObject(path, bytes).join();
      append.addFile(
          DataFile.builder().setPath(path).setByteCount(bytes.length).setRowCount(1).build());
      append.commitWithoutBatchId();
    }
    List<String> localPaths = new CopyOnWriteArrayList<>();

    copyTable(
        "large",
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("uploadFile")) {
                localPaths.add(arguments[1].toString());
              }
              return method.invoke(targetStore, arguments);
            }));

    assertThat(localPaths).isNotEmpty();
    assertThat(localPaths)
        .allMatch(path -> path.contains("tablelog-engine-"))
        .allSatisfy(path -> assertThat(Path.of(path).getParent()).doesNotExist());
  }

  /**
   * Copies table {@code name}, and runs {@code action} before the write that follows {@code
   * writeCount} others. Returns false if the copy has too few writes.
   */
  private boolean copyWithPause(String name, int writeCount, Runnable action) {
    AtomicLong remainingCount = new AtomicLong(writeCount);
    copyWithPause(name, key -> remainingCount.getAndDecrement() == 0, action);
    return remainingCount.get() < 0;
  }

  /** Copies table {@code name}, and runs {@code action} before each write of a selected key. */
  private void copyWithPause(String name, Predicate<String> isSelected, Runnable action) {
    // A hedged write of the selected key waits too, or the copier would finish during the action.
    Map<String, CompletableFuture<Void>> pauses = new ConcurrentHashMap<>();
    copyTable(
        name,
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (!method.getName().matches("putObject|createIfAbsent|replaceIfMatch")) {
                return method.invoke(targetStore, arguments);
              }
              CompletableFuture<Void> pause =
                  pauses.computeIfAbsent(
                      (String) arguments[0],
                      key ->
                          isSelected.test(key)
                              ? CompletableFuture.runAsync(action, task -> new Thread(task).start())
                              : null);
              if (pause == null) {
                return method.invoke(targetStore, arguments);
              }
              return pause.thenCompose(
                  unused -> {
                    try {
                      return (CompletableFuture<?>) method.invoke(targetStore, arguments);
                    } catch (ReflectiveOperationException e) {
                      throw new LinkageError(e.getMessage(), e);
                    }
                  });
            }));
  }

  private static void runUntilStop(StoppingStore<ObjectStore> stopping, Runnable process) {
    try {
      process.run();
    } catch (RuntimeException failure) {
      assertThat(stopping.hasStopped()).as("%s", failure).isTrue();
    }
  }

  private Catalog openCatalog(ObjectStore warehouse) {
    Catalog opened = Catalog.builder().setObjectStore(warehouse).build();
    closer.register(opened::close);
    return opened;
  }

  @CanIgnoreReturnValue
  private BackupResult copyTable() {
    return copyTable("tags", targetStore);
  }

  @CanIgnoreReturnValue
  private BackupResult copyTable(String name, ObjectStore target) {
    try (Backup backup = Backup.openBackup(catalog, name, openCatalog(target))) {
      return backup.copyChanges();
    }
  }

  private Table forcePromotion() {
    return forcePromotion("tags");
  }

  private Table forcePromotion(String name) {
    Catalog target = openCatalog(targetStore);
    ReplicaPromotion.findReplica(target, name).promoteWithoutFence();
    return target.loadTable(name);
  }

  @CanIgnoreReturnValue
  private static Committed appendBatch(Table table, int batchNumber, String tag, int fileCount) {
    String value = fileCount == STAGED_FILE_COUNT ? tag + "x".repeat(900) : tag;
    return appendBatch(table, BatchId.of("w", batchNumber), value, fileCount);
  }

  @CanIgnoreReturnValue
  private static Committed appendBatch(Table table, BatchId batch, String tag, int fileCount) {
    try (Append append = table.beginAppend()) {
      TestFiles.storeFiles(table, TestFiles.addFiles(append, tag, fileCount));
      return append.commitBatch(batch);
    }
  }

  private static void removeFiles(Table table, String tag) {
    try (Transaction deletion = table.beginTransaction()) {
      deletion.removeFiles(deletion.scanFiles(TestFiles.hasTag(tag)));
      deletion.commitWithoutBatchId();
    }
  }

  /** Returns the keys of the replica's objects that hold {@code value}. */
  private List<String> findValue(String value) {
    return listKeys(targetStore, "").stream()
        .filter(
            key ->
                ObjectText.decodeObject(targetStore.getObject(key).join().orElseThrow().bytes())
                    .contains(value))
        .toList();
  }

  private static List<String> listKeys(ObjectStore store, String prefix) {
    List<ObjectInfo> objects = new ArrayList<>();
    Listings.visitRange(store, prefix, "", null, objects::addAll).join();
    return objects.stream().map(ObjectInfo::key).toList();
  }
}
