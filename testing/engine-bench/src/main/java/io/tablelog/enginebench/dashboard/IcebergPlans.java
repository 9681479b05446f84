package io.tablelog.enginebench.worker;

import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.RowRange;
import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericDeleteFilter;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.Tasks;

/** Iceberg's own client, which loads the table over REST and plans one streamed day each time. */
public record Dashboards(Deployment deployment, Settings settings) implements Assignment {
  private static final int THREAD_COUNT = 256;

  /** One plan in this many also reads the rows of one user. */
  private static final int PLANS_PER_QUERY = 1000;

  private static final int READER_COUNT = 16;

  @Override
  public List<Consumer<Recorder>> prepareTasks() {
    Map<String, String> properties = new HashMap<>(deployment.getIcebergFileIoProperties());
    properties.put("uri", deployment.restEndpoint());
    properties.put("scan-planning-mode", "server");
    RESTCatalog catalog = new RESTCatalog();
    catalog.initialize("dashboards", properties);
    AtomicLong nextNumber = new AtomicLong();
    return Collections.nCopies(THREAD_COUNT, recorder -> sendPlans(catalog, nextNumber, recorder));
  }

  private void sendPlans(RESTCatalog catalog, AtomicLong nextNumber, Recorder recorder) {
    long planCount = settings.plansPerSecond() * settings.duration().toSeconds();
    for (long number; (number = nextNumber.getAndIncrement()) < planCount; ) {
      if (number == 0) {
        declarePlans(planCount, recorder);
      }
      String group = getGroup(number);
      Duration dueOffset = getDueOffset(number);
      if (!recorder.isOverdue(dueOffset)) {
        recorder.timeCall(group, group, number, dueOffset, due -> runPlan(catalog, due));
      }
    }
  }

  private Duration getDueOffset(long number) {
    return Duration.ofSeconds(number).dividedBy(settings.plansPerSecond());
  }

  private void declarePlans(long planCount, Recorder recorder) {
    for (long number = 0; number < planCount; number++) {
      recorder.declareCall(getGroup(number), getGroup(number), number, getDueOffset(number));
    }
  }

  private static boolean readsRows(long number) {
    return number % PLANS_PER_QUERY == 0;
  }

  private static String getGroup(long number) {
    return readsRows(number) ? "dashboard_query" : "dashboard_plan";
  }

  private void runPlan(RESTCatalog catalog, long number) throws IOException {
    int writerIndex = (int) (number % settings.writerCount());
    RowRange rows = new Job(settings, Job.Kind.JAVA_WRITER, writerIndex).getBatchRows(0);
    Expression isDay = Expressions.equal("day", rows.getDay(0));
    Table table = catalog.loadTable(TableIdentifier.of("default", Deployment.TABLE));
    TableScan scan =
        table.newScan().useSnapshot(table.currentSnapshot().snapshotId()).filter(isDay);
    if (readsRows(number)) {
      readRows(
          scan.select("user_id", "day", "revision")
              .filter(Expressions.equal("user_id", rows.getUserId(0))));
      return;
    }
    try (CloseableIterable<FileScanTask> tasks = scan.planFiles()) {
      tasks.forEach(unused -> {});
    }
  }

  /** Reads files concurrently, as engines do. {@code IcebergGenerics} opens one at a time. */
  private static void readRows(TableScan scan) throws IOException {
    ExecutorService readers = Executors.newFixedThreadPool(READER_COUNT);
    try (CloseableIterable<FileScanTask> tasks = scan.planFiles()) {
      Tasks.foreach(tasks)
          .executeWith(readers)
          .run(task -> readFile(scan, task), IOException.class);
    } finally {
      readers.shutdown();
    }
  }

  private static void readFile(TableScan scan, FileScanTask task) throws IOException {
    FileIO io = scan.table().io();
    GenericDeleteFilter deletes =
        new GenericDeleteFilter(io, task, scan.table().schema(), scan.schema());
    Schema schema = deletes.requiredSchema();
    try (CloseableIterable<Record> records =
        Parquet.read(io.newInputFile(task.file()))
            .project(schema)
            .filter(task.residual())
            .createReaderFunc(fileSchema -> GenericParquetReaders.buildReader(schema, fileSchema))
            .build()) {
      deletes.filter(records).forEach(unused -> {});
    }
  }
}
