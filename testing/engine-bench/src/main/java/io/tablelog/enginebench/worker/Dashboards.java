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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;

/** Iceberg's own client, which loads the table over REST and plans one streamed day each time. */
public record Dashboards(Deployment deployment, Settings settings) implements Assignment {
  private static final int THREAD_COUNT = 256;

  /** One plan in this many also reads the rows of one user. */
  private static final int PLANS_PER_QUERY = 1000;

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
    long snapshotId = table.currentSnapshot().snapshotId();
    try (CloseableIterable<?> results =
        readsRows(number)
            ? IcebergGenerics.read(table)
                .useSnapshot(snapshotId)
                .select("user_id", "day", "revision")
                .where(Expressions.and(isDay, Expressions.equal("user_id", rows.getUserId(0))))
                .build()
            : table.newScan().useSnapshot(snapshotId).filter(isDay).planFiles()) {
      results.forEach(unused -> {});
    }
  }
}
