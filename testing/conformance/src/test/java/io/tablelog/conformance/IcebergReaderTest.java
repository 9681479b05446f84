package io.tablelog.conformance;

import static io.tablelog.conformance.Rows.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Append;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Value;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.importing.ImportMode;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.testing.KnownBugs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.hadoop.conf.Configuration;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Evaluator;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ExpressionUtil;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.spark.sql.SparkSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The cases in which the rules of Iceberg's Java readers differ from those of SQL. */
@ExtendWith(Engines.Resolver.class)
class IcebergReaderTest {
  private static final String ZERO_COLUMNS = "x double, y float, z double";
  private static final List<List<Object>> ZEROS =
      Collections.nCopies(500, createRow(-0.0, -0.0f, 0.0));

  private final Engines engines;

  IcebergReaderTest(Engines engines) {
    this.engines = engines;
  }

  /** Spark omits a filter that selects whole partitions, and Iceberg's negation holds for null. */
  @Test
  void makesSparkEvaluatePartitionFilterOnlyWithNullPartition() {
    Table table = engines.createTable("id int, store int, region string", "store", "region");
    Expression filter =
        Expressions.or(Expressions.equal("store", 1), Expressions.notEqual("region", "eu"));
    engines.javaApi.appendRows(table, List.of(createRow(1, 1, "eu")));
    assertThat(ExpressionUtil.selectsPartitions(filter, engines.iceberg.loadTable(table), true))
        .isTrue();

    engines.javaApi.appendRows(table, List.of(createRow(2, 2, null)));
    assertThat(ExpressionUtil.selectsPartitions(filter, engines.iceberg.loadTable(table), true))
        .isFalse();

    // Time travel still reaches the null partition.
    engines.dataEngine.deleteRows(table, "region IS NULL").commitWithoutBatchId();
    assertThat(ExpressionUtil.selectsPartitions(filter, engines.iceberg.loadTable(table), true))
        .isFalse();
    assertThat(engines.iceberg.readRows(table, filter)).containsExactly(createRow(1, 1, "eu"));
  }

  @Test
  void skipsNoRowGroupWithZeroOfOtherSign() throws Exception {
    Table table = engines.createTable(ZERO_COLUMNS);
    engines.dataEngine.overwriteRows(table, RowSource.ofRows(ZEROS), "true").commitWithoutBatchId();
    engines.javaApi.appendRows(table, ZEROS);
    engines.spark.appendRows(table, ZEROS);

    for (Expression filter :
        List.of(
            Expressions.equal("x", 0.0),
            Expressions.in("x", 0.0, 1.0),
            Expressions.greaterThanOrEqual("y", 0.0f),
            Expressions.lessThanOrEqual("z", -0.0))) {
      assertThat(readRowGroups(table, filter).size()).as("%s", filter).isEqualTo(3 * ZEROS.size());
    }
  }

  /** A file from which Iceberg reads no row group for {@code filter} if it plans from manifests. */
  enum MisreadCase {
    NEGATIVE_ZERO("score double", Expressions.equal("score", 0.0), 500, "zeros are all -0.0"),
    MILLISECONDS(
        "score timestamp", Expressions.greaterThan("score", 1_000_000L), 1, "milliseconds"),
    /** pyarrow wrote the values 1, NaN and 2, with bounds that ignore NaN. */
    NAN("score double", Expressions.greaterThan("score", 100.0), 3, "NaN");

    final String columns;

    @SuppressWarnings("ImmutableEnumChecker")
    final Expression filter;

    final int rowCount;
    final String cause;

    MisreadCase(String columns, Expression filter, int rowCount, String cause) {
      this.columns = columns;
      this.filter = filter;
      this.rowCount = rowCount;
      this.cause = cause;
    }

