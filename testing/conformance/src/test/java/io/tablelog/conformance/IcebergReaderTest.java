package io.tablelog.conformance;

import static io.tablelog.conformance.Rows.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import io.tablelog.client.Table;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.testing.KnownBugs;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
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
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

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

  @Test
  void skipsNoImportedRowGroupWithNegativeZero() throws Exception {
    Table table = engines.createTable(ZERO_COLUMNS);
    engines.importRows(table, ZEROS);

    Expression filter = Expressions.equal("x", 0.0);
    List<Record> records = readRowGroups(table, filter);

    assertThat(readWithServerPlan(table, filter)).hasSameSizeAs(ZEROS);
    KnownBugs.expectFailure(
        "iceberg-spark-misses-negative-zero", () -> assertThat(records).hasSameSizeAs(ZEROS));
  }

  @Test
  void skipsNoImportedRowGroupWithMilliseconds(@TempDir Path directory) throws Exception {
    new ForeignFile("optional int64 v (TIMESTAMP(MILLIS,true));")
        .addRow(row -> row.add(0, 2_000L))
        .writeFile(directory);
    Table table = engines.createTable("v timestamp");
    engines.dataEngine.importFiles(table, directory.toString()).commitWithoutBatchId();
    Expression filter = Expressions.greaterThan("v", 1_000_000L);

    assertThat(engines.iceberg.loadTable(table).newScan().filter(filter).planFiles()).hasSize(1);
    List<Record> records = readRowGroups(table, filter);
    assertThat(readWithServerPlan(table, filter)).hasSize(1);
    KnownBugs.expectFailure(
        "iceberg-spark-misses-imported-millisecond-timestamps",
        () -> assertThat(records).hasSize(1));

    engines
        .dataEngine
        .createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true))
        .runPass();
    assertThat(readRowGroups(table, filter)).hasSize(1);
  }

  /** pyarrow wrote the values 1, NaN and 2, with bounds that ignore NaN. */
  @Test
  void skipsNoImportedRowGroupWithNan(@TempDir Path directory) throws Exception {
    Files.write(
        directory.resolve("0.parquet"),
        Resources.toByteArray(Resources.getResource("pyarrow-nan.parquet")));
    Table table = engines.createTable("score double");
    engines.dataEngine.importFiles(table, directory.toString()).commitWithoutBatchId();
    Expression filter = Expressions.greaterThan("score", 100.0);

    assertThat(engines.iceberg.loadTable(table).newScan().filter(filter).planFiles()).hasSize(1);
    List<Record> records = readRowGroups(table, filter);
    assertThat(readWithServerPlan(table, filter)).hasSize(3);
    KnownBugs.expectFailure(
        "iceberg-spark-misses-imported-nan", () -> assertThat(records).hasSize(3));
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
        () -> assertThat(record.getField("a")).isEqualTo(2));
  }

  /** Returns the rows on which an engine evaluates {@code filter}. */
  private List<Record> readRowGroups(Table table, Expression filter) throws IOException {
    return readScan(createScan(engines.iceberg, table, filter));
  }

  private List<Record> readWithServerPlan(Table table, Expression filter) throws IOException {
    try (RESTCatalog catalog = openPlanningCatalog()) {
      return readScan(createScan(new IcebergReader(catalog), table, filter));
    }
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
