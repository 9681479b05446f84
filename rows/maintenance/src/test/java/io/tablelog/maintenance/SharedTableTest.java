package io.tablelog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionResult;
import io.tablelog.jobs.compaction.CompactionScope;
import io.tablelog.jobs.compaction.Compactor;
import io.tablelog.jobs.compaction.IncompleteCompactionException;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Scripted interleavings of a compactor's steps with other compactors and with statements. */
@Tag("slow")
class SharedTableTest extends WarehouseTest {
  private static final CompactionOptions DUE =
      CompactionOptions.DEFAULT.withScope(CompactionScope.DUE);
  private static final Duration RESERVATION = Duration.ofMinutes(2);

  @Test
  void startsWithThePartitionThatSavesReadersMost() {
    appendFiles(0, 20, 1);
    appendFiles(1, 30, 1);
    Compactor compactor = engine.createCompactor(table, DUE);

    assertThat(compactor.runStep().removed().fileCount()).isEqualTo(30);
    assertThat(compactor.hasMoreWork()).isTrue();
    assertThat(compactor.runStep().removed().fileCount()).isEqualTo(20);
    assertThat(compactor.hasMoreWork()).isFalse();
  }

  @Test
  void holdsItsPartitionsForAtMostTheCatalogsLeaseTimeout() {
    appendFiles(0, 2, 1);
    Duration timeout = Duration.ofSeconds(30);
    Set<Duration> timeouts = ConcurrentHashMap.newKeySet();
    try (Catalog configured =
        Catalog.builder().setWarehouse(directory.toString()).setLeaseTimeout(timeout).build()) {
      openEngine(
              (phase, completedCount, totalCount) ->
                  table.getLeases().forEach(lease -> timeouts.add(lease.timeout())))
          .createCompactor(configured.loadTable("t"), CompactionOptions.DEFAULT)
          .runPass();
    }

    assertThat(timeouts).contains(timeout);
  }

  @Test
  void takesOnlyPartitionsThatNoOtherCompactorHas() {
    appendFiles(0, 21, 1);
    appendFiles(1, 20, 1);
    Compactor second = engine.createCompactor(table, DUE);

    CompactionResult first =
        runStepWithPause(
            () -> {
              assertThat(second.runStep().removed().fileCount()).isEqualTo(20);
              assertThat(second.runStep().commitCount()).isZero();
            });

    assertThat(first.removed().fileCount()).isEqualTo(21);
    assertExpectedRows();
  }

  @Test
  void sharesTheBacklogOfOnePartition() {
    appendSingleRowFiles(3 * 512);
    Compactor second = engine.createCompactor(table, DUE);
    AtomicBoolean isFirstGroup = new AtomicBoolean(true);
    CompactionResult first =
        runStepWithPause(
            () -> {
              if (isFirstGroup.getAndSet(false)) {
                appendSingleRowFiles(512);
                assertThat(second.runStep().removed().fileCount()).isEqualTo(512);
              }
            });
    assertThat(first.removed().fileCount()).isEqualTo(3 * 512);
    assertThat(listFiles(0))
        .extracting(DataFile::getPhysicalRowCount)
        .containsExactly(512L, 512L, 512L, 512L);
    assertExpectedRows();
  }

  @Test
  void compactsNewFilesWhileAPurgeOfTheirPartitionRuns() {
    appendFiles(0, 1, 10);
    deleteRow(0);
    Compactor compactor =
        engine.createCompactor(openCatalog(Duration.ofDays(21)).loadTable("t"), DUE);
    List<Runnable> batches = new ArrayList<>();
    assertThat(compactor.startStep(batches::add).commitCount()).isZero();
    appendFiles(0, 20, 1);
    assertThat(compactor.startStep(batches::add).removed().fileCount()).isEqualTo(20);
    Iterables.getOnlyElement(batches).run();
    assertThat(listFiles(0)).hasSize(2);
    assertThat(table.getSnapshot().getDeletedRowCount()).isZero();
    assertExpectedRows();
  }

  @Test
  void leavesNewFilesToTheCompactorOfThePreviousOnesUnlessItFallsBehind() {
    Compactor first = engine.createCompactor(table, DUE);
    Compactor second = engine.createCompactor(table, DUE);
    second.setInterval(Duration.ofHours(1));
    assertThat(second.runStep().commitCount()).isZero();
    appendFiles(0, 20, 1);
    assertThat(first.runStep().commitCount()).isOne();
    appendFiles(0, 20, 1);
    assertThat(second.runStep().commitCount()).isZero();
    appendFiles(0, 30, 1);
    assertThat(second.runStep().commitCount()).isOne();
    assertExpectedRows();
  }

