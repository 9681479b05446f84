package io.tablelog.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.MemoryObjectStore;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.time.InstantSource;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ChangeBatchTest {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText(
              "id decimal(10,2), name string, seen timestamp, ratio float not null, flag boolean not null, day date not null,"
                  + " price decimal(30,1) not null, address struct<city string not null, zip int> not null,"
                  + " items list<struct<n int>> not null, counts map<string, bigint> not null")
          .withPrimaryKey(List.of("name", "id"), "seen");
  private static final Map<String, Object> ROW =
      Map.of(
          "id",
          new BigDecimal("1.50"),
          "name",
          "é",
          "seen",
          Instant.ofEpochSecond(20),
          "ratio",
          -0.0f,
          "flag",
          true,
          "day",
          LocalDate.of(2026, 1, 2),
          "price",
          new BigDecimal("-12345678901234567890123.4"),
          "address",
          Map.of("city", "Oslo", "zip", 150),
          "items",
          List.of(Map.of("n", 1)),
          "counts",
          Map.of("a", 2L));

  @Test
  void keepsEveryTypeThroughEncodingAndSchemaChanges() {
    Map<String, Object> deleted = withValue("name", "deleted");
    byte[] bytes =
        ChangeBatch.builder(DEFINITION).addUpsert(ROW).addDelete(deleted).build().toBytes();
    try (Catalog catalog =
        Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build()) {
      Table table = catalog.createTable("t", DEFINITION);
      KeyedTable keyed = KeyedTable.of(table);
      keyed.commitWithoutBatchId(ChangeBatch.fromBytes(bytes));
      assertThat(keyed.lookUpRows(Map.of("id", 1.5))).containsExactly(ROW);

      table.alterTable(
          SchemaChange.widenColumn("id", new DecimalType(30, 2)),
          SchemaChange.widenColumn("address.zip", PrimitiveType.BIGINT));
      keyed.commitWithoutBatchId(ChangeBatch.fromBytes(bytes));
      deleted.put("seen", Instant.ofEpochSecond(10));
      keyed.commitWithoutBatchId(ChangeBatch.builder(DEFINITION).addUpsert(deleted).build());

      assertThat(keyed.lookUpRows(Map.of("id", 1.5)))
          .containsExactly(withValue("address", Map.of("city", "Oslo", "zip", 150L)));
    }
  }

  @Test
  void keepsTheSignOfAZeroOfTheOtherFloatingPointClass() {
    TableDefinition definition =
        TableDefinition.parseText("id int, amount double, ratio float")
            .withPrimaryKey(List.of("id"));
    try (Catalog catalog =
        Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build()) {
      KeyedTable keyed = KeyedTable.of(catalog.createTable("t", definition));

      keyed.commitWithoutBatchId(
          ChangeBatch.builder(definition)
              .addUpsert(Map.of("id", 1, "amount", -0.0f, "ratio", -0.0))
              .build());

      assertThat(keyed.lookUpRows(Map.of("id", 1)))
          .containsExactly(Map.of("id", 1, "amount", -0.0, "ratio", -0.0f));
    }
  }

  @Test
  void refusesInvalidChangesWithoutAddingThem() {
    ChangeBatchBuilder builder = ChangeBatch.builder(DEFINITION);

    Map.of(
            withValue("name", null), "key or sequence column 'name'",
            withValue("seen", null), "key or sequence column 'seen'",
            withValue("flag", null), "'flag' cannot be null",
            withValue("address", Map.of("zip", 1)), "'city' cannot be null",
            withValue("id", new BigDecimal("1.005")), "Field 'id'",
            withValue("name", "\ud800"), "Field 'name'",
            withValue("seen", Instant.ofEpochSecond(0, 1)), "Field 'seen'",
            withValue("items", "text"), "cannot hold",
            withValue("unknown", 1), "no field 'unknown'")
        .forEach(
            (row, message) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> builder.addUpsert(row))
                    .withMessageContaining(message));

    assertThat(ChangeBatch.fromBytes(builder.build().toBytes()).getChangeCount()).isZero();
  }

  @Test
  void refusesNumbersThatAFloatingPointColumnWouldChange() {
    ChangeBatchBuilder builder =
        ChangeBatch.builder(
            TableDefinition.parseText("id int, amount double, ratio float")
                .withPrimaryKey(List.of("id")));

    for (Map<String, ?> row :
        List.<Map<String, ?>>of(
            Map.of("id", 1, "amount", (1L << 53) + 1),
            Map.of("id", 1, "amount", new BigDecimal("1e-400")),
            Map.of("id", 1, "ratio", (1 << 24) + 1),
            Map.of("id", 1, "ratio", BigInteger.TEN.pow(50)))) {
      assertThatIllegalArgumentException().isThrownBy(() -> builder.addUpsert(row));
    }
    builder
        .addUpsert(Map.of("id", 1, "amount", 1L << 53, "ratio", 100_000_010))
        .addUpsert(Map.of("id", 2, "amount", new BigDecimal("0.1"), "ratio", 0));

    assertThat(builder.build().getChangeCount()).isEqualTo(2);
  }

  @Test
  void refusesAPartitionValueOutOfRangeIfItWouldBeWritten() {
    TableDefinition levels =
        TableDefinition.parseText("level int, seen bigint", "truncate(1000, level)");
    ChangeBatchBuilder withMarkers =
        ChangeBatch.builder(levels.withPrimaryKey(List.of("level"), "seen"));
    Map<String, ?> row = Map.of("level", Integer.MIN_VALUE, "seen", 1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> withMarkers.addUpsert(row))
        .withMessageContaining("partition value");
    assertThatIllegalArgumentException().isThrownBy(() -> withMarkers.addDelete(row));
    withMarkers.addUpsert(Map.of("level", -2_147_483_000, "seen", 1));

    assertThat(withMarkers.build().getChangeCount()).isOne();
    assertThat(
            ChangeBatch.builder(levels.withPrimaryKey(List.of("level")))
                .addDelete(row)
                .build()
                .getChangeCount())
        .isOne();
  }

  @Test
  void refusesEqualBinaryMapKeys() {
    ChangeBatchBuilder builder =
        ChangeBatch.builder(
            TableDefinition.parseText("id int, maps list<map<binary, int>>")
                .withPrimaryKey(List.of("id")));
    byte[] key = {1};
    List<?> maps = List.of(Map.of(key, 1, key.clone(), 2));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> builder.addUpsert(Map.of("id", 1, "maps", maps)))
        .withMessageContaining("two equal keys");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> builder.addUpsert(new Object[] {1, maps}, BitSet.valueOf(new long[] {3})))
        .withMessageContaining("two equal keys");
    builder.addUpsert(
        Map.of("id", 1, "maps", List.of(Map.of(new byte[] {1}, 1, new byte[] {2}, 2))));

    assertThat(ChangeBatch.fromBytes(builder.build().toBytes()).getChangeCount()).isOne();
  }

  @Test
  void refusesTruncatedEncoding() {
    byte[] bytes = ChangeBatch.builder(DEFINITION).addUpsert(ROW).build().toBytes();

    for (int length = 0; length < bytes.length; length += 7) {
      byte[] truncated = Arrays.copyOf(bytes, length);
      assertThatIllegalArgumentException().isThrownBy(() -> ChangeBatch.fromBytes(truncated));
    }
  }

  private static Map<String, Object> withValue(String column, Object value) {
    Map<String, Object> row = new HashMap<>(ROW);
    row.put(column, value);
    return row;
  }
}
