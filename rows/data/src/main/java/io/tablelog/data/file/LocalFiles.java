package io.tablelog.data.file;

import static com.google.common.base.Preconditions.checkState;
import static io.tablelog.data.engine.Sql.quoteName;
import static io.tablelog.data.engine.Sql.quoteText;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tablelog.client.Table;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Scalars;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.file.LocalFile.Layout;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.store.Transfers;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes the queries by which DuckDB reads data files, each of which is a {@link LocalFile}. */
public final class LocalFiles implements AutoCloseable {
  /** The column of {@link #selectRowsWithPositions} with a row's position in its file. */
  public static final String POSITION = "__tablelog_position";

  private static final int DOWNLOAD_CONCURRENCY = 32;

  private final ScanScope scope;
  private final TableReader reader;
  private final Path directory;
  private final Map<DataFile, LocalFile> localFiles = new HashMap<>();

  private record ScanKey(Layout layout, PartitionSpec spec, boolean hasDeletedRows) {}

  /** Makes {@code scope} of {@code files} readable. */
  public LocalFiles(Session session, Table table, ScanScope scope, List<DataFile> files) {
    Database database = session.getDatabase();
    this.scope = scope;
    this.reader =
        new TableReader(scope.definition(), table.getObjectStore(), database.getFileStores());
    this.directory = session.createDirectory();
    AtomicLong downloadCount = new AtomicLong();
    List<LocalFile> opened =
        Transfers.runOnThreads(
            IntStream.range(0, files.size()).boxed().toList(),
            DOWNLOAD_CONCURRENCY,
            index -> {
              DataFile file = files.get(index);
              Optional<Path> path =
                  database
                      .getFileStores()
                      .resolvePath(table.getObjectStore(), file.getPhysicalPath())
                      .findLocalPath();
              LocalFile local = openFile(file, path, directory.resolve(index + ".parquet"));
              if (path.isEmpty()) {
                database
                    .getProgress()
                    .reportProgress(
                        "Downloading files", downloadCount.incrementAndGet(), files.size());
              }
              return local;
            });
    Streams.forEachPair(files.stream(), opened.stream(), localFiles::put);
  }

