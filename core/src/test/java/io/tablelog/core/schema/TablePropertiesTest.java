package io.tablelog.core.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TablePropertiesTest {
  private static final TableDefinition DEFINITION = TableDefinition.parseText("id int");

  @ParameterizedTest
  @CsvSource({
    "retention, 1M, may mean months",
    "erasure-deadline, 6 M, may mean months",
    "Retention, 30d, write retention",
    "erasure_deadline, 14d, write erasure-deadline"
  })
  void refusesAPropertyThatWouldNotHaveItsIntendedEffect(String key, String value, String message) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DEFINITION.applyChanges(SchemaChange.setProperty(key, value)))
        .withMessageContaining(message);
  }

  @Test
  void keepsAStoredUpperCaseUnitUsable() {
    var stored = TableDefinitionCodec.encodeDefinition(DEFINITION).toBuilder();
    stored.addPropertiesBuilder().setKey("retention").setValue("90M");

    TableDefinition altered =
        TableDefinitionCodec.decodeDefinition(stored.build())
            .applyChanges(SchemaChange.setProperty("erasure-deadline", "30D"));

    var encoded = TableDefinitionCodec.encodeDefinition(altered);
    assertThat(TableProperties.findRetention(encoded)).contains(Duration.ofMinutes(90));
    assertThat(TableProperties.findErasureDeadline(encoded)).contains(Duration.ofDays(30));
  }
}
