package io.tablelog.planner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.Statement;
import io.tablelog.storage.ObjectStore;
import io.tablelog.testing.KnownBugs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

@Tag("slow")
class RowChangeJobTest {
  private static final Execution EXECUTION = new SerializingExecution(2, 1 << 20, 1 << 24);
  private static final Execution TASKS_ONLY = new SerializingExecution(2, 1 << 20, 0);
  private static final RedoPolicy NO_DELAYS = RedoPolicy.DEFAULT.withReservation(Duration.ZERO);

  private final TestTable table = new TestTable(true, true);

  @AfterEach
  void closeTable() {
    table.close();
  }

  @Test
  void addsPositionsWhateverTheShareOfDeletedRows() {
    table.appendRows(createRows(0, 100));
    String path = scanFiles().get(0).getPhysicalPath();
    commitMerge(Merge.createUpsert(createRows(0, 30)), () -> {});
    assertThat(scanFiles())
        .filteredOn(file -> file.getPhysicalPath().equals(path))
        .extracting(DataFile::getDeletedRowCount)
        .containsExactly(30L);

    commitMerge(Merge.createUpsert(createRows(30, 60)), () -> {});
    assertThat(scanFiles())
        .extracting(DataFile::getPhysicalRowCount)
        .containsExactlyInAnyOrder(30L, 30L, 100L);
  }

  @Test
  void keepsItsPartBesideDisjointPositionsWithoutOpeningTheFile() {
    table.appendRows(createRows(0, 100));
    String path = scanFiles().get(0).getPhysicalPath();
    ObjectStore store = table.getTable().getObjectStore();
    byte[] content = store.getObject(path).join().orElseThrow().bytes();
    List<String> vectorKeys = new ArrayList<>();
    Merge merge = Merge.createUpsert(createRows(0, 10));

    JobResult result =
        createJob(
                merge,
                NO_DELAYS,
                round -> {
                  if (round == 1) {
                    commitMerge(Merge.createUpsert(createRows(50, 60)), () -> {});
                    vectorKeys.addAll(listVectorKeys());
                    store.deleteObjects(List.of(path)).join();
                  }
                })
            .commitWithoutBatchId();

    store.putObject(path, content).join();
    table.checkSerialResult(merge, result.version());
    assertThat(result.roundCount()).isEqualTo(2);
    assertThat(listVectorKeys()).hasSize(2).isEqualTo(vectorKeys);
    assertThat(scanFiles())
        .flatMap(DataFile::listVectorParts)
        .extracting(DeletionVector.Part::path)
        .containsExactlyInAnyOrderElementsOf(vectorKeys);
  }

  /**
   * Half of the rows that the other commit takes are deleted, so their source rows are inserted.
   */
  @Test
  void takesBackLostMatchesWithoutOpeningTheirFile() {
    table.appendRows(createRows(0, 100));
    String path = scanFiles().get(0).getPhysicalPath();
    ObjectStore store = table.getTable().getObjectStore();
    byte[] content = store.getObject(path).join().orElseThrow().bytes();
    Merge merge = Merge.createUpsert(createRows(0, 10));

    JobResult result =
        createJob(
                merge,
                NO_DELAYS,
                round -> {
                  if (round == 1) {
                    deletePositions(0, 3);
                    commitMerge(Merge.createUpsert(createRows(7, 20)), () -> {});
                    store.deleteObjects(List.of(path)).join();
                  }
                })
            .commitWithoutBatchId();

    store.putObject(path, content).join();
    table.checkSerialResult(merge, result.version());
  }

  private void deletePositions(long firstPosition, long endPosition) {
    try (Transaction delete = table.getTable().beginTransaction()) {
      DataFile file = delete.scanFiles(Predicates.alwaysTrue()).get(0);
      DeletionVectorWriter vectors =
          new DeletionVectorWriter(
              table.getTable().getObjectStore(), delete.getFileAllocator()::allocateVectorPath);
      delete.replaceVector(
          file,
          vectors.addVector(file, RoaringBitmap.bitmapOfRange(firstPosition, endPosition), 0));
      vectors.uploadVectors().join();
      delete.commitWithoutBatchId();
    }
  }

