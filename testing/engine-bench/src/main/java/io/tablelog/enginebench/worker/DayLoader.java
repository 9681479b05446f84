package io.tablelog.enginebench.worker;

import com.google.common.collect.Lists;
import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.KeyType;
import io.tablelog.enginebench.workload.RowRange;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.SourceRow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Appends one machine's days through the Java API, for more files than Spark loads quickly. */
record DayLoader(Deployment deployment, Settings settings, int machineIndex, int machineCount) {
  private static final int MAX_THREAD_COUNT = 256;

  /** The heap holds the encoded rows of all files that are being written. */
  private static final int MAX_BUFFERED_ROW_COUNT = 8_000_000;

  /** Loads the table, and returns no task. */
  List<Consumer<Recorder>> loadDays() {
    DataEngine engine = DataEngine.openEngine();
    Table table = JavaWriters.openCatalog(deployment).loadTable(Deployment.TABLE);
    int rowsPerFile = settings.getLoadedRowsPerDay() / settings.layout().filesPerDay();
    Executor threads =
        Executors.newFixedThreadPool(
            Math.min(MAX_THREAD_COUNT, 1 + MAX_BUFFERED_ROW_COUNT / rowsPerFile));
    IntStream.iterate(machineIndex, day -> day < settings.dayCount(), day -> day + machineCount)
        .mapToObj(day -> CompletableFuture.runAsync(() -> loadDay(engine, table, day), threads))
        .toList()
        .forEach(CompletableFuture::join);
    return List.of();
  }

  private void loadDay(DataEngine engine, Table table, int day) {
    List<SourceRow> rows = RowRange.ofLoadedDay(settings, day).listRows();
    KeyType keyType = settings.keyShape().type();
    int fileCount = settings.layout().filesPerDay();
    for (long index = 0; index < fileCount; index++) {
      List<SourceRow> fileRows =
          rows.subList(
              (int) (index * rows.size() / fileCount),
              (int) ((index + 1) * rows.size() / fileCount));
      engine
          .appendRows(
              table, RowSource.ofRows(Lists.transform(fileRows, row -> row.createValues(keyType))))
          .commitWithoutBatchId();
    }
  }
}