    @CanIgnoreReturnValue
    Path writeFile(Path directory) throws IOException {
      return switch (this) {
        case NEGATIVE_ZERO ->
            new ForeignFile("optional double score;", Collections.nCopies(rowCount, -0.0).toArray())
                .writeFile(directory);
        case MILLISECONDS ->
            new ForeignFile("optional int64 score (TIMESTAMP(MILLIS,true));", 2_000L)
                .writeFile(directory);
        case NAN ->
            Files.write(
                directory.resolve("0.parquet"),
                Resources.toByteArray(Resources.getResource("pyarrow-nan.parquet")));
      };
    }
  }

  @ParameterizedTest
  @EnumSource
  void importsMisreadFileInPlaceOnlyOnRequest(MisreadCase file, @TempDir Path directory)
      throws IOException {
    file.writeFile(directory);
    Table table = engines.createTable(file.columns);
    assertThatThrownBy(
            engines.dataEngine.importFiles(table, directory.toString())::commitWithoutBatchId)
        .hasMessageContainingAll("0.parquet", "'score'", file.cause, "--rewrite", "--in-place");
    assertThat(table.getSnapshot().getVersion()).isEqualTo(1);

    engines
        .dataEngine
        .importFiles(table, directory.toString(), null, ImportMode.IN_PLACE)
        .commitWithoutBatchId();

    assertThat(table.getSnapshot().getDefinition().getProperties())
        .containsEntry("iceberg.server-planning", "true");
    assertThat(engines.iceberg.loadTable(table).newScan().filter(file.filter).planFiles())
        .hasSize(1);
    assertThat(readRowGroups(table, file.filter)).hasSize(file.rowCount);
  }

