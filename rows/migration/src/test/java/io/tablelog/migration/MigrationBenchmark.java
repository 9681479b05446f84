package io.tablelog.migration;

import static io.tablelog.migration.DeltaTestSource.createColumn;
import static io.tablelog.migration.DeltaTestSource.formatJson;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tablelog.client.Catalog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.ManifestFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.jdbc.JdbcCatalog;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Times a migration of synthetic metadata, whose data files are hard links to a few files. The
 * arguments are {@code DIRECTORY generate FILE_COUNT}, and then {@code DIRECTORY delta} or {@code
 * DIRECTORY iceberg}, once each.
 */
final class MigrationBenchmark {
  private static final int FILES_PER_DAY = 5000;
  private static final int BUCKET_COUNT = 16;
  private static final int STATISTICS_COLUMN_COUNT = 10;
  private static final int FIRST_DAY = 19_000;
  private static final int STREAM_COUNT = 300;

  private final Path root;
  private final Map<String, String> catalogProperties;
  private final JdbcCatalog icebergCatalog =
      new JdbcCatalog(properties -> new IcebergTestSource.LocalFileIo(), null, true);
  private final TableIdentifier identifier = TableIdentifier.parse("analytics.events");
  private final Random random = new Random(1);
  private long deltaVersion;

  private MigrationBenchmark(Path directory) {
    root = directory.resolve("source");
    catalogProperties =
        Map.of("type", "jdbc", "uri", "jdbc:sqlite:" + root + ".db", "warehouse", root.toString());
    icebergCatalog.initialize("default", catalogProperties);
  }

  public static void main(String[] arguments) throws IOException {
    MigrationBenchmark benchmark =
        new MigrationBenchmark(Files.createDirectories(Path.of(arguments[0])).toRealPath());
    if (arguments[1].equals("generate")) {
      benchmark.generateTables(Integer.parseInt(arguments[2]) / FILES_PER_DAY);
    } else {
      benchmark.measureMigration(arguments[1]);
    }
  }

  private void generateTables(int dayCount) throws IOException {
    List<NestedField> columns =
        new ArrayList<>(
            List.of(
                NestedField.optional(1, "day", Types.DateType.get()),
                NestedField.optional(2, "bucket", Types.IntegerType.get())));
    IntStream.range(0, STATISTICS_COLUMN_COUNT)
        .forEach(
            index ->
                columns.add(
                    NestedField.optional(
                        3 + index,
                        "c" + index,
                        index % 2 == 0 ? Types.LongType.get() : Types.StringType.get())));
    Schema schema = new Schema(columns);
    Table table =
        icebergCatalog.createTable(
            identifier,
            schema,
            PartitionSpec.builderFor(schema).day("day").bucket("bucket", BUCKET_COUNT).build(),
            root.toString(),
            Map.of());
    Path log = Files.createDirectories(root.resolve("_delta_log"));
    List<String> header =
        Stream.of(
                Map.of("protocol", Map.of("minReaderVersion", 1, "minWriterVersion", 2)),
                Map.of(
                    "metaData",
                    Map.of(
                        "id",
                        "events",
                        "format",
                        Map.of("provider", "parquet", "options", Map.of()),
                        "partitionColumns",
                        List.of("day", "bucket"),
                        "configuration",
                        Map.of(),
                        "schemaString",
                        formatJson(
                            Map.of(
                                "type",
                                "struct",
                                "fields",
                                Lists.transform(
                                    columns,
                                    column ->
                                        createColumn(
                                            column.name(),
                                            column.fieldId() == 2
                                                ? "integer"
                                                : column.type().toString(),
                                            Map.of())))))))
            .map(DeltaTestSource::formatJson)
            .toList();
    Files.write(log.resolve("%020d.json".formatted(0)), header);
    AppendFiles append = table.newFastAppend();
    List<List<Integer>> parts = Lists.partition(IntStream.range(0, dayCount).boxed().toList(), 10);
    IntStream.range(0, parts.size())
        .parallel()
        .forEach(
            partIndex -> {
              Path template = writeTemplate("template" + partIndex);
              List<String> actions =
                  new ArrayList<>(partIndex == parts.size() / 2 ? header : List.of());
              try {
                for (int day : parts.get(partIndex)) {
                  var manifest =
                      ManifestFiles.write(
                          2,
                          table.spec(),
                          table.io().newOutputFile(root + "/metadata/" + day + ".avro"),
                          null);
                  try (manifest) {
                    for (int index = 0; index < FILES_PER_DAY; index++) {
                      manifest.add(createFile(table, template, day, index % BUCKET_COUNT, actions));
                    }
                  }
                  synchronized (append) {
                    append.appendManifest(manifest.toManifestFile());
                  }
                }
                Path json = Files.write(root.resolve("_actions" + partIndex), actions);
                DeltaTestSource.writeCheckpoint(
                    json,
                    log.resolve(
                        "%020d.checkpoint.%010d.%010d.parquet"
                            .formatted(0, partIndex + 1, parts.size())));
                Files.delete(json);
              } catch (IOException e) {
                throw new UncheckedIOException(e);
              }
            });
    append.commit();
  }

  private Path writeTemplate(String name) {
    Path path = root.resolve("_" + name);
    TestSource.runSql(
        "COPY (SELECT range AS c0 FROM range(100)) TO '%s' (FORMAT parquet, FIELD_IDS {c0: 3})"
            .formatted(path));
    return path;
  }

