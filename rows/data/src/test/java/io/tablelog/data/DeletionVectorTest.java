package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.compaction.CompactionResult;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

/** Queries and compaction of files with deletion vectors. */
class DeletionVectorTest extends WarehouseTest {
  private static final CompactionOptions SORTED =
      CompactionOptions.DEFAULT.withSortColumns(List.of("id"));

  private Table table;

  @BeforeEach
  void createFiles() {
    // The names are those of columns that a scan adds.
    table = createTable("id int, file_row_number int, file_index int, deleted_key int");
    for (int first = 0; first < 4; first++) {
      List<List<Integer>> rows =
          IntStream.iterate(first, id -> id < 40, id -> id + 4).mapToObj(List::of).toList();
      engine.appendRows(table, RowSource.ofRows(List.of("id"), rows)).commitWithoutBatchId();
    }
  }

  @Test
  void queriesOnlyLiveRows() {
    deleteIds(0, 39, 7);

    assertThat(queryRows("SELECT count(*) FROM t")).containsExactly(List.of(37L));
    assertThat(queryRows("SELECT min(id), max(id) FROM t")).containsExactly(List.of(1, 38));
    assertThat(queryRows("FROM t WHERE id IN (7, 11)"))
        .containsExactly(createRow(11, null, null, null));
  }

  @Test
  void dropsDeletedRowsAndKeepsLineage() {
    deleteIds(0, 7);
    Set<List<Object>> expectedRows = readLineage();

    engine.createCompactor(table, SORTED).runPass();

    assertThat(listFiles(table)).map(DataFile::getPhysicalRowCount).containsExactly(38L);
    assertThat(readLineage()).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void masksRowsThatWereDeletedDuringTheCopy(boolean isSorted) {
    deleteIds(0, 7);
    Set<List<Object>> expectedRows = new HashSet<>();
    runAfterCopy(
        () -> {
          deleteIds(4, 5, 39);
          deleteIds(
              IntStream.iterate(2, id -> id < 40, id -> id + 4).boxed().toArray(Integer[]::new));
          expectedRows.addAll(readLineage());
        });

    CompactionResult result =
        engine.createCompactor(table, isSorted ? SORTED : CompactionOptions.DEFAULT).runPass();

    assertThat(result.deferredPartitionCount()).isZero();
    assertThat(listFiles(table)).map(DataFile::getDeletedRowCount).containsExactly(13L);
    assertThat(readLineage()).hasSize(25).isEqualTo(expectedRows);

    engine.createCompactor(table, CompactionOptions.DEFAULT).runPass();
    assertThat(listFiles(table)).map(DataFile::getPhysicalRowCount).containsExactly(25L);
    assertThat(readLineage()).isEqualTo(expectedRows);
  }

  @Test
  void copiesInputsWhoseVectorsGrewAfterPlanning() {
    runInPhase("Compacting partitions", () -> deleteIds(4, 5));

    engine.createCompactor(table, CompactionOptions.DEFAULT).runPass();

    assertThat(listFiles(table)).map(DataFile::getPhysicalRowCount).containsExactly(38L);
  }

  @Test
  void abandonsACopyThatLacksRestoredRows() {
    long version = table.getSnapshot().getVersion();
    deleteIds(0);
    runAfterCopy(
        () -> {
          table.restoreVersion(version);
          deleteIds(4, 8);
        });

    assertThat(
            engine
                .createCompactor(table, CompactionOptions.DEFAULT)
                .runPass()
                .deferredPartitionCount())
        .isEqualTo(1);
    assertThat(queryRows("SELECT count(*), min(id) FROM t")).containsExactly(List.of(38L, 0));
  }

  private void runAfterCopy(Runnable action) {
    runInPhase("Copying groups", action);
  }

  private void runInPhase(String expectedPhase, Runnable action) {
    progress =
        (phase, completedCount, totalCount) -> {
          if (phase.equals(expectedPhase)) {
            progress = ProgressListener.NONE;
            action.run();
          }
        };
  }

  /** Deletes rows by vectors, and removes a file that has no other row. */
  private void deleteIds(Integer... ids) {
    try (Transaction transaction = table.beginTransaction()) {
      TableReader reader = createReader();
      DeletionVectorWriter vectors =
          new DeletionVectorWriter(
              table.getObjectStore(), transaction.getFileAllocator()::allocateVectorPath);
      for (DataFile file : transaction.scanFiles(Predicates.alwaysTrue())) {
        RoaringBitmap deleted = reader.getVectorReader().readVector(file).join();
        reader
            .openFile(file, reader.getDefinition().getSchema().getFields())
            .join()
            .readRows(
                (row, position) -> {
                  if (List.of(ids).contains((Integer) row[0])) {
                    deleted.add(position);
                  }
                });
        if (deleted.getCardinality() == file.getPhysicalRowCount()) {
          transaction.removeFiles(List.of(file));
        } else if (deleted.getCardinality() > file.getDeletedRowCount()) {
          transaction.replaceVector(file, vectors.addVector(file, deleted, 1));
        }
      }
      vectors.uploadVectors().join();
      transaction.commitWithoutBatchId();
    }
  }

  private Set<List<Object>> readLineage() {
    Set<List<Object>> rows = new HashSet<>();
    createReader()
        .openFiles(
            listFiles(table),
            RowLineage.appendColumns(table.getDefinition().getSchema().getFields()))
        .forEachRemaining(
            file ->
                file.readRows(
                    (row, position) -> assertThat(rows.add(Arrays.asList(row))).isTrue()));
    return rows;
  }

  private TableReader createReader() {
    return new TableReader(table.getDefinition(), table.getObjectStore(), new FileStores(Map.of()));
  }
}