  @Test
  void writesItsPartAgainAfterAnotherCommitTookOneOfItsRows() {
    table.appendRows(createRows(0, 100));

    commitMerge(
        Merge.createUpsert(createRows(0, 10)),
        () -> commitMerge(Merge.createUpsert(createRows(9, 20)), () -> {}));

    assertThat(scanFiles())
        .filteredOn(file -> file.getPhysicalRowCount() == 100)
        .flatMap(DataFile::listVectorParts)
        .extracting(DeletionVector.Part::cardinality)
        .containsExactly(11L, 9L);
  }

  private List<String> listVectorKeys() {
    return listDataKeys().stream().filter(key -> key.endsWith(DeletionVector.PATH_SUFFIX)).toList();
  }

  @Test
  void retractsOnlyTheInsertWhoseKeyWasAppended() {
    table.appendRows(createRows(1000, 1001));
    commitMerge(Merge.createUpsert(createRows(0, 100)), () -> table.appendRows(createRows(7, 8)));
    assertThat(scanFiles())
        .filteredOn(file -> file.getPhysicalRowCount() == 100)
        .extracting(DataFile::getDeletedRowCount)
        .containsExactly(1L);
  }

  @Test
  void keepsItsOutputsWhenCompactionMovesTheRows() {
    table.appendRows(createRows(0, 100));
    table.appendRows(createRows(100, 200));
    commitMerge(
        Merge.createUpsert(createRows(90, 110)),
        () -> {
          table.compactFiles(new Random(1), 1);
          table.compactFiles(new Random(2), 1);
        });
    // Names ascend, so the updated rows are those that the first round wrote.
    assertThat(
            scanFiles().stream()
                .sorted(
                    Comparator.comparing(file -> Path.of(file.getPhysicalPath()).getFileName())))
        .extracting(DataFile::getLiveRowCount)
        .containsExactly(20L, 180L);
  }

  @Test
  void runsAgainIfCompactionDirectlyPrecedesALayoutDependentCommit() throws Exception {
    table.appendRows(createRows(0, 10));
    MergeEngine engine =
        table.createEngine(Merge.createUpsert(createRows(50, 51)), -1, Integer.MAX_VALUE, false);
    Statement insertion =
        new MergeStatement(engine, EXECUTION, Predicates.alwaysTrue(), round -> {});
    AtomicInteger layoutCheckCount = new AtomicInteger();
    // The second layout check follows the last read of the log, and precedes the commit.
    Statement layoutDependent =
        Reflection.newProxy(
            Statement.class,
            (proxy, method, arguments) -> {
              if (!method.getName().equals("dependsOnFileLayout")) {
                return method.invoke(insertion, arguments);
              }
              if (layoutCheckCount.incrementAndGet() == 2) {
                table.compactFiles(new Random(1), 1);
              }
              return true;
            });
    AtomicInteger runCount = new AtomicInteger();
    Job job =
        new RowChangeJob(
            table.getTable(),
            "merge",
            NO_DELAYS,
            transaction -> {
              runCount.incrementAndGet();
              return layoutDependent;
            });
    long initialVersion = table.getTable().getSnapshot().getVersion();
    assertThat(job.commitWithoutBatchId().version()).isEqualTo(initialVersion + 2);
    assertThat(runCount).hasValue(2);
  }

  @Test
  void commitsNothingIfTasksUploadToAnotherStore() {
    table.appendRows(createRows(0, 10));
    long expectedVersion = table.getTable().getSnapshot().getVersion();
    Execution remote =
        Reflection.newProxy(
            Execution.class,
            (proxy, method, arguments) -> {
              List<String> formerKeys = listDataKeys();
              Object result = method.invoke(TASKS_ONLY, arguments);
              table
                  .getTable()
                  .getObjectStore()
                  .deleteObjects(
                      listDataKeys().stream().filter(key -> !formerKeys.contains(key)).toList())
                  .join();
              return result;
            });
    Job job =
        new RowChangeJob(
            table.getTable(),
            "merge",
            NO_DELAYS,
            transaction ->
                createStatement(Merge.createUpsert(createRows(0, 2)), remote, round -> {}));
    assertThatThrownBy(job::commitWithoutBatchId)
        .hasMessageContaining("the driver does not find it");
    assertThat(table.getTable().getSnapshot().getVersion()).isEqualTo(expectedVersion);
  }

  private List<String> listDataKeys() {
    return table.getTable().getObjectStore().listObjects("data/", "").join().objects().stream()
        .map(object -> object.key())
        .toList();
  }

