package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.tablelog.client.Table;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.ChangeSplit;
import io.tablelog.jobs.feed.ChangeType;
import io.tablelog.jobs.feed.ChangedRow;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
final class ChangeFeedTest extends WarehouseTest {
  @Test
  void followsVectorThatGrowsAndShrinks() {
    Table table = createTenRows();
    assertThat(readFeed(table, engine.deleteRows(table, "id = 2")))
        .containsExactly("delete [2, 0]");
    assertThat(readFeed(table, engine.deleteRows(table, "id = 7")))
        .containsExactly("delete [7, 0]");
    assertThat(readCommit(table, table.restoreVersion(3).version()))
        .containsExactly("insert [7, 0]");
  }

  @ParameterizedTest
  @CsvSource({"true, 1", "true, 8", "true, 10", "false, 1", "false, 8", "false, 10"})
  void hasBothImagesOfEachUpdatedRow(String usesVectors, int rowCount) {
    Table table = createTenRows();
    table.alterTable(SchemaChange.setProperty("deletion-vectors", usesVectors));
    assertThat(readFeed(table, engine.updateRows(table, Map.of("n", "1"), "id < " + rowCount)))
        .containsExactlyElementsOf(
            Iterables.concat(
                formatRows("update_preimage [%d, 0]", 0, rowCount),
                formatRows("update_postimage [%d, 1]", 0, rowCount)));
  }

  @Test
  void omitsCopiedRows() {
    Table table = createTenRows();
    assertThat(readFeed(table, engine.deleteRows(table, "id >= 4")))
        .isEqualTo(formatRows("delete [%d, 0]", 4, 10));
    appendRows(table, createRow(10, 0));
    compactFiles(table);
    assertThat(table.getSnapshot().getVersion()).isEqualTo(5);
    assertThat(readCommit(table, 5)).isEmpty();
    assertThat(engine.readChangedRows(table, 0, 5)).hasSize(17);
  }

  @Test
  void hasColumnsOfLastVersion() {
    Table table = createTable("id int, n int, dropped int");
    appendRows(table, createRow(null, 1, 2));
    engine.deleteRows(table, "id IS NULL").commitWithoutBatchId();
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id")));
    long version =
        table
            .alterTable(
                SchemaChange.dropColumn("dropped"),
                SchemaChange.addColumn("dropped", PrimitiveType.STRING),
                SchemaChange.widenColumn("n", PrimitiveType.BIGINT),
                SchemaChange.renameColumn("n", "m"))
            .version();
    assertThat(engine.readChangedRows(table, 0, 2))
        .map(row -> row.values().toString())
        .containsExactly("{id=null, n=1, dropped=2}");
    assertThat(engine.readChangedRows(table, 0, version))
        .hasSize(2)
        .allSatisfy(row -> assertThat(row.values()).hasToString("{id=null, m=1, dropped=null}"))
        .allSatisfy(row -> assertThat(row.values()).containsEntry("m", 1L));
  }

  @Test
  void leadsFromEachVersionToTheNextInFormatOneAndAcrossItsUpgrade() throws IOException {
    StoredFormatTest.extractTable(
        "format-1.zip", directory.resolve("warehouse").resolve(FormatFixture.TABLE));
    Table table = catalog.loadTable(FormatFixture.TABLE);
    long firstVersion = table.getSnapshot().getVersion();
    Map<String, String> assignments = Map.of("score", "score + 1");
    assertThat(readFeed(table, engine.updateRows(table, assignments, "id = 1")))
        .map(text -> text.substring(0, 9))
        .containsExactly("delete [1", "delete [2", "insert [1", "insert [2");
    assertThat(table.upgradeFormat()).isTrue();
    assertThat(readFeed(table, engine.updateRows(table, assignments, "id = 1")))
        .map(text -> text.substring(0, text.indexOf(',')))
        .containsExactly("update_preimage [1", "update_postimage [1");
    engine.deleteRows(table, "id = 3").commitWithoutBatchId();
    table.restoreVersion(firstVersion);
    table.restoreVersion(firstVersion + 1);
    compactFiles(table);
    long lastVersion = table.restoreVersion(firstVersion).version();

    Multiset<List<Object>> rows = readVersion(table, firstVersion);
    for (long version = firstVersion + 1; version <= lastVersion; version++) {
      for (ChangedRow row : engine.readChangedRows(table, version - 1, version)) {
        List<Object> values = new ArrayList<>(row.values().values());
        assertThat(row.type().isAddition() ? rows.add(values) : rows.remove(values)).isTrue();
      }
      assertThat(rows).as("version %s", version).isEqualTo(readVersion(table, version));
    }
  }

