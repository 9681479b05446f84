package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Streams;
import io.tablelog.client.Table;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.feed.ChangeCursor;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.FeedColumns;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
final class KeyedFeedTest extends WarehouseTest {
  @ParameterizedTest
  @ValueSource(strings = {"true", "false"})
  void omitsPreimagesAndAllButTheKeyOfADeletedRow(String usesVectors) {
    Table table = createTable("n int, name string");
    table.alterTable(SchemaChange.setProperty("deletion-vectors", usesVectors));
    appendRows(table, createRow(0, "a"), createRow(0, "b"), createRow(0, "c"), createRow(0, "d"));
    long startVersion = table.getSnapshot().getVersion();
    engine.updateRows(table, Map.of("n", "1"), "name = 'a'").commitWithoutBatchId();
    engine.deleteRows(table, "name = 'b'").commitWithoutBatchId();
    engine.updateRows(table, Map.of("name", "'e'"), "name = 'c'").commitWithoutBatchId();
    long unkeyedVersion = table.getSnapshot().getVersion();
    assertThatThrownBy(
            () -> engine.readChangedRowsWithoutPreimages(table, startVersion, unkeyedVersion))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("table t has none");

    table.alterTable(SchemaChange.setProperty("deletion-vectors", "true"));
    long version = table.alterTable(SchemaChange.setPrimaryKey(List.of("name"))).version();

    assertThat(
            Streams.stream(engine.readChangedRowsWithoutPreimages(table, startVersion, version))
                .map(row -> row.type().getLabel() + " " + row.values().values()))
        .containsExactly(
            "update_postimage [1, a]", "delete [null, b]", "delete [null, c]", "insert [0, e]");
  }

  @Test
  void opensEachFileOnceForARangeOfSmallCommits() {
    Table table = createTable("id int, n int");
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id")));
    var rows = IntStream.range(0, 10_000).mapToObj(id -> List.of(id, 0)).toList();
    long startVersion =
        engine.appendRows(table, RowSource.ofRows(rows)).commitWithoutBatchId().version();
    for (int index = 1; index <= 12; index++) {
      engine
          .updateRows(table, Map.of("n", "n + 1"), "id % 200 < 2 OR id % 200 = " + index * 3)
          .commitWithoutBatchId();
      engine.deleteRows(table, "id % 500 = " + index).commitWithoutBatchId();
    }
    table.restoreVersion(startVersion + 3);
    long version = table.getSnapshot().getVersion();
    List<String> openedPaths = new CopyOnWriteArrayList<>();

    try (FileStores stores = new FileStores(Map.of())) {
      TableReader reader =
          new TableReader(
              table.getDefinition(),
              table.getObjectStore(),
              stores,
              (file, read) -> {
                openedPaths.add(file.getPhysicalPath());
                return read.get();
              });
      ChangeCursor cursor =
          new ChangeCursor(
              reader,
              FeedColumns.withPreimages(table.getDefinition().getSchema().getFields()),
              ChangeFeed.planSplits(table, startVersion, version).iterator());
      long rowCount = 0;
      while (cursor.advanceRow()) {
        rowCount++;
      }

      assertThat(rowCount).isGreaterThan(12 * 2 * 100);
      assertThat(openedPaths).hasSizeGreaterThan(12).doesNotHaveDuplicates();
      FeedCheck.checkRange(table, stores, startVersion, version);
    }
  }
}
