package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** Upserts into a table that has format version 2, but whose files have no row ids yet. */
final class UpsertDuringUpgradeTest extends WarehouseTest {
  private record Row(Object rowId, long id) {}

  @Test
  void updatesTheSameRowsAsAfterTheUpgradeAndGivesThemDistinctIds() throws IOException {
    for (String warehouse : List.of("warehouse", "upgraded")) {
      StoredFormatTest.extractTable(
          "format-1.zip", directory.resolve(warehouse).resolve(FormatFixture.TABLE));
    }
    interruptUpgrade();
    Table table = catalog.loadTable(FormatFixture.TABLE);
    assertThat(readRows(table)).extracting(Row::rowId).hasSize(4).containsOnlyNulls();

    List<Row> rows = upsertTags(table);

    assertThat(rows).extracting(Row::rowId).hasSize(2).doesNotContainNull().doesNotHaveDuplicates();
    try (Catalog other =
        Catalog.builder().setWarehouse(directory.resolve("upgraded").toString()).build()) {
      Table upgraded = other.loadTable(FormatFixture.TABLE);
      assertThat(upgraded.upgradeFormat()).isTrue();
      assertThat(rows)
          .extracting(Row::id)
          .containsExactlyInAnyOrderElementsOf(upsertTags(upgraded).stream().map(Row::id).toList());
    }
  }

  /** The fixture has two rows with each tag. */
  private static List<Row> upsertTags(Table table) {
    table.alterTable(SchemaChange.setPrimaryKey(List.of("tag")));
    KeyedTable.of(table)
        .commitWithoutBatchId(
            ChangeBatch.builder(table.getDefinition())
                .addUpsert(Map.of("tag", "a"))
                .addUpsert(Map.of("tag", "b"))
                .build());
    return readRows(table);
  }

  private void interruptUpgrade() {
    ObjectStore store = new LocalObjectStore(directory.resolve("warehouse"));
    AtomicInteger logWriteCount = new AtomicInteger();
    ObjectStore failingStore =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("createIfAbsent")
                        && arguments[0].toString().contains("/log/")
                        && logWriteCount.incrementAndGet() > 1
                    ? CompletableFuture.failedFuture(new IllegalStateException("injected"))
                    : method.invoke(store, arguments));
    try (store;
        Catalog upgrader = Catalog.builder().setObjectStore(failingStore).build()) {
      assertThatThrownBy(upgrader.loadTable(FormatFixture.TABLE)::upgradeFormat)
          .hasStackTraceContaining("injected");
    }
  }

  private static List<Row> readRows(Table table) {
    Snapshot head = table.getSnapshot();
    List<Row> rows = new ArrayList<>();
    try (FileStores stores = new FileStores(Map.of())) {
      new TableReader(head.getDefinition(), table.getObjectStore(), stores)
          .openFiles(
              head.scanFiles(Predicates.alwaysTrue()),
              List.of(RowLineage.ROW_ID, head.getDefinition().getSchema().getField("id")))
          .forEachRemaining(
              reader ->
                  reader.readRows(
                      (row, position) -> rows.add(new Row(row[0], ((Number) row[1]).longValue()))));
    }
    return rows;
  }
}