  @ParameterizedTest
  @EnumSource
  void selectsServerPlanningWhileTableHasUncheckedMisreadFile(
      MisreadCase file, @TempDir Path directory) throws IOException {
    Table table = engines.createTable(file.columns);
    assertThat(readRowGroups(table, file.filter)).isEmpty();
    engines.importUnchecked(table, file.writeFile(directory));
    long importedVersion = table.getSnapshot().getVersion();
    assertThat(readFromManifests(table, file.filter)).isEmpty();
    assertThat(readRowGroups(table, file.filter)).hasSize(file.rowCount);

    engines
        .dataEngine
        .createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true))
        .runPass();

    assertThat(engines.iceberg.loadTable(table)).isExactlyInstanceOf(BaseTable.class);
    assertThat(engines.iceberg.loadTable(table).snapshot(importedVersion)).isNull();
    assertThat(readFromManifests(table, file.filter)).hasSize(file.rowCount);
  }

  @ParameterizedTest
  @EnumSource
  void rewritesOnlyMisreadFiles(MisreadCase file, @TempDir Path directory) throws IOException {
    Path exactFile =
        Files.move(
            new ForeignFile("optional double other;", 0.0, -0.0, 0.0, 0.0, 0.0, 0.0)
                .writeFile(directory),
            directory.resolve("1.parquet"));
    Path misreadFile = file.writeFile(directory);
    Table table = engines.createTable(file.columns + ", other double");
    Job job = engines.dataEngine.importFiles(table, directory.toString(), null, ImportMode.REWRITE);

    job.commitWithoutBatchId();
    job.commitWithoutBatchId();
    assertThat(table.getLeases()).isEmpty();
    table.runCleanup(
        CleanupOptions.DEFAULT
            .withRetention(Duration.ZERO)
            .withLeaseGrace(Duration.ofMillis(1))
            .withFullSweep(true));

    assertThat(table.getSnapshot().getVersion()).isEqualTo(2);
    assertThat(table.planScan(Predicates.alwaysTrue()).files())
        .extracting(DataFile::getPhysicalPath)
        .hasSize(2)
        .contains(exactFile.toString())
        .doesNotContain(misreadFile.toString());
    assertThat(engines.iceberg.loadTable(table)).isExactlyInstanceOf(BaseTable.class);
    assertThat(readFromManifests(table, file.filter)).hasSize(file.rowCount);
  }

  @Test
  void selectsServerPlanningForImportBeyondTheInspectedSample(@TempDir Path directory)
      throws IOException {
    Table table = engines.createTable(MisreadCase.NAN.columns);
    engines.importUnchecked(table, MisreadCase.NAN.writeFile(directory));
    // The filter prunes this file, whose size leaves nearly no file in the sample.
    try (Append append = table.beginAppend()) {
      Value bound = Value.ofDouble(1);
      append.addFile(
          DataFile.builder()
              .setPath(append.getFileAllocator().allocatePath())
              .setByteCount(1L << 62)
              .setRowCount(1)
              .addStatistics(new ColumnStatistics(1, 0, 0, bound, bound))
              .build());
      append.commitWithoutBatchId();
    }

    assertThat(readFromManifests(table, MisreadCase.NAN.filter)).isEmpty();
    assertThat(readRowGroups(table, MisreadCase.NAN.filter)).hasSize(3);
  }

  @Test
  void selectsServerPlanningForNegativeZeroOfEarlierWriter(@TempDir Path directory)
      throws IOException {
    Path path =
        new ForeignFile("optional double score = 1;", Collections.nCopies(500, -0.0).toArray())
            .writeFile(directory);
    Table table = engines.createTable("score double");
    try (Append append = table.beginAppend()) {
      String key = append.getFileAllocator().allocatePath();
      table.getObjectStore().putObject(key, Files.readAllBytes(path)).join();
      append.addFile(
          ParquetFooter.readFile(path).describeFile(table.getDefinition()).setPath(key).build());
      append.commitWithoutBatchId();
    }

    assertThat(readRowGroups(table, MisreadCase.NEGATIVE_ZERO.filter)).hasSize(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rewrite", "in_place"})
  void createsTableFromMisreadFileInSpark(String argument, @TempDir Path directory)
      throws IOException {
    MisreadCase.NAN.writeFile(directory);
    String name = "misread_" + argument;
    String call = "CALL lake.system.import(table => '%s', location => '%s', %s => %s)";
    SparkSession spark = engines.spark.session();
    assertThatThrownBy(() -> spark.sql(call.formatted(name, directory, argument, false)))
        .hasMessageContaining(argument + " => true");

    spark.sql(call.formatted(name, directory, argument, true));

    Table table = engines.catalog.loadTable(name);
    assertThat(readRowGroups(table, MisreadCase.NAN.filter)).hasSize(3);
    assertThat(readFromManifests(table, MisreadCase.NAN.filter))
        .hasSize(argument.equals("rewrite") ? 3 : 0);
  }

  @Test
  void readsTheDeleteFilesOfALargeStatement() throws IOException {
    Table table = engines.createTable("id int, day int", "day");
    int dayCount = 256;
    List<List<Object>> rows =
        IntStream.range(0, 3 * dayCount)
            .mapToObj(index -> createRow(index / dayCount, index % dayCount))
            .toList();
    engines.javaApi.appendRows(table, rows);
    assertThat(engines.iceberg.loadTable(table).newScan().planFiles()).hasSize(dayCount);

    engines.dataEngine.deleteRows(table, "id = 0").commitWithoutBatchId();
    assertThat(table.getObjectStore().listObjects(ExportKeys.DELETES_PREFIX, "").join().objects())
        .isEmpty();

    assertThat(readRecords(IcebergGenerics.read(engines.iceberg.loadTable(table)).build()))
        .map(record -> createRow(record.get(0), record.get(1)))
        .containsExactlyInAnyOrderElementsOf(rows.subList(dayCount, rows.size()));
    assertThat(table.getObjectStore().listObjects(ExportKeys.DELETES_PREFIX, "").join().objects())
        .hasSize(dayCount);
  }

  @Test
  void exportsTheBoundsOfAPartitionColumn() throws IOException {
    Table table = engines.createTable("id int, day int", "day");
    engines.javaApi.appendRows(table, List.of(createRow(1, 7)));

    org.apache.iceberg.DataFile file =
        readRecords(engines.iceberg.loadTable(table).newScan().includeColumnStats().planFiles())
            .get(0)
            .file();

    assertThat(file.lowerBounds().get(2))
        .isEqualTo(file.upperBounds().get(2))
        .isEqualTo(Conversions.toByteBuffer(Types.IntegerType.get(), 7));
  }

  @Test
  void plansEquivalentResidualForImportedFile() throws Exception {
    Table table = engines.createTable("part timestamp_ntz, x double, seen timestamp_ntz", "part");
    LocalDateTime time = LocalDateTime.parse("1970-01-01T00:00:01");
    engines.importRows(
        table,
        List.of(
            createRow(time, 1.0, time),
            createRow(time, Double.NaN, time.minusSeconds(1)),
            createRow(time, null, null)));
    List<Record> records = readRowGroups(table, Expressions.alwaysTrue());
    Types.StructType rowType = engines.iceberg.loadTable(table).schema().asStruct();
    assertThat(records).hasSize(3);

    try (RESTCatalog catalog = openPlanningCatalog()) {
      for (Expression term :
          List.of(
              Expressions.greaterThan("x", 1.0),
              Expressions.in("x", 1.0, 2.0),
              Expressions.equal("seen", 1_000_000L),
              Expressions.and(
                  Expressions.equal("part", 1_000_000L), Expressions.lessThan("seen", 1L)))) {
        for (Expression filter : List.of(term, term.negate())) {
          TableScan scan = createScan(new IcebergReader(catalog), table, filter);
          Evaluator residual =
              new Evaluator(rowType, readRecords(scan.planFiles()).get(0).residual());
          for (Record record : records) {
            StructLike row = new InternalRecordWrapper(rowType).wrap(record);
            assertThat(residual.eval(row))
                .as("filter=%s record=%s", filter, record)
                .isEqualTo(new Evaluator(rowType, filter).eval(row));
          }
        }
      }
    }
  }

  @Test
  void matchesImportedColumnsByNameInIcebergGenerics() throws Exception {
    Table table = engines.createTable("part int, a int, b int", "part");
    engines.importRows(table, List.of(createRow(1, 2, 3)));

    Record record =
        readRecords(IcebergGenerics.read(engines.iceberg.loadTable(table)).build()).get(0);

    KnownBugs.expectFailure(
        "iceberg-generics-matches-imports-by-position",
        "expected: 2 but was: 3",
        () -> assertThat(record.getField("a")).isEqualTo(2));
  }

  /** Returns the rows on which an engine evaluates {@code filter}. */
  private List<Record> readRowGroups(Table table, Expression filter) throws IOException {
    return readScan(createScan(engines.iceberg, table, filter));
  }

  /** Ignores the planning mode that the catalog selects. */
  private List<Record> readFromManifests(Table table, Expression filter) throws IOException {
    BaseTable loaded = (BaseTable) engines.iceberg.loadTable(table);
    return readScan(new BaseTable(loaded.operations(), loaded.name()).newScan().filter(filter));
  }

  private RESTCatalog openPlanningCatalog() {
    Map<String, String> properties = new HashMap<>(engines.iceberg.catalog().properties());
    properties.put("scan-planning-mode", "server");
    RESTCatalog catalog = new RESTCatalog();
    catalog.setConf(new Configuration());
    catalog.initialize("planning", properties);
    return catalog;
  }

  private static TableScan createScan(IcebergReader reader, Table table, Expression filter) {
    org.apache.iceberg.Table loaded = reader.loadTable(table);
    return loaded.newScan().useSnapshot(loaded.currentSnapshot().snapshotId()).filter(filter);
  }

  private static List<Record> readScan(TableScan scan) throws IOException {
    List<Record> records = new ArrayList<>();
    for (FileScanTask task : readRecords(scan.planFiles())) {
      records.addAll(readRecords(IcebergReader.openFile(scan.table(), task)));
    }
    return records;
  }

  private static <T> List<T> readRecords(CloseableIterable<T> records) throws IOException {
    try (records) {
      return Lists.newArrayList(records);
    }
  }
}
