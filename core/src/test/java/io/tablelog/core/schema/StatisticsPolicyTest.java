package io.tablelog.core.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatisticsPolicyTest {
  private static final List<String> SCALAR_NAMES =
      IntStream.range(0, 50).mapToObj(index -> "c" + index).toList();
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText(
          "day date, tags list<string>, " + String.join(" int, ", SCALAR_NAMES) + " int", "day");

  @Test
  void selectsTheFirstScalarColumnsThatAreNoPartitionColumns() {
    assertThat(listNames(DEFINITION)).isEqualTo(SCALAR_NAMES.subList(0, 32));
  }

  @Test
  void keepsTheSortOrderAndNamedColumnsThroughSchemaChanges() {
    TableDefinition definition =
        DEFINITION.withProperties(
            Map.of(
                "sort-by",
                "C49, day",
                "statistics.columns",
                "c40,c41",
                "statistics.column-count",
                "1"));
    assertThat(listNames(definition)).containsExactly("c49", "c40", "c41", "c0");

    TableDefinition altered =
        definition.applyChanges(
            SchemaChange.renameColumn("c49", "user_id"), SchemaChange.dropColumn("c40"));

    assertThat(listNames(altered)).containsExactly("user_id", "c41", "c0");
  }

  @ParameterizedTest
  @CsvSource({
    "sort-by,missing",
    "statistics.columns,tags",
    "statistics.column-count,-1",
    "statistics.column-count,all"
  })
  void rejectsAnInvalidValue(String key, String value) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> DEFINITION.withProperties(Map.of(key, value)))
        .withMessageContainingAll(key, value);
  }

  private static List<String> listNames(TableDefinition definition) {
    return StatisticsPolicy.listFieldIds(definition).stream()
        .map(fieldId -> definition.getSchema().getField(fieldId).name())
        .toList();
  }
}
