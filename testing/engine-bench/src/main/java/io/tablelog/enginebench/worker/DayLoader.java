package io.tablelog.enginebench.worker;

import com.google.common.collect.Lists;
import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.RowRange;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.SourceRow;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Appends one file to each day through the Java API, for more days than Spark loads quickly. */
record DayLoader(Deployment deployment, Settings settings) {
  private static final int THREAD_COUNT = 64;

  /** Loads the table, and returns no task. */
  List<Consumer<Recorder>> loadDays() {
    DataEngine engine = DataEngine.openEngine();
    Table table = JavaWriters.openCatalog(deployment).loadTable(Deployment.TABLE);
    Executor threads = Executors.newFixedThreadPool(THREAD_COUNT);
    IntStream.range(0, settings.dayCount())
        .mapToObj(day -> CompletableFuture.runAsync(() -> loadDay(engine, table, day), threads))
        .toList()
        .forEach(CompletableFuture::join);
    return List.of();
  }

  private void loadDay(DataEngine engine, Table table, int day) {
    List<SourceRow> rows = RowRange.ofLoadedDay(settings, day).listRows();
    engine
        .appendRows(table, RowSource.ofRows(Lists.transform(rows, SourceRow::createValues)))
        .commitWithoutBatchId();
  }
}
