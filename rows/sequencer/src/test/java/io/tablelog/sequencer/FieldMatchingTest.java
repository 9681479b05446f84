package io.tablelog.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.store.FileStores;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests that batches and markers identify their fields by id. */
final class FieldMatchingTest {
  private static final TableDefinition PROFILES =
      TableDefinition.parseText(
              "id int, note string, profile struct<name string, address struct<city string>>")
          .withPrimaryKey(List.of("id"));
  private static final Map<String, ?> STORED_PROFILE =
      Map.of("name", "old", "email", "a@b", "address", Map.of("city", "Oslo", "zip", 150));

  private final Catalog catalog =
      Catalog.builder().setObjectStore(new ObservedStore().getUnobservedStore()).build();

  @AfterEach
  void closeCatalog() {
    catalog.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsStructMembersThatWereAddedAfterTheBatchWasBuilt(boolean isEncodedAfterDrop) {
    Table table = createProfilesWithAddedMembers();
    Map<String, Object> erasure = new HashMap<>(Map.of("id", 2));
    erasure.put("profile", null);
    ChangeBatch outdated =
        ChangeBatch.builder(PROFILES)
            .addUpsert(createOutdatedRow(1, "first"))
            .addUpsert(createOutdatedRow(1, "new"))
            .addUpsert(erasure)
            .addUpsert(createOutdatedRow(2, "new"))
            .addDelete(Map.of("id", 3))
            .addUpsert(createOutdatedRow(3, "new"))
            .addUpsert(createOutdatedRow(4, "new"))
            .build();
    if (isEncodedAfterDrop) {
      table.alterTable(SchemaChange.dropColumn("note"));
      outdated =
          ChangeBatch.fromBytes(
              ChangeBatchParts.omitDroppedFields(outdated, table.getDefinition()).toBytes());
    }

    KeyedTable.of(table).commitWithoutBatchId(outdated);

    assertThat(readProfile(table, 1))
        .isEqualTo(
            Map.of("name", "new", "email", "a@b", "address", Map.of("city", "Rome", "zip", 150)));
    for (int id = 2; id <= 4; id++) {
      assertThat(readProfile(table, id).get("name")).isEqualTo("new");
      assertThat(readProfile(table, id).get("email")).isNull();
    }
  }

  @Test
  void refusesAStructThatOmitsAMemberOfTheBuildersDefinition() {
    Table table = createProfilesWithAddedMembers();
    ChangeBatchBuilder builder = ChangeBatch.builder(table.getDefinition());
    Map<String, Object> profile = new HashMap<>(STORED_PROFILE);
    profile.put("address", Map.of("city", "Rome"));

    assertThatThrownBy(() -> builder.addUpsert(Map.of("id", 1, "profile", profile)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("member 'zip'");

    profile.put("address", null);
    KeyedTable.of(table)
        .commitWithoutBatchId(builder.addUpsert(Map.of("id", 2, "profile", profile)).build());
    assertThat(readProfile(table, 1)).isEqualTo(STORED_PROFILE);
    assertThat(readProfile(table, 2)).isEqualTo(profile);
  }

  @Test
  void keepsTheMemberThatAnEarlierChangeOfTheGroupHasSet() {
    Table table = createProfilesWithAddedMembers();
    TableDefinition current = table.getDefinition();
    Map<String, Object> profile = new HashMap<>(STORED_PROFILE);
    profile.put("email", "c@d");
    ChangeBatch complete =
        ChangeBatch.builder(current)
            .addUpsert(Map.of("id", 1, "note", "", "profile", profile))
            .build();
    ChangeBatch outdated =
        ChangeBatch.builder(PROFILES).addUpsert(createOutdatedRow(1, "new")).build();

    KeyedTable.of(table)
        .commitWithoutBatchId(
            ChangeBatchParts.concatBatches(List.of(complete, outdated.bindToDefinition(current))));

    assertThat(readProfile(table, 1).get("name")).isEqualTo("new");
    assertThat(readProfile(table, 1).get("email")).isEqualTo("c@d");
  }

  @Test
  void commitsAnEarlierBatchToATableWithPhysicalNames() {
    Table table = catalog.createTable("t", PROFILES.withPhysicalNames(Map.of(1, List.of("col-1"))));
    ChangeBatch changes =
        ChangeBatch.builder(table.getDefinition()).addUpsert(createOutdatedRow(1, "new")).build();
    table.alterTable(SchemaChange.addColumn("added", PrimitiveType.INT));

    KeyedTable.of(table).commitWithoutBatchId(changes);

    assertThat(readProfile(table, 1).get("name")).isEqualTo("new");
  }

  @ParameterizedTest
  @ValueSource(strings = {"_ROW_ID", "_last_updated_sequence_number"})
  void keepsPurgedMarkersBesideAColumnWithALineageName(String columnName) {
    TableDefinition definition =
        TableDefinition.parseText("id int, seen bigint, " + columnName + " bigint")
            .withPrimaryKey(List.of("id"), "seen");
    Table table = catalog.createTable("t", definition);
    KeyedTable keyed = KeyedTable.of(table);
    keyed.commitWithoutBatchId(
        ChangeBatch.builder(definition).addDelete(Map.of("id", 1, "seen", 300)).build());
    try (FileStores fileStores = new FileStores(Map.of())) {
      assertThat(new MarkerEraser(table, fileStores).eraseKeys()).isOne();
    }

    keyed.commitWithoutBatchId(
        ChangeBatch.builder(definition)
            .allowIgnoredChanges()
            .addUpsert(Map.of("id", 1, "seen", 200))
            .build());

    assertThat(table.getSnapshot().getRowCount()).isZero();
  }

  private Table createProfilesWithAddedMembers() {
    Table table = catalog.createTable("t", PROFILES);
    table.alterTable(
        SchemaChange.addColumn("profile.email", PrimitiveType.STRING),
        SchemaChange.addColumn("profile.address.zip", PrimitiveType.INT));
    ChangeBatchBuilder rows = ChangeBatch.builder(table.getDefinition());
    for (int id = 1; id <= 3; id++) {
      rows.addUpsert(Map.of("id", id, "profile", STORED_PROFILE));
    }
    KeyedTable.of(table).commitWithoutBatchId(rows.build());
    return table;
  }

  private static Map<String, ?> createOutdatedRow(int id, String name) {
    return Map.of(
        "id", id, "note", "", "profile", Map.of("name", name, "address", Map.of("city", "Rome")));
  }

  private static Map<?, ?> readProfile(Table table, int id) {
    return (Map<?, ?>) KeyedTable.of(table).lookUpRows(Map.of("id", id)).get(0).get("profile");
  }
}
