package io.tablelog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.ProgressListener;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A local warehouse with the table "t", whose rows are ids in partitions. */
@Timeout(180)
abstract class WarehouseTest {
  static final TableDefinition DEFINITION = TableDefinition.parseText("id int, part int", "part");

  @TempDir Path directory;
  final Closer closer = Closer.create();
  final Set<Integer> expectedIds = ConcurrentHashMap.newKeySet();
  private final AtomicInteger nextId = new AtomicInteger();
  Catalog catalog;
  Table table;
  DataEngine engine;

  @BeforeEach
  void createTable() {
    catalog = openCatalog(Duration.ZERO);
    table = catalog.createTable("t", DEFINITION);
    engine = openEngine(ProgressListener.NONE);
  }

  @AfterEach
  void closeResources() throws IOException {
    closer.close();
  }

  /** Opens the warehouse for a client whose wall clock is {@code clockOffset} ahead. */
  Catalog openCatalog(Duration clockOffset) {
    return openCatalog(
        Catalog.builder().setWarehouse(directory.toString()),
        InstantSource.offset(InstantSource.system(), clockOffset));
  }

  Catalog openCatalog(CatalogBuilder builder, InstantSource clock) {
    Scheduler scheduler =
        Reflection.newProxy(
            Scheduler.class,
            (proxy, method, arguments) ->
                method.getName().equals("getWallTime")
                    ? clock.instant()
                    : method.invoke(SystemScheduler.getInstance(), arguments));
    Catalog opened = builder.setScheduler(scheduler).build();
    closer.register(opened::close);
    return opened;
  }

  DataEngine openEngine(ProgressListener progress) {
    DataEngine opened =
        DataEngine.builder().setThreadCount(2).setProgressListener(progress).build();
    closer.register(opened::close);
    return opened;
  }

  /** Appends {@code fileCount} files of {@code rowCount} new ids each. */
  void appendFiles(int partition, int fileCount, int rowCount) {
    for (int index = 0; index < fileCount; index++) {
      List<Integer> ids = Stream.generate(nextId::getAndIncrement).limit(rowCount).toList();
      engine
          .appendRows(table, RowSource.ofRows(Lists.transform(ids, id -> List.of(id, partition))))
          .commitWithoutBatchId();
      expectedIds.addAll(ids);
    }
  }

  void deleteRow(int id) {
    engine.deleteRows(table, "id = " + id).commitWithoutBatchId();
    expectedIds.remove(id);
  }

  List<DataFile> listFiles(int partition) {
    return table.getSnapshot().scanFiles(Predicates.equal("part", partition));
  }

  void assertExpectedRows() {
    assertThat(
            Lists.transform(
                engine.runQuery(catalog, "SELECT id FROM t ORDER BY id").readAllRows(),
                row -> row.get(0)))
        .isEqualTo(expectedIds.stream().sorted().toList());
  }

  static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    while (!condition.getAsBoolean()) {
      Thread.sleep(20);
    }
  }
}
