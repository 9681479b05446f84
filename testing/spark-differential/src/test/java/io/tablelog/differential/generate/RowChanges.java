package io.tablelog.differential.generate;

import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Step;
import java.util.List;

/** Generates UPDATE and DELETE statements. */
final class RowChanges {
  private final Choices choices;
  private final Expressions expressions;

  RowChanges(Choices choices) {
    this.choices = choices;
    this.expressions = new Expressions(choices);
  }

  Step generateDelete(TableLayout table) {
    return Step.ofWrite(
        "DELETE", table.name(), "DELETE FROM " + table.name() + generateWhereClause(table));
  }

  Step generateUpdate(TableLayout table) {
    return Step.ofWrite(
        "UPDATE",
        table.name(),
        "UPDATE %s SET %s%s"
            .formatted(
                table.name(),
                generateAssignments(table, table.columns()),
                generateWhereClause(table)));
  }

  /** Many conditions select few rows of a file, so that successive changes meet in that file. */
  private String generateWhereClause(TableLayout table) {
    if (choices.drawChance(4)) {
      return "";
    }
    String sample = choices.drawChance(35) ? " AND id % 5 = " + choices.drawInteger(0, 4) : "";
    return " WHERE " + expressions.generateCondition(table.columns()) + sample;
  }

  /** Assigns to columns or nested fields, among them the key and the partition columns. */
  String generateAssignments(TableLayout table, List<Column> scope) {
    return Column.joinColumns(
        choices.pickSubset(table.columns(), 1, 3),
        column -> {
          Column field = choices.pickElement(Column.expandStructs(List.of(column)));
          return field.sql()
              + " = "
              + Sources.normalizeValue(
                  table, field, expressions.generateValue(field.type(), scope));
        });
  }

  Step generateSubqueryDelete(TableLayout table, TableLayout other) {
    String condition = generateSubqueryCondition(table, other);
    return Step.ofWrite(
            "DELETE with a subquery",
            table.name(),
            "DELETE FROM %s t WHERE %s".formatted(table.name(), condition))
        .withReference(
            createOverwrite(
                table,
                Column.joinNames(table.columns()),
                condition + " AS matches",
                "matches IS NOT TRUE"));
  }

  Step generateSubqueryUpdate(TableLayout table, TableLayout other) {
    String condition = generateSubqueryCondition(table, other);
    Column assigned = choices.pickElement(table.columns());
    String value =
        assigned.isKey()
            ? "(SELECT count(*)::INT FROM %s q%s)"
                .formatted(other.name(), choices.pickValue("", " WHERE q.id = t.id"))
            : Sources.normalizeValue(
                table,
                assigned,
                expressions.generateValue(
                    assigned.type(), Column.qualifyColumns("t", table.columns())));
    String projection =
        Column.joinColumns(
            table.columns(),
            column ->
                column.equals(assigned)
                    ? "if(matches, new_value, %1$s) AS %1$s".formatted(column.sql())
                    : column.sql());
    return Step.ofWrite(
            "UPDATE with a subquery",
            table.name(),
            "UPDATE %s t SET %s = %s WHERE %s"
                .formatted(table.name(), assigned.sql(), value, condition))
        .withReference(
            createOverwrite(
                table,
                projection,
                "%s AS matches, %s AS new_value".formatted(condition, value),
                "true"));
  }

  private String generateSubqueryCondition(TableLayout table, TableLayout other) {
    String condition = expressions.generateSubqueryCondition("t", other);
    return choices.drawChance(50)
        ? condition
        : condition
            + choices.pickValue(" AND ", " OR ")
            + expressions.generateCondition(Column.qualifyColumns("t", table.columns()));
  }

  /** Delta supports no subquery in the condition of a row change, so it rewrites the table. */
  private static Action createOverwrite(
      TableLayout table, String projection, String computedColumns, String filter) {
    return Action.ofStatement(
        "INSERT OVERWRITE %s SELECT %s FROM (SELECT *, %s FROM %s t) WHERE %s"
            .formatted(table.name(), projection, computedColumns, table.name(), filter));
  }
}