  /** Returns the file for Iceberg, and adds its action for Delta to {@code actions}. */
  private DataFile createFile(Table table, Path template, int day, int bucket, List<String> actions)
      throws IOException {
    String date = LocalDate.ofEpochDay(FIRST_DAY + (long) day).toString();
    String path =
        "day=%s/bucket=%s/part-00000-%s.c000.snappy.parquet"
            .formatted(date, bucket, new UUID(random.nextLong(), random.nextLong()));
    root.resolve(path).getParent().toFile().mkdirs();
    long byteCount = Files.size(Files.createLink(root.resolve(path), template));
    List<Map<Integer, ByteBuffer>> icebergBounds = List.of(new HashMap<>(), new HashMap<>());
    List<Map<String, Object>> deltaBounds = List.of(new HashMap<>(), new HashMap<>());
    for (NestedField column : Iterables.skip(table.schema().columns(), 2)) {
      long base = (1L << 40) + random.nextInt(1 << 30);
      for (int side = 0; side < 2; side++) {
        long number = base + side * 100_000L;
        Object bound =
            column.type().equals(Types.LongType.get()) ? (Object) number : "value-" + number;
        icebergBounds
            .get(side)
            .put(column.fieldId(), Conversions.toByteBuffer(column.type(), bound));
        deltaBounds.get(side).put(column.name(), bound);
      }
    }
    actions.add(
        formatJson(
            Map.of(
                "add",
                Map.of(
                    "path",
                    path,
                    "partitionValues",
                    Map.of("day", date, "bucket", "" + bucket),
                    "size",
                    byteCount,
                    "modificationTime",
                    0,
                    "dataChange",
                    true,
                    "stats",
                    formatJson(
                        Map.of(
                            "numRecords",
                            100,
                            "minValues",
                            deltaBounds.get(0),
                            "maxValues",
                            deltaBounds.get(1),
                            "nullCount",
                            Maps.transformValues(deltaBounds.get(0), bound -> 0)))))));
    return DataFiles.builder(table.spec())
        .withPath(root + "/" + path)
        .withFileSizeInBytes(byteCount)
        .withPartitionValues(List.of(date, "" + bucket))
        .withMetrics(
            new Metrics(
                100L,
                null,
                null,
                Maps.transformValues(icebergBounds.get(0), bound -> 0L),
                null,
                icebergBounds.get(0),
                icebergBounds.get(1)))
        .build();
  }

  private void measureMigration(String format) throws IOException {
    boolean isDelta = format.equals("delta");
    String location = isDelta ? root.toString() : identifier.toString();
    MigrationOptions options =
        new MigrationOptions()
            .setInspectsSample(Boolean.getBoolean("inspectsSample"))
            .setCatalogProperties(isDelta ? Map.of() : catalogProperties);
    Files.deleteIfExists(root.resolve("_tablelog_owner"));
    try (Catalog catalog =
        Catalog.openWarehouse(
            Files.createDirectories(root.resolveSibling("warehouse")).toString())) {
      printDuration("first run", () -> Migration.migrateTable(catalog, format, location, options));
      commitStreams(isDelta, 1);
      printDuration("catch-up", () -> Migration.migrateTable(catalog, format, location, options));
      Stopwatch sinceFence = Stopwatch.createUnstarted();
      options.setProgressListener(
          (phase, completedCount, totalCount) -> {
            if (phase.startsWith("Committing the source")) {
              commitBeforeFence(isDelta);
              sinceFence.start();
            }
          });
      printDuration("adopt", () -> Migration.adoptTable(catalog, format, options));
      System.out.println("writers stopped: " + sinceFence);
    }
  }

  private static void printDuration(String label, Supplier<MigrationResult> run) {
    Stopwatch stopwatch = Stopwatch.createStarted();
    long addedFileCount = run.get().addedFileCount();
    System.out.printf("%s: %s, %d files%n", label, stopwatch, addedFileCount);
  }

  /** Moves the fence behind one more batch of every stream. */
  private void commitBeforeFence(boolean isDelta) {
    TableIdentifier fenced = TableIdentifier.parse(identifier + "_adopted_by_tablelog");
    try {
      if (isDelta) {
        Path fence = Files.move(getNextCommitPath(), root.resolve("_fence"));
        commitStreams(true, 2);
        Files.move(fence, getNextCommitPath());
      } else {
        icebergCatalog.renameTable(fenced, identifier);
        commitStreams(false, 2);
        icebergCatalog.renameTable(identifier, fenced);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getNextCommitPath() {
    return root.resolve("_delta_log/%020d.json".formatted(deltaVersion + 1));
  }

  private void commitStreams(boolean isDelta, int epoch) throws IOException {
    Table table = icebergCatalog.loadTable(identifier);
    Path template = writeTemplate("streams" + UUID.randomUUID());
    random.setSeed(System.nanoTime());
    for (int stream = 0; stream < STREAM_COUNT; stream++) {
      String queryId = new UUID(0, stream).toString();
      List<String> actions =
          new ArrayList<>(
              List.of(formatJson(Map.of("txn", Map.of("appId", queryId, "version", epoch)))));
      AppendFiles append =
          table
              .newFastAppend()
              .set("spark.sql.streaming.queryId", queryId)
              .set("spark.sql.streaming.epochId", "" + epoch);
      for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
        append.appendFile(createFile(table, template, 0, bucket, actions));
      }
      if (isDelta) {
        Files.write(getNextCommitPath(), actions);
        deltaVersion++;
      } else {
        append.commit();
      }
    }
  }
}
