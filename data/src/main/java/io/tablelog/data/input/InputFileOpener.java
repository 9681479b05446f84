package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.data.engine.Sql.quoteText;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.tablelog.client.TablelogException;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import io.tablelog.jobs.parquet.FileRanges;
import io.tablelog.jobs.parquet.FileRules;
import io.tablelog.jobs.parquet.ParquetFooter;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Array;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;

/** Determines the format, the dialect and the columns of an input file. */
final class InputFileOpener {
  private static final int MAX_CSV_RECORD_BYTE_COUNT = 2_000_000;
  private static final int UNSPLIT_CSV_BYTE_COUNT = 4_000_000;

  private final Session session;
  private final Schema schema;
  private final InputOptions options;

  InputFileOpener(Session session, Schema schema, InputOptions options) {
    this.session = session;
    this.schema = schema;
    this.options = options;
  }

  InputFile openFile(Path path) {
    checkArgument(
        Files.isRegularFile(path), "%s does not exist or is not a regular local file", path);
    String format = options.format().isEmpty() ? getFormat(path) : options.format();
    // The footer's reader names a file that is not Parquet more clearly than DuckDB does.
    ParquetFooter footer = format.equals("parquet") ? ParquetFooter.readFile(path) : null;
    Path readable =
        format.equals("parquet")
            ? path
            : TextFiles.convertToUtf8(session, path, options.encoding());
    try {
      InputFile.Layout layout =
          switch (format) {
            case "parquet" -> describeParquet(readable, requireNonNull(footer));
            case "csv" -> describeCsv(readable);
            default -> describeJsonLines(readable);
          };
      return new InputFile(path.toString(), readable, layout);
    } catch (IllegalArgumentException | TablelogException e) {
      throw InputRows.describeFailure(path.toString(), e);
    }
  }

  private static String getFormat(Path path) {
    String name =
        String.valueOf(path.getFileName())
            .toLowerCase(Locale.ROOT)
            .replaceFirst("\\.(gz|zst)$", "");
    return switch (name.substring(name.lastIndexOf('.') + 1)) {
      case "parquet", "parq", "pq" -> "parquet";
      case "csv", "tsv", "txt" -> "csv";
      case "jsonl", "ndjson", "json" -> "jsonl";
      default ->
          throw new IllegalArgumentException(
              path + " does not end with .parquet, .csv, .tsv or .jsonl; specify its format");
    };
  }

  private InputFile.Layout describeParquet(Path path, ParquetFooter footer) {
    FileRules.checkInputFile(footer, FileRanges.ofFile(path));
    Set<Integer> misleadingIndexes = footer.findColumnsWithMisleadingBounds();
    String reader = ", hive_partitioning = false, can_have_nan = true, int96_as = 'struct')";
    List<InputFile.Column> columns = new ArrayList<>();
    session
        .describeQuery("FROM read_parquet(" + Sql.formatPaths(List.of(path)) + reader)
        .forEach(
            (name, type) ->
                columns.add(
                    new InputFile.Column(
                        name,
                        Sql.formatParquetColumn(columns.size(), misleadingIndexes),
                        ValueType.parseName(session, type))));
    return new InputFile.Layout(
        "FROM read_parquet(",
        reader + " AS f(" + Sql.formatPositionalNames(columns.size()) + ")",
        columns,
        "true",
        options);
  }

  private InputFile.Layout describeCsv(Path path) {
    checkArgument(path.toFile().length() > 0, "the file is empty; expected a header");
    // DuckDB refuses any other long record, but can drop this one without an error.
    checkArgument(
        TextFiles.endsWithinLineLimit(path, MAX_CSV_RECORD_BYTE_COUNT),
        "the last line has over %s bytes",
        MAX_CSV_RECORD_BYTE_COUNT);
    int skippedLineCount = options.skippedLineCount();
    String delimiter = sniffCsv(path, skippedLineCount, "Delimiter");
    List<String> header = readHeader(path, skippedLineCount);
    // The reader would take a blank line for the header, and the header for a row. The comparison
    // is needed because DuckDB counts a quoted field with line breaks as one skipped line.
    int blankLineCount = TextFiles.countBlankLines(path, skippedLineCount);
    if (blankLineCount > 0 && readHeader(path, skippedLineCount + blankLineCount).equals(header)) {
      skippedLineCount += blankLineCount;
    }
    checkArgument(!header.isEmpty(), "the header is missing");
    checkArgument(
        header.size() > 1
            || !options.delimiter().isEmpty()
            || !startsWithColumnAndDelimiter(header.get(0)),
        "no delimiter fits all lines; a quote is unbalanced or not doubled, or the lines have different numbers of fields");
    String filter = "coalesce(" + Sql.formatPositionalNames(header.size()) + ") IS NOT NULL";
    if (header.size() > 1 && header.stream().skip(1).allMatch(name -> name.startsWith(" "))) {
      // The header shows that a space follows each delimiter, and so is not part of a value.
      // A quote without that space would not start a field, so a delimiter inside would split it.
      filter +=
          " AND CASE WHEN contains(concat_ws(' ', %s), %s) THEN error(%s) ELSE true END"
              .formatted(
                  Sql.formatPositionalNames(header.size()),
                  quoteText(delimiter + "\""),
                  quoteText(
                      "the header has a space after each delimiter, but a row has none before a quote"));
      delimiter += " ";
    }
    List<InputFile.Column> columns = new ArrayList<>();
    for (String name : header) {
      String field = "c" + columns.size();
      String value =
          options.nullText().isEmpty()
              ? field
              : "nullif(" + field + ", " + quoteText(options.nullText()) + ")";
      columns.add(
          new InputFile.Column(
              schema.findField(name).isPresent() ? name : name.strip(), value, ValueType.TEXT));
    }
    String names = Sql.formatPositionalNames(columns.size());
    String reader =
        ", %s, header = true, delim = %s, columns = {%s}, allow_quoted_nulls = false, auto_detect = false, hive_partitioning = false"
            .formatted(
                formatDialect(skippedLineCount),
                quoteText(delimiter),
                names.replaceAll("c[0-9]+", "$0: 'VARCHAR'"));
    // DuckDB's parallel reader often fails if it splits a file inside a field with line breaks.
    boolean serial =
        path.toFile().length() > UNSPLIT_CSV_BYTE_COUNT
            && hasMultilineField(path, skippedLineCount);
    reader += ", parallel = " + !serial + ")";
    if (serial) {
      checkReaderReachesEnd(path, skippedLineCount, reader, delimiter.repeat(columns.size() - 1));
    }
    return new InputFile.Layout(InputFile.Layout.CSV_PREFIX, reader, columns, filter, options);
  }

