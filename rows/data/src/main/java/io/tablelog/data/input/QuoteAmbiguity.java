package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.data.input.CsvDialect.CsvRecord;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Detects a file that is valid both with quoting and without, and has other rows in each reading.
 * Database dumps delimit with tabs or bars and quote nothing, so two literal quotes would join the
 * rows between them, or vanish from the ends of a value.
 */
final class QuoteAmbiguity {
  private static final Set<String> DUMP_DELIMITERS = Set.of("\t", "|");

  private final CsvHeader header;
  private boolean mayBeUnquoted;

  /** The fields of other types than string and binary, whose text cannot start with a quote. */
  private final BitSet typedIndexes = new BitSet();

  /** The first line that has a quoted field, or 0. */
  private long quotedLineNumber;

  QuoteAmbiguity(CsvHeader header, CsvInput input) {
    this.header = header;
    // The header of a single column shows no delimiter.
    boolean mayBeDump =
        (header.names().size() > 1 || !input.options().delimiter().isEmpty())
            ? DUMP_DELIMITERS.contains(header.dialect().delimiter())
            : Ascii.toLowerCase(input.path().getFileName().toString()).contains(".tsv");
    this.mayBeUnquoted = mayBeDump && input.options().quoting().isEmpty() && !header.hasQuotes();
    for (int index = 0; index < header.names().size(); index++) {
      typedIndexes.set(
          index,
          input
              .schema()
              .findField(header.names().get(index).strip())
              .filter(
                  field ->
                      field.type() != PrimitiveType.STRING && field.type() != PrimitiveType.BINARY)
              .isPresent());
    }
  }

  void addRecord(CsvRecord record) {
    if (!mayBeUnquoted || !record.hasQuotes()) {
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
        !record.quotedIndexes().intersects(typedIndexes)
            && lines.stream()
                .allMatch(
                    line ->
                        Splitter.on(delimiter).splitToList(line).size() == header.names().size());
  }

  /** Throws {@link IllegalArgumentException} if the records of the whole file are ambiguous. */
  void checkRecords() {
    checkArgument(
        !mayBeUnquoted || quotedLineNumber == 0,
        "line %s: the quotes are ambiguous, because the file is also valid without quoting. If they enclose fields, set --quoting rfc4180 or quote a name in the header. If they are part of the values, set --quoting none",
        quotedLineNumber);
  }
}
