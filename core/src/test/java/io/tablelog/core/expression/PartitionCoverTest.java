package io.tablelog.core.expression;

import static io.tablelog.core.expression.Predicates.and;
import static io.tablelog.core.expression.Predicates.between;
import static io.tablelog.core.expression.Predicates.equal;
import static io.tablelog.core.expression.Predicates.in;
import static io.tablelog.core.expression.Predicates.isNull;
import static io.tablelog.core.expression.Predicates.not;
import static io.tablelog.core.expression.Predicates.or;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.util.List;
import org.junit.jupiter.api.Test;

class PartitionCoverTest {
  private static final String COLUMNS = "id bigint, day int, seen timestamp_ntz";

  @Test
  void separatesPredicatesOnlyByPartitionFields() {
    assertThat(mayOverlap("day", equal("day", 1), equal("day", 2))).isFalse();
    assertThat(mayOverlap("day", equal("id", 1), equal("id", 2))).isTrue();
    assertThat(mayOverlap("day", equal("day", 1), equal("id", 2))).isTrue();
    assertThat(mayOverlap("day", equal("day", 1), not(equal("day", 2)))).isTrue();
    assertThat(mayOverlap("day", isNull("day"), between("day", 1, 9))).isFalse();
    assertThat(mayOverlap("day", isNull("day"), or(equal("day", 1), isNull("day")))).isTrue();
  }

  @Test
  void keepsTheGapsBetweenRanges() {
    Predicate ranges = and(equal("id", 1), or(between("day", 1, 3), between("day", 7, 9)));

    assertThat(mayOverlap("day", ranges, in("day", List.of(0, 4, 6, 10)))).isFalse();
    assertThat(mayOverlap("day", ranges, between("day", 4, 7))).isTrue();
  }

  @Test
  void comparesTheValuesOfTransforms() {
    Predicate morning = between("seen", "2030-01-01T09:00:00", "2030-01-01T10:00:00");
    Predicate evening = between("seen", "2030-01-01T19:00:00", "2030-01-01T20:00:00");
    Predicate before = Predicates.lessThan("seen", "2030-01-01T00:00:00");

    assertThat(mayOverlap("day(seen)", morning, evening)).isTrue();
    assertThat(mayOverlap("hour(seen)", morning, evening)).isFalse();
    assertThat(mayOverlap("day(seen)", morning, before)).isFalse();
    assertThat(mayOverlap("bucket(1, id)", equal("id", 1), equal("id", 2))).isTrue();
    assertThat(mayOverlap("bucket(1000, id)", equal("id", 1), equal("id", 2))).isFalse();
    assertThat(mayOverlap("bucket(1000, id)", equal("id", 1), between("id", 5, 6))).isTrue();
  }

  /** Another writer's predicate must not fail the commit loop. */
  @Test
  void acceptsLiteralsOfAnotherType() {
    for (String term : List.of("day(seen)", "bucket(4, seen)", "truncate(4, id)", "id")) {
      TableDefinition definition = TableDefinition.parseText(COLUMNS, term);
      int fieldId = definition.getPartitionSpec().fields().get(0).sourceId();
      var all = new PartitionCover(BoundPredicate.ALWAYS_TRUE, definition.getPartitionSpec());
      for (byte[] bytes : List.of(new byte[0], new byte[] {-1}, new byte[40], new byte[] {9, 9})) {
        Value value = Value.fromBytes(bytes, 0, bytes.length);
        for (BoundPredicate predicate :
            List.of(
                new BoundPredicate.In(fieldId, List.of(value), false, false),
                new BoundPredicate.Comparison(fieldId, Operator.LESS_THAN, value, false))) {
          assertThat(new PartitionCover(predicate, definition.getPartitionSpec()).mayOverlap(all))
              .isTrue();
        }
      }
    }
  }

  private static boolean mayOverlap(String partitioning, Predicate first, Predicate second) {
    TableDefinition definition = TableDefinition.parseText(COLUMNS, partitioning);
    var firstCover =
        new PartitionCover(
            first.bindToSchema(definition.getSchema()), definition.getPartitionSpec());
    var secondCover =
        new PartitionCover(
            second.bindToSchema(definition.getSchema()), definition.getPartitionSpec());
    assertThat(secondCover.mayOverlap(firstCover)).isEqualTo(firstCover.mayOverlap(secondCover));
    return firstCover.mayOverlap(secondCover);
  }
}
