package io.tablelog.planner.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeySummaryTest {
  @ParameterizedTest
  @ValueSource(strings = {"bigint", "double", "string", "decimal(30, 0)"})
  void coversEveryValueWithABoundedPredicate(String typeName) {
    Schema schema = Schema.parseText("key " + typeName);
    Field field = schema.getField("key");
    Random random = new Random(1);
    for (int[] splitSizes : new int[][] {{5, 7}, {1500, 1500}, {10, 20_000}, {20_000, 10, 5000}}) {
      KeySummary total = new KeySummary(field, false);
      List<Value> values = new ArrayList<>();
      for (int size : splitSizes) {
        KeySummary split = new KeySummary(field, false);
        for (int index = 0; index < size; index++) {
          long number = random.nextLong() >> random.nextInt(50);
          Value value =
              switch (typeName) {
                case "double" -> Value.ofDouble(number / 7.0);
                case "string" ->
                    Value.ofString(Long.toString(number).repeat(1 + random.nextInt(9)));
                default -> Value.ofLong(number);
              };
          values.add(value);
          split.addValue(value);
        }
        total.addSummary(split);
      }
      BoundPredicate predicate = total.toPredicate().bindToSchema(schema);
      assertThat(values)
          .allMatch(
              value -> predicate.mayMatch(id -> new ColumnStatistics(id, 0, 0, value, value), 1));
      assertThat(PredicateCodec.encodePredicate(predicate).getSerializedSize())
          .isLessThan(64 << 10);
    }
  }
}
