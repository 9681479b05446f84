import io.tablelog.client.Catalog;
import io.tablelog.client.FileTotals;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.data.DataEngine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Appends 200 rows 30 times a second, in an open loop, to new tables with maintenance on and off in
 * turn. Half of the appends go to partition 0, and the others to 7 more. Arguments: seconds, runs.
 */
public final class StreamedTable {
  private static final int APPENDS_PER_SECOND = 30;

  public static void main(String[] arguments) throws Exception {
    try (Catalog catalog = Events.openCluster();
        DataEngine engine = DataEngine.openEngine()) {
      streamRows(catalog, engine, "warm_up", true, 45);
      for (int run = 0; run < Integer.parseInt(arguments[1]); run++) {
        streamRows(catalog, engine, "run" + run, run % 2 == 0, Integer.parseInt(arguments[0]));
      }
    }
  }

  private static void streamRows(Catalog catalog, DataEngine engine, String name, boolean maintains, int seconds)
      throws Exception {
    Table table = catalog.createTable(name, Events.DEFINITION.withProperties(Map.of("maintenance", "" + maintains)));
    ExecutorService executor = Executors.newCachedThreadPool();
    Random random = new Random();
    List<CompletableFuture<Long>> latencies = new ArrayList<>();
    List<CompletableFuture<Integer>> hotCounts = new ArrayList<>();
    List<CompletableFuture<Integer>> coldCounts = new ArrayList<>();
    long dueNanos = System.nanoTime();
    for (int index = 0; index < seconds * APPENDS_PER_SECOND; index++) {
      long startNanos = dueNanos += (long) (random.nextExponential() * 1e9 / APPENDS_PER_SECOND);
      TimeUnit.NANOSECONDS.sleep(startNanos - System.nanoTime());
      int partition = random.nextBoolean() ? 0 : 1 + random.nextInt(7);
      latencies.add(CompletableFuture.supplyAsync(() -> {
        engine.appendRows(table, Events.generateRows(partition, 200)).commitWithoutBatchId();
        return (System.nanoTime() - startNanos) / 1_000_000;
      }, executor));
      if (index % APPENDS_PER_SECOND == 0) {
        hotCounts.add(CompletableFuture.supplyAsync(() -> countFiles(table, 0), executor));
        coldCounts.add(CompletableFuture.supplyAsync(() -> countFiles(table, 1), executor));
      }
    }
    List<Long> sorted = latencies.stream().map(CompletableFuture::join).sorted().toList();
    if (table.getSnapshot().getRowCount() != 200L * sorted.size()) {
      throw new AssertionError("Wrong row count");
    }
    System.out.printf(
        "%s, maintenance=%s: p50 %d ms, p99 %d ms; at most %d and %d files in partitions 0 and 1; rewritten x%.2f%n",
        name, maintains, sorted.get(sorted.size() / 2), sorted.get(sorted.size() * 99 / 100),
        findMaximum(hotCounts), findMaximum(coldCounts),
        WriteAmplification.computeAmplification(table, FileTotals::byteCount));
    executor.shutdown();
  }

  private static int countFiles(Table table, int partition) {
    return table.getSnapshot().scanFiles(Predicates.equal("part", partition)).size();
  }

  private static int findMaximum(List<CompletableFuture<Integer>> counts) {
    return counts.stream().mapToInt(CompletableFuture::join).max().orElseThrow();
  }
}
