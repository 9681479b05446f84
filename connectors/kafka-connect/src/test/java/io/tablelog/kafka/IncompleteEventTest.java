package io.tablelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.schema.SchemaChange;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import java.math.BigInteger;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The events of Debezium for PostgreSQL, which lack values, repeat, and get compacted. */
class IncompleteEventTest extends SinkFixture {
  private static final String PLACEHOLDER = "__debezium_unavailable_value";
  private static final String COLUMNS = "id bigint, name string not null, scores array<double>";
  private static final Schema ROW =
      SchemaBuilder.struct()
          .name("shop.public.users.Value")
          .field("id", Schema.INT32_SCHEMA)
          .field("name", Schema.STRING_SCHEMA)
          .field("scores", SchemaBuilder.array(Schema.FLOAT64_SCHEMA).optional().build())
          .build();
  private static final List<Double> SCORES = List.of(0.5);

  private String connector = "postgresql";
  private String sourceName = "shop";
  private long commitTimeMs = 1;
  private long nextLsn = 1;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "__p | {\"__p\":\"__p\"}",
        "hex:3c703e | <p>",
        "hex:3c703e | {\"<p>\":\"<p>\"}",
        "__p | X19w"
      })
  void keepsTheValueForEachFormOfThePlaceholder(String setting, String placeholder) {
    createTable("debezium", COLUMNS);
    properties.put("tablelog.unavailable-value", setting);
    produceEvent("c", null, createRow(1, "large", null));
    produceEvent("u", null, createRow(1, placeholder, SCORES));

    assertThat(drainWithErrors()).isEmpty();
    assertThat(lookUpRows(1)).containsExactly(Map.of("id", 1L, "name", "large", "scores", SCORES));
  }

  @ParameterizedTest
  @ValueSource(strings = {"debezium", "upsert"})
  void refusesAPlaceholderForARowThatTheTableLacks(String mode) {
    createTable(mode, "id bigint, name string, scores array<double>");
    produceChange("c", createRow(1, "stored", SCORES));
    startWorker().drainRecords();
    produceChange("u", createRow(1, PLACEHOLDER, List.of(1.0)));
    produceChange("u", createRow(2, PLACEHOLDER, SCORES));
    produceChange("u", createRow(3, PLACEHOLDER, SCORES));
    produceChange("u", createRow(3, "supplied", SCORES));

    assertThat(drainWithErrors()).singleElement().asString().contains("offset 4 of", "[name]");
    assertThat(lookUpRows(1))
        .containsExactly(Map.of("id", 1L, "name", "stored", "scores", List.of(1.0)));
    assertThat(lookUpRows(2)).isEmpty();
    assertThat(lookUpRows(3).get(0)).containsEntry("name", "supplied");
  }

  @Test
  void acceptsAPlaceholderAfterADeleteThatTheSequenceColumnSupersedes() {
    createTable("upsert", "id bigint, seen bigint, name string");
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id"), "seen"));
    produceValue(Map.of("id", 1, "seen", 10, "name", "stored"));
    produceRecord(PARTITION, Map.of("id", 1, "seen", 5), null);
    produceValue(Map.of("id", 1, "seen", 11, "name", PLACEHOLDER));

    assertThat(drainWithErrors()).isEmpty();
    assertThat(lookUpRows(1)).containsExactly(Map.of("id", 1L, "seen", 11L, "name", "stored"));
  }

  @Test
  void failsAtAPartialRecordUnderASequenceColumnDespiteTheErrorTolerance() {
    createTable("upsert", "id bigint, seen bigint, name string");
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id"), "seen"));
    produceValue(Map.of("id", 1, "seen", 10, "name", "stored"));
    produceValue(Map.of("id", 1, "seen", 11));

    assertThatThrownBy(this::drainWithErrors)
        .hasMessageContaining(SinkSettings.ALLOW_IGNORED_CHANGES);

    properties.put(SinkSettings.ALLOW_IGNORED_CHANGES, "true");
    assertThat(drainWithErrors()).isEmpty();
    assertThat(lookUpRows(1)).containsExactly(Map.of("id", 1L, "seen", 11L, "name", "stored"));
  }

  /** Without source positions, only the delete in the same commit settles the update. */
  @ParameterizedTest
  @CsvSource({"debezium, 1", "debezium, 100", "upsert, 100"})
  void toleratesRepeatedEvents(String mode, int recordsPerCommit) {
    createTable(mode, COLUMNS);
    produceChange("c", createRow(1, "large", null));
    produceChange("c", createRow(2, "small", null));
    for (int repetition = 0; repetition < 2; repetition++) {
      nextLsn = 10;
      produceChange("u", createRow(1, PLACEHOLDER, null));
      produceChange("u", createRow(2, "changed", null));
      produceChange("u", createRow(2, "changed", SCORES));
      produceChange("d", createRow(1, "", null));
      while (startWorker().pollRecords(recordsPerCommit) > 0) {}
    }

    assertThat(lookUpRows(1)).isEmpty();
    assertThat(lookUpRows(2))
        .containsExactly(Map.of("id", 2L, "name", "changed", "scores", SCORES));
  }

  @ParameterizedTest
  @CsvSource({"other-shard, 1", "shop, 2"})
  void takesNoEventOfAnotherDatabaseForARepeatedOne(String name, long timeMs) {
    createTable("debezium", COLUMNS);
    nextLsn = 100;
    produceChange("c", createRow(1, "a", null));
    startWorker().drainRecords();
    sourceName = name;
    commitTimeMs = timeMs;
    nextLsn = 1;
    produceChange("u", createRow(2, PLACEHOLDER, SCORES));

    assertThat(drainWithErrors()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"debezium", "upsert"})
  void refusesANullThatMayStandForAnUnchangedArray(String mode) {
    createTable(mode, COLUMNS);
    produceChange("c", createRow(1, "old", SCORES));
    produceChange("c", createRow(2, "old", null));
    startWorker().drainRecords();
    produceChange("u", createRow(1, "new", null));
    produceChange("u", createRow(2, "new", null));
    produceChange("c", createRow(3, "moved", null)).headers().addInt("__debezium.oldkey", 4);

    assertThat(drainWithErrors())
        .hasSize(2)
        .allSatisfy(message -> assertThat(message).contains("REPLICA IDENTITY FULL"));
    assertThat(lookUpRows(1).get(0)).containsEntry("scores", SCORES);
    assertThat(lookUpRows(2).get(0)).containsEntry("name", "new");
    assertThat(lookUpRows(3)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"debezium", "upsert"})
  void storesANullArrayUnderAFullIdentity(String mode) {
    createTable(mode, COLUMNS);
    produceChange("c", createRow(1, "old", SCORES));
    if (mode.equals("debezium")) {
      produceEvent("u", createRow(1, "old", SCORES), createRow(1, "old", null));
    } else {
      properties.put("tablelog.replica-identity", "full");
      produceValue(createRow(1, "old", null));
    }

    assertThat(drainWithErrors()).isEmpty();
    assertThat(lookUpRows(1).get(0)).containsEntry("scores", null);
  }

  @ParameterizedTest
  @CsvSource({"30000, 1", "10, 0"})
  void refusesANullOnlyForANumericThatMayBeStoredOutOfLine(int digitCount, int errorCount) {
    createTable("debezium", "id bigint, amount string");
    properties.put("tablelog.source.decimal.handling.mode", "precise");
    Schema numeric =
        SchemaBuilder.struct()
            .name(ColumnTypes.DEBEZIUM_DECIMAL)
            .optional()
            .field("scale", Schema.INT32_SCHEMA)
            .field("value", Schema.BYTES_SCHEMA)
            .build();
    Schema row =
        SchemaBuilder.struct().field("id", Schema.INT32_SCHEMA).field("amount", numeric).build();
    byte[] unscaled = new BigInteger("7".repeat(digitCount)).toByteArray();
    produceChange(
        "c",
        new Struct(row)
            .put("id", 1)
            .put("amount", new Struct(numeric).put("scale", 0).put("value", unscaled)));
    startWorker().drainRecords();
    produceChange("u", new Struct(row).put("id", 1));

    assertThat(drainWithErrors()).hasSize(errorCount);
    assertThat(lookUpRows(1).get(0))
        .containsEntry("amount", errorCount == 0 ? null : "7".repeat(digitCount));
  }

  @Test
  void appliesATombstoneWhoseDeleteEventWasCompacted() {
    createTable("debezium", COLUMNS);
    produceEvent("c", null, createRow(1, "a", null));
    produceEvent("c", null, createRow(2, "b", null));
    startWorker().drainRecords();
    produceRecord(PARTITION, Map.of("id", 1), null);
    produceRecord(PARTITION, "{\"id\":2}", null);

    assertThat(drainWithErrors()).singleElement().asString().contains("key.converter");
    assertThat(lookUpRows(1)).isEmpty();
  }

  @Test
  void refusesEventsThatLackTheOldValueOfAWiderKey() {
    createWiderKey();
    for (int id = 1; id <= 4; id++) {
      produceEvent("c", null, createRow(id, "north", null));
    }
    startWorker().drainRecords();
    produceEvent("d", createRow(1, "", null), null);
    produceEvent("u", null, createRow(2, "south", SCORES));
    produceRecord(PARTITION, Map.of("id", 3), null);
    produceEvent("u", null, createRow(4, "north", SCORES));

    assertThat(drainWithErrors()).hasSize(3);
    assertThat(lookUpRows(2)).extracting(row -> row.get("name")).containsExactly("north");
    assertThat(lookUpRows(4).get(0)).containsEntry("scores", SCORES);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void appliesEventsAndTombstonesOfAWiderKeyUnderAFullIdentity(int recordsPerCommit) {
    createWiderKey();
    produceRecord(PARTITION, Map.of("id", 9), null);
    produceEvent("c", null, createRow(1, "", null));
    produceEvent("c", null, createRow(2, "north", null));
    produceEvent("d", createRow(1, "", null), null);
    produceRecord(PARTITION, Map.of("id", 1), null);
    produceEvent("u", createRow(2, "north", null), createRow(2, "south", SCORES));

    while (startWorker().pollRecords(recordsPerCommit) > 0) {}

    assertThat(lookUpRows(1)).isEmpty();
    assertThat(lookUpRows(2)).extracting(row -> row.get("name")).containsExactly("south");
  }

  @ParameterizedTest
  @ValueSource(strings = {"u", "d", "c"})
  void refusesAnEventOfAWiderKeyWhosePredecessorWasCompacted(String operation) {
    enableCompaction();
    createWiderKey();
    produceEvent("c", null, createRow(1, "north", SCORES));
    startWorker().drainRecords();
    produceEvent("u", createRow(1, "north", SCORES), createRow(1, "south", SCORES));
    produceEvent(
        operation,
        operation.equals("c") ? null : createRow(1, "south", SCORES),
        operation.equals("d") ? null : createRow(1, "south", List.of()));
    log.get(PARTITION).remove(1);

    assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining("compaction");
    assertThat(lookUpRows(1)).extracting(row -> row.get("name")).containsExactly("north");

    KeyedTable.of(table)
        .commitWithoutBatchId(
            ChangeBatch.builder(table.getDefinition())
                .addDelete(Map.of("id", 1, "name", "north"))
                .build());
    startWorker().drainRecords();
    assertThat(lookUpRows(1)).hasSize(operation.equals("d") ? 0 : 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 100})
  void appliesCompactedEventsOfAWiderKeyThatLeaveNoOldRow(int recordsPerCommit) {
    enableCompaction();
    createWiderKey();
    produceEvent("c", null, createRow(1, "north", SCORES));
    startWorker().drainRecords();
    produceEvent("c", null, createRow(2, "north", SCORES));
    produceEvent("u", createRow(2, "north", SCORES), createRow(2, "south", SCORES));
    produceEvent("u", createRow(1, "north", SCORES), createRow(1, "south", SCORES));
    produceEvent("u", createRow(1, "south", SCORES), createRow(1, "east", SCORES));
    produceEvent("d", createRow(2, "south", SCORES), null);
    produceEvent("c", null, createRow(2, "west", SCORES));
    log.get(PARTITION).remove(1);

    while (startWorker().pollRecords(recordsPerCommit) > 0) {}

    assertThat(lookUpRows(1)).extracting(row -> row.get("name")).containsExactly("east");
    assertThat(lookUpRows(2)).extracting(row -> row.get("name")).containsExactly("west");
  }

  /** The gap is in the commit of another task than the placeholder. */
  @ParameterizedTest
  @CsvSource({"debezium, name", "upsert, name", "debezium, scores", "upsert, scores"})
  void refusesToKeepALargeValueWhoseUpdateWasCompacted(String mode, String column) {
    enableCompaction();
    createTable(mode, COLUMNS);
    boolean hasPlaceholder = column.equals("name");
    produceChange("c", createRow(1, "old", null));
    startWorker().drainRecords();
    produceChange("u", createRow(1, "new", SCORES));
    produceChange("c", createRow(2, "other", null));
    produceChange(
        "u", hasPlaceholder ? createRow(1, PLACEHOLDER, SCORES) : createRow(1, "new", null));
    log.get(PARTITION).remove(1);
    startWorker().pollRecords(1);

    assertThat(drainWithErrors())
        .singleElement()
        .asString()
        .contains("[" + column + "]", "compaction");

    produceChange("u", createRow(2, PLACEHOLDER, SCORES));
    assertThat(drainWithErrors()).isEmpty();
    assertThat(lookUpRows(2)).containsExactly(Map.of("id", 2L, "name", "other", "scores", SCORES));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsALargeValueIfCompactionHasRemovedNoUnreadRecord(boolean isTransactional) {
    brokers.isTransactional = isTransactional;
    brokers.minCompactionLag = Optional.of(Duration.ofDays(isTransactional ? 7 : 0));
    createTable("debezium", COLUMNS);
    produceChange("c", createRow(1, "large", null));
    startWorker().drainRecords();
    produceChange("u", createRow(1, PLACEHOLDER, SCORES)).timestampMs = System.currentTimeMillis();
    log.get(PARTITION).remove(0);

    assertThat(drainWithErrors()).isEmpty();
    assertThat(lookUpRows(1)).containsExactly(Map.of("id", 1L, "name", "large", "scores", SCORES));
  }

  /** Without a later record, the task finds the gap while the partition is idle. */
  @ParameterizedTest
  @CsvSource({"debezium, true", "upsert, true", "upsert, false"})
  void refusesAGapThatIsOlderThanTheRetentionOfTombstones(String mode, boolean hasLaterRecord) {
    enableCompaction();
    createTable(mode, COLUMNS);
    produceChange("c", createRow(1, "deleted", null));
    startWorker().drainRecords();
    if (hasLaterRecord) {
      produceRecord(PARTITION, Map.of("id", 1), null);
      produceChange("c", createRow(2, "later", null));
      log.get(PARTITION).remove(1);
    } else {
      brokers.isTransactional = true;
    }
    brokers.deleteRetention = Duration.ZERO;
    Runnable runTask =
        () -> {
          SimulatedWorker worker = startWorker();
          worker.drainRecords();
          worker.passIdleInterval();
        };

    assertThatThrownBy(runTask::run).hasMessageContaining("delete.retention.ms");
    assertThat(lookUpRows(2)).isEmpty();
    brokers.deleteRetention = Duration.ofDays(1);
    runTask.run();

    assertThat(lookUpRows(2)).hasSize(hasLaterRecord ? 1 : 0);
  }

  @Test
  void passesARecentGapWithoutTheRightToReadTheTopicsConfiguration() {
    brokers.deniesDescribeConfigs = true;
    createTable("debezium", COLUMNS);
    produceChange("c", createRow(1, "first", null));
    produceChange("c", createRow(2, "second", null));
    SimulatedWorker worker = startWorker();

    worker.drainRecords();
    worker.passIdleInterval();

    assertThat(lookUpRows(2)).hasSize(1);
    produceChange("c", createRow(3, "third", null));
    produceChange("u", createRow(3, PLACEHOLDER, null));
    assertThatThrownBy(startWorker()::drainRecords).hasMessageContaining("DescribeConfigs");
  }

  @Test
  void refusesADeleteWhoseKeyIsOutsideTheReplicaIdentity() {
    createTable("debezium", COLUMNS);
    produceEvent("c", null, createRow(0, "system", null));
    produceEvent("c", null, createRow(1, "ann", null));
    produceEvent("d", createRow(0, "ann", null), null);
    produceRecord(PARTITION, Map.of("id", 0), null);

    assertThat(drainWithErrors()).singleElement().asString().contains("replica identity");
    assertThat(lookUpRows(0)).hasSize(1);
  }

  /** The old image is that of the default identity, or of the full one. */
  @ParameterizedTest
  @ValueSource(strings = {"", "system"})
  void deletesTheKeyZero(String oldName) {
    createTable("debezium", COLUMNS);
    produceEvent("c", null, createRow(0, "system", null));
    startWorker().drainRecords();
    produceEvent("d", createRow(0, oldName, null), null);

    assertThat(drainWithErrors()).isEmpty();
    assertThat(lookUpRows(0)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"postgresql, full", "postgresql, default", "mysql, unknown"})
  void acceptsADeleteOfTheAbsentKeyZeroIfTheImageIsReliable(String source, String identity) {
    createTable("debezium", COLUMNS);
    connector = source;
    properties.put("tablelog.replica-identity", identity);
    produceEvent("d", createRow(0, "system", null), null);

    assertThat(drainWithErrors()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {SOURCE_SKIPPED_OPERATIONS, SOURCE_REPLACES_NULLS})
  void refusesEventsUntilTheSourcesSettingIsDeclared(String setting) {
    createTable("debezium", COLUMNS);
    produceEvent("c", null, createRow(1, "ann", null));
    String value = properties.remove(setting);

    assertThatThrownBy(this::startWorker).hasMessageContaining(setting + "=" + value);
    properties.put(setting, "maybe");
    assertThatThrownBy(this::startWorker).hasMessageContaining(setting);
    properties.put(setting, value);
    startWorker().drainRecords();

    assertThat(lookUpRows(1)).hasSize(1);
  }

  @Test
  void refusesAnUpdateOfAnAbsentKeyUntilTheIdentityIsDeclared() {
    createTable("debezium", COLUMNS);
    properties.put("errors.tolerance", "all");
    produceEvent("c", null, createRow(1, "ann", SCORES));
    produceEvent("u", null, createRow(1, "anna", SCORES));
    startWorker().drainRecords();
    produceEvent("u", null, createRow(2, "anna", SCORES));

    assertThatThrownBy(startWorker()::drainRecords)
        .hasMessageContaining("tablelog.replica-identity=default");
    assertThat(lookUpRows(2)).isEmpty();
    properties.put("tablelog.replica-identity", "default");
    startWorker().drainRecords();

    assertThat(lookUpRows(2)).hasSize(1);
  }

  @Test
  void insertsAnUpdateWhoseCreateWasInvalid() {
    createTable("debezium", COLUMNS);
    properties.put("tablelog.replica-identity", "default");
    produceEvent("c", null, createRow(1, PLACEHOLDER, SCORES));
    produceEvent("u", null, createRow(1, "ann", SCORES));

    assertThat(drainWithErrors()).singleElement().asString().contains("offset 0 of");
    assertThat(lookUpRows(1)).containsExactly(Map.of("id", 1L, "name", "ann", "scores", SCORES));
  }

  @Test
  void insertsAnUpdateWhoseCreateCompactionHasRemoved() {
    createTable("debezium", COLUMNS);
    enableCompaction();
    produceEvent("c", null, createRow(1, "ann", SCORES));
    produceEvent("c", null, createRow(2, "bob", SCORES));
    produceEvent("u", null, createRow(2, "bobby", SCORES));
    log.get(PARTITION).remove(1);

    startWorker().drainRecords();

    assertThat(lookUpRows(2)).hasSize(1);
  }

  private void enableCompaction() {
    brokers.isTransactional = false;
    brokers.minCompactionLag = Optional.of(Duration.ZERO);
  }

  private void createWiderKey() {
    createTable("debezium", COLUMNS);
    table.alterTable(SchemaChange.setPrimaryKey(List.of("id", "name")));
  }

  private static Struct createRow(int id, String name, List<Double> scores) {
    return new Struct(ROW).put("id", id).put("name", name).put("scores", scores);
  }

  /** Produces an event of the default identity, which is flattened in upsert mode. */
  private SimulatedRecord produceChange(String operation, Struct row) {
    boolean isDelete = operation.equals("d");
    return properties.get("tablelog.mode").equals("upsert")
        ? produceRecord(PARTITION, Map.of("id", row.get("id")), isDelete ? null : row)
        : produceEvent(operation, isDelete ? row : null, isDelete ? null : row);
  }

  private SimulatedRecord produceEvent(String operation, Struct before, Struct after) {
    Map<String, Object> event = new HashMap<>();
    event.put("op", operation);
    event.put("before", before);
    event.put("after", after);
    event.put(
        "source",
        Map.of(
            "connector",
            connector,
            "name",
            sourceName,
            "ts_ms",
            commitTimeMs,
            "sequence",
            "[null,\"%s\"]".formatted(nextLsn++)));
    return produceRecord(
        PARTITION, Map.of("id", (after == null ? before : after).get("id")), event);
  }
}
