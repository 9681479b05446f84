package io.tablelog.client;

import static io.tablelog.client.TestFiles.DEFINITION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinitionCodec;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnpairedSurrogateTest extends InterceptedFixture {
  private static final String TRUNCATED_NAME = "like_" + Character.highSurrogate(0x1F44D);

  @Test
  void refusesTextThatTheLogWouldChange() {
    for (SchemaChange change :
        List.of(
            new SchemaChange.AddColumn(List.of(TRUNCATED_NAME), PrimitiveType.INT),
            SchemaChange.renameColumn("id", TRUNCATED_NAME),
            SchemaChange.setProperty(TRUNCATED_NAME, "value"),
            SchemaChange.setProperty("key", TRUNCATED_NAME))) {
      assertThatThrownBy(() -> table.alterTable(change))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("unpaired surrogate");
    }
    try (Append append = table.beginAppend()) {
      assertThatThrownBy(() -> append.setOperation(TRUNCATED_NAME))
          .hasMessageContaining("unpaired surrogate");
    }
    assertThat(
            table
                .alterTable(SchemaChange.renameColumn("id", "like_" + Character.toString(0x1F44D)))
                .version())
        .isEqualTo(2);
  }

  @Test
  void decodesAStoredDefinitionWithRepeatedNamesButAcceptsNoNewOne() {
    TableDefinitionProto.Builder stored =
        TableDefinitionCodec.encodeDefinition(DEFINITION).toBuilder();
    stored.getFieldsBuilderList().forEach(field -> field.setName("like_?"));
    CommitRequest.Builder request = CommitRequest.newBuilder().setTable("other");
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .setCreate(stored)
        .getBatchBuilder()
        .setWriterId("writer");

    assertThat(TableDefinitionCodec.decodeDefinition(stored.build()).getSchema().getFields())
        .map(Field::name)
        .containsExactly("like_?", "like_?_2");
    assertThatThrownBy(pool.submitCommit(request.build())::join)
        .hasMessageContaining("repeated field name");
  }
}
