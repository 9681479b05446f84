package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import java.nio.charset.Charset;
import java.util.List;

/**
 * How to read text files. An empty string selects the default.
 *
 * @param format "parquet", "csv" or "jsonl"; by default, from the file's extension
 * @param encoding the character set of files without a byte-order mark; by default UTF-8
 * @param delimiter between CSV fields; by default, the header's comma, semicolon, tab or bar
 * @param nullText the CSV field that means null, besides an unquoted empty field
 * @param dateFormat a strptime pattern such as {@code %d/%m/%Y}; by default, year first
 * @param timestampFormat a strptime pattern; by default ISO 8601
 * @param skippedLineCount the number of lines above the CSV header
 * @param decimalComma whether numbers in CSV have a comma as their decimal separator
 * @param decimalPoint whether the point in a CSV number such as 25.000 is certainly a decimal
 *     separator, and not a thousands separator
 * @param omittedAsNull whether a merge sets a column to null where a JSON line omits it
 * @param quoting "rfc4180" if quotes enclose CSV fields, or "none" if they are part of the values;
 *     by default the former, except that an ambiguous tab- or bar-separated file is refused
 * @param emptyRows "skip" if a CSV row of only empty fields is no data, or "store" if it is a row
 *     of nulls; by default it is refused, unless the table cannot hold such a row
 */
public record InputOptions(
    String format,
    String encoding,
    String delimiter,
    String nullText,
    String dateFormat,
    String timestampFormat,
    int skippedLineCount,
    boolean decimalComma,
    boolean decimalPoint,
    boolean omittedAsNull,
    String quoting,
    String emptyRows) {
  public static final InputOptions DEFAULT = new InputOptions("", "", "", "", "", "", 0, false);

  public InputOptions {
    checkArgument(
        format.matches("|parquet|csv|jsonl"),
        "Unknown format '%s'; expected parquet, csv or jsonl",
        format);
    checkArgument(
        encoding.isEmpty() || Charset.isSupported(encoding), "Unknown encoding '%s'", encoding);
    checkArgument(
        CharMatcher.anyOf("\"\r\n").matchesNoneOf(delimiter),
        "delimiter='%s' contains a quote or a line break",
        delimiter);
    checkArgument(
        quoting.matches("|rfc4180|none"),
        "Unknown quoting '%s'; expected rfc4180 or none",
        quoting);
    checkArgument(
        emptyRows.matches("|skip|store"),
        "Unknown emptyRows='%s'; expected skip or store",
        emptyRows);
    checkArgument(skippedLineCount >= 0, "skippedLineCount=%s is negative", skippedLineCount);
    checkArgument(!(decimalComma && decimalPoint), "--decimal-comma excludes --decimal-point");
    delimiter = delimiter.replace("\\t", "\t");
  }

  /** Creates options with neither {@code decimalPoint} nor {@code omittedAsNull}. */
  public InputOptions(
      String format,
      String encoding,
      String delimiter,
      String nullText,
      String dateFormat,
      String timestampFormat,
      int skippedLineCount,
      boolean decimalComma) {
    this(
        format,
        encoding,
        delimiter,
        nullText,
        dateFormat,
        timestampFormat,
        skippedLineCount,
        decimalComma,
        false,
        false);
  }

  /** Creates options with the default {@code quoting}. */
  public InputOptions(
      String format,
      String encoding,
      String delimiter,
      String nullText,
      String dateFormat,
      String timestampFormat,
      int skippedLineCount,
      boolean decimalComma,
      boolean decimalPoint,
      boolean omittedAsNull) {
    this(
        format,
        encoding,
        delimiter,
        nullText,
        dateFormat,
        timestampFormat,
        skippedLineCount,
        decimalComma,
        decimalPoint,
        omittedAsNull,
        "");
  }

  /** Creates options with the default {@code emptyRows}. */
  public InputOptions(
      String format,
      String encoding,
      String delimiter,
      String nullText,
      String dateFormat,
      String timestampFormat,
      int skippedLineCount,
      boolean decimalComma,
      boolean decimalPoint,
      boolean omittedAsNull,
      String quoting) {
    this(
        format,
        encoding,
        delimiter,
        nullText,
        dateFormat,
        timestampFormat,
        skippedLineCount,
        decimalComma,
        decimalPoint,
        omittedAsNull,
        quoting,
        "");
  }

  public InputOptions withEmptyRows(String newEmptyRows) {
    return new InputOptions(
        format,
        encoding,
        delimiter,
        nullText,
        dateFormat,
        timestampFormat,
        skippedLineCount,
        decimalComma,
        decimalPoint,
        omittedAsNull,
        quoting,
        newEmptyRows);
  }

  public InputOptions withQuoting(String newQuoting) {
    return new InputOptions(
        format,
        encoding,
        delimiter,
        nullText,
        dateFormat,
        timestampFormat,
        skippedLineCount,
        decimalComma,
        decimalPoint,
        omittedAsNull,
        newQuoting,
        emptyRows);
  }

  public InputOptions withDecimalPoint(boolean enabled) {
    return new InputOptions(
        format,
        encoding,
        delimiter,
        nullText,
        dateFormat,
        timestampFormat,
        skippedLineCount,
        decimalComma,
        enabled,
        omittedAsNull,
        quoting,
        emptyRows);
  }

  public InputOptions withOmittedAsNull(boolean enabled) {
    return new InputOptions(
        format,
        encoding,
        delimiter,
        nullText,
        dateFormat,
        timestampFormat,
        skippedLineCount,
        decimalComma,
        decimalPoint,
        enabled,
        quoting,
        emptyRows);
  }

  /** Refuses an option that has no effect on any of {@code inputs}. */
  void checkAppliesTo(List<Input> inputs) {
    boolean hasCsv = inputs.stream().anyMatch(CsvInput.class::isInstance);
    boolean hasJson = inputs.stream().anyMatch(JsonLinesInput.class::isInstance);
    if (!hasCsv) {
      checkUnset(delimiter.isEmpty(), "--delimiter", "CSV");
      checkUnset(quoting.isEmpty(), "--quoting", "CSV");
      checkUnset(emptyRows.isEmpty(), "--empty-rows", "CSV");
      checkUnset(nullText.isEmpty(), "--null-text", "CSV");
      checkUnset(skippedLineCount == 0, "--skip-lines", "CSV");
      checkUnset(!decimalComma, "--decimal-comma", "CSV");
      checkUnset(!decimalPoint, "--decimal-point", "CSV");
    }
    if (!hasJson) {
      checkUnset(!omittedAsNull, "--omitted-as-null", "JSON Lines");
    }
    if (!hasCsv && !hasJson) {
      checkUnset(encoding.isEmpty(), "--encoding", "text");
      checkUnset(dateFormat.isEmpty(), "--date-format", "text");
      checkUnset(timestampFormat.isEmpty(), "--timestamp-format", "text");
    }
  }

  private static void checkUnset(boolean unset, String option, String format) {
    checkArgument(unset, "%s applies only to %s files, and the input has none", option, format);
  }
}
