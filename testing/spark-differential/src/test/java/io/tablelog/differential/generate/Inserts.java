package io.tablelog.differential.generate;

import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Step;
import java.util.List;
import org.apache.spark.sql.types.BooleanType;
import org.apache.spark.sql.types.DecimalType;

/** Generates the forms of INSERT. */
final class Inserts {
  static final String OVERWRITE_MODE = "spark.sql.sources.partitionOverwriteMode";

  private final Choices choices;
  private final Literals literals;
  private final Expressions expressions;
  private final Sources sources;
  private final Schemas schemas;

  Inserts(Choices choices) {
    this.choices = choices;
    this.literals = new Literals(choices);
    this.expressions = new Expressions(choices);
    this.schemas = new Schemas(choices);
    this.sources = new Sources(choices);
  }

  Step generateLoad(TableLayout table) {
    return createInsert("INTO", "", table, sources.generateRange(table));
  }

  Step generateAppend(TableLayout table, List<TableLayout> tables) {
    TableLayout shuffled = schemas.varyLayout(table);
    TableLayout partial =
        shuffled.removeColumns(choices.pickSubset(table.listValueColumns(), 0, 2));
    return choices.generateAny(
        () -> createInsert("INTO", "", table, sources.generateValuesClause(table)),
        () -> createInsert("INTO", "", table, sources.generateQuery(table, tables)),
        () ->
            createInsert(
                "INTO", " BY NAME", table, "BY NAME " + sources.generateQuery(shuffled, tables)),
        () ->
            createInsert(
                "INTO",
                " with columns",
                table,
                "("
                    + Column.joinNames(partial.columns())
                    + ") "
                    + sources.generateQuery(partial, tables)),
        () -> generatePartitionInsert("INTO", table));
  }

  Step generateOverwrite(TableLayout table, List<TableLayout> tables) {
    return choices.generateAny(
        () -> createInsert("OVERWRITE", "", table, sources.generateQuery(table, tables)),
        () -> generatePartitionInsert("OVERWRITE", table),
        () ->
            generatePartitionInsert("OVERWRITE", table)
                .withSetting(OVERWRITE_MODE, "dynamic")
                .withFeature("INSERT OVERWRITE, dynamic"),
        () ->
            createInsert("OVERWRITE", ", dynamic", table, sources.generateQuery(table, tables))
                .withSetting(OVERWRITE_MODE, "dynamic"),
        () -> generateReplaceWhere(table),
        () ->
            createInsert(
                choices.pickValue("INTO", "OVERWRITE"),
                " with a failing task",
                table,
                sources.generateFailingQuery(table)));
  }

  Step createTruncate(TableLayout table) {
    return Step.ofWrite("TRUNCATE", table.name(), "TRUNCATE TABLE " + table.name())
        .withReference(Action.ofStatement("DELETE FROM " + table.name()));
  }

  private Step generatePartitionInsert(String mode, TableLayout table) {
    // Delta cannot overwrite a static partition of a boolean column.
    List<Column> candidates =
        table.partitionColumns().stream()
            .filter(column -> mode.equals("INTO") || !(column.type() instanceof BooleanType))
            .toList();
    if (candidates.isEmpty()) {
      return createInsert(mode, "", table, sources.generateValuesClause(table));
    }
    List<Column> constants = choices.pickSubset(candidates, 1, 2);
    // The clause accepts no cast.
    String clause =
        Column.joinColumns(
            constants,
            column ->
                column.sql()
                    + " = "
                    + (column.type() instanceof DecimalType
                        ? "1"
                        : literals.pickCommonValue(column.type())));
    return createInsert(
        mode,
        " PARTITION",
        table,
        "PARTITION (%s) %s"
            .formatted(clause, sources.generateQuery(table.removeColumns(constants), List.of())));
  }

  private Step generateReplaceWhere(TableLayout table) {
    String condition = generateOverwriteCondition(table);
    String query = sources.generateMatchingQuery(table, condition);
    return createInsert(
            "INTO", " REPLACE WHERE", table, "REPLACE WHERE %s %s".formatted(condition, query))
        .withReference(createReplaceWhereOption(table, query, condition));
  }

  /** Delta accepts every condition in this option, and only simple ones in other overwrites. */
  static Action createReplaceWhereOption(TableLayout table, String query, String condition) {
    return Action.ofCommand(
        "the same, with the option replaceWhere",
        engine ->
            engine
                .getSession()
                .sql(query)
                .write()
                .mode("overwrite")
                .option("replaceWhere", condition)
                .saveAsTable(table.name()));
  }

  String generateOverwriteCondition(TableLayout table) {
    return expressions.generateCondition(
        table.isPartitioned() && choices.drawChance(75)
            ? table.partitionColumns()
            : table.columns());
  }

  private static Step createInsert(String mode, String variant, TableLayout table, String body) {
    return Step.ofWrite(
        "INSERT " + mode + variant,
        table.name(),
        "INSERT %s %s %s".formatted(mode, table.name(), body));
  }
}
