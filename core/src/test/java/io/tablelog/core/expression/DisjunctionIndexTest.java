package io.tablelog.core.expression;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.schema.Value;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DisjunctionIndexTest {
  private static final int FIELD_COUNT = 3;
  private static final int FLOATING_POINT_FIELD_ID = 2;
  private static final int VALUE_COUNT = 400;
  private static final int ROW_COUNT = 4;

  private final Random random = new Random(1);

  @Test
  void matchesTheSameStatisticsAsThePlainDisjunction() {
    int matchCount = 0;
    for (int trial = 0; trial < 2000; trial++) {
      int fieldId = random.nextInt(1, FIELD_COUNT + 1);
      BoundPredicate plain =
          new BoundPredicate.Or(
              Stream.generate(() -> createTerm(fieldId)).limit(random.nextInt(9, 80)).toList());
      BoundPredicate indexed = DisjunctionIndex.indexPredicate(plain);
      assertThat(indexed.getFieldIds()).isEqualTo(plain.getFieldIds());
      for (int fileIndex = 0; fileIndex < 50; fileIndex++) {
        Map<Integer, ColumnStatistics> statistics = createStatistics();
        boolean expected = plain.mayMatch(statistics::get, ROW_COUNT);
        assertThat(indexed.mayMatch(statistics::get, ROW_COUNT))
            .as(() -> plain + " on " + statistics)
            .isEqualTo(expected);
        matchCount += expected ? 1 : 0;
      }
    }
    assertThat(matchCount).isBetween(10_000, 90_000);
  }

  /** Returns a selective condition on {@code fieldId}, combined with an arbitrary one. */
  private BoundPredicate createTerm(int fieldId) {
    int number = random.nextInt(VALUE_COUNT);
    BoundPredicate selective =
        random.nextBoolean()
            ? createIn(fieldId, false)
            : new BoundPredicate.And(
                List.of(
                    createComparison(fieldId, Operator.GREATER_THAN_OR_EQUAL, number),
                    createComparison(fieldId, Operator.LESS_THAN, number + random.nextInt(-3, 6))));
    return new BoundPredicate.And(List.of(createPredicate(2), selective));
  }

  private BoundPredicate createPredicate(int depth) {
    int fieldId = random.nextInt(1, FIELD_COUNT + 1);
    return switch (random.nextInt(depth == 0 ? 3 : 5)) {
      case 0 -> createIn(fieldId, random.nextBoolean());
      case 1 ->
          createComparison(
              fieldId,
              Operator.values()[random.nextInt(Operator.values().length)],
              random.nextInt(VALUE_COUNT));
      case 2 -> new BoundPredicate.IsNull(fieldId, random.nextBoolean());
      case 3 -> new BoundPredicate.And(createChildren(depth));
      default -> new BoundPredicate.Or(createChildren(depth));
    };
  }

  private List<BoundPredicate> createChildren(int depth) {
    return Stream.generate(() -> createPredicate(depth - 1)).limit(random.nextInt(3)).toList();
  }

  private BoundPredicate createIn(int fieldId, boolean negated) {
    List<Value> values =
        random.ints(2, 0, VALUE_COUNT).mapToObj(number -> createLiteral(fieldId, number)).toList();
    return new BoundPredicate.In(fieldId, values, negated, fieldId == FLOATING_POINT_FIELD_ID);
  }

  private static BoundPredicate createComparison(int fieldId, Operator operator, int number) {
    return new BoundPredicate.Comparison(
        fieldId, operator, createLiteral(fieldId, number), fieldId == FLOATING_POINT_FIELD_ID);
  }

  private static Value createLiteral(int fieldId, int number) {
    return fieldId == FLOATING_POINT_FIELD_ID && number % 50 == 0
        ? Value.NAN
        : createValue(fieldId, number);
  }

  private static Value createValue(int fieldId, int number) {
    return fieldId == FLOATING_POINT_FIELD_ID ? Value.ofDouble(number) : Value.ofLong(number);
  }

  private Map<Integer, ColumnStatistics> createStatistics() {
    Map<Integer, ColumnStatistics> statistics = new HashMap<>();
    for (int fieldId = 1; fieldId <= FIELD_COUNT; fieldId++) {
      int lower = random.nextInt(VALUE_COUNT);
      if (random.nextInt(10) > 0) {
        statistics.put(
            fieldId,
            new ColumnStatistics(
                fieldId,
                random.nextInt(ROW_COUNT + 1),
                fieldId == FLOATING_POINT_FIELD_ID ? random.nextInt(2) : 0,
                random.nextInt(10) == 0 ? null : createValue(fieldId, lower),
                random.nextInt(10) == 0 ? null : createValue(fieldId, lower + random.nextInt(6))));
      }
    }
    return statistics;
  }
}
