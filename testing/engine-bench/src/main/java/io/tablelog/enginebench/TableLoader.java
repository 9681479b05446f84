package io.tablelog.enginebench;

import io.tablelog.enginebench.spark.PeerFormat;
import io.tablelog.enginebench.spark.SparkTable;
import io.tablelog.enginebench.worker.Assignment;
import io.tablelog.enginebench.worker.WorkerProcess;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.StreamLoad;
import java.io.IOException;
import java.nio.file.Path;

/** Creates a scenario's table, and loads this machine's share of it. */
record TableLoader(
    Archive archive, Deployment deployment, MachineGroup machines, Settings settings) {
  /** Spark compiles a statement for each day, which takes over a minute for 1,000 days. */
  private static final int MAX_SPARK_LOADED_DAY_COUNT = 100;

  void createTable(SparkTable table) throws IOException, InterruptedException {
    StreamLoad streams = settings.streams();
    if (streams.upserterCount() > 0 && streams.upsertApi() == StreamLoad.UpsertApi.CHANGE_BATCH) {
      archive.createKeyedTable(deployment, table.name(), settings.keyShape());
    } else {
      table.createTable(settings.keyShape().type());
    }
  }

  void loadRows(SparkTable table) throws IOException {
    if (table.format() instanceof PeerFormat
        || (settings.dayCount() <= MAX_SPARK_LOADED_DAY_COUNT
            && settings.layout().filesPerDay() == 1)) {
      table.loadDays(settings, machines::ownsItem);
    } else {
      runLoader(
          Assignment.ofDayLoader(deployment, settings, machines.getIndex(), machines.getCount()));
    }
  }

  void loadColdFiles() throws IOException {
    int fileCount = settings.layout().coldFileCount();
    if (fileCount > 0) {
      runLoader(
          Assignment.ofColdFileLoader(
              deployment, fileCount, machines.getIndex(), machines.getCount()));
    }
  }

  private void runLoader(Assignment assignment) throws IOException {
    try (WorkerProcess loader =
        new WorkerProcess(
            assignment,
            Role.WRITER.getClassPath(),
            deployment.environment(),
            Path.of(deployment.directory(), "loader"))) {
      loader.waitUntilReady();
    }
  }
}
