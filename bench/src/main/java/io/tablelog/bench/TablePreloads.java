package io.tablelog.bench;

import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.environment.BenchEnvironment;
import io.tablelog.bench.history.Preload;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.load.LoadedTable;
import io.tablelog.bench.workload.TableGroup;
import io.tablelog.bench.workload.Workload;
import io.tablelog.core.runtime.Futures;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the tables of a workload, or describes saved ones. */
final class TablePreloads {
  private static final Logger LOGGER = LoggerFactory.getLogger(TablePreloads.class);
  private static final int CONCURRENT_TABLE_COUNT = 16;

  /** One table of a workload, before its preload. */
  record TablePlan(String name, TableGroup group, int firstGroupIndex, long seed) {
    LoadedTable withPreload(Preload preload) {
      return new LoadedTable(name, group, firstGroupIndex, new TableHistory(preload));
    }
  }

  private TablePreloads() {}

  static List<TablePlan> planTables(Workload workload, String namePrefix) {
    List<TablePlan> plans = new ArrayList<>();
    int firstGroupIndex = 0;
    for (TableGroup group : workload.tables()) {
      for (int copy = 0; copy < group.count(); copy++) {
        plans.add(
            new TablePlan(
                namePrefix + "_" + plans.size(),
                group,
                firstGroupIndex,
                workload.seed() + ((long) plans.size() << 32)));
      }
      firstGroupIndex += group.listClientGroups().size();
    }
    return plans;
  }

  /** Preloads the tables with no injected latency. */
  static List<LoadedTable> preloadTables(
      Workload workload, String namePrefix, BenchEnvironment environment, RunOptions options)
      throws IOException {
    long startNanos = System.nanoTime();
    environment.setProfile("none");
    ExecutorService threads = Executors.newFixedThreadPool(CONCURRENT_TABLE_COUNT);
    try (SystemUnderTest system = options.openSystem(environment, workload)) {
      List<LoadedTable> tables =
          Futures.mapConcurrently(
                  planTables(workload, namePrefix),
                  CONCURRENT_TABLE_COUNT,
                  plan ->
                      CompletableFuture.supplyAsync(
                          () ->
                              plan.withPreload(
                                  system.preloadTable(plan.name(), plan.group(), plan.seed())),
                          threads))
              .join();
      LOGGER.info(
          "Preloaded {} tables in {} s",
          tables.size(),
          TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
      return tables;
    } finally {
      threads.shutdownNow();
    }
  }
}
