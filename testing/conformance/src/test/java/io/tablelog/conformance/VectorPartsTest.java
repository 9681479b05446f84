package io.tablelog.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.data.input.RowSource;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.KeyedTable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.apache.iceberg.data.IcebergGenerics;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@Tag("slow")
@ExtendWith(Engines.Resolver.class)
class VectorPartsTest {
  @Test
  void everyReaderAppliesAllPartsOfAVector(Engines engines) throws IOException {
    Table table = engines.createTable("id bigint not null");
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id")));
    SortedSet<Long> ids = new TreeSet<>(LongStream.range(0, 30_000).boxed().toList());
    engines
        .dataEngine
        .appendRows(table, RowSource.ofRows(ids.stream().map(List::of).toList()))
        .commitWithoutBatchId();
    for (int divisor : List.of(2, 11, 997)) {
      deleteMultiples(table, ids, divisor);
    }
    assertThat(table.getSnapshot().scanFiles(Predicates.alwaysTrue()))
        .singleElement()
        .satisfies(file -> assertThat(file.listVectorParts()).hasSize(3));
    assertIds(engines, table, ids);

    long version = table.getSnapshot().getVersion();
    engines.dataEngine.deleteRows(table, "id < 10").commitWithoutBatchId();
    assertIds(engines, table, ids.tailSet(10L));

    table.restoreVersion(version);
    deleteMultiples(table, ids, 991);
    assertIds(engines, table, ids);
  }

  private static void deleteMultiples(Table table, SortedSet<Long> ids, int divisor) {
    ChangeBatchBuilder changes = ChangeBatch.builder(table.getDefinition());
    ids.stream().filter(id -> id % divisor == 0).forEach(id -> changes.addDelete(Map.of("id", id)));
    KeyedTable.of(table).commitWithoutBatchId(changes.build());
    ids.removeIf(id -> id % divisor == 0);
  }

  private static void assertIds(Engines engines, Table table, SortedSet<Long> expectedIds)
      throws IOException {
    for (TableReader reader : List.of(engines.javaApi, engines.commandLine, engines.spark)) {
      assertThat(reader.readRows(table).stream().map(row -> (Long) row.get(0)).sorted().toList())
          .as("%s", reader)
          .isEqualTo(List.copyOf(expectedIds));
    }
    for (IcebergReader reader : List.of(engines.iceberg, engines.icebergFormat3)) {
      try (var records = IcebergGenerics.read(reader.loadTable(table)).build()) {
        assertThat(Streams.stream(records).map(row -> (Long) row.get(0)).sorted().toList())
            .as(reader.catalog().name())
            .isEqualTo(List.copyOf(expectedIds));
      }
    }
  }
}
