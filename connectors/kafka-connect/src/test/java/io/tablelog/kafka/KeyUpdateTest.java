package io.tablelog.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates of a key, which must not be deferrable, with repeated and replayed events. */
@Tag("slow")
class KeyUpdateTest extends SinkFixture {
  private static final int MOVE_TRANSACTION_ID = 2;
  private static final int SEED_COUNT = 50;

  private long nextLsn = 1;
  private String sourceName = "shop";

  @BeforeEach
  void createKeyedTable() {
    createTable("debezium", "id bigint, name string");
    properties.put("tablelog.replica-identity", "full");
  }

  @ParameterizedTest
  @CsvSource({"debezium,", "debezium, true", "upsert,", "upsert, true"})
  void refusesToStartUnlessTheKeyIsDeclaredNotDeferrable(String mode, String declaration) {
    setMode(mode);
    if (mode.equals("upsert")) {
      properties.put("transforms.flatten.type", "io.debezium.transforms.ExtractNewRecordState");
    }
    properties.compute(SOURCE_DEFERRABLE_KEY, (name, value) -> declaration);

    assertThatThrownBy(this::startWorker)
        .hasMessageContainingAll(SOURCE_DEFERRABLE_KEY + "=false", "tablelog.mode=append");
  }

  @Test
  void refusesAKeyUpdateThatTheSourceHasFlattenedUntilTheKeyIsDeclared() {
    setMode("upsert");
    properties.remove(SOURCE_DEFERRABLE_KEY);
    properties.put("errors.tolerance", "all");
    produceValue(Map.of("id", 1, "name", "a"));
    startWorker().drainRecords();
    moveFlattenedRow(1, 2, "a");

    assertThatThrownBy(startWorker()::drainRecords)
        .hasMessageContaining(SOURCE_DEFERRABLE_KEY + "=false");
    assertThat(listNames()).containsExactly("a", "", "");
    properties.put(SOURCE_DEFERRABLE_KEY, "false");
    startWorker().drainRecords();

    assertThat(listNames()).containsExactly("", "a", "");
  }

  @Test
  void appendsTheEventsOfADeferrableKey() {
    setMode("append");
    properties.put(SOURCE_DEFERRABLE_KEY, "true");
    properties.put("transforms.flatten.type", "io.debezium.transforms.ExtractNewRecordState");
    produceValue(Map.of("id", 1, "name", "a"));

    assertThat(drainWithErrors()).isEmpty();
    assertThat(listNames()).containsExactly("a", "", "");
  }

  @Test
  void shiftsRowsToUnusedKeys() {
    insertRows("a", "b");
    moveRow(2, 3, "b", MOVE_TRANSACTION_ID);
    moveRow(1, 2, "a", MOVE_TRANSACTION_ID);

    assertThat(drainWithErrors()).isEmpty();
    assertThat(listNames()).containsExactly("", "a", "b");
  }

  @Test
  void movesOneRowTwiceInATransaction() {
    insertRows("a");
    moveRow(1, 2, "a", MOVE_TRANSACTION_ID);
    moveRow(2, 3, "a", MOVE_TRANSACTION_ID);

    assertThat(drainWithErrors()).isEmpty();
    assertThat(listNames()).containsExactly("", "", "a");
  }

  /** The added column is null in the old image, or has the value of a volatile default. */
  @ParameterizedTest
  @NullSource
  @ValueSource(ints = 5)
  void appliesARepeatedUpdateOfAColumnThatItsTransactionAdded(Integer initialRank) {
    table.alterTable(new SchemaChange.AddColumn(List.of("rank"), PrimitiveType.INT));
    properties.put("tablelog.source.generated-columns", "false");
    Map<String, Object> before = new HashMap<>(Map.of("id", 1, "name", "a"));
    before.put("rank", initialRank);
    Map<String, Object> after = Map.of("id", 1, "name", "b", "rank", 6);
    for (int delivery = 0; delivery < 2; delivery++) {
      nextLsn = 1;
      produceEvent("c", 1, "a", 1);
      produceValue(Map.of("op", "u", "before", before, "after", after, "source", createSource(1)));

      assertThat(drainWithErrors()).isEmpty();
      assertThat(listNames()).containsExactly("b", "", "");
    }
  }

  @Test
  void deletesANewRowAfterItsEventsHaveBeenRepeated() {
    for (int delivery = 0; delivery < 2; delivery++) {
      nextLsn = 1;
      produceEvent("c", 1, "first", 1);
      moveRow(1, 2, "first", 1);
      produceEvent("c", 1, "second", 2);
      startWorker().drainRecords();
    }
    produceEvent("d", 1, "second", 2);

    assertThat(drainWithErrors()).isEmpty();
    assertThat(listNames()).containsExactly("", "first", "");
  }

