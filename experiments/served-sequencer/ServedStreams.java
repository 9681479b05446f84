import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;

/**
 * Sends open-loop upserts and appends to the servers of TABLELOG_SERVERS, and prints latencies. It
 * checks no rows; the engine benchmark does.
 *
 * <p>Usage: java -cp 'lib/*' ServedStreams.java TABLE SECONDS WINDOW_SECONDS UPSERT_RATE APPEND_RATE
 */
public class ServedStreams {
  private static final List<String> COLUMNS = List.of("id", "day", "tag");
  private static final int KEYS_PER_DAY = 500_000;
  private static final int DAY_COUNT = 4;
  private static final Map<String, List<Long>> LATENCIES = new TreeMap<>();

  public static void main(String[] arguments) throws Exception {
    int durationMs = 1000 * Integer.parseInt(arguments[1]);
    int windowMs = 1000 * Integer.parseInt(arguments[2]);
    int upsertRate = Integer.parseInt(arguments[3]);
    int totalRate = upsertRate + Integer.parseInt(arguments[4]);
    ExecutorService threads = Executors.newCachedThreadPool();
    try (Catalog catalog =
            Catalog.builder()
                .setWarehouse(System.getenv("TABLELOG_WAREHOUSE"))
                .setServers(List.of(System.getenv("TABLELOG_SERVERS").split(",")))
                .build();
        DataEngine engine = DataEngine.openEngine()) {
      Table table =
          catalog.createTable(
              arguments[0],
              TableDefinition.parseText("id bigint, day bigint, tag string", "day")
                  .withPrimaryKey(List.of("id", "day")));
      Iterable<List<Object>> rows =
          () ->
              LongStream.range(0, KEYS_PER_DAY * DAY_COUNT)
                  .mapToObj(id -> List.<Object>of(id % KEYS_PER_DAY, id / KEYS_PER_DAY, "loaded"))
                  .iterator();
      engine.appendRows(table, RowSource.ofRows(COLUMNS, rows)).commitWithoutBatchId();
      System.out.println("loaded");
      Random random = new Random(1);
      long startMs = System.currentTimeMillis();
      int batchCount = 0;
      AtomicInteger redoneCount = new AtomicInteger();
      for (double offsetMs = 0; offsetMs < durationMs; batchCount++) {
        long dueMs = startMs + (long) offsetMs;
        Thread.sleep(Math.max(0, dueMs - System.currentTimeMillis()));
        boolean isUpsert = random.nextInt(totalRate) < upsertRate;
        RowSource source = createRows(random, isUpsert ? 1000 : 200, isUpsert ? 0 : KEYS_PER_DAY);
        Job job = isUpsert ? engine.upsertRows(table, source) : engine.appendRows(table, source);
        BatchId batch = BatchId.of("stream-" + batchCount % 300, batchCount / 300);
        String label =
            "%s %3d s".formatted(isUpsert ? "upsert" : "append", (int) offsetMs / windowMs * windowMs / 1000);
        threads.execute(
            () -> {
              if (job.commitBatch(batch).roundCount() > 1) {
                redoneCount.incrementAndGet();
              }
              recordLatency(label, System.currentTimeMillis() - dueMs);
            });
        offsetMs += random.nextExponential() * 1000 / totalRate;
      }
      threads.shutdown();
      threads.awaitTermination(5, TimeUnit.MINUTES);
      System.out.println("files=" + table.getSnapshot().getFileCount() + " redone=" + redoneCount);
    }
    LATENCIES.forEach(
        (label, values) -> {
          values.sort(null);
          int count = values.size();
          System.out.printf(
              "%s count=%d p50=%d p99=%d max=%d%n",
              label, count, values.get(count / 2), values.get(count * 99 / 100), values.get(count - 1));
        });
  }

  /** Upserted keys are even and skewed. Appended keys are odd, so only their bounds overlap. */
  private static RowSource createRows(Random random, int rowCount, int appendedKeyCount) {
    List<List<Object>> rows = new ArrayList<>();
    long day = random.nextBoolean() ? 0 : random.nextInt(DAY_COUNT);
    for (int index = 0; index < rowCount; index++) {
      long id =
          appendedKeyCount > 0
              ? random.nextInt(appendedKeyCount) | 1
              : (long) Math.pow(KEYS_PER_DAY, random.nextDouble()) & ~1;
      rows.add(List.of(id, day, "tag-" + random.nextInt(1000)));
    }
    return RowSource.ofRows(COLUMNS, rows);
  }

  private static synchronized void recordLatency(String label, long latencyMs) {
    LATENCIES.computeIfAbsent(label, unused -> new ArrayList<>()).add(latencyMs);
  }
}
