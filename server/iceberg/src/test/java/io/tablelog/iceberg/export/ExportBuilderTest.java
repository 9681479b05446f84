package io.tablelog.iceberg.export;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExportBuilderTest {
  @Test
  void exportsFewerStatisticsOfALargerTableButAlwaysTheNamedOnes() {
    TableDefinition definition =
        TableDefinition.parseText(
                IntStream.rangeClosed(1, 30)
                    .mapToObj(id -> "c" + id + " int")
                    .collect(Collectors.joining(",")))
            .withProperties(Map.of("sort-by", "c20", "statistics.columns", "c25"));

    assertThat(ExportBuilder.selectStatistics(definition, 100_000))
        .isEqualTo(StatisticsSelection.ALL);
    assertThat(ExportBuilder.selectStatistics(definition, 5_000_000).fieldIds())
        .containsExactly(1, 2, 3, 4, 20, 25);
  }

  @Test
  void keepsStatisticsOfAColumnThatBecameAnIdentityPartition() {
    TableDefinition definition =
        TableDefinition.parseText("a int, b int, c int, d int, e int, sold date", "month(sold)")
            .applyChanges(SchemaChange.setPartitioning("sold"));
    assertThat(ExportBuilder.selectStatistics(definition, 5_000_000).fieldIds())
        .contains(definition.getSchema().getField("sold").id());
  }
}