  @Test
  void readsNoFileBetweenTheSourcesKeys() {
    table.appendRows(createRows(50_000, 50_010));
    List<String> paths = scanFiles().get(0).listObjectPaths();
    table.getTable().getObjectStore().deleteObjects(paths).join();
    Merge merge =
        Merge.createUpsert(
            Stream.concat(createRows(0, 9000).stream(), createRows(90_000, 99_000).stream())
                .toList());
    JobResult result =
        createJob(merge, NO_DELAYS, round -> table.appendRows(createRows(60_000, 60_001)))
            .commitWithoutBatchId();
    assertThat(result.roundCount()).isEqualTo(1);
    assertThat(result.added().rowCount()).isEqualTo(18_000);
  }

  @Test
  void deletesWholeFilesWithoutTasksOrReads() {
    Runnable appendUnreadableFile =
        () -> {
          table.appendRows(createRows(0, 10));
          table
              .getTable()
              .getObjectStore()
              .deleteObjects(scanFiles().stream().map(DataFile::getPhysicalPath).toList())
              .join();
        };
    appendUnreadableFile.run();
    Merge deleteAll =
        new Merge(
            List.of(),
            1,
            false,
            1,
            List.of(),
            List.of(),
            List.of(new Merge.Clause(0, 1, Merge.Effect.DELETE)));
    JobResult result =
        createJob(deleteAll, NO_DELAYS, round -> appendUnreadableFile.run()).commitWithoutBatchId();
    assertThat(result.roundCount()).isEqualTo(1);
    assertThat(result.removed().fileCount()).isEqualTo(2);
    assertThat(scanFiles()).isEmpty();
  }

  @Test
  void preparesNothingForACommittedBatch() {
    BatchId batch = BatchId.of("merges", 1);
    long version =
        createJob(Merge.createUpsert(createRows(0, 3)), NO_DELAYS, round -> {})
            .commitBatch(batch)
            .version();
    JobResult rerun =
        new RowChangeJob(
                table.getTable(),
                "merge",
                NO_DELAYS,
                transaction -> {
                  throw new AssertionError("The statement was prepared");
                })
            .commitBatch(batch);
    assertThat(rerun.duplicate()).isTrue();
    assertThat(rerun.version()).isEqualTo(version);
  }

  @Test
  void redoesNothingAfterAConcurrentRunOfItsBatchCommits() {
    table.appendRows(createRows(0, 100));
    BatchId batch = BatchId.of("merges", 1);
    Merge merge = Merge.createUpsert(createRows(0, 10));
    IntConsumer commitRerun = round -> createJob(merge, NO_DELAYS, unused -> {}).commitBatch(batch);
    JobResult result =
        new RowChangeJob(
                table.getTable(),
                "merge",
                NO_DELAYS,
                transaction -> createStatement(merge, TASKS_ONLY, commitRerun))
            .commitBatch(batch);
    assertThat(result.duplicate()).isTrue();
    assertThat(result.roundCount()).isEqualTo(1);
  }

  @Test
  void startsNoTaskOfTheEngineDuringAHold() {
    table
        .getTable()
        .alterTable(SchemaChange.setProperty(TableProperties.DELETION_VECTORS, "false"));
    table.appendRows(createRows(0, 1));
    Merge merge = Merge.createUpsert(createRows(0, 100));
    Job job =
        new RowChangeJob(
            table.getTable(),
            "merge",
            RedoPolicy.DEFAULT,
            transaction ->
                createStatement(
                    merge,
                    Reflection.newProxy(
                        Execution.class,
                        (proxy, method, arguments) -> {
                          assertThat(method.getName().equals("runTasks") && transaction.isHolding())
                              .isFalse();
                          return method.invoke(TASKS_ONLY, arguments);
                        }),
                    // Each append retracts an insert, so the next round must copy a file.
                    round -> {
                      if (!transaction.isHolding()) {
                        table.appendRows(createRows(round, round + 1));
                      }
                    }));
    table.checkSerialResult(merge, job.commitWithoutBatchId().version());
  }

