package io.tablelog.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.SchemaChange;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.TimeZone;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * All writers compute the same partitions, and all readers find the rows of every specification.
 */
@ExtendWith(Engines.Resolver.class)
@Tag("slow")
class PartitioningTest {
  @Test
  void partitionsInUtcInEveryTimeZone(Engines engines) throws Exception {
    Table table =
        engines.createTable("id bigint, ts timestamp, tag string", "day(ts)", "bucket(4, tag)");
    List<TableWriter> writers = engines.writers;
    List<String> zones =
        List.of("Asia/Tokyo", "America/Los_Angeles", "Pacific/Auckland", "Europe/Oslo");
    List<List<Object>> rows = new ArrayList<>();
    TimeZone originalZone = TimeZone.getDefault();
    try {
      for (String terms : List.of("truncate(1, tag), hour(ts), tag", "")) {
        for (int index = 0; index < writers.size(); index++) {
          TimeZone.setDefault(TimeZone.getTimeZone(zones.get(index)));
          List<Object> row =
              List.of((long) rows.size(), Instant.parse("1969-12-31T23:30:00Z"), "äb");
          writers.get(index).appendRows(table, List.of(row));
          rows.add(row);
        }
        table.alterTable(SchemaChange.setPartitioning(terms));
      }
    } finally {
      TimeZone.setDefault(originalZone);
    }
    assertThat(
            table.getSnapshot().scanFiles(Predicates.alwaysTrue()).stream()
                .map(DataFile::getPartition)
                .distinct())
        .hasSize(2);
    engines.assertRows(table, rows);
    engines.assertRowsSurviveCompaction(table, rows);
  }
}
