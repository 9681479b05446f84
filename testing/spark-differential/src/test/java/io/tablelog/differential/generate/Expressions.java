package io.tablelog.differential.generate;

import java.util.List;
import org.apache.spark.sql.types.ArrayType;
import org.apache.spark.sql.types.DataType;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.DatetimeType;
import org.apache.spark.sql.types.MapType;
import org.apache.spark.sql.types.NumericType;
import org.apache.spark.sql.types.StringType;

/**
 * Generates values and conditions over the columns in a scope. No expression can fail, because
 * whether it did would depend on the rows that a plan skips.
 */
final class Expressions {
  private final Choices choices;
  private final Literals literals;

  Expressions(Choices choices) {
    this.choices = choices;
    this.literals = new Literals(choices);
  }

  String generateValue(DataType type, List<Column> scope) {
    List<Column> candidates =
        Column.expandStructs(scope).stream()
            .filter(column -> column.type().sql().equals(type.sql()))
            .toList();
    if (candidates.isEmpty() || choices.drawChance(25)) {
      return literals.generateLiteral(type);
    }
    String column = choices.pickElement(candidates).sql();
    return choices.generateAny(
        () -> column,
        () -> transformValue(column, type),
        () -> transformValue(column, type),
        () ->
            "CASE WHEN %s THEN %s ELSE %s END"
                .formatted(generateCondition(scope, 0), literals.generateLiteral(type), column));
  }

  private String transformValue(String value, DataType type) {
    if (type instanceof NumericType) {
      return "try_cast(try_add(%s, %d) AS %s)"
          .formatted(value, choices.drawInteger(1, 5), type.sql());
    } else if (type instanceof StringType) {
      return choices.pickValue("upper(%s)", "concat(%s, 'b')", "substring(%s, 2)").formatted(value);
    }
    return "coalesce(%s, %s)".formatted(value, literals.generateNonNull(type));
  }

  String generateCondition(List<Column> scope) {
    return generateCondition(scope, 2);
  }

  private String generateCondition(List<Column> scope, int depth) {
    if (depth == 0 || choices.drawChance(55)) {
      return generateColumnTest(choices.pickElement(Column.expandStructs(scope)));
    }
    String left = generateCondition(scope, depth - 1);
    return choices.drawChance(25)
        ? choices
            .pickValue("NOT (%s)", "NOT (%s)", "(%s) IS NOT TRUE", "(%s) IS NULL")
            .formatted(left)
        : "(%s %s %s)"
            .formatted(
                left, choices.pickValue("AND", "OR", "OR"), generateCondition(scope, depth - 1));
  }

  private String generateColumnTest(Column column) {
    String name = column.sql();
    if (column.isKey() && choices.drawChance(70)) {
      int key = choices.drawInteger(0, choices.pickValue(12, 12, 5000));
      return choices.pickValue(
          name + " = " + key,
          name + " < " + key,
          "%s BETWEEN %d AND %d".formatted(name, key, 2 * key),
          "%s %% %d = 1".formatted(name, choices.pickValue(2, 3, 7, 100)));
    } else if (column.type() instanceof ArrayType array && choices.drawChance(70)) {
      return choices.drawChance(30)
          ? "size(" + name + ") > 1"
          : generateColumnTest(new Column("get(" + name + ", 0)", array.elementType()));
    } else if (column.type() instanceof MapType map && choices.drawChance(70)) {
      return generateColumnTest(
          new Column(name + "[" + literals.pickCommonValue(map.keyType()) + "]", map.valueType()));
    } else if (!column.listChildren().isEmpty() && choices.drawChance(50)) {
      return generateColumnTest(choices.pickElement(column.listChildren()));
    } else if (!column.isScalar() || choices.drawChance(12)) {
      return name + choices.pickValue(" IS NULL", " IS NOT NULL");
    }
    return choices.drawChance(25) ? generateTypeSpecificTest(column) : generateComparison(column);
  }

  private String generateComparison(Column column) {
    if (choices.drawChance(25)) {
      // Spark converts a list of more than 10 values to a set.
      return "%s %s (%s)"
          .formatted(
              column.sql(),
              choices.pickValue("IN", "IN", "NOT IN"),
              choices.generateList(
                  1,
                  choices.pickValue(3, 3, 3, 30),
                  () -> literals.generateLiteral(column.type())));
    }
    String literal =
        choices.drawChance(30)
            ? literals.generateLiteral(column.type())
            : literals.generateNonNull(column.type());
    return choices.drawChance(85)
        ? compareOperands(column.sql(), literal)
        : compareOperands(literal, column.sql());
  }

  /** Includes comparisons with another type, which Spark rewrites before it pushes them down. */
  private String generateTypeSpecificTest(Column column) {
    String name = column.sql();
    if (column.type() instanceof StringType) {
      return choices.pickValue(
          name + " LIKE 'a%'",
          name + " LIKE '%b'",
          name + " COLLATE UTF8_LCASE = 'A'",
          "length(" + name + ") = 1",
          "startswith(%s, %s)".formatted(name, literals.generateNonNull(column.type())));
    } else if (column.type() instanceof NumericType) {
      return compareOperands(
          name, choices.pickValue("1.5", "0.1D", "2", "2147483648L", "double('NaN')"));
    } else if (column.type() instanceof DatetimeType) {
      return compareOperands(
          choices.pickValue(name, "CAST(" + name + " AS DATE)"),
          literals.generateNonNull(choices.pickValue(DataTypes.DateType, DataTypes.TimestampType)));
    }
    return generateComparison(column);
  }

  private String compareOperands(String left, String right) {
    return left
        + choices.pickValue(" = ", " = ", " <> ", " < ", " <= ", " > ", " >= ", " <=> ")
        + right;
  }

  /** Returns a condition on the table {@code alias} with a subquery on {@code other}. */
  String generateSubqueryCondition(String alias, TableLayout other) {
    String from =
        "FROM %s q WHERE %s"
            .formatted(
                other.name(), generateCondition(Column.qualifyColumns("q", other.columns()), 1));
    String negation = choices.pickValue("", "NOT ");
    return choices.pickValue(
        "%s.id %sIN (SELECT q.id %s)".formatted(alias, negation, from),
        "%s.id %sIN (SELECT q.id DIV 2 %s)".formatted(alias, negation, from),
        "%sEXISTS (SELECT 1 %s AND q.id = %s.id)".formatted(negation, from, alias),
        "%sEXISTS (SELECT 1 %s)".formatted(negation, from),
        "%s.id < (SELECT max(q.id) %s)".formatted(alias, from),
        "(SELECT count(*) %s AND q.id = %s.id) = 1".formatted(from, alias));
  }
}
