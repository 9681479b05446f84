package io.tablelog.differential.generate;

import static io.tablelog.differential.generate.CallChain.formatOptions;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.expr;

import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Step;
import java.util.List;
import java.util.Map;
import org.apache.spark.api.java.function.VoidFunction;
import org.apache.spark.sql.CreateTableWriter;
import org.apache.spark.sql.DataFrameWriter;
import org.apache.spark.sql.DataFrameWriterV2;
import org.apache.spark.sql.Row;

/** Generates calls of {@code Dataset.write} and {@code Dataset.writeTo}, with Delta's options. */
final class DataFrameWrites {
  private final Choices choices;
  private final Schemas schemas;
  private final Sources sources;
  private final Inserts inserts;

  DataFrameWrites(Choices choices) {
    this.choices = choices;
    this.schemas = new Schemas(choices);
    this.sources = new Sources(choices);
    this.inserts = new Inserts(choices);
  }

  Step generateAppend(TableLayout table, List<TableLayout> tables) {
    return generateAppend(
        table,
        tables,
        choices.pickValue(
            Map.of(),
            Map.of("maxRecordsPerFile", "200"),
            Map.of("compression", "zstd"),
            Map.of("mergeSchema", "true"),
            Map.of("partitionOverwriteMode", "dynamic")));
  }

  Step generateAppend(TableLayout table, List<TableLayout> tables, Map<String, String> options) {
    TableLayout shuffled = table.withColumns(choices.shuffleElements(table.columns()));
    return choices.generateAny(
        () -> createInsertInto(table, sources.generateQuery(table, tables), "append", options),
        () ->
            generateSaveAsTable(table, sources.generateQuery(shuffled, tables), "append", options),
        () ->
            createWriteTo(
                table,
                sources.generateQuery(shuffled, tables),
                options,
                "append()",
                DataFrameWriterV2::append));
  }

  Step generateOverwrite(TableLayout table, List<TableLayout> tables) {
    String query = sources.generateQuery(table, tables);
    Map<String, String> options =
        Map.of("partitionOverwriteMode", choices.pickValue("dynamic", "DYNAMIC", "static"));
    return choices.generateAny(
        () -> generateOverwriteMode(table, query, Map.of()),
        () -> generateOverwriteMode(table, query, options),
        () ->
            generateOverwriteMode(table, query, choices.pickValue(options, Map.of()))
                .withSetting(Inserts.OVERWRITE_MODE, "dynamic")
                .allowRefusal(),
        () ->
            createWriteTo(
                table,
                query,
                Map.of(),
                "overwritePartitions()",
                DataFrameWriterV2::overwritePartitions),
        () -> generateConditionalOverwrite(table),
        () -> generateConditionalOverwrite(table));
  }

  private Step generateOverwriteMode(TableLayout table, String query, Map<String, String> options) {
    return choices.drawChance(50)
        ? createInsertInto(table, query, "overwrite", options)
        : generateSaveAsTable(table, query, "overwrite", options);
  }

  private Step generateConditionalOverwrite(TableLayout table) {
    String condition = inserts.generateOverwriteCondition(table);
    String query = sources.generateMatchingQuery(table, condition);
    return choices.drawChance(50)
        ? createWriteTo(
                table,
                query,
                Map.of(),
                "overwrite(expr(\"" + condition + "\"))",
                writer -> writer.overwrite(expr(condition)))
            .withReference(Inserts.createReplaceWhereOption(table, query, condition))
        : generateOverwriteMode(
                table,
                choices.drawChance(85) ? query : sources.generateValues(table),
                Map.of("replaceWhere", condition))
            .withFeature("write with replaceWhere");
  }

