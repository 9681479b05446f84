package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterators;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;

/**
 * The rows that a job adds to a table. They are read when the job runs, and again if it restarts.
 */
public final class RowSource {
  private enum Format {
    PARQUET,
    CSV,
    JSON_LINES
  }

  private final Function<Schema, List<Input>> opener;

  private RowSource(Function<Schema, List<Input>> opener) {
    this.opener = opener;
  }

  /**
   * Reads Parquet, CSV or JSON Lines files. Columns match by name, in any order and letter case.
   */
  public static RowSource ofFiles(List<Path> paths) {
    return ofFiles(paths, InputOptions.DEFAULT);
  }

  public static RowSource ofFiles(List<Path> paths, InputOptions options) {
    List<Path> files = List.copyOf(paths);
    checkArgument(!files.isEmpty(), "No input file is given");
    return new RowSource(
        schema -> {
          List<Input> inputs = files.stream().map(path -> openFile(path, schema, options)).toList();
          options.checkAppliesTo(inputs);
          return inputs;
        });
  }

  /**
   * Reads Java rows with one value for each of {@code columnNames}. A scalar is null or an object
   * that {@link io.tablelog.core.schema.Value#of} accepts, a list is a {@code Collection}, a map is
   * a {@code Map}, and a struct is a {@code Map} by member name. A job that restarts fails if
   * {@code rows} can be iterated only once.
   */
  public static RowSource ofRows(List<String> columnNames, Iterable<? extends List<?>> rows) {
    List<String> names = List.copyOf(columnNames);
    checkArgument(!names.isEmpty(), "columnNames is empty");
    return ofJavaRows(
        schema -> names.stream().map(name -> schema.getField(name).name()).toList(), rows);
  }

  /**
   * Reads Java rows with one value for each column, in the order that the table has when they are
   * first read.
   */
  public static RowSource ofRows(Iterable<? extends List<?>> rows) {
    // After a restart under another schema, positions could denote other columns.
    AtomicReference<List<String>> firstNames = new AtomicReference<>();
    return ofJavaRows(
        schema -> {
          firstNames.compareAndSet(null, schema.getFields().stream().map(Field::name).toList());
          return requireNonNull(firstNames.get());
        },
        rows);
  }

  private static RowSource ofJavaRows(
      Function<Schema, List<String>> getColumnNames, Iterable<? extends List<?>> rows) {
    RepeatableRows repeatable = new RepeatableRows(rows);
    return new RowSource(
        schema -> List.of(new JavaInput(schema, getColumnNames.apply(schema), repeatable)));
  }

  /** Returns the inputs in order, for the engine that runs a job on a table with {@code schema}. */
  public List<Input> openInputs(Schema schema) {
    return opener.apply(schema);
  }

  /** Opens Parquet files, or a CSV file as one string column for each name in its header. */
  public static Input openWithoutSchema(Path path) {
    return switch (chooseFormat(path, InputOptions.DEFAULT)) {
      case PARQUET -> new Input.Parquet(path);
      case CSV -> CsvInput.openAsStrings(requireFile(path));
      case JSON_LINES ->
          throw new IllegalArgumentException(
              path + " has no header that names its columns; convert it to CSV or Parquet");
    };
  }

  private static Input openFile(Path path, Schema schema, InputOptions options) {
    return switch (chooseFormat(requireFile(path), options)) {
      case PARQUET -> new Input.Parquet(path);
      case CSV -> new CsvInput(path, schema, options);
      case JSON_LINES -> new JsonLinesInput(path, schema, options);
    };
  }

  private static Path requireFile(Path path) {
    checkArgument(
        Files.isRegularFile(path), "%s does not exist or is not a regular local file", path);
    return path;
  }

  private static Format chooseFormat(Path path, InputOptions options) {
    return switch (options.format().isEmpty()
        ? TextFiles.getFormatExtension(path)
        : options.format()) {
      case "parquet", "parq", "pq" -> Format.PARQUET;
      case "csv", "tsv", "txt" -> Format.CSV;
      case "jsonl", "ndjson", "json" -> Format.JSON_LINES;
      default ->
          throw new IllegalArgumentException(
              path + " does not end with .parquet, .csv, .tsv or .jsonl; specify its format");
    };
  }

  /** Detects an exhausted iterable, with which a restarted job would commit an empty batch. */
  private static final class RepeatableRows implements Iterable<List<?>> {
    private final Iterable<? extends List<?>> rows;
    private volatile boolean hadRows;

    RepeatableRows(Iterable<? extends List<?>> rows) {
      this.rows = rows;
    }

    @Override
    public Iterator<List<?>> iterator() {
      Iterator<? extends List<?>> iterator = rows.iterator();
      boolean hasRows = iterator.hasNext();
      checkArgument(
          hasRows || !hadRows,
          "the rows must be read again, but their Iterable is exhausted; pass one that can be iterated more than once");
      hadRows = hasRows;
      return Iterators.unmodifiableIterator(iterator);
    }
  }
}