  @Test
  void compactsThePartitionsThatAnotherCompactorsFilterExcludes() {
    Compactor filtered = engine.createCompactor(table, DUE.withFilter(Predicates.equal("part", 0)));
    Compactor unfiltered = engine.createCompactor(table, DUE);
    unfiltered.setInterval(Duration.ofHours(1));
    assertThat(unfiltered.runStep().commitCount()).isZero();
    appendFiles(0, 20, 1);
    appendFiles(1, 20, 1);

    assertThat(filtered.runStep().removed().fileCount()).isEqualTo(20);
    assertThat(unfiltered.runStep().removed().fileCount()).isEqualTo(20);
    assertThat(listFiles(1)).hasSize(1);
    assertExpectedRows();
  }

  @Test
  void takesOverFromPausedCompactorWhoseCopyThenCommitsNothing() {
    appendFiles(0, 20, 10);
    Compactor later =
        engine.createCompactor(openCatalog(Duration.ofMinutes(2)).loadTable("t"), DUE);

    CompactionResult paused =
        runStepWithPause(
            () -> {
              assertThat(later.runStep().removed().fileCount()).isEqualTo(20);
              deleteRow(5);
            });

    assertThat(paused.commitCount()).isZero();
    assertThat(listFiles(0)).extracting(DataFile::getDeletedRowCount).containsExactly(1L);
    assertExpectedRows();
  }

