import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.Collections;
import java.util.function.Supplier;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Measures jobs on the warehouse and servers that TABLELOG_WAREHOUSE and TABLELOG_SERVERS name.
 * Arguments: "merge STREAM_COUNT", "merges MERGE_COUNT", "compact STREAM_COUNT" or "import FILE_COUNT".
 */
public final class ConcurrentJobs {
  private static final String WAREHOUSE = System.getenv("TABLELOG_WAREHOUSE");
  private static final long TRIGGER_MILLIS = 10_000;
  private static final int KEY_COUNT = 2_000_000;
  private static final int PARTITION_COUNT = 20;

  private static Catalog catalog;
  private static DataEngine streamEngine;
  private static DataEngine jobEngine;

  public static void main(String[] arguments) throws Exception {
    String servers = System.getenv().getOrDefault("TABLELOG_SERVERS", "");
    try (Catalog opened = Catalog.builder().setWarehouse(WAREHOUSE).setServers(servers.isEmpty() ? List.of() : List.of(servers.split(","))).build();
        DataEngine first = DataEngine.builder().setThreadCount(2).build();
        DataEngine second = DataEngine.builder().setThreadCount(4).build()) {
      catalog = opened;
      streamEngine = first;
      jobEngine = second;
      int count = Integer.parseInt(arguments[1]);
      switch (arguments[0]) {
        case "merge" -> {
          for (int run = 0; run < 6; run++) {
            measureMerge(count, RedoPolicy.DEFAULT);
          }
        }
        case "merges" -> measureConcurrentMerges(count);
        case "compact" -> measureCompaction(count);
        default -> measureImport(count);
      }
    }
  }

  private static Table createTable() {
    return catalog.createTable("t" + System.nanoTime(), TableDefinition.parseText("id bigint, tag bigint, v bigint", "tag"));
  }

  private static RowSource generateRows(long step, long limit, long value) {
    Iterable<List<Long>> rows =
        () -> LongStream.iterate(0, id -> id < limit, id -> id + step).mapToObj(id -> List.of(id, id % PARTITION_COUNT, value)).iterator();
    return RowSource.ofRows(rows);
  }

  /** Streams append keys that the merge updates or inserts. The merge sets v from 0 to 1. */
  private static void measureMerge(int streamCount, RedoPolicy policy) throws Exception {
    Table table = createTable();
    jobEngine.appendRows(table, generateRows(1, KEY_COUNT, 0)).commitWithoutBatchId();
    Map<Long, Long> keysByVersion = new ConcurrentHashMap<>();
    Streams streams = startKeyStreams(table, streamCount, keysByVersion);
    long start = System.nanoTime();
    String outcome;
    long mergeVersion = 0;
    try {
      JobResult result = jobEngine.mergeRows(table, generateRows(11, KEY_COUNT / 10 * 11, 1), List.of("id"), policy).commitWithoutBatchId();
      mergeVersion = result.version();
      outcome = "committed in round " + result.roundCount();
    } catch (CommitConflictException e) {
      outcome = "refused after " + policy.maxRoundCount() + " rounds";
    }
    long mergeMillis = (System.nanoTime() - start) / 1_000_000;
    String latencies = streams.stopStreams();
    if (mergeVersion > 0) {
      checkSerialResult(table, keysByVersion, mergeVersion, mergeVersion);
    }
    System.out.printf("reservation %s: %s, %d ms; %s%n", policy.reservation(), outcome, mergeMillis, latencies);
  }

