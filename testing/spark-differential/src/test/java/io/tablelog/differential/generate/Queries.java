package io.tablelog.differential.generate;

import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Step;
import java.util.List;

/** Generates queries whose results do not depend on the order of rows. */
final class Queries {
  private final Choices choices;
  private final Expressions expressions;

  Queries(Choices choices) {
    this.choices = choices;
    this.expressions = new Expressions(choices);
  }

  Step generateQuery(TableLayout table, TableLayout other) {
    List<Column> scope = Column.qualifyColumns("t", table.columns());
    List<Column> filterScope =
        table.isPartitioned() && choices.drawChance(25) ? table.partitionColumns() : scope;
    String from =
        "FROM "
            + table.name()
            + " t"
            + (choices.drawChance(85)
                ? " WHERE " + expressions.generateCondition(filterScope)
                : "");
    String projection = Column.joinNames(choices.pickSubset(Column.expandStructs(scope), 1, 3));
    int limit = choices.drawInteger(1, 12);
    return choices.generateAny(
        () -> createQuery("a filter", "SELECT * " + from),
        () -> createQuery("a filter", "SELECT " + projection + " " + from),
        () -> createQuery("aggregates", "SELECT count(*) " + from),
        () -> generateAggregation(scope, from),
        () ->
            createQuery(
                "a limit",
                choices.pickValue(
                    "SELECT count(*) FROM (SELECT * %s LIMIT %d)".formatted(from, limit),
                    "SELECT id %s ORDER BY id DESC LIMIT %d OFFSET 1".formatted(from, limit))),
        () ->
            createQuery(
                "a subquery",
                "SELECT %s FROM %s t WHERE %s"
                    .formatted(
                        projection,
                        table.name(),
                        expressions.generateSubqueryCondition("t", other))),
        () -> generateJoin(table, projection));
  }

  private Step generateAggregation(List<Column> scope, String from) {
    List<Column> scalars = Column.filterScalars(Column.expandStructs(scope));
    String aggregates =
        choices.generateList(1, 3, () -> generateAggregate(choices.pickElement(scalars)));
    return createQuery(
        "aggregates",
        choices.drawChance(50)
            ? "SELECT %s %s".formatted(aggregates, from)
            : "SELECT %s, %s %s GROUP BY 1"
                .formatted(choices.pickElement(scalars).sql(), aggregates, from));
  }

  private String generateAggregate(Column column) {
    String call =
        choices
            .pickValue("min(%s)", "max(%s)", "count(%s)", "count(DISTINCT %s)", "sum(hash(%s))")
            .formatted(column.sql());
    return column.isFloatingPoint() ? call + " + 0" : call;
  }

  /** A join on a partition column prunes files at run time. */
  private Step generateJoin(TableLayout table, String projection) {
    String key =
        choices
            .pickElement(
                table.isPartitioned()
                    ? table.partitionColumns()
                    : Column.filterScalars(table.columns()))
            .sql();
    return createQuery(
        "a join",
        "SELECT %s FROM %s t %s JOIN (SELECT DISTINCT %s AS join_key FROM %s WHERE %s) s ON t.%s %s s.join_key"
            .formatted(
                projection,
                table.name(),
                choices.pickValue("INNER", "INNER", "LEFT SEMI", "LEFT ANTI", "RIGHT"),
                key,
                table.name(),
                expressions.generateCondition(table.columns()),
                key,
                choices.pickValue("=", "=", "<=>")));
  }

  private static Step createQuery(String variant, String sql) {
    return Step.ofAction("SELECT with " + variant, Action.ofQuery(sql));
  }
}
