package io.tablelog.cli.rows;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.tablelog.cli.table.DialectOption;
import io.tablelog.cli.table.QuotedNames;
import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.data.sql.SqlDialect;
import io.tablelog.jobs.Job;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code update} subcommand. */
@Command(
    name = "update",
    description = "Assign new values to the rows that satisfy a condition.",
    footer =
        "  tablelog update tags --set \"tag = lower(tag)\" --where \"id < 100\" --writer-id fix --batch 1")
public final class UpdateCommand extends JobCommand {
  @Option(
      names = "--set",
      required = true,
      paramLabel = "COLUMN=SQL",
      description = "A column and its new value. Repeat the option for each column.")
  private List<String> assignments;

  @Option(
      names = "--where",
      required = true,
      paramLabel = "SQL",
      description = "The rows to update.")
  private String condition;

  @Mixin private final DialectOption dialect = new DialectOption();

  @Mixin private final RedoOptions redo = new RedoOptions();

  @Override
  SqlDialect getDialect() {
    return dialect.getDialect();
  }

  @Override
  Job createJob(DataEngine engine, Table table) {
    Map<String, String> expressions = new LinkedHashMap<>();
    for (String assignment : assignments) {
      checkArgument(
          assignment.contains("="), "--set '%s' is not of the form COLUMN=SQL", assignment);
      List<String> parts =
          assignment.strip().startsWith("\"")
              ? QuotedNames.parsePair(assignment, '=', List::of)
              : Splitter.on('=').limit(2).splitToList(assignment);
      String column = QuotedNames.unquoteName(parts.get(0).strip());
      checkArgument(
          expressions.put(column, parts.get(1).strip()) == null,
          "Column '%s' is assigned twice",
          column);
    }
    return engine.updateRows(table, expressions, condition, redo.getPolicy());
  }
}
