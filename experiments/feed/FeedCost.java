import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.feed.ChangedRow;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** Writes a hot keyed table, or measures what its change feed costs. See the script {@code run}. */
public final class FeedCost {
  private static final int COMMIT_COUNT = 150;
  private static final int CHANGES_PER_COMMIT = 6000;
  private static final int GET_LATENCY_MS = 25;

  public static void main(String[] arguments) throws Exception {
    try (DataEngine engine = DataEngine.builder().build()) {
      if (arguments[0].equals("write")) {
        writeCommits(engine, arguments[1], Long.parseLong(arguments[2]));
      } else {
        readFeed(engine, Path.of(arguments[1]), arguments[2], Integer.parseInt(arguments[3]));
      }
    }
    System.exit(0);
  }

  /** Five commits stand for one second of 30,000 changes, of which a tenth go to 1% of the keys. */
  private static void writeCommits(DataEngine engine, String warehouse, long keyCount) {
    SplittableRandom random = new SplittableRandom(1);
    try (Catalog catalog = Catalog.openWarehouse(warehouse)) {
      Table table = catalog.loadTable("t");
      for (int number = 0; number < COMMIT_COUNT; number++) {
        var changes = ChangeBatch.builder(table.getDefinition());
        for (int index = 0; index < CHANGES_PER_COMMIT; index++) {
          long id = (long) (keyCount * Math.pow(random.nextDouble(), 2));
          int day = (int) (id % 8);
          if (random.nextInt(20) == 0) {
            changes.addDelete(Map.of("id", id, "day", day));
          } else {
            changes.addUpsert(
                Map.of("id", id, "day", day, "tag", "t" + random.nextInt(1000), "score", random.nextLong()));
          }
        }
        KeyedTable.of(table).commitBatch(changes.build(), BatchId.of("writer", number));
        if (number % 5 == 4) {
          engine.createCompactor(table, CompactionOptions.DEFAULT).runPass();
        }
      }
    }
  }

  /** Reads the last third of the versions in {@code readCount} ranges, after a warm-up on the second. */
  @SuppressWarnings("unchecked")
  private static void readFeed(DataEngine engine, Path warehouse, String method, int readCount)
      throws Exception {
    AtomicLong getCount = new AtomicLong();
    try (Catalog catalog = Catalog.builder().setObjectStore(delayReads(warehouse, getCount)).build()) {
      Table table = catalog.loadTable("t");
      long versionCount = table.getSnapshot().getVersion() / 3;
      var read = DataEngine.class.getMethod(method, Table.class, long.class, long.class);
      for (int third = 1; third < 3; third++) {
        getCount.set(0);
        long startNanos = System.nanoTime();
        long startCpuNanos = getCpuNanos();
        long rowCount = 0;
        long digest = 0;
        for (int index = 0; index < readCount; index++) {
          long after = third * versionCount + versionCount * index / readCount;
          long through = third * versionCount + versionCount * (index + 1) / readCount;
          for (ChangedRow row : (Iterable<ChangedRow>) read.invoke(engine, table, after, through)) {
            rowCount++;
            digest = digest * 31 + row.values().hashCode() + row.type().ordinal() + row.version();
          }
        }
        if (third == 2) {
          System.out.printf(
              "%.1f s, %.1f processor s, %d GETs, %d rows, digest %x%n",
              (System.nanoTime() - startNanos) / 1e9, (getCpuNanos() - startCpuNanos) / 1e9, getCount.get(), rowCount, digest);
        }
      }
    }
  }

  private static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static ObjectStore delayReads(Path warehouse, AtomicLong getCount) {
    ObjectStore store = new LocalObjectStore(warehouse);
    var executor = CompletableFuture.delayedExecutor(GET_LATENCY_MS, TimeUnit.MILLISECONDS);
    return (ObjectStore)
        Proxy.newProxyInstance(
            ObjectStore.class.getClassLoader(),
            new Class<?>[] {ObjectStore.class},
            (proxy, method, arguments) -> {
              Object result = method.invoke(store, arguments);
              if (!method.getName().equals("getRange") && !method.getName().equals("getObject")) {
                return result;
              }
              getCount.incrementAndGet();
              return ((CompletableFuture<?>) result).thenApplyAsync(value -> value, executor);
            });
  }
}
