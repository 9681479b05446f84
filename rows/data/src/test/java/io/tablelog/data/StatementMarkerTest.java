package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.sequencer.MarkerEraser;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The delete markers that statements write, replace, keep and clear. */
final class StatementMarkerTest extends WarehouseTest {
  private Table table;

  @BeforeEach
  void createKeyedTable() {
    table =
        catalog.createTable(
            "t",
            TableDefinition.parseText("id int, seen int, region string", "region")
                .withPrimaryKey(List.of("id"), "seen"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 1", "region = 'a'", "id % 2 = 1"})
  void ignoresAnOlderUpsertButNotAReloadOfTheSameRow(String condition) {
    appendRows(table, createRow(1, 20, "a"), createRow(2, 20, "b"));

    assertThat(deleteRows(condition).rowCounts()).contains(new RowCounts(0, 0, 1, 0));

    assertThat(upsertRow(1, 19)).isFalse();
    assertThat(readTable()).containsExactly("2|20|b");
    assertThat(upsertRow(1, 20)).isTrue();
    assertThat(readTable()).containsExactly("1|20|a", "2|20|b");
  }

  @Test
  void marksTheRowsOfManyTasks() {
    int rowCount = 600_000;
    deleteKey(1, rowCount);
    deleteKey(rowCount - 1, rowCount);
    engine
        .appendRows(
            table,
            RowSource.ofRows(
                IntStream.range(0, rowCount)
                    .mapToObj(id -> createRow(id, id, "r" + id % 4))
                    .toList()))
        .commitWithoutBatchId();

    deleteRows("id > 0");

    assertThat(listMarkerFiles().stream().mapToLong(DataFile::getPhysicalRowCount).sum())
        .isEqualTo(rowCount - 1);
    assertThat(IntStream.of(1, 2, 3, 4, rowCount - 1).filter(id -> upsertRow(id, id - 1)))
        .isEmpty();
    assertThat(IntStream.of(1, rowCount - 1).filter(id -> upsertRow(id, id))).hasSize(2);
  }

  @Test
  void appliesChangesToARowBelowItsKeysMarker() {
    deleteKey(1, 9);
    appendRows(table, createRow(1, 1, "a"));

    assertThat(upsertRow(1, 2)).isTrue();
    deleteKey(1, 3);

    assertThat(readTable()).isEmpty();
    assertThat(upsertRow(1, 2)).isFalse();
    assertThat(upsertRow(1, 3)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesOnlyTheEarlierMarkersOfItsKeys(boolean isPurged) {
    KeyedTable.of(table)
        .commitWithoutBatchId(
            ChangeBatch.builder(table.getDefinition())
                .addDelete(Map.of("id", 1, "seen", 9))
                .addDelete(Map.of("id", 2, "seen", 9))
                .addDelete(Map.of("id", 3, "seen", 9))
                .build());
    if (isPurged) {
      replaceKeysWithDigests();
    }
    appendRows(table, createRow(1, 4, "a"), createRow(3, null, "a"));

    deleteRows("region = 'a'");

    assertThat(upsertRow(1, 3)).isFalse();
    assertThat(upsertRow(1, 4)).isTrue();
    assertThat(upsertRow(2, 8)).isFalse();
    assertThat(upsertRow(3, 0)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clearsAllMarkersWithoutACondition(boolean isOverwrite) {
    deleteKey(1, 9);
    replaceKeysWithDigests();
    deleteKey(2, 9);
    appendRows(table, createRow(3, 9, "a"));
    long version = table.getSnapshot().getVersion();

    (isOverwrite
            ? engine.overwriteRows(table, createSource(createRow(4, 1, "a")), "true")
            : engine.deleteRows(table, "true"))
        .commitWithoutBatchId();

    assertThat(listMarkerFiles()).isEmpty();
    assertThat(IntStream.of(1, 2, 3).filter(id -> upsertRow(id, 1))).hasSize(3);
    table.restoreVersion(version);
    assertThat(IntStream.of(1, 2, 3).filter(id -> upsertRow(id, 1))).isEmpty();
  }

  @Test
  void keepsMarkersAndWritesNoneInAnotherOverwrite() {
    deleteKey(1, 9);
    appendRows(table, createRow(2, 9, "a"));

    JobResult result =
        engine
            .overwriteRows(table, createSource(createRow(3, 1, "a")), "id < 4")
            .commitWithoutBatchId();

    assertThat(result.rowCounts()).contains(new RowCounts(1, 0, 1, 0));
    assertThat(upsertRow(1, 1)).isFalse();
    assertThat(upsertRow(2, 1)).isTrue();
  }

  @Test
  void writesNoMarkerInAnUpdateOrAMerge() {
    appendRows(table, createRow(1, 9, "a"), createRow(2, 9, "a"));

    JobResult update =
        engine.updateRows(table, Map.of("seen", "1"), "id = 1").commitWithoutBatchId();
    JobResult merge =
        engine
            .mergeRows(
                table, createSource(createRow(2, 1, "a"), createRow(3, 1, "a")), List.of("id"))
            .commitWithoutBatchId();

    assertThat(update.rowCounts()).contains(new RowCounts(0, 1, 0, 0));
    assertThat(merge.rowCounts()).contains(new RowCounts(1, 1, 0, 0));
    assertThat(listMarkerFiles()).isEmpty();
  }

  @Test
  void marksARowThatAConcurrentUpsertHasRaised() {
    appendRows(table, createRow(1, 5, "a"));
    runAfterFirstRound(() -> assertThat(upsertRow(1, 7)).isTrue());

    assertThat(deleteRows("id = 1").rowCounts()).contains(new RowCounts(0, 0, 1, 0));

    assertThat(upsertRow(1, 6)).isFalse();
    assertThat(upsertRow(1, 7)).isTrue();
  }

  @Test
  void leavesNoMarkerForARowThatAConcurrentTruncationHasRemoved() {
    appendRows(table, createRow(1, 5, "a"));
    runAfterFirstRound(() -> deleteRows("true"));

    assertThat(deleteRows("id = 1").rowCounts()).contains(RowCounts.ZERO);

    assertThat(listMarkerFiles()).isEmpty();
  }

  @Test
  void replacesItsOwnMarkerAfterAConcurrentAppendBelowIt() {
    appendRows(table, createRow(1, 5, "a"));
    runAfterFirstRound(
        () -> {
          deleteKey(1, 7);
          appendRows(table, createRow(1, 2, "a"));
        });

    deleteRows("id = 1");

    assertThat(upsertRow(1, 1)).isFalse();
    assertThat(upsertRow(1, 2)).isTrue();
  }

  @Test
  void replacesAMarkerThatAConcurrentPurgeHasMoved() {
    deleteKey(1, 9);
    appendRows(table, createRow(1, 2, "a"));
    runAfterFirstRound(this::replaceKeysWithDigests);

    deleteRows("id = 1 AND region = 'a'");

    assertThat(upsertRow(1, 1)).isFalse();
    assertThat(upsertRow(1, 2)).isTrue();
  }

  @Test
  void clearsMarkersThatArriveOrMoveDuringATruncation() {
    deleteKey(1, 9);
    runAfterFirstRound(
        () -> {
          replaceKeysWithDigests();
          deleteKey(2, 9);
        });

    deleteRows("true");

    assertThat(listMarkerFiles()).isEmpty();
  }

  @Test
  void marksRowsAfterAConcurrentDeclarationOfTheSequenceColumn() {
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id")));
    appendRows(table, createRow(1, 5, "a"));
    runAfterFirstRound(() -> table.alterTable(SchemaChange.setPrimaryKey(List.of("id"), "seen")));

    deleteRows("id = 1");

    assertThat(upsertRow(1, 4)).isFalse();
  }

  @Test
  void revertsADeleteOnceTheKeyIsDropped() {
    appendRows(table, createRow(1, 5, "a"));
    long version = deleteRows("id = 1").version();
    table.alterTable(SchemaChange.dropPrimaryKey());

    var unused = engine.revertVersion(table, version);

    assertThat(readTable()).containsExactly("1|5|a");
  }

  private void runAfterFirstRound(Runnable action) {
    progress =
        (phase, completedCount, totalCount) -> {
          if (phase.equals("Finishing rounds")) {
            progress = ProgressListener.NONE;
            action.run();
          }
        };
  }

  @CanIgnoreReturnValue
  private JobResult deleteRows(String condition) {
    return engine.deleteRows(table, condition).commitWithoutBatchId();
  }

  /** Returns false if the table ignores the upsert. */
  private boolean upsertRow(int id, int seen) {
    ChangeBatch changes =
        ChangeBatch.builder(table.getSnapshot().getDefinition())
            .addUpsert(Map.of("id", id, "seen", seen, "region", "a"))
            .build();
    return KeyedTable.of(table).commitWithoutBatchId(changes).ignoredRowCount() == 0;
  }

  private void deleteKey(int id, int seen) {
    KeyedTable.of(table)
        .commitWithoutBatchId(
            ChangeBatch.builder(table.getDefinition())
                .addDelete(Map.of("id", id, "seen", seen))
                .build());
  }

  private void replaceKeysWithDigests() {
    try (FileStores fileStores = new FileStores(Map.of())) {
      assertThat(new MarkerEraser(table, fileStores).eraseKeys()).isPositive();
    }
  }

  private List<DataFile> listMarkerFiles() {
    return listFiles(table).stream().filter(MarkerFiles::isMarkerFile).toList();
  }
}