  /** Equal merges start at once, beside 300 streams, a small merge every 2 s, and compaction. */
  private static void measureConcurrentMerges(int mergeCount) throws Exception {
    Table table = createTable();
    jobEngine.appendRows(table, generateRows(1, KEY_COUNT, 0)).commitWithoutBatchId();
    Map<Long, Long> keysByVersion = new ConcurrentHashMap<>();
    Streams streams = startKeyStreams(table, 300, keysByVersion);
    AtomicBoolean stopped = new AtomicBoolean();
    ExecutorService executor = Executors.newCachedThreadPool();
    var compactor = jobEngine.createCompactor(table, CompactionOptions.DEFAULT);
    // The small merges rewrite rows that the large ones update, and keep their values.
    RowSource keys = RowSource.ofRows(List.of("id"), LongStream.range(0, 100).mapToObj(id -> List.of(11 * id)).toList());
    List<Future<?>> background =
        List.of(
            executor.submit(() -> repeatJob(stopped, "compaction", () -> compactor.runPass().removed().fileCount() + " files")),
            executor.submit(() -> repeatJob(stopped, "small merge", () -> runMerge(table, keys).roundCount() + " rounds")));
    long start = System.nanoTime();
    Callable<Long> merge =
        () -> {
          JobResult result = runMerge(table, generateRows(11, KEY_COUNT / 10 * 11, 1));
          System.out.printf("large merge: %d rounds, %d ms%n", result.roundCount(), (System.nanoTime() - start) / 1_000_000);
          return result.version();
        };
    TreeSet<Long> versions = new TreeSet<>();
    try {
      for (Future<Long> version : executor.invokeAll(Collections.nCopies(mergeCount, merge))) {
        versions.add(version.get());
      }
    } finally {
      stopped.set(true);
      executor.shutdown();
      System.out.println(streams.stopStreams());
    }
    for (Future<?> job : background) {
      job.get();
    }
    checkSerialResult(table, keysByVersion, versions.first(), versions.last());
  }

  private static JobResult runMerge(Table table, RowSource source) {
    return jobEngine.mergeRows(table, source, List.of("id")).commitWithoutBatchId();
  }

  private static Void repeatJob(AtomicBoolean stopped, String name, Supplier<String> job) throws InterruptedException {
    while (!stopped.get()) {
      long start = System.nanoTime();
      System.out.printf("%s: %s, %d ms%n", name, job.get(), (System.nanoTime() - start) / 1_000_000);
      Thread.sleep(2000);
    }
    return null;
  }

  private static Streams startKeyStreams(Table table, int streamCount, Map<Long, Long> keysByVersion) {
    Random random = new Random();
    return new Streams(
        table,
        streamCount,
        (handle, batch) -> {
          long key = 11L * random.nextInt(KEY_COUNT / 10);
          RowSource row = RowSource.ofRows(List.of(List.of(key, key % PARTITION_COUNT, 0)));
          keysByVersion.put(streamEngine.appendRows(handle, row).commitBatch(batch).version(), key);
        });
  }

  /** In a serial execution, the first merge inserts the missing keys, and the last updates all earlier rows. */
  private static void checkSerialResult(Table table, Map<Long, Long> keysByVersion, long firstVersion, long lastVersion) {
    List<Long> earlierKeys = keysByVersion.entrySet().stream().filter(entry -> entry.getKey() < lastVersion).map(Map.Entry::getValue).toList();
    long avoidedInsertCount = new TreeMap<>(keysByVersion).headMap(firstVersion).values().stream().filter(key -> key >= KEY_COUNT).distinct().count();
    long updatedCount = KEY_COUNT / 10 + earlierKeys.size() - avoidedInsertCount;
    long otherCount = KEY_COUNT - (KEY_COUNT + 10) / 11 + keysByVersion.size() - earlierKeys.size();
    checkQuery("SELECT count(*) FILTER (v = 1), count(*) FILTER (v = 0) FROM " + table.getName(), List.of(updatedCount, otherCount));
  }

  private static void checkQuery(String sql, List<Long> expected) {
    List<Object> actual = jobEngine.runQuery(catalog, sql).readAllRows().get(0);
    if (!actual.equals(expected)) {
      throw new AssertionError(sql + " returned " + actual + ", expected " + expected);
    }
  }