  @Test
  void delaysGroupsOnlyInItsLastRound() {
    table.appendRows(createRows(0, 10));
    Merge merge = Merge.createUpsert(createRows(5, 15));
    List<Boolean> holdsByRound = new ArrayList<>();
    Job job =
        new RowChangeJob(
            table.getTable(),
            "merge",
            RedoPolicy.DEFAULT,
            transaction ->
                createStatement(
                    merge,
                    EXECUTION,
                    round -> {
                      holdsByRound.add(transaction.isHolding());
                      if (!transaction.isHolding()) {
                        assertThat(table.getTable().getLeases())
                            .allMatch(lease -> lease.reservedUntil().isEmpty());
                        for (int count = round <= 2 ? 65 : 1; count > 0; count--) {
                          table.commitGroup(createRows(round, round + 10));
                        }
                      }
                    }));

    JobResult result = job.commitWithoutBatchId();

    assertThat(holdsByRound).startsWith(false, false).endsWith(true).containsOnlyOnce(true);
    table.checkSerialResult(merge, result.version());
  }

  @Test
  void stopsAfterTheAllowedRounds() {
    Job job =
        createJob(
            Merge.createUpsert(createRows(0, 3)),
            NO_DELAYS.withMaxRoundCount(3),
            round -> table.appendRows(createRows(0, 1)));
    assertThatThrownBy(job::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
    assertThat(table.getTable().getSnapshot().getRowCount()).isEqualTo(3);
  }

  /** Each round outlasts its hold, because it waits for an append that the hold delays. */
  @Test
  void namesTheRemedyWhenNoRoundFitsInAHold() {
    Job job =
        createJob(
            Merge.createUpsert(createRows(0, 3)),
            RedoPolicy.DEFAULT
                .withReservation(Duration.ofMillis(1))
                .withMaxRoundCount(Integer.MAX_VALUE),
            round -> table.appendRows(createRows(0, 1)));
    assertThatThrownBy(job::commitWithoutBatchId)
        .isInstanceOf(CommitConflictException.class)
        .hasMessageContaining("Set a longer reservation");
    assertThat(scanFiles()).extracting(DataFile::getLiveRowCount).containsOnly(1L);
  }

  @Test
  void namesTheRemedyWhenItsOwnSourceKeepsChanging() {
    MergeEngine engine = table.createEngine(Merge.createUpsert(createRows(0, 3)), -1, 1000, true);
    Job job =
        new RowChangeJob(
            table.getTable(),
            "merge",
            NO_DELAYS,
            transaction ->
                new MergeStatement(
                    engine,
                    EXECUTION,
                    Predicates.alwaysTrue(),
                    round -> table.appendRows(createRows(9, 10))));
    assertThatThrownBy(job::commitWithoutBatchId)
        .isInstanceOf(CommitConflictException.class)
        .hasMessageContaining("another table");
  }

  @Test
  void commitsBesideAStreamAlthoughItsSourceReadsTheWholeTarget() throws Exception {
    MergeEngine engine = table.createEngine(Merge.createUpsert(createRows(0, 3)), -1, 1000, true);
    Job job =
        new RowChangeJob(
            table.getTable(),
            "merge",
            RedoPolicy.DEFAULT,
            transaction ->
                new MergeStatement(
                    engine,
                    EXECUTION,
                    Predicates.alwaysTrue(),
                    round -> {
                      if (!transaction.isHolding()) {
                        table.appendRows(createRows(9, 10));
                      }
                    }));

    KnownBugs.expectFailure(
        "merge-refused-beside-streams",
        "That happened in each of \\d+ runs",
        () -> assertThatCode(job::commitWithoutBatchId).doesNotThrowAnyException());
  }

  @Test
  void runsOnceMoreAfterOlderHoldersHaveChangedItsSource() {
    Deque<Transaction> holders = new ConcurrentLinkedDeque<>();
    for (int index = 0; index < 6; index++) {
      holders.add(table.getTable().beginTransaction());
      holders.getLast().reserveRows(Predicates.alwaysTrue(), Duration.ofMinutes(2));
    }
    Merge merge = Merge.createUpsert(createRows(0, 3));
    AtomicInteger runCount = new AtomicInteger();
    IntConsumer commitHolder =
        round -> {
          if (runCount.incrementAndGet() == 1) {
            table.commitRows(holders.remove(), createRows(0, 1));
            var unused =
                CompletableFuture.runAsync(
                    () -> {
                      while (!holders.isEmpty()) {
                        table.commitRows(holders.remove(), createRows(0, 1));
                      }
                    });
          }
        };
    Job job =
        new RowChangeJob(
            table.getTable(),
            "merge",
            RedoPolicy.DEFAULT,
            new StatementFactory() {
              @Override
              public Statement prepareStatement(Transaction transaction) {
                return new MergeStatement(
                    table.createEngine(merge, -1, 1000, true),
                    EXECUTION,
                    Predicates.alwaysTrue(),
                    commitHolder);
              }

              @Override
              public Duration getRerunReservation() {
                return Duration.ofMinutes(2);
              }
            });
    table.checkSerialResult(merge, job.commitWithoutBatchId().version());
    assertThat(holders).isEmpty();
    assertThat(runCount).hasValue(2);
  }

  @Test
  void writesNoVectorAfterTheTableForbidsThem() {
    table.appendRows(createRows(0, 100));
    commitMerge(
        Merge.createUpsert(createRows(0, 3)),
        () -> {
          table
              .getTable()
              .alterTable(SchemaChange.setProperty(TableProperties.DELETION_VECTORS, "false"));
          table.appendRows(createRows(0, 100));
        });
    assertThat(table.getTable().getSnapshot().getDeletedRowCount()).isZero();
  }

  @Test
  void finishesASlowMergeBesideAppendsCompactionAndOtherMerges() {
    table.appendRows(createRows(0, 100));
    Map<Long, Merge> mergesByVersion = new ConcurrentHashMap<>();
    BiConsumer<Merge, IntConsumer> commit =
        (merge, listener) ->
            mergesByVersion.put(
                createJob(merge, RedoPolicy.DEFAULT, listener).commitWithoutBatchId().version(),
                merge);
    Random random = new Random(1);
    Supplier<List<Row>> drawRows =
        () ->
            createRows(0, 100).stream()
                .filter(row -> row.value() == 0 || random.nextInt(50) == 0)
                .toList();
    Runnable shortMerge = () -> commit.accept(Merge.createUpsert(drawRows.get()), round -> {});
    AtomicBoolean stopped = new AtomicBoolean();
    List<CompletableFuture<Void>> writers =
        Stream.of(
                () -> table.appendRows(drawRows.get()),
                () -> tryCompaction(random),
                shortMerge,
                shortMerge)
            .map(writer -> repeatUntil(stopped, writer))
            .toList();
    try {
      // Each round lasts for several commits of every other writer.
      commit.accept(
          Merge.createUpsert(createRows(0, 150)),
          round -> Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(200)));
    } finally {
      stopped.set(true);
      writers.forEach(CompletableFuture::join);
    }
    mergesByVersion.forEach((version, merge) -> table.checkSerialResult(merge, version));
  }

