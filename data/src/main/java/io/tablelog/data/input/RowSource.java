package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Schema;
import io.tablelog.data.engine.Session;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BiFunction;

/**
 * The rows that a job adds to a table. They are read when the job runs, possibly more than once.
 */
public final class RowSource {
  private final BiFunction<Session, Schema, List<InputFile>> opener;

  private RowSource(BiFunction<Session, Schema, List<InputFile>> opener) {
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
        (session, schema) ->
            files.stream()
                .map(path -> new InputFileOpener(session, schema, options).openFile(path))
                .toList());
  }

  /**
   * Reads Java rows with one value for each of {@code columnNames}. A scalar is null or an object
   * that {@link Value#of} accepts, a list is a {@link Collection}, a map is a {@link Map}, and a
   * struct is a {@link Map} by member name.
   */
  public static RowSource ofRows(List<String> columnNames, Iterable<? extends List<?>> rows) {
    List<String> names = List.copyOf(columnNames);
    return new RowSource(
        (session, schema) ->
            List.of(
                JavaRows.writeRows(session, names.stream().map(schema::getField).toList(), rows)));
  }

  /**
   * Reads Java rows with one value for each column, in the table's order. A job that may run while
   * columns are added or dropped should name its columns instead.
   */
  public static RowSource ofRows(Iterable<? extends List<?>> rows) {
    return new RowSource(
        (session, schema) -> List.of(JavaRows.writeRows(session, schema.getFields(), rows)));
  }

  List<InputFile> openFiles(Session session, Schema schema) {
    return opener.apply(session, schema);
  }
}
