package io.tablelog.parquet.copy;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Value;
import io.tablelog.parquet.RandomRows;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowOrderTest {
  @Test
  void sortsEveryScalarTypeStablyAsValuesCompare() {
    List<Field> columns =
        Schema.parseText(RandomRows.SCHEMA).getFields().stream()
            .filter(field -> !field.type().isNested())
            .toList();
    RowBatch batch = new RowBatch(columns);
    new RandomRows(1).createRows(columns, 31_000).forEach(batch::appendRow);

    for (int column = 0; column < columns.size(); column++) {
      int[] expected =
          IntStream.range(0, batch.getRowCount())
              .boxed()
              .sorted(compareBy(batch, column).thenComparing(compareBy(batch, 0)))
              .mapToInt(index -> index)
              .toArray();
      assertThat(new RowOrder(new int[] {column, 0}).sortRows(batch))
          .as(columns.get(column).name())
          .isEqualTo(expected);
    }
  }

  private static Comparator<Integer> compareBy(RowBatch batch, int column) {
    ScalarVector keys = (ScalarVector) batch.getColumn(column);
    return Comparator.comparing(
        index -> keys.isNull(index) ? null : keys.getValue(index),
        Comparator.nullsLast(Comparator.<Value>naturalOrder()));
  }
}
