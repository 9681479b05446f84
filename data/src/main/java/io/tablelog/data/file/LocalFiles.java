package io.tablelog.data.file;

import static io.tablelog.data.engine.Sql.quoteName;
import static io.tablelog.data.engine.Sql.quoteText;
import static java.util.Objects.requireNonNull;

import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Scalars;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.format.FileRules;
import io.tablelog.parquet.format.ParquetField;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Data files that DuckDB can read: in place if they are local, and otherwise downloaded. */
public final class LocalFiles implements AutoCloseable {
  private static final int DOWNLOAD_CONCURRENCY = 32;

  private final TableDefinition definition;
  private final Path directory;
  private final Map<DataFile, LocalFile> localFiles = new HashMap<>();

  private record LocalFile(Path path, Layout layout) {}

  /** Files with equal layouts are read by one scan. */
  private record Layout(ParquetField root, Set<Integer> misleadingIndexes, boolean hasFieldIds) {}

  /** Makes {@code files} readable under {@code definition}. */
  public LocalFiles(
      Session session, Table table, TableDefinition definition, List<DataFile> files) {
    this.definition = definition;
    this.directory = session.createDirectory();
    Database database = session.getDatabase();
    AtomicLong completedCount = new AtomicLong();
    List<Path> paths =
        Transfers.runConcurrently(
            IntStream.range(0, files.size()).boxed().toList(),
            DOWNLOAD_CONCURRENCY,
            index -> {
              FileStores.StoredFile stored =
                  database
                      .getFileStores()
                      .resolvePath(table.getObjectStore(), files.get(index).getPath());
              Path target = directory.resolve(index + ".parquet");
              return stored
                  .findLocalPath()
                  .map(CompletableFuture::completedFuture)
                  .orElseGet(
                      () ->
                          stored
                              .store()
                              .downloadFile(stored.key(), target)
                              .thenRun(
                                  () ->
                                      database
                                          .getProgress()
                                          .reportProgress(
                                              "Downloading files",
                                              completedCount.incrementAndGet(),
                                              files.size()))
                              .thenApply(unused -> target));
            });
    Map<Layout, Layout> distinctLayouts = new ConcurrentHashMap<>();
    List<Layout> layouts =
        IntStream.range(0, files.size())
            .parallel()
            .mapToObj(
                index ->
                    distinctLayouts.computeIfAbsent(
                        readLayout(files.get(index), paths.get(index)), layout -> layout))
            .toList();
    for (int index = 0; index < files.size(); index++) {
      localFiles.put(files.get(index), new LocalFile(paths.get(index), layouts.get(index)));
    }
  }

  private static Layout readLayout(DataFile file, Path path) {
    ParquetFooter footer;
    try {
      footer = ParquetFooter.readFile(path);
      FileRules.verifyChecksums(footer, FileRanges.ofFile(path));
    } catch (IllegalArgumentException | UncheckedIOException e) {
      throw new TablelogException(
          "Data file %s is missing or damaged: %s".formatted(file.getPath(), e.getMessage()), e);
    }
    if (footer.getRowCount() != file.getPhysicalRowCount()) {
      throw new TablelogException(
          "Data file %s has %s rows, but was committed with %s"
              .formatted(file.getPath(), footer.getRowCount(), file.getPhysicalRowCount()),
          null);
    }
    return new Layout(
        footer.getRoot(), footer.findColumnsWithMisleadingBounds(), file.hasFieldIds());
  }

  /** Returns a query for the rows of {@code files}, with the table's columns. */
  public String selectRows(List<DataFile> files) {
    return files.isEmpty() ? Sql.selectNoRows(definition.getSchema()) : selectRows(files, Map.of());
  }

  /** Selects the rows of one or more files, with extra columns whose values depend on the file. */
  public String selectRows(
      List<DataFile> files, Map<String, ToIntFunction<DataFile>> extraColumns) {
    Map<Layout, List<DataFile>> groups =
        files.stream()
            .collect(
                Collectors.groupingBy(
                    file -> getLocalFile(file).layout(), LinkedHashMap::new, Collectors.toList()));
    List<String> queries = new ArrayList<>();
    groups.forEach(
        (layout, group) ->
            queries.add(
                "SELECT %s%s FROM read_parquet(%s, hive_partitioning = false) AS f(%s)"
                    .formatted(
                        Sql.joinItems(
                            definition.getSchema().getFields(),
                            field ->
                                selectColumn(layout, group, field)
                                    + " AS "
                                    + quoteName(field.name())),
                        selectExtraColumns(group, extraColumns),
                        Sql.formatPaths(
                            group.stream().map(file -> getLocalFile(file).path()).toList()),
                        Sql.formatPositionalNames(layout.root().children().size()))));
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
    int partitionIndex = definition.getPartitionFieldIds().indexOf(field.id());
    Optional<String> stored =
        new ColumnProjection(definition, layout.hasFieldIds())
            .projectColumn(layout.root(), layout.misleadingIndexes(), field);
    if (stored.isPresent() || partitionIndex < 0) {
      return stored.orElse(Sql.formatNull(field.type()));
    }
    // An imported file may have its partition values only in its path, and so in the log.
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
    return "CAST([%s] AS %s[])[CAST(file_index AS BIGINT) + 1]"
        .formatted(Sql.joinItems(files, literal), Sql.formatType(type));
  }

  private LocalFile getLocalFile(DataFile file) {
    return requireNonNull(localFiles.get(file));
  }

  /** Deletes the downloads. */
  @Override
  public void close() {
    Database.deleteDirectory(directory);
  }
}
