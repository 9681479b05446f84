package io.tablelog.enginebench.worker;

import static com.google.common.base.Verify.verify;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.enginebench.workload.Deployment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The rest of the warehouse: small tables, of which the first {@code activeCount} have a stream.
 */
record OtherTables(Deployment deployment, int tableCount, int activeCount) {
  private static final String NAME_PREFIX = "other_";
  private static final String APPEND_GROUP = "other_table_append";
  private static final String LISTING_GROUP = "table_listing";
  private static final String COUNT_GROUP = "other_table_count";
  private static final Duration APPEND_INTERVAL = Duration.ofSeconds(10);
  private static final int THREAD_COUNT = 256;
  private static final List<List<Long>> BATCH_ROWS =
      LongStream.range(0, 200).mapToObj(List::of).toList();

  List<Consumer<Recorder>> prepareTasks() {
    createTables();
    Catalog catalog = JavaWriters.openCatalog(deployment);
    DataEngine engine = DataEngine.openEngine();
    List<Consumer<Recorder>> tasks = new ArrayList<>();
    tasks.add(recorder -> timeListing(catalog, recorder));
    IntStream.range(0, activeCount)
        .forEach(index -> tasks.add(recorder -> runStream(engine, catalog, index, recorder)));
    return tasks;
  }

  private void createTables() {
    TableDefinition definition = TableDefinition.parseText("id bigint");
    Executor threads = Executors.newFixedThreadPool(THREAD_COUNT);
    try (Catalog catalog = JavaWriters.openCatalog(deployment)) {
      IntStream.range(0, tableCount)
          .<Runnable>mapToObj(index -> () -> catalog.createTable(NAME_PREFIX + index, definition))
          .map(creation -> CompletableFuture.runAsync(creation, threads))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private void timeListing(Catalog catalog, Recorder recorder) {
    recorder.declareCall(LISTING_GROUP, LISTING_GROUP, 0, Duration.ZERO);
    Recorder.Call listing =
        unused -> {
          long listedCount =
              catalog.listTables().stream().filter(name -> name.startsWith(NAME_PREFIX)).count();
          verify(listedCount == tableCount, "listedCount=%s is not %s", listedCount, tableCount);
        };
    recorder.timeCall(LISTING_GROUP, LISTING_GROUP, 0, Duration.ZERO, listing);
  }

  private void runStream(DataEngine engine, Catalog catalog, int index, Recorder recorder) {
    String name = NAME_PREFIX + index;
    Duration phase = APPEND_INTERVAL.multipliedBy(index).dividedBy(activeCount);
    List<Duration> dueOffsets =
        LongStream.range(0, recorder.getDuration().dividedBy(APPEND_INTERVAL))
            .mapToObj(number -> phase.plus(APPEND_INTERVAL.multipliedBy(number)))
            .toList();
    for (int number = 0; number < dueOffsets.size(); number++) {
      recorder.declareCall(APPEND_GROUP, name, number, dueOffsets.get(number));
    }
    Table table = catalog.loadTable(name);
    Recorder.Call append =
        number ->
            engine
                .appendRows(table, RowSource.ofRows(BATCH_ROWS))
                .commitBatch(BatchId.of(name, number));
    for (int number = 0; number < dueOffsets.size(); number++) {
      recorder.timeCall(APPEND_GROUP, name, number, dueOffsets.get(number), append);
    }
    long expectedCount = (long) dueOffsets.size() * BATCH_ROWS.size();
    Recorder.Call check =
        unused -> {
          long rowCount = table.getSnapshot().getRowCount();
          verify(rowCount == expectedCount, "rowCount=%s is not %s", rowCount, expectedCount);
        };
    Duration checkOffset = recorder.getElapsedTime();
    recorder.declareCall(COUNT_GROUP, name, dueOffsets.size(), checkOffset);
    recorder.timeCall(COUNT_GROUP, name, dueOffsets.size(), checkOffset, check);
  }
}
