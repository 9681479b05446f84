import io.tablelog.client.AsyncTable;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Saturates one server with writers that each have a lease and append without a pause. */
public final class CommitCapacity {
  private static final int CATALOG_COUNT = 16;
  private static final int LOADER_THREAD_COUNT = 400;
  private static final int PARTITION_COUNT = 4000;
  private static final int SAMPLE_SECONDS = 10;
  private static final AtomicLong COMMIT_COUNT = new AtomicLong();

  /** The arguments are the server's process id, the writer count and the sample count. */
  public static void main(String[] arguments) throws InterruptedException {
    ProcessHandle server = ProcessHandle.of(Long.parseLong(arguments[0])).orElseThrow();
    startWriters(Integer.parseInt(arguments[1]));
    for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
      long startCount = COMMIT_COUNT.get();
      double serverStartSeconds = measureProcessorSeconds(server);
      double clientStartSeconds = measureProcessorSeconds(ProcessHandle.current());
      Thread.sleep(SAMPLE_SECONDS * 1000L);
      long commitCount = COMMIT_COUNT.get() - startCount;
      double serverSeconds = measureProcessorSeconds(server) - serverStartSeconds;
      double clientSeconds = measureProcessorSeconds(ProcessHandle.current()) - clientStartSeconds;
      System.out.printf(
          "%d commits/s; server: %.2f cores, %.0f us per commit; client: %.0f us per commit%n",
          commitCount / SAMPLE_SECONDS,
          serverSeconds / SAMPLE_SECONDS,
          1e6 * serverSeconds / commitCount,
          1e6 * clientSeconds / commitCount);
    }
    Runtime.getRuntime().halt(0);
  }

  private static double measureProcessorSeconds(ProcessHandle process) {
    return process.info().totalCpuDuration().orElseThrow().toMillis() / 1000.0;
  }

  private static void startWriters(int writerCount) {
    CatalogBuilder builder =
        Catalog.builder()
            .setWarehouse(System.getenv("TABLELOG_WAREHOUSE"))
            .setServers(List.of(System.getenv("TABLELOG_SERVERS")));
    List<Catalog> catalogs = Stream.generate(builder::build).limit(CATALOG_COUNT).toList();
    TableDefinition definition = TableDefinition.parseText("id bigint, day bigint", "day");
    catalogs.get(0).createTable("t", definition.withProperties(Map.of("maintenance", "false")));
    Executor loaders = Executors.newFixedThreadPool(LOADER_THREAD_COUNT);
    for (int index = 0; index < writerCount; index++) {
      Catalog catalog = catalogs.get(index % CATALOG_COUNT);
      String writerId = "writer-" + index;
      AtomicLong batchNumber = new AtomicLong();
      loaders.execute(
          () -> {
            AsyncTable table = catalog.loadTable("t", SystemScheduler.getInstance()).getAsync();
            Futures.observeOutcome(
                Futures.repeatStep(
                    () -> appendFile(table, BatchId.of(writerId, batchNumber.incrementAndGet()))),
                unused -> {},
                Throwable::printStackTrace);
          });
    }
  }

  private static CompletableFuture<Boolean> appendFile(AsyncTable table, BatchId batch) {
    Value id = Value.ofLong(ThreadLocalRandom.current().nextLong());
    Value day = Value.ofLong(ThreadLocalRandom.current().nextInt(PARTITION_COUNT));
    return table
        .beginAppend()
        .thenCompose(
            append -> {
              append.addFile(
                  DataFile.builder()
                      .setPath(append.getFileAllocator().allocatePath())
                      .setByteCount(1)
                      .setRowCount(1)
                      .addPartitionValue(2, day)
                      .addStatistics(new ColumnStatistics(1, 0, 0, id, id))
                      .build());
              return append.commitBatchAsync(batch);
            })
        .thenApply(committed -> COMMIT_COUNT.incrementAndGet() > 0);
  }
}
