package io.tablelog.core.expression;

import static io.tablelog.core.expression.Predicates.equal;
import static io.tablelog.core.expression.Predicates.greaterThan;
import static io.tablelog.core.expression.Predicates.isNaN;
import static io.tablelog.core.expression.Predicates.isNull;
import static io.tablelog.core.expression.Predicates.lessThan;
import static io.tablelog.core.expression.Predicates.lessThanOrEqual;
import static io.tablelog.core.expression.Predicates.not;
import static io.tablelog.core.expression.Predicates.notEqual;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.Value;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the evaluator with a row-by-row model that does not use the value encoding. */
class PruningTest {
  private static final Schema SCHEMA = Schema.parseText("n int, x double, s string, p string");
  private static final List<Object> STRINGS = List.of("", "a", "ab", "b", "é", "\uffff", "😀");
  private static final Map<String, List<Object>> DOMAINS =
      Map.of(
          "n",
          List.of(Integer.MIN_VALUE, -257, -1, 0, 1, 2, 256),
          "x",
          List.of(
              Double.NEGATIVE_INFINITY, -2.5, -0.0, 0.0, 2.5, Double.POSITIVE_INFINITY, Double.NaN),
          "s",
          STRINGS,
          "p",
          STRINGS);

  private final Random random = new Random(7);

  @Test
  void neverPrunesMatchingFile() {
    int prunedCount = 0;
    int provenCount = 0;
    for (int i = 0; i < 100_000; i++) {
      List<Map<String, Object>> rows = generateRows();
      DataFile file = describeRows(rows);
      Predicate predicate = generatePredicate(3);
      BoundPredicate bound =
          PredicateCodec.decodePredicate(
              PredicateCodec.encodePredicate(predicate.bindToSchema(SCHEMA)));
      assertThat(bound).isEqualTo(predicate.bindToSchema(SCHEMA));
      long matchCount = rows.stream().filter(row -> evaluateRow(predicate, row) == 1).count();
      if (!bound.mayMatch(file)) {
        prunedCount++;
        assertThat(matchCount).as("%s on %s", predicate, rows).isZero();
      }
      if (bound.mustMatch(file)) {
        provenCount++;
        assertThat(matchCount).as("%s on %s", predicate, rows).isEqualTo(rows.size());
      }
    }
    assertThat(prunedCount).isGreaterThan(20_000);
    assertThat(provenCount).isGreaterThan(10_000);
  }

  @Test
  void keepsFileWhoseNanLiesOutsideBounds() {
    Value bound = Value.ofDouble(2.5);
    for (Predicate predicate :
        List.of(
            notEqual("x", 2.5), not(lessThanOrEqual("x", 10)), greaterThan("x", 10), isNaN("x"))) {
      for (long nanCount : new long[] {1, -1, 0}) {
        DataFile file =
            createBuilder(3)
                .addStatistics(new ColumnStatistics(2, 0, nanCount, bound, bound))
                .build();
        assertThat(predicate.bindToSchema(SCHEMA).mayMatch(file)).isEqualTo(nanCount != 0);
      }
    }
  }

  @Test
  void comparesTimestampsWithoutRounding() {
    Schema schema = Schema.parseText("t timestamp");
    Instant latest = Instant.parse("2024-05-01T09:15:00.250640Z");
    Value bound = Value.of(schema.getField("t").type(), latest);
    DataFile file =
        createBuilder(1).addStatistics(new ColumnStatistics(1, 0, 0, bound, bound)).build();
    assertThat(
            List.of(
                equal("t", latest),
                greaterThan("t", "2024-05-01 09:15:00.250"),
                lessThan("t", latest.plusNanos(1))))
        .allMatch(predicate -> predicate.bindToSchema(schema).mayMatch(file));
    assertThat(List.of(equal("t", latest.plusNanos(1)), greaterThan("t", latest)))
        .noneMatch(predicate -> predicate.bindToSchema(schema).mayMatch(file));
  }

  @Test
  void distinguishesPartitionValues() {
    List<String> tags = Arrays.asList("north/east", "north", "50%", "a b", "k=v", "", null);
    for (String stored : tags) {
      DataFile file =
          createBuilder(1)
              .addPartitionValue(4, stored == null ? null : Value.ofString(stored))
              .build();
      for (String queried : tags) {
        BoundPredicate bound =
            (queried == null ? isNull("p") : equal("p", queried)).bindToSchema(SCHEMA);
        assertThat(bound.mayMatch(file)).isEqualTo(Objects.equals(stored, queried));
        assertThat(bound.mustMatch(file)).isEqualTo(Objects.equals(stored, queried));
      }
    }
  }

  @Test
  void rejectsInvalidPredicates() {
    Predicate deep = isNull("n");
    for (int i = 0; i < 1000; i++) {
      deep = not(Predicates.or(deep, isNull("x")));
    }
    for (Predicate predicate : List.of(deep, equal("missing", 1), equal("n", "1"), isNaN("n"))) {
      assertThatIllegalArgumentException().isThrownBy(() -> predicate.bindToSchema(SCHEMA));
    }
  }

