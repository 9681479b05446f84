package io.tablelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** PostgreSQL's log omits generated columns, and Debezium sends null for a numeric NaN. */
class PostgresDeclarationTest extends SinkFixture {
  private static final String GENERATED_COLUMNS = "tablelog.source.generated-columns";
  private static final String DECIMAL_MODE = "tablelog.source.decimal.handling.mode";
  private static final Schema NUMERIC = Decimal.builder(2).optional().build();

  @BeforeEach
  void declareIdentity() {
    properties.put("tablelog.replica-identity", "full");
    properties.put("errors.tolerance", "all");
  }

  /** The generated column is total = 10 * quantity. */
  @Test
  void keepsNoOutdatedValueOfAGeneratedColumn() {
    createTable("debezium", "id bigint, quantity int, total int");
    produceValue(Map.of("op", "r", "after", Map.of("id", 1, "quantity", 1, "total", 10)));
    startWorker().drainRecords();
    produceValue(
        Map.of(
            "op",
            "u",
            "before",
            Map.of("id", 1, "quantity", 1),
            "after",
            Map.of("id", 1, "quantity", 2)));

    assertThatThrownBy(startWorker()::drainRecords)
        .hasMessageContainingAll("[total]", GENERATED_COLUMNS + "=false");
    assertThat(lookUpRows(1)).containsExactly(Map.of("id", 1L, "quantity", 1, "total", 10));

    properties.put(GENERATED_COLUMNS, "false");
    startWorker().drainRecords();
    assertThat(lookUpRows(1)).containsExactly(Map.of("id", 1L, "quantity", 2, "total", 10));
  }

  @ParameterizedTest
  @ValueSource(strings = {"debezium", "upsert", "append"})
  void refusesANewRowThatLacksAColumn(String mode) {
    createTable(mode, "id bigint, amount string, total int");
    produceRow(createRow(Schema.STRING_SCHEMA, "1"));

    assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining("[total]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"c", "r"})
  void acceptsAnAbsentColumnOnlyIfTheLogHasItInAnotherEvent(String laterOperation) {
    createTable("debezium", "id bigint, total int");
    produceValue(Map.of("op", "c", "after", Map.of("id", 1)));
    produceValue(Map.of("op", laterOperation, "after", Map.of("id", 2, "total", 5)));

    if (laterOperation.equals("r")) {
      assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining("[total]");
    } else {
      assertThat(drainWithErrors()).isEmpty();
      assertThat(table.getSnapshot().getRowCount()).isEqualTo(2);
    }
  }

  @Test
  void refusesANullArrayOfNumericText() {
    createTable("debezium", "id bigint, amount array<decimal(10,2)>");
    produceRow(createRow(SchemaBuilder.array(Schema.STRING_SCHEMA).optional().build(), null));

    assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining("null in every mode");
  }

  @ParameterizedTest
  @CsvSource({"postgresql, r", "mysql, c"})
  void acceptsAnAbsentColumnThatCannotBeGenerated(String connector, String operation) {
    createTable("debezium", "id bigint, total int");
    produceValue(
        Map.of(
            "op", operation, "after", Map.of("id", 1), "source", Map.of("connector", connector)));

    assertThat(drainWithErrors()).isEmpty();
    assertThat(lookUpRows(1)).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"debezium, false", "debezium, true", "upsert, false", "append, false"})
  void refusesANullNumericUntilTheModeIsDeclared(String mode, boolean isArray) {
    createTable(mode, "id bigint, amount " + (isArray ? "array<decimal(10,2)>" : "decimal(10,2)"));
    produceRow(
        createRow(isArray ? SchemaBuilder.array(NUMERIC).optional().build() : NUMERIC, null));

    assertThatThrownBy(startWorker()::drainRecords)
        .hasMessageContainingAll("'amount'", DECIMAL_MODE + "=string");
    assertThat(table.getSnapshot().getRowCount()).isZero();
    properties.put(DECIMAL_MODE, "precise");
    startWorker().drainRecords();

    assertThat(table.getSnapshot().getRowCount()).isOne();
  }

  @Test
  void refusesANullDecimalWithoutASchema() {
    createTable("debezium", "id bigint, amount decimal(10,2)");
    Map<String, Object> row = new HashMap<>(Map.of("id", 1));
    row.put("amount", null);
    produceRow(row);

    assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining(DECIMAL_MODE);
  }

  @Test
  void needsNoDeclarationForNumbersOrForText() {
    createTable("debezium", "id bigint, amount decimal(10,2)");
    produceRow(createRow(Schema.OPTIONAL_STRING_SCHEMA, null));
    produceRow(createRow(NUMERIC, new BigDecimal("1.50")));
    produceRow(createRow(Schema.OPTIONAL_STRING_SCHEMA, "NAN"));

    assertThat(drainWithErrors()).singleElement().asString().contains("amount");
    assertThat(lookUpRows(1)).containsExactly(Map.of("id", 1L, "amount", new BigDecimal("1.50")));
  }

  private static Struct createRow(Schema amountSchema, Object amount) {
    Schema schema =
        SchemaBuilder.struct()
            .name("shop.public.users.Value")
            .field("id", Schema.INT64_SCHEMA)
            .field("amount", amountSchema)
            .build();
    return new Struct(schema).put("id", 1L).put("amount", amount);
  }

  private void produceRow(Object row) {
    boolean isFlattened = !properties.get("tablelog.mode").equals("debezium");
    produceValue(isFlattened ? row : Map.of("op", "c", "after", row));
  }
}
