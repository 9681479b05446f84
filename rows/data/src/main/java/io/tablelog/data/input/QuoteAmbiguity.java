package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.tablelog.data.input.CsvDialect.CsvRecord;
import java.util.List;
import java.util.Set;

/**
 * Detects a file that is valid both with quoting and without, and has other rows in each reading.
 * Database dumps delimit with tabs or bars and quote nothing, so two literal quotes would join the
 * rows between them, or vanish from the ends of a value.
 *
 * <p>Quotes within one line are taken for quoting, unless an unquoted field has a quote, which RFC
 * 4180 forbids.
 */
final class QuoteAmbiguity {
  private static final Set<String> DUMP_DELIMITERS = Set.of("\t", "|");

  private final CsvHeader header;
  private boolean mayBeUnquoted;

  /** The first line of the first record that has several, or 0. */
  private long joinedLineNumber;

  /** The first line that has a quoted field, or 0. */
  private long quotedLineNumber;

  private boolean hasQuoteInUnquotedField;

  QuoteAmbiguity(CsvHeader header) {
    this.header = header;
    this.mayBeUnquoted =
        DUMP_DELIMITERS.contains(header.dialect().delimiter())
            && header.names().size() > 1
            && !header.hasQuotes();
  }

  void addRecord(CsvRecord record) {
    if (!mayBeUnquoted) {
      return;
    }
    addFields(record);
    if (!record.hasQuotes()) {
      return;
    }
    if (quotedLineNumber == 0) {
      quotedLineNumber = record.lineNumber();
    }
    String delimiter = header.dialect().delimiter();
    // The added quotes keep a first or last line that has only a quote from being empty.
    String text = '"' + Joiner.on(delimiter).useForNull("").join(record.fields()) + '"';
    List<String> lines = text.lines().filter(line -> !line.isEmpty()).toList();
    mayBeUnquoted =
        lines.stream()
            .allMatch(
                line -> Splitter.on(delimiter).splitToList(line).size() == header.names().size());
    if (joinedLineNumber == 0 && lines.size() > 1) {
      joinedLineNumber = record.lineNumber();
    }
  }

  private void addFields(CsvRecord record) {
    for (int index = 0; index < record.fields().size(); index++) {
      String field = record.fields().get(index);
      hasQuoteInUnquotedField |=
          field != null && !record.quotedIndexes().get(index) && field.indexOf('"') >= 0;
    }
  }

  /** Throws {@link IllegalArgumentException} if the records of the whole file are ambiguous. */
  void checkRecords() {
    checkArgument(
        !mayBeUnquoted || joinedLineNumber == 0,
        "line %s: the quotes are ambiguous, because each line of the quoted field is also a complete row. If they enclose one field, quote a name in the header. If they are part of the values, double them and quote those values",
        joinedLineNumber);
    checkArgument(
        !mayBeUnquoted || !hasQuoteInUnquotedField || quotedLineNumber == 0,
        "line %s: the quotes are ambiguous, because the file also has a quote in an unquoted value. If they enclose the field, quote a name in the header. If they are part of the value, double them and quote that value",
        quotedLineNumber);
  }
}
