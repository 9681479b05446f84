package io.tablelog.enginebench;

import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.check.RowDigest;
import io.tablelog.enginebench.check.SerialExecution;
import io.tablelog.enginebench.spark.SparkTable;
import io.tablelog.enginebench.spark.TableFormat;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.apache.spark.sql.SparkSession;

/** Times single statements and scans on idle tables, with the formats taking turns. */
final class StatementComparison {
  private static final int WARM_UP_ROUND_COUNT = 2;
  private static final int TIMED_ROUND_COUNT = 5;
  private static final List<Job.Kind> STATEMENTS =
      List.of(Job.Kind.DELETE, Job.Kind.STREAM_MERGE, Job.Kind.SCATTERED_MERGE, Job.Kind.MERGE);

  /**
   * The figures of each operation, by format.
   *
   * @param valid whether each table had the rows of a serial execution after the statements
   * @param writtenBytes the data files and deletion vectors that all rounds together wrote
   */
  record Report(
      boolean valid,
      Map<String, Map<String, List<Long>>> timesMs,
      Map<String, Map<String, Long>> writtenBytes) {}

  private final Map<String, Map<String, List<Long>>> timesMs = new LinkedHashMap<>();
  private final Map<String, Map<String, Long>> writtenBytes = new LinkedHashMap<>();
  private final Deployment deployment;
  private final List<TableFormat> formats;
  private final Settings settings;

  StatementComparison(Deployment deployment, List<TableFormat> formats, Settings settings) {
    this.deployment = deployment;
    this.formats = formats;
    this.settings = settings;
  }

  Report runComparison() throws IOException {
    try (SparkSession spark = SparkTable.startSpark(deployment, formats, settings.threadCount())) {
      boolean hasExactRows = timeStatements(loadTables(spark, Deployment.TABLE));
      boolean hasEqualScans = timeScans(loadTables(spark, "scanned"));
      return new Report(hasExactRows && hasEqualScans, timesMs, writtenBytes);
    }
  }

  private List<SparkTable> loadTables(SparkSession spark, String name) {
    List<SparkTable> tables = new ArrayList<>();
    for (TableFormat format : formats) {
      SparkTable table = new SparkTable(spark.newSession(), format, name);
      table.createTable(settings.keyShape().type());
      table.loadRows(settings);
      tables.add(table);
    }
    return tables;
  }

  private boolean timeStatements(List<SparkTable> tables) {
    List<Job> jobs = new ArrayList<>();
    List<Commit> history = new ArrayList<>();
    for (Job.Kind kind : STATEMENTS) {
      Job job = new Job(settings, kind, STATEMENTS.indexOf(kind));
      jobs.add(job);
      addStoredBytes(kind.getLabel(), tables, -1);
      for (int round = 0; round < WARM_UP_ROUND_COUNT + TIMED_ROUND_COUNT; round++) {
        long batchNumber = round;
        timeRound(kind.getLabel(), tables, round, table -> table.runBatch(job, batchNumber));
        history.add(new Commit(history.size(), job.getName(), batchNumber, 0, 0, 0));
      }
      addStoredBytes(kind.getLabel(), tables, 1);
    }
    return readDigests(tables)
        .equals(List.of(SerialExecution.executeHistory(jobs, history).getDigest()));
  }

  private boolean timeScans(List<SparkTable> tables) {
    timeScan("clean_scan", tables);
    for (SparkTable table : tables) {
      table.session().sql("DELETE FROM " + table.getFullName() + " WHERE seed % 100 = 0");
    }
    timeScan("scan_with_vectors", tables);
    return readDigests(tables).size() == 1;
  }

  private void timeScan(String operation, List<SparkTable> tables) {
    String query = "SELECT sum(id_1), sum(code_0), max(amount_2), sum(length(label_3)) FROM ";
    for (int round = 0; round < WARM_UP_ROUND_COUNT + TIMED_ROUND_COUNT; round++) {
      timeRound(
          operation,
          tables,
          round,
          table -> table.session().sql(query + table.getFullName()).first());
    }
  }

  private void timeRound(
      String operation, List<SparkTable> tables, int round, Consumer<SparkTable> action) {
    List<SparkTable> order = new ArrayList<>(tables);
    Collections.rotate(order, round);
    for (SparkTable table : order) {
      long startNanos = System.nanoTime();
      action.accept(table);
      if (round >= WARM_UP_ROUND_COUNT) {
        timesMs
            .computeIfAbsent(operation, unused -> new TreeMap<>())
            .computeIfAbsent(table.format().getName(), unused -> new ArrayList<>())
            .add(Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
      }
    }
  }

  private void addStoredBytes(String operation, List<SparkTable> tables, int sign) {
    for (SparkTable table : tables) {
      writtenBytes
          .computeIfAbsent(operation, unused -> new TreeMap<>())
          .merge(table.format().getName(), sign * table.sumDataBytes(deployment), Long::sum);
    }
  }

  private static List<RowDigest> readDigests(List<SparkTable> tables) {
    return tables.stream()
        .map(table -> RowDigest.readDigest(table.session().table(table.getFullName())))
        .distinct()
        .toList();
  }
}
