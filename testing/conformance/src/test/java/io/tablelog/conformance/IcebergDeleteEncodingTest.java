package io.tablelog.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.BatchId;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Iceberg's Java reader gets the rows of an upserted table from every encoding of its vectors. */
@Tag("slow")
class IcebergDeleteEncodingTest extends IcebergAppendFixture {
  private static final int ROW_COUNT = 60_000;

  @Test
  void readsUpsertsAndARestoreThroughEveryDeclaration() throws IOException {
    Table keyed =
        catalog.createTable(
            "keyed",
            TableDefinition.parseText("id int, day int, step int", "day")
                .applyChanges(SchemaChange.setPrimaryKey(List.of("id", "day"))));
    Map<String, RESTCatalog> readers = new TreeMap<>();
    for (String path : List.of("/iceberg", "/iceberg-v3")) {
      readers.put(
          path + " plans", openCatalog(server, path, Map.of("scan-planning-mode", "server")));
      for (String declaration : List.of(" ", "server-planning", "shared-deletes")) {
        readers.put(
            path + " " + declaration,
            openCatalog(server, path, Map.of("header.X-Tablelog-Reader", declaration)));
      }
    }
    Map<Integer, Integer> expectedSteps = new HashMap<>();
    upsertRows(keyed, 1, 0, expectedSteps);
    long version = upsertRows(keyed, 3, 1, expectedSteps);
    Map<Integer, Integer> restoredSteps = Map.copyOf(expectedSteps);
    upsertRows(keyed, 1_001, 2, expectedSteps);
    assertThat(keyed.getSnapshot().scanFiles(Predicates.alwaysTrue()))
        .anyMatch(file -> file.listVectorParts().size() > 1);

    checkReaders(readers, expectedSteps);
    keyed.restoreVersion(version);
    checkReaders(readers, restoredSteps);
  }

  @Test
  void refusesAnUnknownDeclaration() {
    assertThatThrownBy(
            () ->
                openCatalog(
                        server, "/iceberg", Map.of("header.X-Tablelog-Reader", "server-planing"))
                    .loadTable(TableIdentifier.of("default", TABLE)))
        .hasMessageContaining("expected server-planning or shared-deletes");
  }

  @CanIgnoreReturnValue
  private static long upsertRows(
      Table keyed, int idInterval, int step, Map<Integer, Integer> steps) {
    var changes = ChangeBatch.builder(keyed.getDefinition());
    for (int id = 0; id < ROW_COUNT; id += idInterval) {
      changes.addUpsert(Map.of("id", id, "day", id % 2, "step", step));
      steps.put(id, step);
    }
    return KeyedTable.of(keyed)
        .commitBatch(changes.build(), BatchId.of("writer-" + step, 0), PreviousBatch.NONE)
        .version();
  }

  private static void checkReaders(
      Map<String, RESTCatalog> readers, Map<Integer, Integer> expectedSteps) throws IOException {
    for (Map.Entry<String, RESTCatalog> reader : readers.entrySet()) {
      org.apache.iceberg.Table loaded =
          reader.getValue().loadTable(TableIdentifier.of("default", "keyed"));
      Map<Integer, Integer> steps = new HashMap<>();
      try (CloseableIterable<Record> records = IcebergGenerics.read(loaded).build()) {
        records.forEach(
            record ->
                steps.merge(
                    record.get(0, Integer.class),
                    record.get(2, Integer.class),
                    (first, second) -> -1));
      }
      assertThat(Maps.difference(steps, expectedSteps).areEqual()).as(reader.getKey()).isTrue();
    }
  }
}
