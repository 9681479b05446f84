package io.tablelog.data.input;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Finds the quotes in one column that no writer's rule explains. A writer quotes all values of a
 * column, or those with certain characters, which then occur in no unquoted value.
 */
final class ColumnQuoting {
  /** Writers also quote a value for its first or last character, or to tell it from a null. */
  private static final Pattern PLAIN_VALUE =
      Pattern.compile("(?i)(?!(na|n/a|nan|null|none)$)[\\p{L}\\p{N}][^,;|\t\r\n\"\\\\]*(?<!\\s)");

  private static final int NON_ASCII = 128;

  /** Bounds the memory of a column. */
  private static final int MAX_SYMBOL_SET_COUNT = 256;

  private final BitSet unquotedSymbols = new BitSet();
  private final Map<BitSet, Long> firstLinesByQuotedSymbols = new LinkedHashMap<>();
  private boolean hasUnquotedValue;

  void addUnquotedValue(String value) {
    hasUnquotedValue = true;
    addSymbols(value, unquotedSymbols);
  }

  void addQuotedValue(String value, long lineNumber) {
    if (firstLinesByQuotedSymbols.size() < MAX_SYMBOL_SET_COUNT
        && PLAIN_VALUE.matcher(value).matches()) {
      BitSet symbols = new BitSet();
      addSymbols(value, symbols);
      firstLinesByQuotedSymbols.putIfAbsent(symbols, lineNumber);
    }
  }

  boolean hasQuoteInUnquotedValue() {
    return unquotedSymbols.get('"');
  }

  /** Returns lines with a quoted value whose symbols all occur in unquoted values too. */
  LongStream streamUnexplainedLineNumbers() {
    return firstLinesByQuotedSymbols.entrySet().stream()
        .filter(entry -> hasUnquotedValue && entry.getKey().stream().allMatch(unquotedSymbols::get))
        .mapToLong(Map.Entry::getValue);
  }

  /** A symbol is any character but an ASCII letter or digit. */
  private static void addSymbols(String value, BitSet symbols) {
    for (int index = 0; index < value.length(); index++) {
      int character = Math.min(value.charAt(index), NON_ASCII);
      if (!Character.isLetterOrDigit(character)) {
        symbols.set(character);
      }
    }
  }
}
