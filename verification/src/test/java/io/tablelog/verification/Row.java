package io.tablelog.verification;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tablelog.core.schema.TableDefinition;
import java.util.List;
import java.util.stream.Collectors;

/** A row of the simulated table, which is partitioned by {@code tag}. Files hold one per line. */
record Row(long id, String tag, long amount) {
  static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, tag string, amount bigint", "tag");

  static byte[] encodeRows(List<Row> rows) {
    return rows.stream()
        .map(row -> row.id + "," + row.amount + "," + row.tag)
        .collect(Collectors.joining("\n"))
        .getBytes(UTF_8);
  }

  static List<Row> decodeRows(byte[] bytes) {
    return new String(bytes, UTF_8)
        .lines()
        .map(line -> line.split(",", 3))
        .map(cells -> new Row(Long.parseLong(cells[0]), cells[2], Long.parseLong(cells[1])))
        .toList();
  }
}
