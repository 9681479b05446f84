package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Table;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.input.RowSource;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares deletes by generated conditions with a model of three-valued logic. */
@Tag("slow")
class StandardDialectTest extends WarehouseTest {
  private static final List<String> COLUMNS = List.of("a", "b", "c", "d");
  private static final List<List<String>> VALUES_BY_COLUMN =
      List.of(
          List.of("NULL", "-1", "1", "2"),
          List.of("NULL", "1", "2", "9007199254740992", "9007199254740993"),
          List.of("NULL", "1", "1.01", "2"),
          List.of("NULL", "1", "1.005", "1.01"));
  private static final List<String> OPERATORS = List.of("=", "<>", "<", "<=", ">", ">=");
  private static final List<List<String>> KEYS =
      List.of(List.of("1", "2"), List.of("2", "NULL"), List.of("NULL", "9007199254740993"));

  private Random random;
  private String keyFile;

  /** The model returns null for NULL and for unknown. */
  private record Expression<T>(String sql, Function<List<Object>, T> model) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void deletesRowsForWhichModelIsTrue(long seed) throws IOException {
    random = new Random(seed);
    keyFile = Sql.quoteText(writeFile("keys.csv", "x,y\n1,2\n2,\n,9007199254740993\n").toString());
    Table table = createTable("a int, b bigint, c decimal(38, 2), d decimal(6, 3), id int", "a");
    List<List<Object>> rows = new ArrayList<>();
    for (int id = 0; id < 60; id++) {
      List<Object> row = new ArrayList<>();
      VALUES_BY_COLUMN.forEach(values -> row.add(parseNumber(chooseItem(values))));
      row.add(id);
      rows.add(row);
    }
    for (int index = 0; index < Integer.getInteger("conditionCount", 30); index++) {
      engine.overwriteRows(table, RowSource.ofRows(rows), "true").commitWithoutBatchId();
      Expression<Boolean> condition = generateCondition(2);

      engine.deleteRows(table, condition.sql()).commitWithoutBatchId();

      assertThat(queryRows("SELECT id FROM t ORDER BY id"))
          .as("seed=%s: %s", seed, condition.sql())
          .isEqualTo(
              rows.stream()
                  .filter(row -> !Objects.equals(condition.model().apply(row), true))
                  .map(row -> row.subList(4, 5))
                  .toList());
    }
  }

  private Expression<Boolean> generateCondition(int depth) {
    Expression<Boolean> condition =
        depth == 0 || random.nextBoolean() ? generatePredicate(depth) : generateJunction(depth);
    return random.nextBoolean()
        ? condition
        : new Expression<>(
            "NOT (" + condition.sql() + ")", row -> negateValue(condition.model().apply(row)));
  }

  private Expression<Boolean> generateJunction(int depth) {
    boolean isOr = random.nextBoolean();
    List<Expression<Boolean>> terms = generateList(2, () -> generateCondition(depth - 1));
    return new Expression<>(
        "(%s) %s (%s)".formatted(terms.get(0).sql(), isOr ? "OR" : "AND", terms.get(1).sql()),
        row -> combineValues(isOr, evaluateAll(terms, row).stream()));
  }

  private Expression<Boolean> generatePredicate(int depth) {
    int size = 1 + random.nextInt(2);
    List<Expression<BigDecimal>> left = generateList(size, () -> generateNumber(depth));
    Supplier<List<Expression<BigDecimal>>> constants =
        () -> generateList(size, () -> createLiteral(chooseItem(chooseItem(VALUES_BY_COLUMN))));
    List<Expression<BigDecimal>> right =
        random.nextBoolean() ? constants.get() : generateList(size, () -> generateNumber(depth));
    String prefix = formatRow(left) + " ";
    return switch (random.nextInt(7)) {
      case 0 ->
          new Expression<>(
              prefix + "IS NULL", row -> evaluateAll(left, row).stream().allMatch(Objects::isNull));
      case 1 -> {
        List<Expression<BigDecimal>> upper = constants.get();
        yield new Expression<>(
            prefix + "BETWEEN " + formatRow(right) + " AND " + formatRow(upper),
            row ->
                combineValues(
                    false,
                    Stream.of(
                        compareRows(left, ">=", right, row), compareRows(left, "<=", upper, row))));
      }
      case 2, 3 -> {
        var list = new ArrayList<>(generateList(chooseItem(List.of(0, 2, 70)), constants));
        list.add(right);
        yield createIn(left, Sql.joinItems(list, StandardDialectTest::formatRow), list);
      }
      case 4 ->
          createIn(
              left,
              "SELECT " + (size == 1 ? "x" : "x, y") + " FROM " + keyFile,
              KEYS.stream()
                  .map(
                      key ->
                          key.stream().limit(size).map(StandardDialectTest::createLiteral).toList())
                  .toList());
      default -> {
        String operator = chooseItem(OPERATORS);
        yield new Expression<>(
            prefix + operator + " " + formatRow(right),
            row -> compareRows(left, operator, right, row));
      }
    };
  }

