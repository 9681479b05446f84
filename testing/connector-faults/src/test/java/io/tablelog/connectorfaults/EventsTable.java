package io.tablelog.connectorfaults;

import com.google.common.collect.Streams;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import java.util.List;
import java.util.stream.Stream;

/** The table that all jobs write. A stream appends its rows with revision 0. */
record EventsTable(Table table) {
  static final List<String> SPARK_WRITERS = List.of("spark-0", "spark-1");
  static final List<String> FLINK_WRITERS = List.of("flink-0", "flink-1");
  static final List<String> WRITERS =
      Stream.concat(SPARK_WRITERS.stream(), FLINK_WRITERS.stream()).toList();

  /** Creates the table with a retention so short that cleanup deletes files during the test. */
  static EventsTable createTable(Catalog catalog) {
    TableDefinition definition =
        TableDefinition.parseText("writer string, id bigint, p int, revision int", "p")
            .applyChanges(SchemaChange.setProperty("retention", "20s"));
    return new EventsTable(catalog.createTable("events", definition));
  }

  long getVersion() {
    return table.getSnapshot().getVersion();
  }

  long getMergeVersion(Merge merge) {
    return table.findBatch(BatchId.of(Merge.WRITER_ID, merge.revision())).orElseThrow().version();
  }

  /**
   * Returns a stream's commits. Streams have default writer ids, so their statistics identify them.
   */
  List<HistoryEntry> readAppends(String writer, long afterVersion) {
    return Streams.stream(
            table.readChanges(afterVersion, getVersion(), Predicates.equal("writer", writer)))
        .map(Change::entry)
        .filter(entry -> entry.kind() == HistoryEntry.Kind.WRITE)
        .filter(entry -> !entry.batch().writerId().equals(Merge.WRITER_ID))
        .toList();
  }
}