  /** With an ordinary key, as after a reset of the offsets, no displaced row may return. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesANewRowAlthoughTheTableWasAheadOfTheTopic(boolean commitsBetween) {
    KeyedTable.of(table)
        .commitWithoutBatchId(
            ChangeBatch.builder(table.getDefinition())
                .addUpsert(Map.of("id", 1, "name", "later"))
                .build());
    produceEvent("c", 1, "new", MOVE_TRANSACTION_ID);
    if (commitsBetween) {
      startWorker().drainRecords();
    }
    produceEvent("d", 1, "new", MOVE_TRANSACTION_ID);

    assertThat(drainWithErrors()).isEmpty();
    assertThat(lookUpRows(1)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletesANewRowWhoseKeyATruncationHasFreed(boolean commitsBetween) {
    properties.put(SOURCE_SKIPPED_OPERATIONS, "t");
    insertRows("truncated");
    produceEvent("c", 1, "new", MOVE_TRANSACTION_ID);
    if (commitsBetween) {
      startWorker().drainRecords();
    }
    produceEvent("d", 1, "new", MOVE_TRANSACTION_ID);

    assertThat(drainWithErrors()).isEmpty();
    assertThat(lookUpRows(1)).isEmpty();
  }

  private enum Delivery {
    ONCE,
    /** Debezium resumes at any earlier event, also inside a transaction. */
    REPEATED,
    /** The table has the effect of the events, but no position shows it, as after a reset. */
    REPLAYED
  }

  @ParameterizedTest
  @EnumSource
  void matchesASourceWhoseKeyIsDeclaredNotDeferrable(Delivery delivery) {
    List<String> errors = collectErrors();

    assertThat(listWrongSeeds(delivery, errors)).isEmpty();
    assertThat(errors).isEmpty();
  }

  /**
   * Runs two random transactions on three new keys for each seed. Returns the seeds after which the
   * table differs from the source, although {@code errors} has not grown.
   */
  private List<Integer> listWrongSeeds(Delivery delivery, List<String> errors) {
    List<Integer> wrongSeeds = new ArrayList<>();
    log.put(PARTITION, new ArrayList<>());
    SimulatedWorker worker = startWorker();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(seed);
      int firstId = 3 * seed + 1;
      Map<String, Integer> idsByName = new LinkedHashMap<>();
      List<Runnable> events = new ArrayList<>();
      addRandomTransaction(random, firstId, idsByName, 2L * seed + 1, events);
      addRandomTransaction(random, firstId, idsByName, 2L * seed + 2, events);
      int errorCount = errors.size();
      int sentCount = delivery == Delivery.ONCE ? 0 : 1 + random.nextInt(events.size());
      int resumedIndex = delivery == Delivery.REPEATED ? random.nextInt(sentCount) : 0;
      long firstLsn = nextLsn;
      events.subList(0, sentCount).forEach(Runnable::run);
      if (delivery == Delivery.REPLAYED) {
        worker.drainRecords();
        sourceName = "shop-" + seed;
      }
      nextLsn = firstLsn + resumedIndex;
      events.subList(resumedIndex, events.size()).forEach(Runnable::run);
      while (worker.pollRecords(seed % 2 == 0 ? Integer.MAX_VALUE : 1 + random.nextInt(8)) > 0) {}

      Object[] expectedNames = {"", "", ""};
      idsByName.forEach((name, id) -> expectedNames[id - firstId] = name);
      if (errors.size() == errorCount && !listNames(firstId).equals(List.of(expectedNames))) {
        wrongSeeds.add(seed);
      }
    }
    return wrongSeeds;
  }

  private void addRandomTransaction(
      Random random,
      int firstId,
      Map<String, Integer> idsByName,
      long transactionId,
      List<Runnable> events) {
    for (int step = 0; step < 8; step++) {
      String newName = "row-" + transactionId + "-" + step;
      int newId = firstId + random.nextInt(3);
      boolean mayTakeKey = !idsByName.containsValue(newId);
      int operation = idsByName.isEmpty() ? 0 : random.nextInt(4);
      if (operation == 0 && mayTakeKey) {
        idsByName.put(newName, newId);
        events.add(() -> produceEvent("c", newId, newName, transactionId));
        continue;
      }
      String name = Iterables.get(idsByName.keySet(), random.nextInt(idsByName.size()));
      int id = idsByName.remove(name);
      if (operation == 1) {
        events.add(() -> produceEvent("d", id, name, transactionId));
      } else if (operation == 2 && mayTakeKey && newId != id) {
        idsByName.put(name, newId);
        events.add(() -> moveRow(id, newId, name, transactionId));
      } else {
        idsByName.put(newName, id);
        events.add(() -> updateRow(id, name, id, newName, transactionId));
      }
    }
  }

  @Test
  void movesARowWhoseOldImageDiffersFromTheStoredOne() {
    insertRows("a");
    moveRow(1, 2, "a padded by ALTER TABLE", MOVE_TRANSACTION_ID);

    assertThat(drainWithErrors()).isEmpty();
    assertThat(listNames()).containsExactly("", "a padded by ALTER TABLE", "");
  }

  @Test
  void shiftsAKeyThatIsNotTheSourcesPrimaryKey() {
    insertRows("a", "b");
    updateRow(2, "b", 3, "b");
    updateRow(1, "a", 2, "a");

    assertThat(drainWithErrors()).isEmpty();
    assertThat(listNames()).containsExactly("", "a", "b");
  }

  @Test
  void updatesAndDeletesNewRowsWhoseImagesATransformHasMasked() {
    produceEvent("c", 1, "masked", MOVE_TRANSACTION_ID);
    updateRow(1, "a", 1, "updated");
    produceEvent("c", 2, "masked", MOVE_TRANSACTION_ID);
    produceEvent("d", 2, "b", MOVE_TRANSACTION_ID);

    assertThat(drainWithErrors()).isEmpty();
    assertThat(listNames()).containsExactly("updated", "", "");
  }

  @Test
  void movesARowAgainAfterRepeatedEventsInUpsertMode() {
    setMode("upsert");
    produceValue(Map.of("id", 1, "name", "a"));
    for (int delivery = 0; delivery < 2; delivery++) {
      startWorker().drainRecords();
      moveFlattenedRow(1, 2, "a");
      produceValue(Map.of("id", 2, "name", "b"));
    }
    moveFlattenedRow(2, 3, "b");

    assertThat(drainWithErrors()).isEmpty();
    assertThat(listNames()).containsExactly("", "", "b");
  }

  private void moveFlattenedRow(int oldId, int newId, String name) {
    produceRecord(PARTITION, Map.of("id", oldId), null)
        .headers()
        .addInt("__debezium.newkey", newId);
    produceRecord(PARTITION, null, Map.of("id", newId, "name", name))
        .headers()
        .addInt("__debezium.oldkey", oldId);
  }

  private void updateRow(int oldId, String oldName, int id, String name) {
    updateRow(oldId, oldName, id, name, MOVE_TRANSACTION_ID);
  }

  private void updateRow(int oldId, String oldName, int id, String name, long transactionId) {
    produceValue(
        Map.of(
            "op", "u",
            "before", Map.of("id", oldId, "name", oldName),
            "after", Map.of("id", id, "name", name),
            "source", createSource(transactionId)));
  }

  @Test
  void refusesToVacateAnotherKeyThanTheRecordsUnlessItIsDeclaredUnique() {
    properties.remove(UNIQUE_TABLE_KEY);
    insertRows("a", "b");
    shiftRowKeyedByName(2, "b");
    shiftRowKeyedByName(1, "a");

    assertThatThrownBy(this::drainWithErrors).hasStackTraceContaining(UNIQUE_TABLE_KEY + "=true");
    assertThat(listNames()).containsExactly("a", "b", "");

    properties.put(UNIQUE_TABLE_KEY, "true");
    assertThat(drainWithErrors()).isEmpty();
    assertThat(listNames()).containsExactly("", "a", "b");
  }

  @Test
  void vacatesTheRecordsKeyWithoutThatDeclaration() {
    properties.remove(UNIQUE_TABLE_KEY);
    insertRows("a", "b");
    produceEvent("d", 1, "a", MOVE_TRANSACTION_ID);

    assertThat(drainWithErrors()).isEmpty();
    assertThat(listNames()).containsExactly("", "b", "");
  }

  private void shiftRowKeyedByName(int id, String name) {
    produceRecord(
        PARTITION,
        Map.of("name", name),
        Map.of(
            "op", "u",
            "before", Map.of("id", id, "name", name),
            "after", Map.of("id", id + 1, "name", name),
            "source", createSource(MOVE_TRANSACTION_ID)));
  }

  private void insertRows(String... names) {
    for (int index = 0; index < names.length; index++) {
      produceEvent("c", index + 1, names[index], 1);
    }
    startWorker().drainRecords();
  }

  private void moveRow(int oldId, int newId, String name, long transactionId) {
    produceEvent("d", oldId, name, transactionId).headers().addInt("__debezium.newkey", newId);
    produceRecord(PARTITION, Map.of("id", oldId), null);
    nextLsn--;
    produceEvent("c", newId, name, transactionId).headers().addInt("__debezium.oldkey", oldId);
  }

  private SimulatedRecord produceEvent(String operation, int id, String name, long transactionId) {
    return produceRecord(
        PARTITION,
        Map.of("id", id),
        Map.of(
            "op",
            operation,
            operation.equals("d") ? "before" : "after",
            Map.of("id", id, "name", name),
            "source",
            createSource(transactionId)));
  }

  private Map<String, Object> createSource(long transactionId) {
    return Map.of(
        "txId",
        transactionId,
        "name",
        sourceName,
        "ts_ms",
        transactionId,
        "sequence",
        "[null,\"%s\"]".formatted(nextLsn++));
  }

  /** Returns the names of the ids 1 to 3, and "" for an absent row. */
  private List<Object> listNames() {
    return listNames(1);
  }

  private List<Object> listNames(int firstId) {
    return List.of(firstId, firstId + 1, firstId + 2).stream()
        .map(this::lookUpRows)
        .map(rows -> rows.isEmpty() ? "" : rows.get(0).get("name"))
        .toList();
  }
}
