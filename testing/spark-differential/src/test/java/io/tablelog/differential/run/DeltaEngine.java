package io.tablelog.differential.run;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.spark.sql.catalyst.TableIdentifier;
import org.apache.spark.sql.catalyst.catalog.CatalogTable;
import org.apache.spark.sql.catalyst.catalog.SessionCatalog;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.delta.DeltaLog;

/** The reference engine. */
final class DeltaEngine extends Engine {
  private static final int VERSION_DIGIT_COUNT = 20;
  private static final AtomicInteger DATABASE_COUNT = new AtomicInteger();

  private static final Map<String, String> SETTINGS =
      Map.ofEntries(
          Map.entry("spark.sql.sources.default", "delta"),
          // Tablelog renames, drops and widens columns by default.
          Map.entry("spark.databricks.delta.properties.defaults.columnMapping.mode", "name"),
          Map.entry("spark.databricks.delta.properties.defaults.enableTypeWidening", "true"),
          Map.entry("spark.databricks.delta.properties.defaults.feature.timestampNtz", "supported"),
          // A reference that skips no data cannot share a pruning fault with Tablelog.
          Map.entry("spark.databricks.delta.stats.collect", "false"),
          Map.entry("spark.databricks.delta.stats.skipping", "false"),
          Map.entry("spark.sql.parquet.filterPushdown", "false"),
          // These only shorten statements on small tables.
          Map.entry("spark.databricks.delta.properties.defaults.checkpointInterval", "1000"),
          Map.entry("spark.databricks.delta.snapshotPartitions", "1"),
          Map.entry("spark.databricks.delta.writeChecksumFile.enabled", "false"),
          Map.entry("spark.sql.files.minPartitionNum", "1"),
          Map.entry("spark.sql.shuffle.partitions", "1"),
          Map.entry("spark.sql.adaptive.enabled", "false"),
          Map.entry("spark.sql.codegen.factoryMode", "NO_CODEGEN"),
          Map.entry("spark.sql.codegen.wholeStage", "false"));

  private final Map<String, CatalogTable> initialEntries = new HashMap<>();

  DeltaEngine(Path directory) {
    super(Sessions.WITH_DELTA.newSession(), directory, "delta");
    SETTINGS.forEach(getSession().conf()::set);
    String database = "program_" + DATABASE_COUNT.incrementAndGet();
    getSession()
        .sql("CREATE DATABASE %s LOCATION '%s'".formatted(database, resolvePath("warehouse")));
    getSession().sql("USE " + database);
  }

  @Override
  public long getVersion(String table) {
    return findTable(table).isEmpty()
        ? -1
        : DeltaLog.forTable(getSession(), getLocation(table).toString())
            .unsafeVolatileSnapshot()
            .version();
  }

  /**
   * Also resets the table's catalog entry to its first form, which has only a location. A REPLACE
   * adds columns to it in an order that Spark's in-memory catalog rejects at the next REPLACE.
   */
  @Override
  Optional<Table> findTable(String table) {
    SessionCatalog catalog = getSession().sessionState().catalog();
    TableIdentifier identifier = new TableIdentifier(table);
    if (catalog.tableExists(identifier)) {
      catalog
          .externalCatalog()
          .alterTable(
              initialEntries.computeIfAbsent(
                  table,
                  name -> catalog.externalCatalog().getTable(catalog.getCurrentDatabase(), name)));
    }
    return super.findTable(table);
  }

  /**
   * Removes the commits after {@code version}, to undo a statement that Tablelog refused. RESTORE
   * would leave their transaction ids, and streams would see them.
   */
  void truncateLog(String table, long version) throws IOException {
    if (version < 0) {
      getSession().sql("DROP TABLE IF EXISTS " + table);
      return;
    }
    Path location = getLocation(table);
    try (DirectoryStream<Path> files =
        Files.newDirectoryStream(location.resolve("_delta_log"), "[0-9]*")) {
      for (Path file : files) {
        if (Long.parseLong(file.getFileName().toString().substring(0, VERSION_DIGIT_COUNT))
            > version) {
          Files.delete(file);
        }
      }
    }
    DeltaLog.invalidateCache(getSession(), new org.apache.hadoop.fs.Path(location.toString()));
    getSession().catalog().refreshTable(table);
  }

  private Path getLocation(String table) {
    return resolvePath("warehouse").resolve(table);
  }
}
