package io.tablelog.core.schema;

import static io.tablelog.core.schema.SchemaChange.addColumn;
import static io.tablelog.core.schema.SchemaChange.dropColumn;
import static io.tablelog.core.schema.SchemaChange.makeNullable;
import static io.tablelog.core.schema.SchemaChange.renameColumn;
import static io.tablelog.core.schema.SchemaChange.setProperty;
import static io.tablelog.core.schema.SchemaChange.widenColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableDefinitionTest {
  private final TableDefinition definition =
      TableDefinition.parseText(
          "id INT not null, tag string, `a \"b\"` decimal(9,2), m map<string, array<struct<x: float>>>",
          "TAG");

  @Test
  void parsesItsOwnText() {
    Schema schema = definition.getSchema();
    assertThat(schema)
        .hasToString(
            "id int not null, tag string, \"a \"\"b\"\"\" decimal(9, 2), m map<string, list<struct<x float>>>")
        .isEqualTo(Schema.parseText(schema.toString()));
    assertThat(schema.getFields()).extracting(Field::id).containsExactly(1, 2, 3, 4);
    assertThat(definition.getLastFieldId()).isEqualTo(8);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "id",
        "id int,",
        "id int, ID int",
        "a list<int",
        "a decimal(39)",
        "a uuid",
        "a int x",
        "\"a int"
      })
  void rejectsMalformedSchema(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Schema.parseText(text));
  }

  @Test
  void rejectsDeepNesting() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Type.parseText("list<".repeat(5000) + "int" + ">".repeat(5000)))
        .withMessageContaining("nesting");
  }

  @Test
  void evolvesByFieldId() {
    TableDefinition evolved =
        definition.applyChanges(
            widenColumn("id", PrimitiveType.BIGINT),
            makeNullable("id"),
            renameColumn("tag", "label"),
            dropColumn("`a \"b\"`"),
            widenColumn("m.value.element.x", PrimitiveType.DOUBLE),
            addColumn("m.value.element.y", Type.parseText("list<int not null>")),
            addColumn("tag", PrimitiveType.DATE),
            setProperty("owner", "ads"));
    evolved.checkEvolutionFrom(definition);
    assertThat(evolved)
        .hasToString(
            "(id bigint, label string, m map<string, list<struct<x double, y list<int not null>>>>, tag date) partitioned by [label]")
        .isEqualTo(
            TableDefinitionCodec.decodeDefinition(TableDefinitionCodec.encodeDefinition(evolved)));
    assertThat(evolved.getSchema().getField("tag").id()).isEqualTo(11);
    assertThatIllegalArgumentException().isThrownBy(() -> definition.checkEvolutionFrom(evolved));
  }

  @Test
  void mapsImportedNameToItsFirstField() {
    TableDefinition evolved =
        definition.applyChanges(renameColumn("id", "key"), addColumn("id", PrimitiveType.DATE));
    assertThat(evolved.findImportedFieldId(Schema.ROOT_ID, "ID")).contains(1);
    assertThat(evolved.getImportedNames(1)).containsExactly("id", "key");
    assertThat(evolved.getImportedNames(9)).isEmpty();
  }

  @Test
  void rejectsIllegalChanges() {
    for (SchemaChange change :
        List.of(
            dropColumn("tag"),
            dropColumn("missing"),
            dropColumn("m.key"),
            dropColumn("m.value.element.x"),
            addColumn("ID", PrimitiveType.INT),
            addColumn("id.x", PrimitiveType.INT),
            renameColumn("id", "Tag"),
            renameColumn("m.value", "v"),
            makeNullable("m.key"),
            widenColumn("id", PrimitiveType.DOUBLE),
            widenColumn("`a \"b\"`", new DecimalType(12, 3)))) {
      assertThatIllegalArgumentException()
          .as("%s", change)
          .isThrownBy(() -> definition.applyChanges(change));
    }
  }

  @Test
  void refusesToDropFieldInsideMapKey() {
    TableDefinition maps =
        TableDefinition.parseText(
            "m map<struct<a int, n struct<b int, c int>>, struct<a int, b int>>, key struct<a int, b int>");
    for (String path : List.of("m.key.a", "m.key.n", "m.key.n.b")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> maps.applyChanges(SchemaChange.dropColumn(path)))
          .withMessageContaining("map key");
    }
    assertThat(
            maps.applyChanges(
                SchemaChange.dropColumn("m.value.a"),
                SchemaChange.dropColumn("key.a"),
                SchemaChange.dropColumn("m")))
        .hasToString("(key struct<b int>)");
  }
}
