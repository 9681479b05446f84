package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.charset.Charset;

/**
 * How to read input files. An empty string selects the default.
 *
 * @param format "parquet", "csv" or "jsonl"; by default, from the file's extension
 * @param encoding the character set of text files; by default UTF-8, or that of a byte-order mark
 * @param delimiter between CSV fields; by default, a comma, semicolon, tab or bar is detected
 * @param nullText the CSV field that means null, besides an unquoted empty field
 * @param dateFormat a strptime pattern such as {@code %d/%m/%Y}; by default, year first
 * @param timestampFormat a strptime pattern; by default ISO 8601
 * @param skippedLineCount the number of lines above the CSV header
 * @param decimalComma whether numbers in CSV have a comma as their decimal separator
 */
public record InputOptions(
    String format,
    String encoding,
    String delimiter,
    String nullText,
    String dateFormat,
    String timestampFormat,
    int skippedLineCount,
    boolean decimalComma) {
  public static final InputOptions DEFAULT = new InputOptions("", "", "", "", "", "", 0, false);

  public InputOptions {
    checkArgument(
        format.matches("|parquet|csv|jsonl"),
        "Unknown format '%s'; expected parquet, csv or jsonl",
        format);
    checkArgument(
        encoding.isEmpty() || Charset.isSupported(encoding), "Unknown encoding '%s'", encoding);
    checkArgument(skippedLineCount >= 0, "skippedLineCount=%s is negative", skippedLineCount);
  }
}
