package io.tablelog.iceberg.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.storage.MemoryObjectStore;
import java.time.InstantSource;
import java.util.List;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.junit.jupiter.api.Test;

final class FilterConverterTest {
  private final IcebergLayout layout =
      createLayout(TableDefinition.parseText("part int, x double, seen timestamp", "part"));

  @Test
  void convertsEachClientsFormOfAnInstant() {
    for (Object literal : List.of(1_000_000L, "1970-01-01T00:00:01", "1970-01-01T01:00:01+01:00")) {
      assertThat(convertFilter(Expressions.equal("SEEN", literal)))
          .isEqualTo(Predicates.equal("seen", 1_000_000L));
    }
  }

  @Test
  void prunesByTheOtherTermsIfOneCannotBeConverted() {
    Expression filter =
        Expressions.and(Expressions.equal("part", 7L), Expressions.lessThan("x", "Infinity"));

    assertThat(convertFilter(filter)).isEqualTo(Predicates.equal("part", 7));
  }

  @Test
  void keepsFilesForJsonFormOfLargestFloat() {
    IcebergLayout floats = createLayout(TableDefinition.parseText("f float"));

    assertThat(
            FilterConverter.convertFilter(
                Expressions.equal("f", -3.4028235E38),
                new ScanColumns(floats.getSchema(), floats.getSchema(), true)))
        .isEqualTo(Predicates.alwaysTrue());
  }

  private Predicate convertFilter(Expression filter) {
    return FilterConverter.convertFilter(
        filter, new ScanColumns(layout.getSchema(), layout.getSchema(), false));
  }

  private static IcebergLayout createLayout(TableDefinition definition) {
    return new IcebergLayout(definition, new MemoryObjectStore(InstantSource.system()), 2);
  }
}
