package io.tablelog.enginebench.worker;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.enginebench.workload.Columns;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.KeyShape;
import io.tablelog.enginebench.workload.SourceRow;
import io.tablelog.enginebench.workload.StreamLoad.UpsertApi;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Streams that append or upsert through the Java API, each with its own table handle and lease. */
record JavaWriters(Deployment deployment, List<Job> jobs) {
  private static final int WARM_UP_BATCH_COUNT = 20;

  List<Consumer<Recorder>> prepareTasks() throws Exception {
    Catalog catalog = openCatalog(deployment);
    DataEngine engine = DataEngine.openEngine();
    Recorder.Call warmUp =
        createCall(engine, catalog.loadTable(Deployment.WARM_UP_TABLE), jobs.get(0));
    for (int batchNumber = 0; batchNumber < countWarmUpBatches(jobs.get(0)); batchNumber++) {
      warmUp.prepareCall(batchNumber);
      warmUp.runCall(batchNumber);
    }
    List<Consumer<Recorder>> tasks = new ArrayList<>();
    for (Job job : jobs) {
      Table table = catalog.loadTable(Deployment.TABLE);
      tasks.add(recorder -> recorder.runBatches(job, createCall(engine, table, job)));
    }
    return tasks;
  }

  static Catalog openCatalog(Deployment deployment) {
    return Catalog.builder()
        .setWarehouse(deployment.getTablelogWarehouse())
        .setServers(List.of(deployment.getServers().split(",")))
        .build();
  }

  /** The merges of several processes conflict, so many of them would delay the start. */
  private static int countWarmUpBatches(Job job) {
    return usesMerges(job) ? 1 : WARM_UP_BATCH_COUNT;
  }

  private static boolean usesMerges(Job job) {
    return job.kind() == Job.Kind.UPSERT
        && job.settings().streams().upsertApi() == UpsertApi.MERGE_ROWS;
  }

  private static Recorder.Call createCall(DataEngine engine, Table table, Job job) {
    KeyShape shape = job.settings().keyShape();
    return new Recorder.Call() {
      private List<SourceRow> preparedSources = List.of();
      private List<List<Object>> preparedRows = List.of();

      @Override
      public void prepareCall(long batchNumber) {
        preparedSources = job.listBatchRows(batchNumber);
        preparedRows = preparedSources.stream().map(row -> row.createValues(shape.type())).toList();
      }

      @Override
      public void runCall(long batchNumber) {
        List<SourceRow> sources = preparedSources;
        List<List<Object>> rows = preparedRows;
        preparedSources = List.of();
        preparedRows = List.of();
        BatchId batch = BatchId.of(job.getName(), batchNumber);
        if (job.kind().isAppend()) {
          engine.appendRows(table, RowSource.ofRows(rows)).commitBatch(batch);
        } else if (usesMerges(job)) {
          RowSource source = RowSource.ofRows(Columns.listNames(), rows);
          engine.mergeRows(table, source, shape.listKeyColumns()).commitBatch(batch);
        } else {
          ChangeBatches.commitChanges(table, shape, sources, rows, batch);
        }
      }
    };
  }
}
