import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Times appends of 200 Java rows, beside two sequential PUTs. An argument sets the length of the fastest phase. */
public final class AppendTimings {
  private static final int WRITER_COUNT = 30;
  private static final ExecutorService THREADS = Executors.newFixedThreadPool(48);

  private final DataEngine engine = DataEngine.openEngine();
  private final Random random = new Random(1);
  private final List<List<List<?>>> batches = IntStream.range(0, 50).mapToObj(index -> createRows()).toList();
  private final Table table;
  private int appendCount;

  private AppendTimings(Table table) {
    this.table = table;
  }

  public static void main(String[] arguments) {
    String warehouse = System.getenv("TABLELOG_WAREHOUSE");
    try (ObjectStore store = ObjectStores.openStore(warehouse);
        Catalog catalog =
            Catalog.builder().setWarehouse(warehouse).setServers(List.of(System.getenv("TABLELOG_SERVERS"))).build()) {
      String schema = "id bigint, day int, tag string, score double, seen timestamp, note string";
      AppendTimings timings =
          new AppendTimings(catalog.createTable("t" + System.nanoTime(), TableDefinition.parseText(schema, "day")));
      timings.runAtRate("warm-up", 100, 600);
      timings.runAtRate("30/s", 30, 450);
      printLatencies("one writer", IntStream.range(0, 40).mapToObj(index -> timeCall(timings.createAppend())).toList());
      Runnable putTwice =
          () -> List.of("a", "b").forEach(key -> store.putObject("-" + key + System.nanoTime(), new byte[8000]).join());
      printLatencies("two PUTs", IntStream.range(0, 120).parallel().mapToObj(index -> timeCall(putTwice)).toList());
      timings.runAtRate("200/s", 200, arguments.length == 0 ? 2000 : Integer.parseInt(arguments[0]));
      timings.runAtRate("then 30/s", 30, 300);
      timings.engine.close();
    }
    THREADS.shutdown();
  }

  private void runAtRate(String label, int ratePerSecond, int count) {
    long startMillis = getProcessorMillis();
    List<CompletableFuture<Double>> calls =
        IntStream.range(0, count)
            .mapToObj(
                index -> {
                  LockSupport.parkNanos((long) (random.nextExponential() * 1e9 / ratePerSecond));
                  Runnable append = createAppend();
                  return CompletableFuture.supplyAsync(() -> timeCall(append), THREADS);
                })
            .toList();
    List<Double> latencies = calls.stream().map(CompletableFuture::join).toList();
    double processorMillis = (getProcessorMillis() - startMillis) / (double) count;
    printLatencies("%s (%.1f ms of processor time)".formatted(label, processorMillis), latencies);
  }

  private Runnable createAppend() {
    BatchId batch = BatchId.of("writer-" + appendCount % WRITER_COUNT, appendCount / WRITER_COUNT);
    List<List<?>> rows = batches.get(appendCount++ % batches.size());
    return () -> {
      if (engine.appendRows(table, RowSource.ofRows(rows)).commitBatch(batch).added().rowCount() != rows.size()) {
        throw new IllegalStateException(batch + " did not add its rows");
      }
    };
  }

  private List<List<?>> createRows() {
    return IntStream.range(0, 200)
        .<List<?>>mapToObj(
            index ->
                List.of(
                    random.nextLong(),
                    1,
                    "tag-" + (int) (1000 * Math.pow(random.nextDouble(), 3)),
                    random.nextDouble(),
                    Instant.ofEpochSecond(1_800_000_000 + random.nextInt(86_400)),
                    "note " + random.nextLong()))
        .toList();
  }

  private static double timeCall(Runnable call) {
    long startNanos = System.nanoTime();
    call.run();
    return (System.nanoTime() - startNanos) / 1e6;
  }

  private static long getProcessorMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }

  private static void printLatencies(String label, List<Double> latencies) {
    List<Double> sorted = latencies.stream().sorted().toList();
    System.out.printf(
        "%s: p50 %.0f ms, p99 %.0f ms%n", label, sorted.get(sorted.size() / 2), sorted.get(sorted.size() * 99 / 100));
  }
}
