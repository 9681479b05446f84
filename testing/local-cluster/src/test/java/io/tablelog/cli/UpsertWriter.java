package io.tablelog.cli;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.JobResult;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchBuilder;
import io.tablelog.sequencer.KeyedTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;

/** A process of streams that keep no state: every run starts each of them at batch 0. */
public final class UpsertWriter {
  static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, part int, source string", "part")
          .withPrimaryKey(List.of("id"));
  static final int STREAM_COUNT = 25;
  static final int APPEND_STREAM_COUNT = 4;
  private static final List<String> COLUMNS = List.of("id", "part", "source");
  private static final int KEY_COUNT = 20_000;

  private UpsertWriter() {}

  /**
   * Writes until its input ends, and prints each acknowledgement. The argument names the process.
   */
  public static void main(String[] arguments) throws Exception {
    AtomicBoolean isStopped = new AtomicBoolean();
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          System.err.println(Throwables.getStackTraceAsString(failure));
          Runtime.getRuntime().halt(1);
        });
    try (Catalog catalog = openCatalog(System.getenv());
        DataEngine engine = DataEngine.openEngine()) {
      List<Thread> threads = new ArrayList<>();
      for (int index = 0; index < STREAM_COUNT; index++) {
        String writerId =
            (index < APPEND_STREAM_COUNT ? "append-" : "upsert-") + arguments[0] + "-" + index;
        threads.add(
            new Thread(() -> writeBatches(engine, catalog.loadTable("t"), writerId, isStopped)));
      }
      threads.forEach(Thread::start);
      System.in.readAllBytes();
      isStopped.set(true);
      threads.forEach(Uninterruptibles::joinUninterruptibly);
    }
  }

  static Catalog openCatalog(Map<String, String> environment) {
    return Catalog.builder()
        .setWarehouse(environment.get("TABLELOG_WAREHOUSE"))
        .setServers(List.of(environment.get("TABLELOG_SERVERS").split(",")))
        .setEnvironment(environment)
        .build();
  }

  /** Returns rows with skewed keys. A row that has only its key is a delete. */
  static List<List<Object>> createRows(BatchId batch) {
    Random random = new Random(batch.writerId().hashCode() * 1_000_003L + batch.batchNumber());
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      long id = (long) Math.pow(KEY_COUNT, random.nextDouble());
      rows.add(
          !isAppend(batch) && random.nextInt(10) == 0
              ? List.of(id)
              : List.of(id, random.nextInt(3), batch.writerId() + "/" + batch.batchNumber()));
    }
    return rows;
  }

  static boolean isAppend(BatchId batch) {
    return batch.writerId().startsWith("append-");
  }

  private static void writeBatches(
      DataEngine engine, Table table, String writerId, AtomicBoolean isStopped) {
    for (long number = 0; !isStopped.get(); number++) {
      Committed committed = commitBatch(engine, table, BatchId.of(writerId, number));
      System.out.println(
          writerId + " " + number + " " + committed.version() + " " + committed.duplicate());
      if (!committed.duplicate()) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofSeconds(1));
      }
    }
  }

  private static Committed commitBatch(DataEngine engine, Table table, BatchId batch) {
    if (isAppend(batch)) {
      JobResult result =
          engine.appendRows(table, RowSource.ofRows(COLUMNS, createRows(batch))).commitBatch(batch);
      return new Committed(result.version(), result.duplicate());
    }
    ChangeBatchBuilder changes = ChangeBatch.builder(table.getDefinition());
    for (List<Object> row : createRows(batch)) {
      if (row.size() == 1) {
        changes.addDelete(Map.of("id", row.get(0)));
      } else {
        changes.addUpsert(Map.of("id", row.get(0), "part", row.get(1), "source", row.get(2)));
      }
    }
    return KeyedTable.of(table)
        .commitBatch(changes.build(), batch, new PreviousBatch(batch.batchNumber() - 1, ""));
  }
}