  /** The counterparts of a split are too many to be indexed in full. */
  @Test
  void matchesRowsAcrossSplits() throws Exception {
    Table table = createTable("id int, part int", "part");
    table.alterTable(SchemaChange.setProperty("deletion-vectors", "false"));
    appendFile(
        table,
        writeParquet(
            "rows.parquet",
            "SELECT range::INT AS id, (range // 500)::INT AS part FROM range(300000)"));
    long version =
        engine
            .updateRows(table, Map.of("part", "599 - part"), "id % 100 = 0")
            .commitWithoutBatchId()
            .version();
    assertThat(ChangeFeed.planSplits(table, version - 1, version))
        .filteredOn(ChangeSplit::isBefore)
        .hasSizeGreaterThan(2);
    List<String> expected = new ArrayList<>();
    for (int id = 0; id < 300_000; id += 100) {
      expected.add("update_preimage " + List.of(id, id / 500));
      expected.add("update_postimage " + List.of(id, 599 - id / 500));
    }
    assertThat(HashMultiset.create(readCommit(table, version)))
        .isEqualTo(HashMultiset.create(expected));
  }

  @Test
  void refusesExpiredChangesEvenIfTheyExpireDuringTheRead() {
    Table table = createTable("id int, n int");
    IntStream.range(0, 40).forEach(id -> appendRows(table, createRow(id, 0)));
    Iterable<ChangedRow> planned = engine.readChangedRows(table, 0, 41);
    Iterator<ChangedRow> started = planned.iterator();
    assertThat(started.next().type()).isEqualTo(ChangeType.INSERT);
    long version = engine.deleteRows(table, "id >= 0").commitWithoutBatchId().version();
    table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withErasesNow(true));

    for (Iterator<ChangedRow> rows :
        List.of(
            started,
            planned.iterator(),
            engine.readChangedRows(table, version - 1, version).iterator())) {
      assertThatThrownBy(() -> Iterators.size(rows))
          .isInstanceOf(VersionUnavailableException.class)
          .hasMessageContaining("have expired");
    }
    assertThat(engine.readChangedRows(table, version, version)).isEmpty();
  }

  @Test
  void refusesARestoreWhoseFormerDeletionVectorHasExpired() {
    Table table = createTenRows();
    engine.deleteRows(table, "id = 1").commitWithoutBatchId();
    long version = table.restoreVersion(2).version();
    table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO));

    assertThatThrownBy(() -> Iterables.size(engine.readChangedRows(table, version - 1, version)))
        .isInstanceOf(VersionUnavailableException.class);
  }

  @Test
  void continuesAcrossUndropUntilThoseVersionsExpire() {
    Table original = createTenRows();
    String tableId = original.getId();
    engine.deleteRows(original, "id = 1").commitWithoutBatchId();
    catalog.dropTable("t");
    catalog.undropTable("t");
    Table table = catalog.loadTable("t");
    long version = engine.deleteRows(table, "id = 2").commitWithoutBatchId().version();
    assertThat(engine.readChangedRows(table, 0, version)).hasSize(9 + 1);
    Table resumed = table.resumeReader(tableId, 2);
    assertThat(engine.readChangedRows(resumed, 2, version))
        .map(row -> row.type() + " " + row.values().get("id"))
        .containsExactly("DELETE 1", "DELETE 2");
    assertThat(
            LongStream.range(2, version)
                .mapToObj(
                    start -> Iterables.size(engine.readChangedRows(resumed, start, start + 1))))
        .containsExactly(1, 0, 0, 0, 1);
    table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO));
    assertThatThrownBy(() -> Iterables.size(engine.readChangedRows(resumed, 2, version)))
        .hasMessageContaining("version 3 of table t have expired");
  }

  @Test
  void refusesVersionsOutsideTheTable() {
    Table dropped = createTenRows();
    assertThatThrownBy(() -> engine.readChangedRows(dropped, 0, 3))
        .isInstanceOf(VersionUnavailableException.class);
    assertThatThrownBy(() -> engine.readChangedRows(dropped, 2, 1))
        .isInstanceOf(IllegalArgumentException.class);
    catalog.dropTable("t");
    Table table = createTable("id int, n int");
    long version = appendRows(table, createRow(1, 1)).version();
    assertThat(engine.readChangedRows(table, 0, version)).hasSize(1);
    assertThatThrownBy(() -> Iterables.size(engine.readChangedRows(table, 1, version)))
        .isInstanceOf(VersionUnavailableException.class);
    assertThatThrownBy(() -> engine.readChangedRows(dropped, 2, version))
        .isInstanceOf(TableNotFoundException.class);
  }

  private Table createTenRows() {
    Table table = createTable("id int, n int");
    engine
        .appendRows(
            table, RowSource.ofRows(IntStream.range(0, 10).mapToObj(id -> List.of(id, 0)).toList()))
        .commitWithoutBatchId();
    return table;
  }

  private void compactFiles(Table table) {
    engine.createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true)).runPass();
  }

  private static List<String> formatRows(String format, int startId, int endId) {
    return IntStream.range(startId, endId).mapToObj(format::formatted).toList();
  }

  private List<String> readFeed(Table table, Job job) {
    return readCommit(table, job.commitWithoutBatchId().version());
  }

  private List<String> readCommit(Table table, long version) {
    return Streams.stream(engine.readChangedRows(table, version - 1, version))
        .map(row -> row.type().getLabel() + " " + row.values().values())
        .toList();
  }

  private Multiset<List<Object>> readVersion(Table table, long version) {
    return HashMultiset.create(
        engine
            .runQuery(catalog, "FROM " + table.getName(), unused -> table.getSnapshotAt(version))
            .readAllRows());
  }
}
