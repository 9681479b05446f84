package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.data.engine.Sql.quoteName;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.TablelogException;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The rows of a {@link RowSource} as a query with a table's columns and types. */
public final class InputRows {
  private static final String ROW_NUMBER = "__tablelog_row";
  private static final Pattern MALFORMED_JSON =
      Pattern.compile("Malformed JSON in file .*, at byte ([0-9]+) in line ([0-9]+): (.*)");

  private final Session session;
  private final Schema schema;
  private final List<InputFile> files;
  private final String requiredCondition;

  /** Opens {@code source}. A row for which {@code requiredCondition} is not true is an error. */
  public InputRows(Session session, Schema schema, RowSource source, String requiredCondition) {
    this.session = session;
    this.schema = schema;
    this.files = source.openFiles(session, schema);
    this.requiredCondition = requiredCondition;
  }

  public InputRows(Session session, Schema schema, RowSource source) {
    this(session, schema, source, "");
  }

  /** Returns the columns that the input has, which must be the same in every file. */
  public Set<Field> getPresentFields() {
    Set<Field> fields = matchColumns(files.get(0)).keySet();
    for (InputFile file : files) {
      checkArgument(
          matchColumns(file).keySet().equals(fields),
          "%s and %s have different columns",
          files.get(0).label(),
          file.label());
    }
    return fields;
  }

  /**
   * Passes the query to {@code consumer}, in which a missing column is null.
   *
   * @throws IllegalArgumentException with the file, row and column of a value that does not fit
   */
  @CanIgnoreReturnValue
  public <T> T consumeQuery(Function<String, T> consumer) {
    List<String> queries =
        files.stream()
            .collect(
                Collectors.groupingBy(InputFile::layout, LinkedHashMap::new, Collectors.toList()))
            .values()
            .stream()
            .map(group -> selectRows(group, false))
            .toList();
    try {
      return consumer.apply(Sql.unionQueries(queries));
    } catch (IllegalArgumentException | TablelogException e) {
      if (e.getCause() instanceof SQLException) {
        findInvalidRow();
      }
      throw e;
    }
  }

  /** Reads each file again, with row numbers. Numbering is serial, so the first pass omits it. */
  private void findInvalidRow() {
    try (Session diagnosis = session.getDatabase().openSession()) {
      for (InputFile file : files) {
        try {
          diagnosis.queryTexts(
              "SELECT max(hash(%s)) FROM (%s)"
                  .formatted(Sql.joinNames(schema.getFields()), selectRows(List.of(file), true)));
        } catch (IllegalArgumentException | TablelogException e) {
          throw describeFailure(file.label(), e);
        }
      }
    }
  }

  /** Names the file, and omits DuckDB's advice about reader options that the caller cannot set. */
  static RuntimeException describeFailure(String label, RuntimeException failure) {
    String message = String.valueOf(failure.getMessage());
    if (message.startsWith("Out of Memory Error")) {
      return failure;
    }
    String cause =
        message
            .split(
                "\\s*(Possible (fixes|Solution)|The search space used was)|\n\\s*\n\\s*file = ", 2)[
            0]
            .replaceAll("\\s*\n\\s*", "; ");
    if (cause.contains("Invalid unicode")) {
      cause += " Specify the file's encoding.";
    } else if (cause.contains("Parallel CSV Reader")) {
      cause =
          "the CSV has a record over 2 MB, or a quoted field whose lines resemble rows; split the file, or convert it to Parquet or JSON Lines";
    } else if (cause.contains("when sniffing") || cause.contains("state machine")) {
      cause = "the CSV has an unbalanced quote, mixes LF and CRLF line endings, or is not text";
    }
    Matcher json = MALFORMED_JSON.matcher(cause);
    if (json.find()) {
      // DuckDB's line number is one too high.
      cause =
          "Malformed JSON at byte %s of non-blank line %s: %s Each line must hold one whole object."
              .formatted(json.group(1), Long.parseLong(json.group(2)) - 1, json.group(3).strip());
    }
    return new IllegalArgumentException(label + ": " + cause, failure);
  }

  private String selectRows(List<InputFile> group, boolean numbered) {
    InputFile first = group.get(0);
    InputFile.Layout layout = first.layout();
    ValueConverter converter = new ValueConverter(layout.options(), numbered ? ROW_NUMBER : "'?'");
    Map<Field, InputFile.Column> columns = matchColumns(first);
    List<String> expressions = new ArrayList<>();
    try {
      for (Field field : schema.getFields()) {
        InputFile.Column column = columns.get(field);
        checkArgument(
            column != null || field.nullable(), "required column '%s' is missing", field.name());
        String value =
            column == null
                ? Sql.formatNull(field.type())
                : converter.convertField(column.expression(), column.type(), field, field.name());
        expressions.add(value + " AS " + quoteName(field.name()));
      }
    } catch (IllegalArgumentException e) {
      throw describeFailure(first.label(), e);
    }
    String rows = layout.selectRawRows(group.stream().map(InputFile::path).toList());
    if (numbered) {
      rows = "SELECT *, row_number() OVER () AS %s FROM (%s)".formatted(ROW_NUMBER, rows);
      expressions.add(ROW_NUMBER);
    }
    String filter = layout.filter();
    for (InputFile.Column column : layout.columns()) {
      if (column.name().isEmpty()) {
        filter +=
            " AND "
                + requireCondition(
                    column.expression() + " IS NULL",
                    converter,
                    " has a value in a column without a name");
      }
    }
    String query =
        "SELECT %s FROM (%s) WHERE %s".formatted(String.join(", ", expressions), rows, filter);
    return requiredCondition.isEmpty()
        ? query
        : "FROM (%s) WHERE %s"
            .formatted(
                query,
                requireCondition(
                    requiredCondition,
                    converter,
                    " does not satisfy " + requiredCondition.replace("\n", "")));
  }

  private static String requireCondition(
      String condition, ValueConverter converter, String message) {
    return "CASE WHEN %s THEN true ELSE %s END".formatted(condition, converter.raiseError(message));
  }

  private Map<Field, InputFile.Column> matchColumns(InputFile file) {
    Map<Field, InputFile.Column> columns = new HashMap<>();
    for (InputFile.Column column : file.layout().columns()) {
      if (!column.name().isEmpty()) {
        Optional<Field> field = schema.findField(column.name());
        checkArgument(
            field.isPresent(),
            "%s: the table has no column '%s'; its columns are %s%s",
            file.label(),
            column.name(),
            schema.getFields().stream().map(Field::name).toList(),
            column.type().equals(ValueType.TEXT)
                ? ". The first line after the skipped lines must be the header"
                : "");
        checkArgument(
            columns.put(field.get(), column) == null,
            "%s: column '%s' occurs twice",
            file.label(),
            column.name());
      }
    }
    checkArgument(
        !columns.isEmpty(),
        "%s: the header is blank; specify the number of lines to skip",
        file.label());
    return columns;
  }
}
