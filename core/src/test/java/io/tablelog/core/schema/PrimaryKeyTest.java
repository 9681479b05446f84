package io.tablelog.core.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class PrimaryKeyTest {
  private static final TableDefinition UNKEYED =
      TableDefinition.parseText(
          "id int not null, tag string not null, seen int, score double not null, note string");
  private static final PrimaryKey KEY = new PrimaryKey(List.of(2, 1), 3);
  private static final TableDefinition KEYED = UNKEYED.withPrimaryKey(List.of("tag", "id"), "seen");

  @Test
  void storesKeyInDefinition() {
    assertThat(TableDefinitionCodec.decodeDefinition(TableDefinitionCodec.encodeDefinition(KEYED)))
        .isEqualTo(KEYED)
        .isNotEqualTo(UNKEYED);
    assertThat(
            TableDefinitionCodec.decodeDefinition(TableDefinitionCodec.encodeDefinition(UNKEYED))
                .findPrimaryKey())
        .isEmpty();
  }

  @Test
  void keepsKeyThroughRenamingAndWidening() {
    TableDefinition changed =
        KEYED.applyChanges(
            SchemaChange.renameColumn("tag", "label"),
            SchemaChange.widenColumn("id", PrimitiveType.BIGINT),
            SchemaChange.widenColumn("seen", PrimitiveType.BIGINT),
            SchemaChange.setProperty("owner", "a"),
            SchemaChange.removeProperty("owner"));

    assertThat(changed.findPrimaryKey()).contains(KEY);
    assertThat(KEY.getFields(changed.getSchema())).map(Field::name).containsExactly("label", "id");
  }

  @Test
  void refusesChangesThatInvalidateKey() {
    Map.of(
            SchemaChange.dropColumn("id"), "primary key column cannot be dropped",
            SchemaChange.dropColumn("seen"), "sequence column cannot be dropped",
            SchemaChange.makeNullable("id"), "'id' must be not null",
            SchemaChange.setProperty("deletion-vectors", "false"), "deletion-vectors=false")
        .forEach(
            (change, message) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> KEYED.applyChanges(change))
                    .withMessageContaining(message));
  }

  @Test
  void refusesUnsuitableColumns() {
    Map.of(
            SchemaChange.setPrimaryKey(List.of("score")), "floating-point",
            SchemaChange.setPrimaryKey(List.of("id"), "note"),
                "Sequence column 'note' has type string")
        .forEach(
            (key, message) ->
                assertThatIllegalArgumentException()
                    .isThrownBy(() -> UNKEYED.applyChanges(key))
                    .withMessageContaining(message));
  }

  @Test
  void givesKeyColumnsStatistics() {
    assertThat(StatisticsPolicy.listFieldIds(KEYED, 0)).containsExactly(2, 1);
  }
}
