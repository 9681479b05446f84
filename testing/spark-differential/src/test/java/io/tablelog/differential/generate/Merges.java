package io.tablelog.differential.generate;

import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Step;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** Generates MERGE statements, with the target {@code t} and the source {@code s}. */
final class Merges {
  private static final String UNCONDITIONAL_DELETE = "\n  WHEN MATCHED THEN DELETE";

  private final Choices choices;
  private final Expressions expressions;
  private final Sources sources;
  private final RowChanges rowChanges;
  private final Schemas schemas;

  /**
   * A source query and its ON condition.
   *
   * @param mayMatchTwice whether several source rows may match one target row. Spark then fails
   *     even if the clauses' conditions exclude all but one, where Delta may not.
   */
  private record Join(String source, String condition, boolean mayMatchTwice) {}

  Merges(Choices choices) {
    this.choices = choices;
    this.expressions = new Expressions(choices);
    this.sources = new Sources(choices);
    this.rowChanges = new RowChanges(choices);
    this.schemas = new Schemas(choices);
  }

  Step generateMerge(TableLayout table, List<TableLayout> tables) {
    List<Column> targetScope = Column.qualifyColumns("t", table.columns());
    TableLayout source = choices.drawChance(30) ? schemas.varyLayout(table) : table;
    List<Column> sourceScope = Column.qualifyColumns("s", source.columns());
    List<Column> joinScope = Stream.concat(targetScope.stream(), sourceScope.stream()).toList();
    Join join = generateJoin(source, sources.generateQuery(source, tables));
    String filter =
        choices.drawChance(30) ? " AND " + expressions.generateCondition(joinScope) : "";
    String matchedClauses = "";
    String unmatchedClauses = "";
    while (matchedClauses.isEmpty() && unmatchedClauses.isEmpty()) {
      matchedClauses =
          generateClauses(
              "MATCHED",
              choices.pickValue(0, 1, 1, 2, 3),
              joinScope,
              () -> choices.drawChance(30) ? "UPDATE SET *" : generateChange(table, joinScope));
      unmatchedClauses =
          generateClauses(
                  "NOT MATCHED",
                  choices.pickValue(0, 1, 1, 2),
                  sourceScope,
                  () -> generateInsert(table, sourceScope))
              + generateClauses(
                  "NOT MATCHED BY SOURCE",
                  choices.pickValue(0, 0, 0, 1, 2),
                  targetScope,
                  () -> generateChange(table, targetScope));
    }
    String joinedSource = "(%s) s ON %s%s".formatted(join.source(), join.condition(), filter);
    String prefix = "MERGE INTO %s t USING %s".formatted(table.name(), joinedSource);
    Step step = Step.ofWrite("MERGE", table.name(), prefix + matchedClauses + unmatchedClauses);
    if (!join.mayMatchTwice()) {
      return step;
    } else if (matchedClauses.isEmpty() && unmatchedClauses.contains("BY SOURCE")) {
      return step.withFeature("MERGE with several matches and no MATCHED clause")
          .withReference(
              createReinsertingReference(
                  table.name(), joinedSource, prefix + UNCONDITIONAL_DELETE + unmatchedClauses));
    }
    return step.withFeature("MERGE with several matches")
        .allowRefusalIf(!matchedClauses.isEmpty() && !matchedClauses.equals(UNCONDITIONAL_DELETE));
  }

  /**
   * Beside NOT MATCHED BY SOURCE, Delta accepts several matches only if it deletes the matched
   * rows. This reference therefore runs {@code deletingMerge}, and inserts those rows again.
   */
  private static Action createReinsertingReference(
      String table, String joinedSource, String deletingMerge) {
    return Action.ofCommand(
        deletingMerge + "; INSERT INTO " + table + " <the matched rows>",
        engine -> {
          SparkSession session = engine.getSession();
          Dataset<Row> matchedRows =
              session
                  .sql("SELECT t.* FROM %s t LEFT SEMI JOIN %s".formatted(table, joinedSource))
                  .localCheckpoint();
          session.sql(deletingMerge);
          matchedRows.write().insertInto(table);
        });
  }