  private LocalFile openFile(DataFile file, Optional<Path> localPath, Path downloadPath) {
    try {
      Optional<LocalFile> inPlace =
          localPath.flatMap(path -> LocalFile.openInPlace(file, path, scope));
      return inPlace.isPresent()
          ? inPlace.get()
          : LocalFile.downloadFile(
              Transfers.awaitResult(reader.readFooter(file)), downloadPath, scope);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + downloadPath + ": " + e, e);
    } catch (RuntimeException e) {
      throw DamagedObjectException.explainFailure("Data file " + file.getPhysicalPath(), e);
    }
  }

  /** Returns a query for the live rows of {@code files}, with the columns of the scope. */
  public String selectRows(List<DataFile> files) {
    return files.isEmpty()
        ? Sql.selectNoRows(scope.definition().getSchema())
        : unionScans(files, Map.of(), false);
  }

  /**
   * Selects the live rows of one or more files, with {@link #POSITION} and columns whose values
   * depend on the file.
   */
  public String selectRowsWithPositions(
      List<DataFile> files, Map<String, ToIntFunction<DataFile>> extraColumns) {
    checkState(
        scope.predicate().equals(BoundPredicate.ALWAYS_TRUE),
        "Skipped row groups would change the positions");
    return unionScans(files, extraColumns, true);
  }

  /**
   * Defines a view of the live rows of {@code files}. A user's SQL must read the view, or DuckDB
   * would evaluate its filters on deleted rows, where they can fail.
   *
   * <p>DuckDB still evaluates a few functions on the deleted rows of a view that copies nothing. A
   * caller must discard the error of a statement on such a view, and repeat it with a copy.
   *
   * @param selectRows returns a query of this class for some of {@code files}
   * @param copiesLiveRows whether files with deleted rows are first copied without those rows
   */
  public static void createView(
      Session session,
      String name,
      Function<List<DataFile>, String> selectRows,
      List<DataFile> files,
      boolean copiesLiveRows) {
    if (!copiesLiveRows || !hasDeletedRows(files)) {
      session.executeSql(
          "CREATE OR REPLACE TEMP %s VIEW %s AS %s"
              .formatted(
                  hasDeletedRows(files) ? "SECURE" : "", quoteName(name), selectRows.apply(files)));
      return;
    }
    String copy = quoteName(name + " live rows");
    List<DataFile> copied = files.stream().filter(file -> file.getDeletedRowCount() > 0).toList();
    List<DataFile> others = files.stream().filter(file -> file.getDeletedRowCount() == 0).toList();
    session.executeSql(
        "CREATE OR REPLACE TEMP TABLE %s AS %s".formatted(copy, selectRows.apply(copied)));
    session.executeSql(
        "CREATE OR REPLACE TEMP VIEW %s AS FROM %s%s"
            .formatted(
                quoteName(name),
                copy,
                others.isEmpty() ? "" : " UNION ALL (" + selectRows.apply(others) + ")"));
  }

  public static boolean hasDeletedRows(List<DataFile> files) {
    return files.stream().anyMatch(file -> file.getDeletedRowCount() > 0);
  }

  private String unionScans(
      List<DataFile> files,
      Map<String, ToIntFunction<DataFile>> extraColumns,
      boolean hasPositions) {
    List<String> queries = new ArrayList<>();
    files.stream()
        .collect(
            Collectors.groupingBy(
                file ->
                    new ScanKey(
                        getLocalFile(file).layout(),
                        file.getPartition().getSpec(),
                        file.getDeletedRowCount() > 0),
                LinkedHashMap::new,
                Collectors.toList()))
        .forEach(
            (key, group) ->
                queries.add(
                    "SELECT %s%s%s FROM read_parquet(%s, hive_partitioning = false) AS f(%s)%s"
                        .formatted(
                            Sql.joinItems(
                                scope.columns(),
                                field ->
                                    selectColumn(key.layout(), group, field)
                                        + " AS "
                                        + quoteName(field.name())),
                            selectExtraColumns(group, extraColumns),
                            hasPositions ? ", f.file_row_number AS " + POSITION : "",
                            Sql.formatPaths(
                                group.stream().map(file -> getLocalFile(file).path()).toList()),
                            Sql.formatPositionalNames(key.layout().root().children().size()),
                            key.hasDeletedRows()
                                ? DeletedRows.formatAntiJoin(
                                    group, this::getLocalFile, reader.getVectorReader(), directory)
                                : "")));
    return Sql.unionQueries(queries);
  }

  private static String selectExtraColumns(
      List<DataFile> files, Map<String, ToIntFunction<DataFile>> columns) {
    StringBuilder sql = new StringBuilder();
    columns.forEach(
        (name, value) ->
            sql.append(", ")
                .append(
                    selectByFile(
                        files, file -> Integer.toString(value.applyAsInt(file)), PrimitiveType.INT))
                .append(" AS ")
                .append(name));
    return sql.toString();
  }

  private String selectColumn(Layout layout, List<DataFile> files, Field field) {
    int partitionIndex = files.get(0).getPartition().indexOf(field.id());
    Optional<String> stored =
        new ColumnProjection(scope.definition(), layout.hasFieldIds())
            .projectColumn(layout.root(), layout.misleadingIndexes(), field);
    if (partitionIndex < 0
        || (stored.isPresent()
            && files.stream()
                .noneMatch(file -> ExternalStores.isAbsolute(file.getPhysicalPath())))) {
      return stored.orElse(Sql.formatNull(field.type()));
    }
    // An imported file may have its partition values only in its path, and so in the log. Like
    // every other reader, this prefers them to a stored column, which an earlier release may not
    // have checked.
    return selectByFile(
        files,
        file -> {
          Value value = file.getPartition().getValue(partitionIndex);
          return value == null ? "NULL" : quoteText(Scalars.formatValue(value, field.type()));
        },
        field.type());
  }

  private static String selectByFile(
      List<DataFile> files, Function<DataFile, String> literal, Type type) {
    return "CAST([%s] AS %s[])[CAST(f.file_index AS BIGINT) + 1]"
        .formatted(Sql.joinItems(files, literal), Sql.formatType(type));
  }

  private LocalFile getLocalFile(DataFile file) {
    return requireNonNull(localFiles.get(file));
  }

  /** Deletes the downloads. */
  @Override
  public void close() {
    ScratchDirectory.deleteDirectory(directory);
  }
}
