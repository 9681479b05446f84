package io.tablelog.cli.demo;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.JobResult;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The main class of a streaming job. It keeps no state: every run starts at batch 1. It prints one
 * line for each commit.
 */
public final class StreamWriter {
  static final int BATCH_COUNT = 24;
  static final String COMMITTED_EVENT = "committed";
  static final String BREAKPOINT_EVENT = "breakpoint";

  private static final Duration BATCH_INTERVAL = Duration.ofSeconds(1);
  private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(12);

  private volatile boolean breakpointEnabled;

  private StreamWriter() {}

  /**
   * Takes the stream's index and a breakpoint batch, or 0. At the breakpoint, the batch is ready to
   * be committed, and the job waits until its stdin is closed.
   */
  public static void main(String[] arguments) throws InterruptedException {
    new StreamWriter().writeBatches(Integer.parseInt(arguments[0]), Integer.parseInt(arguments[1]));
  }

  /** Opens the catalog that a cluster's variables name. */
  static Catalog openCatalog(Map<String, String> environment) {
    return Catalog.builder()
        .setWarehouse(environment.getOrDefault("TABLELOG_WAREHOUSE", ""))
        .setServers(List.of(environment.getOrDefault("TABLELOG_SERVERS", "").split(",")))
        .setEnvironment(environment)
        .setLeaseTimeout(LEASE_TIMEOUT)
        .build();
  }

  private void writeBatches(int writerIndex, int breakpointBatch) throws InterruptedException {
    try (Catalog catalog = openCatalog(System.getenv());
        DataEngine engine =
            DataEngine.builder()
                .setThreadCount(2)
                .setProgressListener(this::handleProgress)
                .build()) {
      Table table = catalog.loadTable(DemoBatch.TABLE_NAME);
      for (int batchNumber = 1; batchNumber <= BATCH_COUNT; batchNumber++) {
        long startNanos = System.nanoTime();
        DemoBatch batch = new DemoBatch(writerIndex, batchNumber);
        breakpointEnabled = batchNumber == breakpointBatch;
        // The killed stream leaves uncommitted files, and the paused one sends its rows late.
        RowSource source =
            writerIndex == DemoScenario.KILLED_STREAM
                ? batch.createUploadedSource()
                : batch.createSource();
        JobResult result = engine.appendRows(table, source).commitBatch(batch.toBatchId());
        System.out.println(
            COMMITTED_EVENT
                + " "
                + batchNumber
                + " "
                + result.version()
                + " "
                + result.duplicate());
        if (result.roundCount() > 0) {
          Thread.sleep(
              Math.max(0, BATCH_INTERVAL.minusNanos(System.nanoTime() - startNanos).toMillis()));
        }
      }
    }
  }

  private void handleProgress(String phase, long completedCount, long totalCount) {
    if (breakpointEnabled
        && (phase.startsWith("Sending")
            || (phase.startsWith("Uploading") && completedCount == totalCount))) {
      breakpointEnabled = false;
      System.out.println(BREAKPOINT_EVENT);
      try {
        System.in.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