  private Join generateJoin(TableLayout table, String source) {
    String column =
        choices.pickElement(Column.filterScalars(Column.expandStructs(table.columns()))).sql();
    String equality = "t.%s %s s.%s".formatted(column, choices.pickValue("=", "<=>"), column);
    if (choices.drawChance(15)) {
      return choices.generateAny(
          () ->
              new Join(source + " UNION ALL " + sources.generateValues(table), "t.id = s.id", true),
          () ->
              new Join(
                  sources.generateValues(table),
                  choices.pickValue(equality, "t.id > s.id", "(t.id = s.id OR " + equality + ")"),
                  true));
    }
    String distinctByColumn =
        "SELECT * EXCEPT (rank) FROM (SELECT *, row_number() OVER (PARTITION BY %s ORDER BY id) AS rank FROM (%s)) WHERE rank = 1"
            .formatted(column, source);
    return choices.pickValue(
        new Join(source, "t.id = s.id", false),
        new Join(source, "t.id = s.id", false),
        new Join(source, "s.ID = t.Id", false),
        new Join(source, "t.id <=> s.id", false),
        new Join(source, "t.id DIV 2 = s.id", false),
        new Join(source, "t.id = s.id + 1.0", false),
        new Join(source, "t.id = s.id AND " + equality, false),
        new Join(distinctByColumn, equality, false),
        new Join(distinctByColumn, equality, false),
        new Join("SELECT * FROM (" + source + ") ORDER BY id LIMIT 1", "t.id <= s.id", false));
  }

  /** Only the last clause of a kind may omit its condition. */
  private String generateClauses(
      String kind, int count, List<Column> scope, Supplier<String> action) {
    StringBuilder clauses = new StringBuilder();
    for (int index = 0; index < count; index++) {
      String condition =
          index < count - 1 || choices.drawChance(50)
              ? " AND " + expressions.generateCondition(scope)
              : "";
      clauses.append("\n  WHEN %s%s THEN %s".formatted(kind, condition, action.get()));
    }
    return clauses.toString();
  }

  private String generateChange(TableLayout table, List<Column> scope) {
    return choices.drawChance(30)
        ? "DELETE"
        : "UPDATE SET " + rowChanges.generateAssignments(table, scope);
  }

  private String generateInsert(TableLayout table, List<Column> scope) {
    if (choices.drawChance(55)) {
      return "INSERT *";
    }
    List<Column> columns =
        choices.shuffleElements(
            table.removeColumns(choices.pickSubset(table.listValueColumns(), 0, 2)).columns());
    return "INSERT (%s) VALUES (%s)"
        .formatted(
            Column.joinNames(columns),
            Column.joinColumns(
                columns,
                column ->
                    Sources.normalizeValue(
                        table, column, expressions.generateValue(column.type(), scope))));
  }

  Step generateEvolvingMerge(TableLayout table) {
    String source = sources.generateValues(schemas.extendLayout(table));
    return Step.ofWrite(
        "MERGE WITH SCHEMA EVOLUTION",
        table.name(),
        "MERGE WITH SCHEMA EVOLUTION " + formatUpsert(table, source));
  }

  List<Step> generateProcedureCall(TableLayout table) {
    String source = sources.generateMatchingQuery(table, "id IS NOT NULL");
    return List.of(
        Step.ofAction(
            "CREATE VIEW",
            Action.ofStatement("CREATE OR REPLACE TEMPORARY VIEW changes AS " + source)),
        Step.ofWrite(
                "CALL merge",
                table.name(),
                "CALL system.merge(table => '%s', source => 'changes', key => 'id')"
                    .formatted(table.name()))
            .withReference(
                Action.ofStatement("MERGE " + formatUpsert(table, "SELECT * FROM changes"))));
  }

  static String formatUpsert(TableLayout table, String source) {
    return "INTO %s t USING (%s) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
        .formatted(table.name(), source);
  }
}
