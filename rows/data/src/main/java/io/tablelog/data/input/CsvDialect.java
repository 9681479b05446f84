package io.tablelog.data.input;

import com.google.common.base.CharMatcher;
import com.google.common.base.Strings;
import com.google.common.base.Throwables;
import com.google.common.collect.AbstractIterator;
import de.siegmar.fastcsv.reader.AbstractBaseCsvCallbackHandler;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.Reader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits text into CSV records, by RFC 4180 with any line endings.
 *
 * @param enclosesFields whether quotes enclose fields, or else are ordinary characters
 */
record CsvDialect(String delimiter, Padding padding, boolean enclosesFields) {
  /** The spaces beside a delimiter that are not part of an unquoted value. */
  enum Padding {
    NONE,
    ONE_SPACE_AFTER,
    ALL_SPACES;

    private static final CharMatcher SPACE = CharMatcher.is(' ');

    String trimField(String field, int index) {
      return switch (this) {
        case NONE -> field;
        case ONE_SPACE_AFTER -> index > 0 && field.startsWith(" ") ? field.substring(1) : field;
        case ALL_SPACES -> SPACE.trimFrom(field);
      };
    }
  }

  /** The parser requires a quote character. No field of valid text starts with a low surrogate. */
  private static final char UNUSED_QUOTE = Character.MIN_LOW_SURROGATE;

  /** An unquoted empty field is null. */
  record CsvRecord(List<@Nullable String> fields, BitSet quotedIndexes, long lineNumber, int length)
      implements RecordPipeline.TextRecord {
    boolean hasQuotes() {
      return !quotedIndexes.isEmpty();
    }
  }

  /**
   * Returns the records of {@code text}, which {@code precedingLineCount} lines precede in its
   * file.
   */
  Iterator<CsvRecord> readRecords(Reader text, long precedingLineCount) {
    RecordHandler handler = new RecordHandler(padding, precedingLineCount);
    Iterator<CsvRecord> records =
        CsvReader.builder()
            .fieldSeparator(delimiter)
            .quoteCharacter(enclosesFields ? '"' : UNUSED_QUOTE)
            .trimWhitespacesAroundQuotes(padding != Padding.NONE && enclosesFields)
            .skipEmptyLines(false)
            .allowUnclosedQuote(false)
            .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
            .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
            .maxBufferSize(TextFiles.MAX_RECORD_LENGTH)
            .build(handler, text)
            .iterator();
    return new AbstractIterator<>() {
      @Override
      protected @Nullable CsvRecord computeNext() {
        try {
          return records.hasNext() ? records.next() : endOfData();
        } catch (CsvParseException e) {
          // The parser also wraps the failures of its reader, and a lack of memory.
          if (e.getCause() != null) {
            Throwables.throwIfUnchecked(e.getCause());
          }
          throw new IllegalArgumentException(
              "line %s: a quoted field is not closed, a quote inside one is not doubled, or the record has over %s characters"
                  .formatted(handler.getLineNumber(), TextFiles.MAX_RECORD_LENGTH),
              e);
        }
      }
    };
  }

  private static final class RecordHandler extends AbstractBaseCsvCallbackHandler<CsvRecord> {
    private final Padding padding;
    private final long precedingLineCount;
    private List<@Nullable String> fields = new ArrayList<>();
    private BitSet quotedIndexes = new BitSet();
    private int recordLength;

    RecordHandler(Padding padding, long precedingLineCount) {
      this.padding = padding;
      this.precedingLineCount = precedingLineCount;
    }

    long getLineNumber() {
      return precedingLineCount + getStartingLineNumber();
    }

    @Override
    protected void handleBegin(long startingLineNumber) {
      fields = new ArrayList<>(fields.size());
      quotedIndexes = new BitSet();
      recordLength = 0;
    }

    @Override
    protected void handleField(int index, char[] buffer, int offset, int length, boolean quoted) {
      quotedIndexes.set(index, quoted);
      recordLength += length + 1;
      if (recordLength > TextFiles.MAX_RECORD_LENGTH) {
        throw new CsvParseException("recordLength=" + recordLength + " exceeds the limit");
      }
      String field = new String(buffer, offset, length);
      fields.add(quoted ? field : Strings.emptyToNull(padding.trimField(field, index)));
    }

    @Override
    protected CsvRecord buildRecord() {
      return new CsvRecord(fields, quotedIndexes, getLineNumber(), recordLength);
    }
  }
}
