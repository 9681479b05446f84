import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import com.google.common.reflect.Reflection;
import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.Value;
import io.tablelog.server.ServerSettings;
import io.tablelog.server.TableServer;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;

/**
 * Retries random batches of a {@link BatchHistory} table through a server, one at a time, and checks
 * each answer. Arguments: the warehouse, the table, its number of batches, the number of retries, and
 * a server's address. Without an address, it starts a server and counts that server's reads.
 */
public final class BatchRetries {
  private BatchRetries() {}

  /** Counts reads, and the longest chain of reads that each start after the previous one ended. */
  private static final class ReadCounter {
    // Exceeds the jitter of parallel reads, so that they all start before the first one ends.
    private static final Duration READ_DELAY = Duration.ofMillis(150);

    /** The chain index of each distinct read. A hedge repeats a read, and is not another one. */
    private final Map<List<Object>, Integer> chainIndexes = new HashMap<>();

    private int chainLength;

    ObjectStore wrapStore(ObjectStore store) {
      return Reflection.newProxy(
          ObjectStore.class,
          (proxy, method, arguments) -> {
            if (!List.of("getObject", "getRange", "headObject").contains(method.getName())) {
              return method.invoke(store, arguments);
            }
            List<Object> read = List.of(arguments);
            startRead(read);
            return ((CompletableFuture<?>) method.invoke(store, arguments))
                .thenCombine(SystemScheduler.getInstance().completeAfter(READ_DELAY), (result, elapsed) -> result)
                .whenComplete((result, failure) -> finishRead(read));
          });
    }

    synchronized void resetCounts() {
      chainIndexes.clear();
      chainLength = 0;
    }

    synchronized int countReads() {
      return chainIndexes.size();
    }

    private synchronized void startRead(List<Object> read) {
      chainIndexes.putIfAbsent(read, chainLength + 1);
    }

    private synchronized void finishRead(List<Object> read) {
      chainLength = Math.max(chainLength, chainIndexes.getOrDefault(read, 0));
    }
  }

  public static void main(String[] arguments) throws IOException {
    ReadCounter counter = new ReadCounter();
    if (arguments.length > 4) {
      retryBatches(arguments, arguments[4], counter);
      return;
    }
    try (ObjectStore store = ObjectStores.openStore(arguments[0]);
        TableServer server =
            TableServer.startServer(
                ServerSettings.builder(arguments[0])
                    .setObjectStore(counter.wrapStore(store))
                    .setPort(0)
                    .setHttpPort(0)
                    .setCleanup(Optional.empty())
                    .build())) {
      retryBatches(arguments, server.getAddress(), counter);
    }
  }

  private static void retryBatches(String[] arguments, String address, ReadCounter counter) {
    SplittableRandom random = new SplittableRandom(1);
    try (Catalog catalog =
        Catalog.builder().setWarehouse(arguments[0]).setServers(List.of(address)).setDirectFallback(false).build()) {
      counter.resetCounts();
      Table table = catalog.loadTable(arguments[1]);
      if (counter.countReads() > 0) {
        System.out.printf("%s, opening the table: sequential reads %d%n", arguments[1], counter.chainLength);
      }
      for (boolean isOneUse : List.of(false, true)) {
        List<Long> latenciesMs = new ArrayList<>();
        LongSummaryStatistics readCounts = new LongSummaryStatistics();
        Multiset<Integer> chainLengths = TreeMultiset.create();
        while (latenciesMs.size() < Integer.parseInt(arguments[3]) / 2) {
          long batchIndex = random.nextLong(Long.parseLong(arguments[2]));
          if (BatchHistory.hasOneUseWriter(batchIndex) == isOneUse) {
            latenciesMs.add(retryBatch(table, batchIndex, counter));
            readCounts.accept(counter.countReads());
            chainLengths.add(counter.chainLength);
          }
        }
        long firstMs = latenciesMs.get(0);
        latenciesMs.sort(null);
        System.out.printf("%s, %s: ", arguments[1], isOneUse ? "one-use writers" : "streams");
        if (readCounts.getSum() > 0) {
          System.out.printf(
              "sequential reads %s; reads mean %.1f, maximum %d%n",
              chainLengths, readCounts.getAverage(), readCounts.getMax());
        } else {
          int count = latenciesMs.size();
          System.out.printf(
              "first %d ms, p50 %d ms, p99 %d ms%n", firstMs, latenciesMs.get(count / 2), latenciesMs.get(count * 99 / 100));
        }
      }
    }
  }

  /** Returns the latency of the commit in milliseconds. */
  private static long retryBatch(Table table, long batchIndex, ReadCounter counter) {
    try (Append append = table.beginAppend()) {
      append.addFile(
          DataFile.builder()
              .setPath(append.getFileAllocator().allocatePath())
              .setRowCount(1)
              .addPartitionValue(1, Value.ofLong(0))
              .build());
      counter.resetCounts();
      long startNanos = System.nanoTime();
      Committed answer = append.commitBatch(BatchHistory.computeBatchId(batchIndex));
      if (!answer.equals(new Committed(BatchHistory.FIRST_BATCH_VERSION + batchIndex, true))) {
        throw new IllegalStateException("The retry of batchIndex=" + batchIndex + " returned " + answer);
      }
      return (System.nanoTime() - startNanos) / 1_000_000;
    }
  }
}
