import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compacts with the default settings for 155 s, beside 30 appends a second and two jobs that merge
 * recent rows without pause, on the warehouse and servers that TABLELOG_WAREHOUSE and
 * TABLELOG_SERVERS name. At the end it checks every row.
 */
public final class ContinuousCompaction {
  private static final int BATCH_ROW_COUNT = 200;
  private static final int MERGE_JOB_COUNT = 2;
  private static final List<Long> COMMITTED_BATCHES = Collections.synchronizedList(new ArrayList<>());
  private static final Map<Long, Long> MERGED_VALUES = new ConcurrentHashMap<>();

  private static volatile boolean stopped;

  public static void main(String[] arguments) throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (Catalog catalog = Catalog.builder().setWarehouse(System.getenv("TABLELOG_WAREHOUSE")).setServers(List.of(System.getenv("TABLELOG_SERVERS").split(","))).build();
        DataEngine engine = DataEngine.openEngine()) {
      Table table = catalog.createTable("t" + System.nanoTime(), TableDefinition.parseText("id bigint, tag bigint, v bigint", "tag"));
      appendBatch(engine, table, 0);
      List<Future<?>> jobs = new ArrayList<>();
      IntStream.range(0, MERGE_JOB_COUNT).forEach(index -> jobs.add(executor.submit(() -> mergeUntilStopped(engine, catalog.loadTable(table.getName()), index))));
      Future<?> compaction =
          executor.submit(
              () -> {
                engine
                    .createCompactor(catalog.loadTable(table.getName()), CompactionOptions.DEFAULT)
                    .runContinuously(
                        Duration.ofSeconds(30),
                        result ->
                            System.out.printf(
                                "after %d appends: replaced %d files, deferred %d partitions, %d files remain%n",
                                COMMITTED_BATCHES.size(), result.removed().fileCount(), result.deferredPartitionCount(), table.getSnapshot().getFileCount()));
                return null;
              });
      long start = System.currentTimeMillis();
      for (long number = 1; number < 30 * 155; number++) {
        long batch = number;
        Thread.sleep(Math.max(0, start + number * 1000 / 30 - System.currentTimeMillis()));
        jobs.add(executor.submit(() -> appendBatch(engine, table, batch)));
      }
      stopped = true;
      for (Future<?> job : jobs) {
        job.get();
      }
      if (!compaction.cancel(true)) {
        compaction.get();
      }
      checkRows(engine.runQuery(catalog, "SELECT id, v FROM " + table.getName() + " ORDER BY id").readAllRows());
    } finally {
      executor.shutdownNow();
    }
  }

  /** A few of the 20 partitions are far busier than the rest. */
  private static List<Long> createRow(long id, long value) {
    return List.of(id, (long) (20 * Math.pow(id / BATCH_ROW_COUNT * 0.618 % 1, 3)), value);
  }

  private static void appendBatch(DataEngine engine, Table table, long batch) {
    var rows = LongStream.range(0, BATCH_ROW_COUNT).mapToObj(index -> createRow(batch * BATCH_ROW_COUNT + index, 0)).toList();
    engine.appendRows(table, RowSource.ofRows(rows)).commitWithoutBatchId();
    COMMITTED_BATCHES.add(batch);
  }

  /** The jobs share files but no keys, so that each key's last value is known. */
  private static void mergeUntilStopped(DataEngine engine, Table table, int jobIndex) {
    Random random = new Random(jobIndex);
    long mergeCount = 0;
    while (!stopped) {
      long value = ++mergeCount;
      Set<Long> ids = new HashSet<>();
      for (int count = 0; count < 20; count++) {
        int batchCount = COMMITTED_BATCHES.size();
        long batch = COMMITTED_BATCHES.get(batchCount - 1 - random.nextInt(Math.min(batchCount, 1500)));
        ids.add(batch * BATCH_ROW_COUNT + random.nextInt(BATCH_ROW_COUNT / MERGE_JOB_COUNT) * MERGE_JOB_COUNT + jobIndex);
      }
      engine.mergeRows(table, RowSource.ofRows(ids.stream().map(id -> createRow(id, value)).toList()), List.of("id")).commitWithoutBatchId();
      ids.forEach(id -> MERGED_VALUES.put(id, value));
    }
    System.out.printf("job %d committed %d merges%n", jobIndex, mergeCount);
  }

  private static void checkRows(List<List<Object>> rows) {
    var expected = LongStream.range(0, (long) COMMITTED_BATCHES.size() * BATCH_ROW_COUNT).mapToObj(id -> List.of(id, MERGED_VALUES.getOrDefault(id, 0L))).toList();
    if (!rows.equals(expected)) {
      throw new AssertionError("The table's %d rows differ from the expected %d".formatted(rows.size(), expected.size()));
    }
    System.out.printf("all %d rows are as expected%n", rows.size());
  }
}
