package io.tablelog.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import io.tablelog.client.Table;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.KeyedTable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.data.IcebergGenerics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(Engines.Resolver.class)
class UpsertsTest {
  @Test
  void everyReaderSeesUpsertsAndNoMarker(Engines engines) throws IOException {
    Table table =
        engines.createTable(
            "id bigint not null, tag string not null, seen bigint, score int not null", "tag");
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id"), "seen"));
    ChangeBatchBuilder first = ChangeBatch.builder(table.getDefinition()).allowIgnoredChanges();
    for (int id = 1; id <= 3; id++) {
      first.addUpsert(Map.of("id", id, "tag", "a", "seen", 1, "score", 5));
    }
    KeyedTable.of(table).commitWithoutBatchId(first.build());
    KeyedTable.of(table)
        .commitWithoutBatchId(
            ChangeBatch.builder(table.getDefinition())
                .allowIgnoredChanges()
                .addUpsert(Map.of("id", 2, "tag", "b", "seen", 2))
                .addDelete(Map.of("id", 3, "seen", 2))
                .addDelete(Map.of("id", 9, "seen", 2))
                .build());

    engines.assertRows(
        table,
        List.of(List.of(1L, "a", 1L, 5), List.of(2L, "b", 2L, 5)),
        List.of(engines.javaApi, engines.commandLine, engines.spark));
    try (var records = IcebergGenerics.read(engines.iceberg.loadTable(table)).build()) {
      assertThat(Streams.stream(records).map(record -> record.get(0) + "," + record.get(1)))
          .containsExactlyInAnyOrder("1,a", "2,b");
    }
    org.apache.iceberg.Table exported = engines.iceberg.loadTable(table);
    assertThat(exported.newScan().planFiles()).hasSize(2);
    assertThat(exported.currentSnapshot().summary()).containsEntry("total-data-files", "2");
  }
}
