package io.tablelog.cli.rows;

import io.tablelog.data.input.InputOptions;
import io.tablelog.data.input.RowSource;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A job subcommand that reads its rows from files. */
abstract class FileJobCommand extends JobCommand {
  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "FILE",
      description = "Parquet, CSV with a header, or JSON Lines. Columns match by name.")
  private List<Path> files;

  @Option(
      names = "--format",
      order = 60,
      paramLabel = "FORMAT",
      description = "parquet, csv or jsonl (default: from the extension).")
  private String format = "";

  @Option(
      names = "--encoding",
      order = 61,
      paramLabel = "CHARSET",
      description = "Of files without a byte-order mark, such as windows-1252 (default: UTF-8).")
  private String encoding = "";

  @Option(
      names = "--delimiter",
      order = 62,
      paramLabel = "TEXT",
      description = "Between CSV fields (default: detect comma, semicolon, tab or bar).")
  private String delimiter = "";

  @Option(
      names = "--quoting",
      order = 62,
      paramLabel = "RULE",
      description = "rfc4180 if quotes enclose CSV fields, or none if they are part of the values.")
  private String quoting = "";

  @Option(
      names = "--null-text",
      order = 63,
      paramLabel = "TEXT",
      description = "A CSV field that means null, besides an unquoted empty one.")
  private String nullText = "";

  @Option(
      names = "--date-format",
      order = 64,
      paramLabel = "PATTERN",
      description = "Such as %%d/%%m/%%Y (default: year first).")
  private String dateFormat = "";

  @Option(
      names = "--timestamp-format",
      order = 65,
      paramLabel = "PATTERN",
      description = "Such as '%%d.%%m.%%Y %%H:%%M' (default: ISO 8601).")
  private String timestampFormat = "";

  @Option(
      names = "--skip-lines",
      order = 66,
      paramLabel = "N",
      description = "The number of lines above the CSV header.")
  private int skippedLineCount;

  @Option(names = "--decimal-comma", order = 67, description = "Read 1,5 in CSV as 1.5.")
  private boolean decimalComma;

  @Option(
      names = "--decimal-point",
      order = 68,
      description = "Read 25.000 in CSV as 25, also where it could mean 25000.")
  private boolean decimalPoint;

  @Option(
      names = "--empty-rows",
      order = 69,
      paramLabel = "skip|store",
      description = "Whether a CSV row of only empty fields is no data, or a row of nulls.")
  private String emptyRows = "";

  /**
   * Returns whether a column that only some JSON lines have may be set to null in existing rows.
   */
  boolean isOmittedAsNull() {
    return false;
  }

  final RowSource createSource() {
    return RowSource.ofFiles(
        files,
        new InputOptions(
            format,
            encoding,
            delimiter,
            nullText,
            dateFormat,
            timestampFormat,
            skippedLineCount,
            decimalComma,
            decimalPoint,
            isOmittedAsNull(),
            quoting,
            emptyRows));
  }
}
