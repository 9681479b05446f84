package io.tablelog.promisecheck.workload;

import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.query.QueryResult;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.KeyedRequest.KeyChange;
import io.tablelog.promisecheck.history.KeyedRequest.Replica;
import io.tablelog.promisecheck.history.KeyedRequest.Upsert;
import io.tablelog.promisecheck.history.KeyedRow;
import io.tablelog.promisecheck.history.Response;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.KeyedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The table with a primary key, and the calls that both clients and the coordinator make on it. */
public final class KeyedWorkload {
  static final List<String> COLUMNS = List.of("part", "id", "val", "note", "seq");

  /** Above the 500 KiB up to which a change batch is sent in the request. */
  private static final int PADDING_BYTE_COUNT = 600_000;

  private KeyedWorkload() {}

  public static TableDefinition createDefinition(Scenario scenario) {
    return TableDefinition.parseText(
            "part int, id bigint, val bigint, note bigint, seq bigint, padding binary", "part")
        .withPrimaryKey(List.of("id"), scenario == Scenario.SEQUENCED_UPSERTS ? "seq" : null);
  }

  public static String getReplicaWarehouse(String sourceWarehouse, Replica replica) {
    return sourceWarehouse + "-" + replica;
  }

  static Committed commitUpsert(Table table, Upsert upsert) {
    ChangeBatchBuilder builder = ChangeBatch.builder(table.getDefinition()).allowIgnoredChanges();
    for (int index = 0; index < upsert.changes().size(); index++) {
      KeyChange change = upsert.changes().get(index);
      KeyedRow row = change.row();
      if (change.isDelete()) {
        builder.addDelete(Map.of("id", row.id(), "seq", row.sequence()));
        continue;
      }
      Map<String, Object> values =
          new HashMap<>(
              Map.of(
                  "part", row.partition(),
                  "id", row.id(),
                  "val", row.value(),
                  "seq", row.sequence()));
      if (row.note() != KeyedRow.NULL_NOTE) {
        values.put("note", row.note());
      }
      boolean isPadded = upsert.isLarge() && index == upsert.changes().size() - 1;
      byte[] padding = new byte[isPadded ? PADDING_BYTE_COUNT : 0];
      new Random(row.value()).nextBytes(padding);
      values.put("padding", padding);
      builder.addUpsert(values);
    }
    long number = upsert.batch().number();
    KeyedTable keyed = KeyedTable.of(table);
    return upsert.namesPredecessor()
        ? keyed.commitBatch(
            builder.build(),
            Conversions.toBatchId(upsert.batch()),
            new PreviousBatch(number - 1, ""))
        : keyed.commitBatch(builder.build(), Conversions.toBatchId(upsert.batch()));
  }

  /** Returns the version that {@code snapshotSelector} selects, and the digest of its rows. */
  static Response queryRows(
      DataEngine engine, Catalog catalog, Function<Table, Snapshot> snapshotSelector) {
    String sql = "SELECT %s FROM %s".formatted(String.join(", ", COLUMNS), Workload.TABLE_NAME);
    try (QueryResult result = engine.runQuery(catalog, sql, snapshotSelector)) {
      List<KeyedRow> rows = new ArrayList<>();
      for (List<@Nullable Object> values : result) {
        rows.add(toRow(column -> values.get(COLUMNS.indexOf(column))));
      }
      return Response.createResult(result.getScans().get(0).version(), Digest.computeDigest(rows));
    }
  }

  static KeyedRow toRow(Function<String, @Nullable Object> valueByColumn) {
    return new KeyedRow(
        (int) toLong(valueByColumn.apply("part")),
        toLong(valueByColumn.apply("id")),
        toLong(valueByColumn.apply("val")),
        toLong(Objects.requireNonNullElse(valueByColumn.apply("note"), KeyedRow.NULL_NOTE)),
        toLong(valueByColumn.apply("seq")));
  }

  private static long toLong(@Nullable Object value) {
    return ((Number) Objects.requireNonNull(value, "A column of the result is null")).longValue();
  }
}
