package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Streams;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import java.io.BufferedReader;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A file with one JSON object on each line that is not blank. */
record JsonLinesInput(Path path, Schema schema, InputOptions options) implements Input.Rows {
  private record Line(String text, long lineNumber) implements RecordPipeline.TextRecord {
    @Override
    public int length() {
      return text.length();
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Rows are never compared.
  private record ParsedRow(@Nullable Object[] values, int[] presentIndexes) {}

  @Override
  public String getName() {
    return path.toString();
  }

  @Override
  public Columns readRowsWithColumns(
      int threadCount, boolean allowsOmissions, BiConsumer<@Nullable Object[], int[]> sink) {
    return TextFiles.readText(
        path, options.encoding(), text -> readObjects(text, threadCount, allowsOmissions, sink));
  }

  private Columns readObjects(
      BufferedReader text,
      int threadCount,
      boolean allowsOmissions,
      BiConsumer<@Nullable Object[], int[]> sink) {
    FieldIndex columns = new FieldIndex(schema.getFields());
    RowConverter converter = new RowConverter(schema, allowsOmissions, new JsonValues(options));
    Iterator<Line> lines =
        Streams.mapWithIndex(
                text.lines(), (line, index) -> new Line(requireNonNull(line), index + 1))
            .filter(line -> !line.text().isBlank())
            .iterator();
    long[] valueCounts = new long[schema.getFields().size()];
    long rowCount =
        new RecordPipeline<>(lines, valueCounts.length, line -> parseRow(line, columns, converter))
            .transferRows(
                threadCount,
                row -> {
                  for (int index : row.presentIndexes()) {
                    valueCounts[index]++;
                  }
                  sink.accept(row.values(), row.presentIndexes());
                });
    checkArgument(rowCount > 0, "the file is empty, as after a failed export; omit it");
    return new Columns(
        selectColumns(index -> valueCounts[index] > 0),
        selectColumns(
            index ->
                valueCounts[index] > 0
                    && valueCounts[index] < rowCount
                    && !options.omittedAsNull()),
        options.omittedAsNull() ? new MemberUsage() : converter.getMemberUsage());
  }

  private ParsedRow parseRow(Line line, FieldIndex columns, RowConverter converter) {
    if (!(JsonValues.parseJson(line.text()) instanceof Map<?, ?> members)) {
      throw new IllegalArgumentException(
          "the line is not a JSON object; expected one object on each line");
    }
    int[] indexes = columns.getIndexes(members.keySet());
    @Nullable Object[] values = columns.arrangeValues(indexes, members.values());
    converter.convertRow(values, indexes);
    return new ParsedRow(values, indexes);
  }

  private Set<Field> selectColumns(IntPredicate isSelected) {
    List<Field> fields = schema.getFields();
    return IntStream.range(0, fields.size())
        .filter(isSelected)
        .mapToObj(fields::get)
        .collect(ImmutableSet.toImmutableSet());
  }
}
