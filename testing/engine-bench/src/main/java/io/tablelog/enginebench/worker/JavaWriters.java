package io.tablelog.enginebench.worker;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.RowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Writers that append through the Java API, each with its own table handle and lease. */
record JavaWriters(Deployment deployment, List<Job> jobs) {
  private static final int WARM_UP_BATCH_COUNT = 20;

  List<Consumer<Recorder>> prepareTasks() {
    Catalog catalog = openCatalog(deployment);
    DataEngine engine = DataEngine.openEngine();
    Table warmUpTable = catalog.loadTable(Deployment.WARM_UP_TABLE);
    for (int batchNumber = 0; batchNumber < WARM_UP_BATCH_COUNT; batchNumber++) {
      appendBatch(engine, warmUpTable, jobs.get(0), batchNumber);
    }
    List<Consumer<Recorder>> tasks = new ArrayList<>();
    for (Job job : jobs) {
      Table table = catalog.loadTable(Deployment.TABLE);
      tasks.add(
          recorder ->
              recorder.runBatches(
                  job, batchNumber -> appendBatch(engine, table, job, batchNumber)));
    }
    return tasks;
  }

  static Catalog openCatalog(Deployment deployment) {
    return Catalog.builder()
        .setWarehouse(deployment.getTablelogWarehouse())
        .setServers(List.of(deployment.getServers().split(",")))
        .build();
  }

  static RowSource createRows(RowRange range) {
    return RowSource.ofRows(
        LongStream.range(range.start(), range.end()).mapToObj(range::createRow).toList());
  }

  private static void appendBatch(DataEngine engine, Table table, Job job, long batchNumber) {
    engine
        .appendRows(table, createRows(job.getBatchRows(batchNumber)))
        .commitBatch(BatchId.of(job.getName(), batchNumber));
  }
}