  /** Writes rows whose columns are not those of the table. */
  Step generateSchemaMismatch(TableLayout table) {
    TableLayout changed =
        choices.drawChance(70)
            ? schemas.extendLayout(table)
            : table.removeColumns(choices.pickSubset(table.listValueColumns(), 1, 1));
    String query = sources.generateValues(changed);
    Map<String, String> options =
        choices.pickValue(
            Map.of(),
            Map.of("mergeSchema", "true"),
            Map.of("mergeSchema", "true"),
            Map.of("overwriteSchema", "true"));
    Step step =
        choices.drawChance(70)
            ? generateSaveAsTable(table, query, choices.pickValue("append", "overwrite"), options)
            : createWriteTo(table, query, options, "append()", DataFrameWriterV2::append);
    return step.withFeature("write with other columns").allowRefusal();
  }

  /** Creates {@code table}, which may exist already. */
  Step generateCreate(TableLayout table, List<TableLayout> tables) {
    String query = sources.generateQuery(table, tables);
    if (choices.drawChance(40)) {
      return generateSaveAsTable(
          table, query, choices.pickValue("errorifexists", "ignore"), Map.of());
    }
    CallChain<CreateTableWriter<Row>> writer =
        startWriteTo(table, query, Map.of())
            .addEngineCall(
                "using(provider)", (receiver, engine) -> receiver.using(engine.getProvider()));
    if (table.isPartitioned()) {
      String column = table.partitionColumns().get(0).sql();
      writer =
          writer.addCall(
              "partitionedBy(col(\"" + column + "\"))",
              receiver ->
                  receiver.partitionedBy(
                      col(column), scala.collection.immutable.List$.MODULE$.empty()));
    }
    Action action =
        choices.pickValue(
            writer.endWithCall("create()", CreateTableWriter::create),
            writer.endWithCall("replace()", CreateTableWriter::replace),
            writer.endWithCall("createOrReplace()", CreateTableWriter::createOrReplace));
    return Step.ofWrite("writeTo.create or replace", table.name(), action);
  }

  private static Step createInsertInto(
      TableLayout table, String query, String mode, Map<String, String> options) {
    return Step.ofWrite(
        "write.insertInto, " + mode,
        table.name(),
        startWrite(query, mode, options)
            .endWithCall(
                "insertInto(\"" + table.name() + "\")", writer -> writer.insertInto(table.name())));
  }

  private Step generateSaveAsTable(
      TableLayout table, String query, String mode, Map<String, String> options) {
    CallChain<DataFrameWriter<Row>> writer =
        startWrite(query, mode, options)
            .addEngineCall(
                "format(provider)", (receiver, engine) -> receiver.format(engine.getProvider()));
    if (table.isPartitioned() && choices.drawChance(60)) {
      String[] columns = table.partitionColumns().stream().map(Column::sql).toArray(String[]::new);
      writer =
          writer.addCall(
              "partitionBy(\"" + String.join("\", \"", columns) + "\")",
              receiver -> receiver.partitionBy(columns));
    }
    return Step.ofWrite(
        "write.saveAsTable, " + mode,
        table.name(),
        writer.endWithCall(
            "saveAsTable(\"" + table.name() + "\")",
            receiver -> receiver.saveAsTable(table.name())));
  }

  private static CallChain<DataFrameWriter<Row>> startWrite(
      String query, String mode, Map<String, String> options) {
    return CallChain.fromQuery(query)
        .addCall(
            "write().mode(\"%s\")%s".formatted(mode, formatOptions(options)),
            rows -> rows.write().mode(mode).options(options));
  }

  private static Step createWriteTo(
      TableLayout table,
      String query,
      Map<String, String> options,
      String call,
      VoidFunction<DataFrameWriterV2<Row>> method) {
    return Step.ofWrite(
        "writeTo." + call.substring(0, call.indexOf('(')),
        table.name(),
        startWriteTo(table, query, options).endWithCall(call, method));
  }

  private static CallChain<DataFrameWriterV2<Row>> startWriteTo(
      TableLayout table, String query, Map<String, String> options) {
    return CallChain.fromQuery(query)
        .addCall(
            "writeTo(\"%s\")%s".formatted(table.name(), formatOptions(options)),
            rows -> rows.writeTo(table.name()).options(options));
  }
}
