package io.tablelog.enginebench.dashboard;

import com.google.common.base.Throwables;
import com.google.common.base.Verify;
import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tablelog.enginebench.worker.Assignment;
import io.tablelog.enginebench.worker.Recorder;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.apache.iceberg.FileScanTask;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableScan;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.rest.RESTCatalog;

/**
 * Iceberg's own client, which loads the table over REST and plans one streamed day each time. The
 * servers take turns, as behind a load balancer.
 *
 * @param plansPerSecond the rate of all {@code processCount} processes together
 * @param failsOver whether a plan goes to the next server if its own is down, in a run with faults
 */
public record IcebergPlans(
    Deployment deployment,
    Settings settings,
    int plansPerSecond,
    int processIndex,
    int processCount,
    PlanMode mode,
    boolean failsOver)
    implements Assignment {
  /** Who turns a table's snapshot into a plan. */
  public enum PlanMode {
    SERVER,
    /** The client reads the manifests. */
    CLIENT
  }

  private static final String GROUP = "dashboard_plan";
  private static final int THREAD_COUNT = 256;
  private static final int WARM_UP_PLAN_COUNT = 20;
  private static final Duration FAILOVER_DELAY = Duration.ofMillis(100);

  @Override
  public List<Consumer<Recorder>> prepareTasks() throws IOException {
    List<RESTCatalog> catalogs =
        deployment.restEndpoints().stream().map(this::openCatalog).toList();
    for (int number = 0; number < WARM_UP_PLAN_COUNT; number++) {
      runPlan(catalogs.get(number % catalogs.size()), number);
    }
    return List.of(recorder -> sendPlans(catalogs, recorder));
  }

  private RESTCatalog openCatalog(String endpoint) {
    Map<String, String> properties = new HashMap<>(deployment.getIcebergFileIoProperties());
    properties.put("uri", endpoint);
    properties.put("scan-planning-mode", mode.name().toLowerCase(Locale.ROOT));
    if (mode == PlanMode.SERVER) {
      properties.put("header.X-Tablelog-Reader", "server-planning");
    }
    // One catalog stands for many dashboards, so its connection pool must not queue them.
    properties.put("rest.client.max-connections", String.valueOf(THREAD_COUNT));
    properties.put("rest.client.connections-per-route", String.valueOf(THREAD_COUNT));
    RESTCatalog catalog = new RESTCatalog();
    catalog.initialize("dashboards", properties);
    return catalog;
  }

  private void sendPlans(List<RESTCatalog> catalogs, Recorder recorder) {
    long planCount = plansPerSecond * settings.duration().toSeconds();
    ExecutorService threads = Executors.newFixedThreadPool(THREAD_COUNT);
    LongStream.iterate(processIndex, number -> number < planCount, number -> number + processCount)
        .forEach(
            number -> {
              recorder.declareCall(GROUP, GROUP, number, getDueOffset(number));
              threads.execute(() -> timePlan(catalogs, number, recorder));
            });
    threads.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(threads);
  }

  private void timePlan(List<RESTCatalog> catalogs, long number, Recorder recorder) {
    Duration dueOffset = getDueOffset(number);
    if (!recorder.isOverdue(dueOffset)) {
      recorder.timeCall(
          GROUP, GROUP, number, dueOffset, unused -> routePlan(catalogs, number, recorder));
    }
  }

  private Duration getDueOffset(long number) {
    return Duration.ofSeconds(number).dividedBy(plansPerSecond);
  }

  private void routePlan(List<RESTCatalog> catalogs, long number, Recorder recorder)
      throws IOException, InterruptedException {
    for (long turn = number / processCount; ; turn++) {
      try {
        runPlan(catalogs.get((int) (turn % catalogs.size())), number);
        return;
      } catch (RuntimeException failure) {
        boolean isUnreachable = Throwables.getRootCause(failure) instanceof IOException;
        if (!failsOver || !isUnreachable || recorder.isOverdue(getDueOffset(number))) {
          throw failure;
        }
        Thread.sleep(FAILOVER_DELAY.toMillis());
      }
    }
  }

  private void runPlan(RESTCatalog catalog, long number) throws IOException {
    int day = settings.streams().drawDay(new SplittableRandom(number));
    Table table = catalog.loadTable(TableIdentifier.of("default", Deployment.TABLE));
    TableScan scan =
        table
            .newScan()
            .useSnapshot(table.currentSnapshot().snapshotId())
            .filter(Expressions.equal("day", day));
    try (CloseableIterable<FileScanTask> tasks = scan.planFiles()) {
      Verify.verify(Iterables.size(tasks) > 0, "The plan of day=%s has no file", day);
    }
  }
}