  private static void measureCompaction(int streamCount) throws Exception {
    Table table = createTable();
    Random random = new Random();
    Streams streams =
        new Streams(
            table,
            streamCount,
            (handle, batch) -> {
              // The cube makes a few of the 1,000 partitions far busier than the rest.
              long tag = (long) (1000 * Math.pow(random.nextDouble(), 3));
              List<List<Long>> rows = LongStream.range(0, 1000).mapToObj(id -> List.of(random.nextLong(), tag, id)).toList();
              streamEngine.appendRows(handle, RowSource.ofRows(rows)).commitBatch(batch);
            });
    var compactor = jobEngine.createCompactor(table, CompactionOptions.DEFAULT);
    for (int pass = 1; pass <= 6; pass++) {
      Thread.sleep(20_000);
      long start = System.nanoTime();
      long removedCount = compactor.runPass().removed().fileCount();
      System.out.printf(
          "pass %d: %d files replaced in %d ms; %d files remain of %d appended%n",
          pass, removedCount, (System.nanoTime() - start) / 1_000_000, table.getSnapshot().getFileCount(), streams.latencyMillis.size());
    }
    System.out.println(streams.stopStreams());
    checkQuery("SELECT count(DISTINCT id), count(*) FROM " + table.getName(), List.of(1000L * streams.latencyMillis.size(), 1000L * streams.latencyMillis.size()));
  }

  private static void measureImport(int fileCount) {
    Table template = catalog.createTable("t" + System.nanoTime(), TableDefinition.parseText("id bigint"));
    jobEngine.appendRows(template, RowSource.ofRows(List.of(List.of(1)))).commitWithoutBatchId();
    String key = template.getSnapshot().scanFiles(Predicates.alwaysTrue()).get(0).getPath();
    byte[] bytes = template.getObjectStore().getObject(key).join().orElseThrow().bytes();
    String location = WAREHOUSE + "/lake" + System.nanoTime();
    try (ObjectStore lake = ObjectStores.openStore(location)) {
      Transfers.runConcurrently(
          IntStream.range(0, fileCount).boxed().toList(), 200, index -> lake.putObject("tag=" + index % 400 + "/" + index + ".parquet", bytes));
    }
    for (int run = 0; run < 3; run++) {
      Table table = createTable();
      long start = System.nanoTime();
      long importedCount = jobEngine.importFiles(table, location).commitWithoutBatchId().added().fileCount();
      System.out.printf("imported %d files at %.0f files/s%n", importedCount, importedCount * 1e9 / (System.nanoTime() - start));
    }
  }

  /** Writers that each append once per trigger, at evenly spaced offsets. */
  private static final class Streams {
    private final ConcurrentLinkedQueue<Long> latencyMillis = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean stopped = new AtomicBoolean();
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final List<Future<?>> writers = new ArrayList<>();

    Streams(Table table, int streamCount, BiConsumer<Table, BatchId> appender) {
      List<Table> handles = IntStream.range(0, streamCount).parallel().mapToObj(index -> catalog.loadTable(table.getName())).toList();
      handles.parallelStream().map(Table::beginAppend).forEach(Append::close);
      long start = System.currentTimeMillis();
      for (int index = 0; index < streamCount; index++) {
        int stream = index;
        writers.add(executor.submit(() -> runWriter(handles.get(stream), "s" + stream, start + TRIGGER_MILLIS * stream / streamCount, appender)));
      }
    }

    private Void runWriter(Table table, String writerId, long firstMillis, BiConsumer<Table, BatchId> appender) throws InterruptedException {
      for (long number = 0; !stopped.get(); ) {
        long dueMillis = firstMillis + number * TRIGGER_MILLIS;
        if (System.currentTimeMillis() < dueMillis) {
          Thread.sleep(Math.min(100, Math.max(1, dueMillis - System.currentTimeMillis())));
        } else {
          appender.accept(table, BatchId.of(writerId, number++));
          latencyMillis.add(System.currentTimeMillis() - dueMillis);
        }
      }
      return null;
    }

    String stopStreams() throws Exception {
      stopped.set(true);
      executor.shutdown();
      for (Future<?> writer : writers) {
        writer.get();
      }
      List<Long> sorted = latencyMillis.stream().sorted().toList();
      return "%d appends, none failed, p50 %d ms, p99 %d ms, max %d ms"
          .formatted(sorted.size(), sorted.get(sorted.size() / 2), sorted.get(sorted.size() * 99 / 100), sorted.get(sorted.size() - 1));
    }
  }
}