  private boolean hasMultilineField(Path path, int skippedLineCount) {
    return !session
        .queryTexts(
            "SELECT 1 FROM (FROM read_csv(%s, %s, hive_partitioning = false, parallel = false) LIMIT 20000) WHERE contains(concat(*COLUMNS(*)), chr(10)) LIMIT 1"
                .formatted(Sql.formatPaths(List.of(path)), formatLenientDialect(skippedLineCount)))
        .isEmpty();
  }

  /**
   * DuckDB's serial reader drops the rest of a file after an unterminated quote without an error.
   * It then also drops a sentinel row that this appends to a copy.
   */
  private void checkReaderReachesEnd(
      Path path, int skippedLineCount, String reader, String emptyFields) {
    String lineBreak = sniffCsv(path, skippedLineCount, "NewLineDelimiter").translateEscapes();
    String sentinel = UUID.randomUUID().toString();
    Path directory = session.createDirectory();
    try {
      Path copy = directory.resolve("copy");
      try (OutputStream output = Files.newOutputStream(copy)) {
        Files.copy(path, output);
        output.write((lineBreak + sentinel + emptyFields + lineBreak).getBytes(UTF_8));
      }
      checkArgument(
          session
              .queryTexts(
                  "SELECT c0 FROM read_csv(%s%s WHERE c0 = %s"
                      .formatted(Sql.formatPaths(List.of(copy)), reader, quoteText(sentinel)))
              .contains(sentinel),
          "the CSV ends inside a quoted field; it is truncated, or a quote is unbalanced");
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot copy " + path + ": " + e, e);
    } finally {
      Database.deleteDirectory(directory);
    }
  }

  private String sniffCsv(Path path, int skippedLineCount, String property) {
    return session
        .queryTexts(
            "SELECT %s FROM sniff_csv(%s[1], %s)"
                .formatted(
                    property,
                    Sql.formatPaths(List.of(path)),
                    formatLenientDialect(skippedLineCount)))
        .get(0);
  }

  /** Only the delimiter is detected: a guessed comment character or header line would drop rows. */
  private static String formatDialect(int skippedLineCount) {
    return "quote = '\"', escape = '\"', comment = '', skip = " + skippedLineCount;
  }

  private String formatLenientDialect(int skippedLineCount) {
    return formatDialect(skippedLineCount)
        + ", header = false, all_varchar = true, ignore_errors = true, sample_size = 2048"
        + (options.delimiter().isEmpty() ? "" : ", delim = " + quoteText(options.delimiter()));
  }

  private List<String> readHeader(Path path, int skippedLineCount) {
    return session.queryTexts(
        "SELECT coalesce(unnest([*COLUMNS(*)]), '') FROM (FROM read_csv(%s, %s, hive_partitioning = false) LIMIT 1)"
            .formatted(Sql.formatPaths(List.of(path)), formatLenientDialect(skippedLineCount)));
  }

  private boolean startsWithColumnAndDelimiter(String line) {
    return schema.findField(line).isEmpty()
        && schema.findField(line.replaceFirst("(?s)[,;|\t].*", "")).isPresent();
  }

  private InputFile.Layout describeJsonLines(Path path) {
    String keyQuery =
        "SELECT DISTINCT CASE WHEN json LIKE '{%%' THEN json_keys(json) END FROM read_json_objects(%s%s"
            .formatted(Sql.formatPaths(List.of(path)), JsonSyntax.READER_OPTIONS);
    Set<String> keys = new TreeSet<>();
    for (Optional<Array> keyArray :
        session.queryRows(keyQuery, row -> Optional.ofNullable(row.getArray(1)))) {
      checkArgument(
          keyArray.isPresent(), "a line is not a JSON object; expected one object on each line");
      Set<String> lineKeys = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
      for (String key : readTexts(keyArray.get())) {
        checkArgument(lineKeys.add(key), "an object repeats the key '%s'", key);
        keys.add(key);
      }
    }
    // An empty file has no rows, and so lacks no column.
    List<String> names =
        keys.isEmpty() ? schema.getFields().stream().map(Field::name).toList() : List.copyOf(keys);
    return JsonSyntax.createLayout(
        names, JsonSyntax.quoteLongNumbers("json", schema.getFields()), options);
  }

  private static List<String> readTexts(Array array) {
    try {
      return Stream.of((Object[]) array.getArray()).map(String.class::cast).toList();
    } catch (SQLException e) {
      throw Session.translateError(e);
    }
  }
}
