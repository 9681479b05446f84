package io.tablelog.cli.framework;

import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Writes rows as aligned columns. The first rows set the widths, so that the rest can stream. */
final class TextTable {
  private static final int SAMPLE_ROW_COUNT = 1000;

  private final Writer writer;
  private final int[] widths;
  private final boolean[] rightAligned;

  private TextTable(Writer writer, int columnCount) {
    this.writer = writer;
    this.widths = new int[columnCount];
    this.rightAligned = new boolean[columnCount];
  }

  static void writeTable(Writer writer, List<String> header, Iterator<? extends List<?>> rows)
      throws IOException {
    TextTable table = new TextTable(writer, header.size());
    List<List<?>> sample = new ArrayList<>();
    while (sample.size() < SAMPLE_ROW_COUNT && rows.hasNext()) {
      sample.add(rows.next());
    }
    table.measureRow(header);
    sample.forEach(table::measureRow);
    table.writeRow(header);
    table.writeRow(Arrays.stream(table.widths).mapToObj("-"::repeat).toList());
    for (List<?> row : sample) {
      table.writeRow(row);
    }
    while (rows.hasNext()) {
      table.writeRow(rows.next());
    }
  }

  /** Escapes control characters, so that stored text cannot add lines or control the terminal. */
  static String escapeText(String text) {
    if (text.chars().noneMatch(Character::isISOControl)) {
      return text;
    }
    StringBuilder escaped = new StringBuilder();
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      switch (character) {
        case '\n' -> escaped.append("\\n");
        case '\t' -> escaped.append("\\t");
        default ->
            escaped.append(
                Character.isISOControl(character)
                    ? "\\x%02x".formatted((int) character)
                    : character);
      }
    }
    return escaped.toString();
  }

  private void measureRow(List<?> row) {
    for (int index = 0; index < widths.length; index++) {
      widths[index] = Math.max(widths[index], formatCell(row.get(index)).length());
      rightAligned[index] |= row.get(index) instanceof Number;
    }
  }

  private void writeRow(List<?> row) throws IOException {
    StringBuilder line = new StringBuilder();
    for (int index = 0; index < widths.length; index++) {
      String cell = formatCell(row.get(index));
      String padding = " ".repeat(Math.max(0, widths[index] - cell.length()));
      line.append(rightAligned[index] ? padding + cell : cell + padding).append("  ");
    }
    writer.write(line.toString().stripTrailing() + "\n");
  }

  private static String formatCell(@Nullable Object value) {
    if (value == null) {
      return "NULL";
    }
    return value instanceof BigDecimal decimal
        ? decimal.toPlainString()
        : escapeText(value.toString());
  }
}