  private Expression<BigDecimal> generateNumber(int depth) {
    if (depth == 0 || random.nextInt(3) > 0) {
      int index = random.nextInt(COLUMNS.size());
      return new Expression<>(COLUMNS.get(index), row -> (BigDecimal) row.get(index));
    }
    Expression<BigDecimal> left = generateNumber(depth - 1);
    Expression<BigDecimal> right = generateNumber(depth - 1);
    return switch (random.nextInt(4)) {
      case 0 ->
          createCall(
              "(%s - %s)", left, right, (x, y) -> x == null || y == null ? null : x.subtract(y));
      case 1 -> createCall("coalesce(%s, %s)", left, right, (x, y) -> x == null ? y : x);
      case 2 ->
          createCall(
              "nullif(%s, %s)",
              left, right, (x, y) -> x != null && y != null && x.compareTo(y) == 0 ? null : x);
      default -> {
        Expression<Boolean> test = generateCondition(depth - 1);
        yield new Expression<>(
            "CASE WHEN %s THEN %s ELSE %s END".formatted(test.sql(), left.sql(), right.sql()),
            row ->
                (Objects.equals(test.model().apply(row), true) ? left : right).model().apply(row));
      }
    };
  }

  private static Expression<BigDecimal> createCall(
      String format,
      Expression<BigDecimal> left,
      Expression<BigDecimal> right,
      BinaryOperator<BigDecimal> function) {
    return new Expression<>(
        format.formatted(left.sql(), right.sql()),
        row -> function.apply(left.model().apply(row), right.model().apply(row)));
  }

  private static Expression<Boolean> createIn(
      List<Expression<BigDecimal>> left, String sql, List<List<Expression<BigDecimal>>> list) {
    return new Expression<>(
        formatRow(left) + " IN (" + sql + ")",
        row -> combineValues(true, list.stream().map(item -> compareRows(left, "=", item, row))));
  }

  private static Boolean compareRows(
      List<Expression<BigDecimal>> left,
      String operator,
      List<Expression<BigDecimal>> right,
      List<Object> row) {
    boolean isEquality = operator.equals("=") || operator.equals("<>");
    boolean hasNull = false;
    for (int index = 0; index < left.size() && (isEquality || !hasNull); index++) {
      BigDecimal x = left.get(index).model().apply(row);
      BigDecimal y = right.get(index).model().apply(row);
      if (x == null || y == null) {
        hasNull = true;
      } else if (x.compareTo(y) != 0) {
        return operator.contains(x.compareTo(y) < 0 ? "<" : ">");
      }
    }
    return hasNull ? null : operator.contains("=");
  }

  /** Returns the disjunction if {@code isOr}, and otherwise the conjunction. */
  private static Boolean combineValues(boolean isOr, Stream<Boolean> terms) {
    List<Boolean> values = Arrays.asList(terms.toArray(Boolean[]::new));
    if (values.contains(isOr)) {
      return isOr;
    }
    return values.contains(null) ? null : !isOr;
  }

  private static Boolean negateValue(Boolean value) {
    return value == null ? null : !value;
  }

  private static Expression<BigDecimal> createLiteral(String text) {
    return new Expression<>(text, row -> parseNumber(text));
  }

  private static BigDecimal parseNumber(String text) {
    return text.equals("NULL") ? null : new BigDecimal(text);
  }

  private static <T> List<T> evaluateAll(List<Expression<T>> expressions, List<Object> row) {
    return expressions.stream().map(expression -> expression.model().apply(row)).toList();
  }

  private static String formatRow(List<Expression<BigDecimal>> row) {
    return "(" + Sql.joinItems(row, Expression::sql) + ")";
  }

  private static <T> List<T> generateList(int size, Supplier<T> generator) {
    return IntStream.range(0, size).mapToObj(index -> generator.get()).toList();
  }

  private <T> T chooseItem(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
