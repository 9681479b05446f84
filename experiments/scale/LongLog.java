import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.HedgingObjectStore;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.ListPage;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Writes the table "bench_0", in which every commit of five files is a log object of its own. It is
 * built in memory and then copied. Arguments: the warehouse and the number of commits.
 */
public final class LongLog {
  private LongLog() {}

  public static void main(String[] arguments) {
    ObjectStore memory = new MemoryObjectStore(InstantSource.system());
    Random random = new Random(1);
    try (Catalog catalog = Catalog.builder().setObjectStore(memory).build()) {
      Table table =
          catalog.createTable(
              "bench_0",
              TableDefinition.parseText("part int, key double, id bigint, seen timestamp, tag string", "part"));
      for (int commit = 0; commit < Integer.parseInt(arguments[1]); commit++) {
        try (Append append = table.beginAppend()) {
          addFiles(append, 40_000, random);
          append.commitBatch(BatchId.of("writer-" + commit % 300, commit / 300));
        }
        if (commit % 50_000 == 49_999) {
          // Superseded checkpoints would otherwise fill the heap.
          table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO));
          System.out.println("Committed " + commit);
        }
      }
    }
    List<String> keys = new ArrayList<>();
    ListPage page;
    do {
      page = memory.listObjects("", keys.isEmpty() ? "" : keys.get(keys.size() - 1)).join();
      page.objects().forEach(object -> keys.add(object.key()));
    } while (page.truncated());
    System.out.println("Copying " + keys.size() + " objects");
    try (ObjectStore warehouse = ObjectStores.openStore(arguments[0])) {
      ObjectStore target = new HedgingObjectStore(warehouse, SystemScheduler.getInstance());
      Futures.mapConcurrently(
              keys, 128, key -> memory.getObject(key).thenCompose(object -> target.putObject(key, object.orElseThrow().bytes())))
          .join();
    }
  }

  /** Adds five files in random partitions. */
  static void addFiles(Append append, int partitionCount, Random random) {
    for (int index = 0; index < 5; index++) {
      append.addFile(drawFile(append.getFileAllocator().allocatePath(), partitionCount, random));
    }
  }

  private static DataFile drawFile(String path, int partitionCount, Random random) {
    double key = random.nextDouble();
    long id = random.nextLong(1L << 40);
    long seen = 1_800_000_000_000_000L + id;
    return DataFile.builder()
        .setPath(path)
        .setByteCount(1 << 20)
        .setRowCount(10_000)
        .addPartitionValue(1, Value.ofLong(random.nextInt(partitionCount)))
        .addStatistics(new ColumnStatistics(2, 0, 0, Value.ofDouble(key), Value.ofDouble(key + 0.0001)))
        .addStatistics(new ColumnStatistics(3, 0, -1, Value.ofLong(id), Value.ofLong(id + 10_000)))
        .addStatistics(new ColumnStatistics(4, 0, -1, Value.ofLong(seen), Value.ofLong(seen + 10_000_000)))
        .addStatistics(new ColumnStatistics(5, 0, -1, Value.ofString("arts"), Value.ofString("travel")))
        .build();
  }
}