  private static DataFile.Builder createBuilder(int rowCount) {
    return DataFile.builder().setPath("data/1/1/a.parquet").setByteCount(1).setRowCount(rowCount);
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private Object generateCell(String column) {
    return random.nextInt(5) == 0 ? null : chooseElement(DOMAINS.get(column));
  }

  private List<Map<String, Object>> generateRows() {
    Object partitionValue = generateCell("p");
    List<Map<String, Object>> rows = new ArrayList<>();
    for (int i = random.nextInt(3); i >= 0; i--) {
      Map<String, Object> row = new HashMap<>();
      List.of("n", "x", "s").forEach(column -> row.put(column, generateCell(column)));
      row.put("p", partitionValue);
      rows.add(row);
    }
    return rows;
  }

  /** Describes {@code rows}, with each statistic omitted at random. */
  private DataFile describeRows(List<Map<String, Object>> rows) {
    String partitionValue = (String) rows.get(0).get("p");
    DataFile.Builder builder =
        createBuilder(rows.size())
            .addPartitionValue(4, partitionValue == null ? null : Value.ofString(partitionValue));
    for (Field field : SCHEMA.getFields().subList(0, 3)) {
      List<Object> cells =
          rows.stream().map(row -> row.get(field.name())).filter(Objects::nonNull).toList();
      List<Value> bounded =
          cells.stream()
              .filter(cell -> !cell.equals(Double.NaN))
              .sorted(PruningTest::compareCells)
              .map(cell -> Value.of(field.type(), cell))
              .toList();
      if (random.nextInt(10) > 0) {
        builder.addStatistics(
            new ColumnStatistics(
                field.id(),
                random.nextInt(6) == 0 ? -1 : rows.size() - cells.size(),
                random.nextInt(6) == 0 ? -1 : cells.size() - bounded.size(),
                random.nextInt(6) == 0 || bounded.isEmpty() ? null : bounded.get(0),
                random.nextInt(6) == 0 || bounded.isEmpty()
                    ? null
                    : bounded.get(bounded.size() - 1)));
      }
    }
    return builder.build();
  }

  private Object generateLiteral(String column) {
    return column.equals("n") && random.nextInt(3) == 0
        ? chooseElement(List.<Object>of(-1.5, -0.5, 0.5, 1.0, 1e60, -1e60))
        : chooseElement(DOMAINS.get(column));
  }

  private Predicate generatePredicate(int depth) {
    String column = chooseElement(List.of("n", "x", "s", "p"));
    int count = random.nextInt(4);
    return switch (random.nextInt(depth == 0 ? 5 : 9)) {
      case 0 -> isNull(column);
      case 1 ->
          Predicates.in(
              column, Stream.generate(() -> generateLiteral(column)).limit(count).toList());
      case 2 -> Predicates.startsWith("s", (String) chooseElement(STRINGS));
      case 3, 4 ->
          new Predicate.Comparison(
              column, chooseElement(List.of(Operator.values())), generateLiteral(column));
      case 5 ->
          Predicates.and(Stream.generate(() -> generatePredicate(depth - 1)).limit(count).toList());
      case 6 ->
          Predicates.or(Stream.generate(() -> generatePredicate(depth - 1)).limit(count).toList());
      default -> not(generatePredicate(depth - 1));
    };
  }

  /** Returns 1 for true, 0 for NULL and -1 for false. */
  private static int evaluateRow(Predicate predicate, Map<String, Object> row) {
    if (predicate instanceof Predicate.Not not) {
      return -evaluateRow(not.child(), row);
    } else if (predicate instanceof Predicate.And and) {
      return and.children().stream().mapToInt(child -> evaluateRow(child, row)).min().orElse(1);
    } else if (predicate instanceof Predicate.Or or) {
      return or.children().stream().mapToInt(child -> evaluateRow(child, row)).max().orElse(-1);
    } else if (predicate instanceof Predicate.IsNull isNull) {
      return row.get(isNull.column()) == null ? 1 : -1;
    } else if (predicate instanceof Predicate.StartsWith startsWith) {
      String cell = (String) row.get(startsWith.column());
      return cell == null ? 0 : cell.startsWith(startsWith.prefix()) ? 1 : -1;
    } else if (predicate instanceof Predicate.In in) {
      Object cell = row.get(in.column());
      return cell == null
          ? 0
          : in.literals().stream().anyMatch(l -> compareCells(cell, l) == 0) ? 1 : -1;
    }
    Predicate.Comparison comparison = (Predicate.Comparison) predicate;
    Object cell = row.get(comparison.column());
    if (cell == null) {
      return 0;
    }
    int order = compareCells(cell, comparison.literal());
    String symbol = order < 0 ? "<" : order > 0 ? ">" : "=";
    return comparison.operator().toString().contains(symbol) ? 1 : -1;
  }

  private static int compareCells(Object left, Object right) {
    if (left instanceof String text) {
      return Arrays.compareUnsigned(
          text.getBytes(StandardCharsets.UTF_8), ((String) right).getBytes(StandardCharsets.UTF_8));
    }
    return Double.compare(
        ((Number) left).doubleValue() + 0.0, ((Number) right).doubleValue() + 0.0);
  }
}
