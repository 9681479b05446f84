package io.tablelog.differential.generate;

import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.spark.sql.types.StringType;

/** Generates the queries whose rows a statement writes. Each has the columns of a given layout. */
final class Sources {
  private static final List<Integer> SMALL_KEYS = IntStream.range(0, 14).boxed().toList();

  private final Choices choices;
  private final Literals literals;
  private final Expressions expressions;

  Sources(Choices choices) {
    this.choices = choices;
    this.literals = new Literals(choices);
    this.expressions = new Expressions(choices);
  }

  /** Replaces an empty string in a partition column with null, which Delta does silently. */
  static String normalizeValue(TableLayout target, Column column, String value) {
    return column.type() instanceof StringType
            && target.partitionColumns().contains(column)
            && !value.matches("'.+'")
        ? "nullif(" + value + ", '')"
        : value;
  }

  /** Returns a query with distinct keys, which may read one of {@code tables}. */
  String generateQuery(TableLayout target, List<TableLayout> tables) {
    if (!tables.isEmpty() && choices.drawChance(20)) {
      return generateTableQuery(target, choices.pickElement(tables));
    }
    return choices.drawChance(65) ? generateValues(target) : generateRange(target);
  }

  String generateValues(TableLayout target) {
    return "SELECT * FROM %s AS v(%s)"
        .formatted(generateValuesClause(target), Column.joinNames(target.columns()));
  }

  String generateValuesClause(TableLayout target) {
    List<String> rows =
        choices.pickSubset(SMALL_KEYS, 1, 6).stream().map(key -> generateRow(target, key)).toList();
    return "VALUES " + String.join(", ", rows);
  }

  private String generateRow(TableLayout target, int key) {
    String keyValue = key == 0 && choices.drawChance(50) ? "NULL" : Integer.toString(key);
    return "("
        + Column.joinColumns(
            target.columns(),
            column ->
                column.isKey()
                    ? keyValue + "::" + column.type().sql()
                    : generateLiteral(target, column))
        + ")";
  }

  private String generateLiteral(TableLayout target, Column column) {
    String literal = literals.generateLiteral(column.type());
    // As normalizeValue, whose nullif is not allowed in VALUES.
    return literal.equals("''") && target.partitionColumns().contains(column)
        ? "NULL::STRING"
        : literal;
  }

  /** The largest ranges give files that span several of the reader's batches of 4,096 rows. */
  String generateRange(TableLayout target) {
    int start = choices.drawInteger(0, 8);
    int rowCount = choices.pickValue(0, 10, 10, 30, 30, 30, 100, 100, 400, 9000);
    String projection =
        formatProjection(
            target,
            column ->
                column.isKey()
                    ? "id::" + column.type().sql()
                    : "array(%s)[pmod(hash(id DIV %d), 3)]"
                        .formatted(
                            choices.generateList(
                                3, 3, () -> literals.generateLiteral(column.type())),
                            choices.drawInteger(1, 5)));
    return "SELECT %s FROM range(%d, %d, 1, %d)"
        .formatted(projection, start, start + rowCount, choices.drawInteger(1, 3));
  }

  private String generateTableQuery(TableLayout target, TableLayout source) {
    List<Column> scope = Column.qualifyColumns("r", source.columns());
    String projection =
        formatProjection(
            target,
            column ->
                column.isKey()
                    ? "try_cast(r.id AS " + column.type().sql() + ")"
                    : expressions.generateValue(column.type(), scope));
    return "SELECT %s FROM %s r WHERE %s AND r.id IN (SELECT id FROM %s WHERE id BETWEEN 0 AND 9999 GROUP BY id HAVING count(*) = 1)"
        .formatted(projection, source.name(), expressions.generateCondition(scope), source.name());
  }

  private static String formatProjection(TableLayout target, Function<Column, String> generator) {
    return Column.joinColumns(
        target.columns(),
        column -> normalizeValue(target, column, generator.apply(column)) + " AS " + column.sql());
  }

  /** Returns a query that fails in one task, while others succeed. */
  String generateFailingQuery(TableLayout target) {
    return "SELECT * FROM (%s) WHERE assert_true(id <> 9) IS NULL".formatted(generateRange(target));
  }

  /** Returns a query whose rows all match {@code condition}, as Delta requires of an overwrite. */
  String generateMatchingQuery(TableLayout target, String condition) {
    return "SELECT * FROM (%s) WHERE %s".formatted(generateQuery(target, List.of()), condition);
  }
}