  private void tryCompaction(Random random) {
    try {
      table.compactFiles(random, 0.5);
    } catch (CommitConflictException expected) {
      // This compaction does not follow rows, and gives up.
    }
  }

  private static CompletableFuture<Void> repeatUntil(AtomicBoolean stopped, Runnable operation) {
    return CompletableFuture.runAsync(
        () -> {
          while (!stopped.get()) {
            operation.run();
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(30));
          }
        },
        task -> new Thread(task).start());
  }

  /** Commits {@code merge}, with {@code concurrentCommits} after its first round, and checks it. */
  private void commitMerge(Merge merge, Runnable concurrentCommits) {
    AtomicBoolean started = new AtomicBoolean();
    IntConsumer listener =
        round -> {
          if (!started.getAndSet(true)) {
            concurrentCommits.run();
          }
        };
    table.checkSerialResult(
        merge, createJob(merge, NO_DELAYS, listener).commitWithoutBatchId().version());
  }

  private Job createJob(Merge merge, RedoPolicy policy, IntConsumer roundListener) {
    return new RowChangeJob(
        table.getTable(),
        "merge",
        policy,
        transaction -> createStatement(merge, EXECUTION, roundListener));
  }

  private MergeStatement createStatement(
      Merge merge, Execution execution, IntConsumer roundListener) {
    MergeEngine engine = table.createEngine(merge, -1, Integer.MAX_VALUE, false);
    return new MergeStatement(engine, execution, Predicates.alwaysFalse(), roundListener);
  }

  private List<DataFile> scanFiles() {
    return table.getTable().getSnapshot().scanFiles(Predicates.alwaysTrue());
  }

  private static List<Row> createRows(long firstKey, long endKey) {
    return LongStream.range(firstKey, endKey).mapToObj(key -> new Row(key, 0, key)).toList();
  }
}
