package io.tablelog.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.sequencer.rules.PartialUpsertException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that upsert different columns of the same rows. */
final class SequenceGroupTest {
  private static final TableDefinition UNGROUPED =
      TableDefinition.parseText(
              "id int, name string, seen int, tag string, tag_seen int, city string, zip int, city_seen int")
          .withPrimaryKey(List.of("id"), "seen");
  private static final TableDefinition GROUPED =
      UNGROUPED
          .withSequenceGroup("tag_seen", List.of("tag"))
          .withSequenceGroup("city_seen", List.of("city", "zip"));

  @TempDir Path directory;
  private Catalog catalog;
  private Table table;

  @BeforeEach
  void createTable() {
    catalog = Catalog.openWarehouse(directory.toString());
    table = catalog.createTable("users", GROUPED);
  }

  @AfterEach
  void closeCatalog() {
    catalog.close();
  }

  /** Batches that are submitted together share a version, so the seeds also vary the grouping. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void keepsEachGroupsNewestValuesInAnyOrder(int seed) {
    Random random = new Random(seed);
    List<Map<String, Object>> changes = new ArrayList<>();
    for (int id = 0; id < 6; id++) {
      for (int time = 1; time <= 5; time++) {
        changes.add(createName(id, time));
        changes.add(createTag(id, time));
        changes.add(createCity(id, time));
        changes.add(mergeRows(createName(id, time), createTag(id, 6 - time)));
      }
    }
    Collections.shuffle(changes, random);

    List<CompletableFuture<Committed>> commits = new ArrayList<>();
    for (List<Map<String, Object>> rows : Iterables.partition(changes, 2 * seed)) {
      commits.add(
          KeyedTable.of(table)
              .commitBatchAsync(buildBatch(rows), BatchId.of("writer" + commits.size(), 0), null));
      if (random.nextInt(3) == 0) {
        commits.forEach(CompletableFuture::join);
      }
    }
    commits.forEach(CompletableFuture::join);

    for (int id = 0; id < 6; id++) {
      assertThat(readRow(id))
          .isEqualTo(mergeRows(createName(id, 5), mergeRows(createTag(id, 5), createCity(id, 5))));
    }
  }

  @Test
  void countsAChangeThatIsLateInOneGroupAsUpdatedAndIgnored() {
    assertThat(upsertRows(createTag(1, 5), createTag(1, 6))).isEqualTo(new RowCounts(1, 0, 0, 0));
    assertThat(upsertRows(createTag(1, 4))).isEqualTo(new RowCounts(0, 0, 0, 1));
    assertThat(upsertRows(mergeRows(createTag(1, 4), createCity(1, 1))))
        .isEqualTo(new RowCounts(0, 1, 0, 1));
    assertThat(readRow(1)).isEqualTo(mergeRows(createTag(1, 6), createCity(1, 1)));
  }

  @Test
  void revivesADeletedRowOnlyWithASequenceValueThatPassesItsMarker() {
    upsertRows(createName(1, 1), createTag(1, 9));
    KeyedTable.of(table)
        .commitWithoutBatchId(
            ChangeBatch.builder(GROUPED).addDelete(Map.of("id", 1, "seen", 2)).build());

    assertThat(upsertRows(createTag(1, 10), createName(1, 1))).isEqualTo(new RowCounts(0, 0, 0, 2));
    assertThat(upsertRows(createName(1, 2), createTag(1, 3))).isEqualTo(new RowCounts(1, 0, 0, 0));
    assertThat(readRow(1)).isEqualTo(mergeRows(createName(1, 2), createTag(1, 3)));
  }

  @Test
  void omitsAGroupWhoseColumnsAreAllNull() {
    upsertRows(createTag(1, 5));
    Map<String, Object> row = new HashMap<>(createName(1, 1));
    row.put("tag", null);
    row.put("tag_seen", null);

    assertThat(upsertRows(row)).isEqualTo(new RowCounts(0, 1, 0, 0));

    assertThat(readRow(1)).isEqualTo(mergeRows(createName(1, 1), createTag(1, 5)));
    row.put("tag", "unordered");
    assertThatThrownBy(() -> ChangeBatch.builder(GROUPED).addUpsert(row))
        .hasMessage("Column 'tag' has a value, but its sequence column 'tag_seen' is null");
  }

  @Test
  void refusesAPartOfTheColumnsThatOneSequenceColumnOrders() {
    Map<String, Object> city = Map.of("id", 1, "city", "Oslo", "city_seen", 1);
    for (var refused :
        List.of(
            Map.entry(UNGROUPED, createName(1, 1)),
            Map.entry(GROUPED, city),
            Map.entry(GROUPED, mergeRows(createTag(1, 1), Map.of("seen", 1))))) {
      assertThatThrownBy(() -> ChangeBatch.builder(refused.getKey()).addUpsert(refused.getValue()))
          .isInstanceOf(PartialUpsertException.class)
          .hasMessageContaining("allow-ignored-changes");
      assertThat(
              ChangeBatch.builder(refused.getKey())
                  .allowIgnoredChanges()
                  .addUpsert(refused.getValue())
                  .build()
                  .getChangeCount())
          .isOne();
    }
    assertThat(
            ChangeBatch.builder(UNGROUPED.withPrimaryKey(List.of("id")))
                .addUpsert(city)
                .build()
                .getChangeCount())
        .isOne();
  }

  @Test
  void refusesAColumnWithoutItsSequenceColumn() {
    ChangeBatchBuilder builder = ChangeBatch.builder(GROUPED).allowIgnoredChanges();

    assertThatThrownBy(() -> builder.addUpsert(Map.of("id", 1, "seen", 1, "tag", "a")))
        .hasMessageContaining("sequence group 'tag_seen'");
    assertThatThrownBy(() -> builder.addUpsert(mergeRows(createTag(1, 1), Map.of("name", "a"))))
        .hasMessageContaining("sequence column 'seen'");
    assertThatThrownBy(() -> builder.addDelete(createTag(1, 1)))
        .hasMessageContaining("sequence column 'seen'");
    assertThat(builder.build().getChangeCount()).isZero();
  }

  @Test
  void appliesAGroupThatWasDeclaredAfterABatchWasBuilt() {
    table.alterTable(SchemaChange.dropSequenceGroup("tag_seen"));
    ChangeBatchBuilder builder = ChangeBatch.builder(table.getSnapshot().getDefinition());
    ChangeBatch unordered =
        builder.allowIgnoredChanges().addUpsert(Map.of("id", 1, "seen", 1, "tag", "a")).build();
    ChangeBatch unaffected = buildBatch(List.of(createCity(1, 1)));
    table.alterTable(
        SchemaChange.setSequenceGroup("tag_seen", List.of("tag")),
        SchemaChange.addColumn("score", PrimitiveType.INT));

    assertThatThrownBy(() -> KeyedTable.of(table).commitWithoutBatchId(unordered))
        .hasMessageContaining("sequence group 'tag_seen'");
    KeyedTable.of(table).commitWithoutBatchId(ChangeBatch.fromBytes(unaffected.toBytes()));

    assertThat(readRow(1)).isEqualTo(createCity(1, 1));
  }

  @Test
  void followsAlterationsOfItsColumns() {
    TableDefinition altered =
        GROUPED.applyChanges(
            SchemaChange.renameColumn("city_seen", "moved"),
            SchemaChange.dropColumn("zip"),
            SchemaChange.dropColumn("tag"),
            SchemaChange.setPrimaryKey(List.of("id")));

    assertThat(altered.describeSequenceGroups()).isEqualTo(Map.of("moved", List.of("city")));
    assertThatThrownBy(() -> altered.applyChanges(SchemaChange.dropColumn("moved")))
        .hasMessageContaining("cannot be dropped");
    for (String column : List.of("id", "seen", "city", "city_seen", "tag_seen")) {
      assertThatThrownBy(() -> GROUPED.withSequenceGroup("tag_seen", List.of(column)))
          .hasMessageContaining("cannot be in the sequence group");
    }
    assertThatThrownBy(() -> GROUPED.withSequenceGroup("name", List.of("tag")))
        .hasMessageContaining("has type string");
  }

  private static Map<String, Object> createName(int id, int time) {
    return Map.of("id", id, "name", "name" + time, "seen", time);
  }

  private static Map<String, Object> createTag(int id, int time) {
    return Map.of("id", id, "tag", "tag" + time, "tag_seen", time);
  }

  private static Map<String, Object> createCity(int id, int time) {
    return Map.of("id", id, "city", "city" + time, "zip", time, "city_seen", time);
  }

  private static Map<String, Object> mergeRows(
      Map<String, Object> first, Map<String, Object> second) {
    Map<String, Object> row = new HashMap<>(first);
    row.putAll(second);
    return row;
  }

  private static ChangeBatch buildBatch(List<Map<String, Object>> rows) {
    ChangeBatchBuilder builder = ChangeBatch.builder(GROUPED);
    rows.forEach(builder::addUpsert);
    return builder.build();
  }

  @SafeVarargs
  @SuppressWarnings("varargs")
  @CanIgnoreReturnValue
  private RowCounts upsertRows(Map<String, Object>... rows) {
    Committed commit = KeyedTable.of(table).commitWithoutBatchId(buildBatch(List.of(rows)));
    RowCounts counts =
        Iterables.getOnlyElement(table.readHistory(commit.version() - 1, commit.version()))
            .rowCounts()
            .orElseThrow();
    assertThat(commit.ignoredRowCount()).isEqualTo(counts.ignoredRowCount());
    return counts;
  }

  /** Omits the nulls. */
  private Map<String, Object> readRow(int id) {
    Map<String, Object> row =
        new HashMap<>(Iterables.getOnlyElement(KeyedTable.of(table).lookUpRows(Map.of("id", id))));
    row.values().removeIf(Objects::isNull);
    return row;
  }
}