  @Test
  void commitsAlthoughADeleteOvertakesEveryCatchUp() {
    appendFiles(0, 20, 100);
    List<CompletableFuture<Void>> deletes = new CopyOnWriteArrayList<>();
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("putObject")
                  && arguments[0].toString().endsWith(DeletionVector.PATH_SUFFIX)) {
                int id = deletes.size() + 1;
                deletes.add(CompletableFuture.runAsync(() -> deleteRow(id)));
                // The timeout expires once the compaction's reservation delays the delete.
                deletes.get(id - 1).copy().completeOnTimeout(null, 2, TimeUnit.SECONDS).join();
              }
              return method.invoke(catalog.getObjectStore(), arguments);
            });
    try (Catalog overtaken = Catalog.builder().setObjectStore(store).build()) {
      CompactionResult result = runStepWithPause(overtaken.loadTable("t"), () -> deleteRow(0));
      assertThat(result.removed().fileCount()).isEqualTo(20);
    }
    deletes.forEach(CompletableFuture::join);

    assertThat(deletes).isNotEmpty();
    assertExpectedRows();
  }

  @Test
  void takesALockThatAdmitsAppendsWhenAGroupOvertakesEveryCatchUp() {
    appendFiles(0, 20, 100);
    List<LeaseInfo> reservingLeases = new CopyOnWriteArrayList<>();
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("putObject")
                  && arguments[0].toString().endsWith(DeletionVector.PATH_SUFFIX)) {
                table.getLeases().stream()
                    .filter(lease -> !lease.reservations().isEmpty())
                    .forEach(reservingLeases::add);
                if (reservingLeases.isEmpty()) {
                  removeFileInGroup();
                }
              }
              return method.invoke(catalog.getObjectStore(), arguments);
            });
    try (Catalog overtaken = Catalog.builder().setObjectStore(store).build()) {
      runStepWithPause(overtaken.loadTable("t"), this::removeFileInGroup);
    }

    assertThat(reservingLeases.get(0).reservedUntil()).isEmpty();
    long groupCount = table.findLastBatch("stream").orElseThrow().batch().batchNumber() + 1;
    assertThat(listFiles(0))
        .extracting(DataFile::getLiveRowCount)
        .containsExactly(100 * (20 - groupCount));
  }

  @Test
  void purgesADueFileAlthoughStatementsReplaceTheOtherFilesDuringEveryCopy() {
    appendFiles(0, 1, 10);
    deleteRow(0);
    Table later = openCatalog(Duration.ofDays(21)).loadTable("t");

    for (int stepIndex = 0; stepIndex < 2; stepIndex++) {
      appendFiles(0, 20, 1);
      runStepWithPause(later, () -> engine.deleteRows(table, "id >= 10").commitWithoutBatchId());
    }

    assertThat(listFiles(0)).extracting(DataFile::getDeletedRowCount).containsOnly(0L);
    expectedIds.removeIf(id -> id >= 10);
    assertExpectedRows();
  }

  @Test
  void compactsOtherPartitionsWhileOneIsReserved() throws Exception {
    Compactor compactor = engine.createCompactor(table, DUE);
    growBatchLimit(compactor);
    appendFiles(0, 21, 1);
    appendFiles(1, 20, 1);

    try (Transaction statement = table.beginTransaction()) {
      reservePartitionZero(statement, RESERVATION);
      assertThat(compactor.runStep().removed().fileCount()).isEqualTo(20);
      appendFiles(2, 20, 1);
      assertThat(compactor.runStep().removed().fileCount()).isEqualTo(20);
      assertThat(listFiles(0)).hasSize(21);
    }

    waitUntil(() -> compactor.runStep().removed().fileCount() == 21);
    assertExpectedRows();
  }

  @Test
  void discardsOnlyTheFirstCopyOfAPartitionThatIsReservedDuringEveryCopy() throws Exception {
    Compactor compactor;
    try (Transaction statement = table.beginTransaction()) {
      AtomicBoolean reserves = new AtomicBoolean();
      compactor =
          openEngine(
                  (phase, completedCount, totalCount) -> {
                    if (reserves.getAndSet(false)) {
                      reservePartitionZero(statement, RESERVATION);
                    }
                  })
              .createCompactor(table, DUE);
      growBatchLimit(compactor);
      appendFiles(0, 21, 1);
      appendFiles(1, 20, 1);

      reserves.set(true);
      CompactionResult first = compactor.runStep();
      assertThat(first.removed().fileCount()).isEqualTo(20);
      assertThat(first.deferredPartitionCount()).isOne();

      reservePartitionZero(statement, Duration.ZERO);
      appendFiles(2, 20, 1);
      reserves.set(true);
      CompactionResult second = compactor.runStep();
      assertThat(second.removed().fileCount()).isEqualTo(20);
      assertThat(second.deferredPartitionCount()).isZero();
    }

    waitUntil(() -> compactor.runStep().removed().fileCount() == 21);
    assertExpectedRows();
  }

  @Test
  void omitsFileWhoseReadsKeepFailingWhileTheStoreAnswers() {
    appendFiles(0, 2, 1);
    appendFiles(1, 2, 1);
    List<DataFile> pair = listFiles(0);
    String failingKey = "t/" + pair.get(0).getPath();
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("getRange") && failingKey.endsWith((String) arguments[0])
                    ? CompletableFuture.failedFuture(new StorageException("HTTP 500", true))
                    : method.invoke(catalog.getObjectStore(), arguments));
    try (Catalog failing = Catalog.builder().setObjectStore(store).build()) {
      assertThatThrownBy(
              engine.createCompactor(failing.loadTable("t"), CompactionOptions.DEFAULT)::runPass)
          .isInstanceOf(IncompleteCompactionException.class);
    }

    assertThat(listFiles(0)).isEqualTo(pair);
    assertThat(listFiles(1)).hasSize(1);
    assertExpectedRows();
  }

  /** A compactor's first batch has only one partition. */
  private void growBatchLimit(Compactor compactor) {
    appendFiles(9, 20, 1);
    assertThat(compactor.runStep().commitCount()).isOne();
  }

  /** Appends one file for each new id to partition 0, in one commit. */
  private void appendSingleRowFiles(int fileCount) {
    int firstId = expectedIds.size();
    try (Transaction transaction = table.beginTransaction()) {
      for (int id = firstId; id < firstId + fileCount; id++) {
        try (TableWriter writer =
            new TableWriter(
                DEFINITION,
                table.getObjectStore(),
                transaction.getFileAllocator()::allocatePath,
                WriterOptions.DEFAULT)) {
          writer.writeRow(new Object[] {id, 0});
          transaction.addFiles(writer.finishFiles());
        }
        expectedIds.add(id);
      }
      transaction.commitWithoutBatchId();
    }
  }

  private void removeFileInGroup() {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.removeFiles(listFiles(0).subList(0, 1));
      BatchId batch = BatchId.of("stream", 20 - listFiles(0).size());
      transaction.getAsync().commitGroup(List.of(GroupedBatch.of(batch, "upsert"))).join();
    }
  }

  private static void reservePartitionZero(Transaction statement, Duration duration) {
    statement.reserveRewrites(Predicates.equal("part", 0), duration);
  }

  private CompactionResult runStepWithPause(Runnable duringPause) {
    return runStepWithPause(table, duringPause);
  }

  /** Runs {@code duringPause} between the step's copy and its commit. */
  private CompactionResult runStepWithPause(Table handle, Runnable duringPause) {
    return openEngine((phase, completedCount, totalCount) -> duringPause.run())
        .createCompactor(handle, DUE)
        .runStep();
  }
}
