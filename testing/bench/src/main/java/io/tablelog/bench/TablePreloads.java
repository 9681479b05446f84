package io.tablelog.bench;

import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.environment.BenchEnvironment;
import io.tablelog.bench.load.LoadedTable;
import io.tablelog.bench.load.TablePlan;
import io.tablelog.bench.worker.RunDescription;
import io.tablelog.core.runtime.Futures;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates the tables of a workload. */
final class TablePreloads {
  private static final Logger LOGGER = LoggerFactory.getLogger(TablePreloads.class);
  private static final int CONCURRENT_TABLE_COUNT = 16;

  private TablePreloads() {}

  /** Preloads the tables with no injected latency. */
  static List<LoadedTable> preloadTables(
      RunDescription run, String namePrefix, BenchEnvironment environment) throws IOException {
    long startNanos = System.nanoTime();
    environment.setProfile("none");
    ExecutorService threads = Executors.newFixedThreadPool(CONCURRENT_TABLE_COUNT);
    try (SystemUnderTest system = run.openSystem(environment)) {
      List<LoadedTable> tables =
          Futures.mapConcurrently(
                  TablePlan.planTables(run.parseWorkload(), namePrefix),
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
