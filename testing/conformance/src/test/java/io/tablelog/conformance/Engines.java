package io.tablelog.conformance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.importing.ImportMode;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.server.ServerSettings;
import io.tablelog.server.TableServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.rest.RESTCatalog;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.support.TypeBasedParameterResolver;

/** Every interface, on one warehouse that all tests share. */
final class Engines implements AutoCloseable {
  final Path directory = Files.createTempDirectory("tablelog-conformance").toRealPath();
  private final Path warehouse = directory.resolve("warehouse");
  final Catalog catalog = Catalog.openWarehouse(warehouse.toString());
  final DataEngine dataEngine =
      DataEngine.builder()
          .setThreadCount(2)
          .setImportJournalDirectory(directory.resolve("journals"))
          .build();
  final JavaApi javaApi = new JavaApi(catalog, dataEngine);
  final CommandLine commandLine = new CommandLine(warehouse);
  final SparkConnector spark = SparkConnector.startSpark(warehouse);
  final IcebergReader iceberg = new IcebergReader(new RESTCatalog());
  final IcebergReader icebergFormat3 = new IcebergReader(new RESTCatalog());
  final List<TableWriter> writers =
      List.of(javaApi, commandLine, spark, new FlinkConnector(warehouse));
  private final TableServer server;
  private final AtomicInteger nameCount = new AtomicInteger();

  /** Passes the shared instance to tests, and closes it after the last one. */
  static final class Resolver extends TypeBasedParameterResolver<Engines> {
    @Override
    public Engines resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .computeIfAbsent(Engines.class);
    }
  }

  Engines() throws IOException {
    server =
        TableServer.startServer(
            ServerSettings.builder(warehouse.toString()).setWarmsUp(false).build());
    iceberg.catalog().setConf(new org.apache.hadoop.conf.Configuration());
    iceberg.catalog().initialize("tablelog", Map.of("uri", server.getHttpUri() + "/iceberg"));
    icebergFormat3.catalog().setConf(new org.apache.hadoop.conf.Configuration());
    icebergFormat3
        .catalog()
        .initialize("tablelog-v3", Map.of("uri", server.getHttpUri() + "/iceberg-v3"));
  }

  static List<Field> getColumns(Table table) {
    return table.getSnapshot().getDefinition().getSchema().getFields();
  }

  String allocateName() {
    return "t" + nameCount.incrementAndGet();
  }

  Table createTable(String schema, String... partitionColumns) {
    return catalog.createTable(allocateName(), TableDefinition.parseText(schema, partitionColumns));
  }

  /** Writes {@code rows} with Spark's own Parquet writer, and imports the files. */
  void importRows(Table table, List<List<Object>> rows) {
    Path location = directory.resolve(allocateName());
    spark.writeDirectory(table, rows, location);
    dataEngine
        .importFiles(table, location.toString(), null, ImportMode.IN_PLACE)
        .commitWithoutBatchId();
  }

  /** Commits a file that an earlier release accepted, without the checks of an import job. */
  void importUnchecked(Table table, Path path) {
    DataFile imported =
        ParquetFooter.readFile(path)
            .describeFile(table.getDefinition(), false)
            .setPath(path.toString())
            .build();
    table.importFiles(path.getParent().toString(), List.of(imported));
  }

  /** Checks the rows with every reader, and again after compaction has copied them. */
  void assertRowsSurviveCompaction(Table table, List<List<Object>> expectedRows) {
    assertRows(table, expectedRows);
    dataEngine.createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true)).runPass();
    assertRows(table, expectedRows);
  }

  void assertRows(Table table, List<List<Object>> expectedRows) {
    assertRows(table, expectedRows, List.of(javaApi, commandLine, spark, iceberg));
  }

  void assertRows(Table table, List<List<Object>> expectedRows, List<TableReader> readers) {
    assertAll(
        readers.stream()
            .map(
                reader ->
                    () ->
                        assertThat(Rows.formatRows(reader.readRows(table)))
                            .as("%s", reader)
                            .containsExactlyInAnyOrderElementsOf(Rows.formatRows(expectedRows))));
  }

  @Override
  public void close() throws IOException {
    iceberg.catalog().close();
    icebergFormat3.catalog().close();
    server.close();
    spark.session().stop();
    dataEngine.close();
    catalog.close();
    MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
