import io.tablelog.client.*;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.*;
import io.tablelog.sequencer.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * Loads a new table, upserts 1,000 keys from each stream every 10 s, and checks the final rows. A
 * latency runs from the batch's scheduled time to its acknowledgement. It needs the variables of a
 * cluster:
 *
 * <pre>java -Xmx6g -cp 'INSTALLATION/lib/*' UpsertStreams.java ROW_COUNT STREAM_COUNT SECONDS CATALOG_COUNT</pre>
 *
 * Each catalog has its own sequencer, as a process would.
 */
public final class UpsertStreams {
  private static final int REGION_COUNT = 4;
  private static final long PERIOD_NANOS = 10_000_000_000L;
  private static final int WARM_UP_BATCH_COUNT = 2;

  private record Outcome(long stamp, long version, long[] ids, long latencyNanos, boolean isWarm) {}

  public static void main(String[] arguments) throws Exception {
    int rowCount = Integer.parseInt(arguments[0]);
    int streamCount = Integer.parseInt(arguments[1]);
    int batchCount = WARM_UP_BATCH_COUNT + Integer.parseInt(arguments[2]) / 10;
    List<Catalog> catalogs = new ArrayList<>();
    while (catalogs.size() < Integer.parseInt(arguments[3])) {
      catalogs.add(
          Catalog.builder()
              .setWarehouse(System.getenv("TABLELOG_WAREHOUSE"))
              .setServers(List.of(System.getenv("TABLELOG_SERVERS").split(",")))
              .build());
    }
    Table table = loadTable(catalogs.get(0), rowCount);
    List<Table> handles =
        catalogs.stream().map(catalog -> catalog.loadTable(table.getName())).toList();
    long startNanos = System.nanoTime();
    ExecutorService threads = Executors.newFixedThreadPool(streamCount);
    List<Future<List<Outcome>>> streams = new ArrayList<>();
    for (int index = 0; index < streamCount; index++) {
      int stream = index;
      Table handle = handles.get(stream % handles.size());
      streams.add(threads.submit(() -> runStream(handle, stream, rowCount, batchCount, startNanos)));
    }
    threads.shutdown();
    List<Outcome> outcomes = new ArrayList<>();
    for (Future<List<Outcome>> stream : streams) {
      outcomes.addAll(stream.get());
    }
    printLatencies("warm-up", outcomes.stream().filter(outcome -> !outcome.isWarm()).toList());
    printLatencies("measured", outcomes.stream().filter(Outcome::isWarm).toList());
    checkRows(table, rowCount, outcomes);
    catalogs.get(0).dropTable(table.getName());
    catalogs.forEach(Catalog::close);
  }

  private static Table loadTable(Catalog catalog, int rowCount) {
    TableDefinition definition =
        TableDefinition.parseText(
                "region int, user_id bigint, tag string, score int, stamp bigint", "region")
            .withPrimaryKey(List.of("region", "user_id", "tag"));
    Table table = catalog.createTable("upserts_" + System.currentTimeMillis(), definition);
    try (Append append = table.beginAppend();
        TableWriter writer =
            new TableWriter(
                definition,
                table.getObjectStore(),
                append.getFileAllocator()::allocatePath,
                WriterOptions.DEFAULT)) {
      for (long id = 0; id < rowCount; id++) {
        writer.writeRow(createRow(id, -1));
      }
      append.addFiles(writer.finishFiles());
      append.commitWithoutBatchId();
    }
    return table;
  }

  private static Object[] createRow(long id, long stamp) {
    Random random = ThreadLocalRandom.current();
    return new Object[] {
      (int) (id % REGION_COUNT), id, "interest-" + id % 199, random.nextInt(1000), stamp
    };
  }

  private static List<Outcome> runStream(
      Table table, int stream, int rowCount, int batchCount, long startNanos) throws Exception {
    Random random = ThreadLocalRandom.current();
    long firstNanos = startNanos + random.nextLong(PERIOD_NANOS);
    BitSet allColumns = BitSet.valueOf(new long[] {0b11111});
    PreviousBatch previous = PreviousBatch.NONE;
    List<Outcome> outcomes = new ArrayList<>();
    for (int number = 0; number < batchCount; number++) {
      // A tenth of the keys are new. The others follow Zipf's law, scattered over the table.
      Set<Long> distinctIds = new LinkedHashSet<>();
      while (distinctIds.size() < 1000) {
        distinctIds.add(
            distinctIds.size() < 900
                ? (long) Math.pow(rowCount, random.nextDouble()) * 2_654_435_761L % rowCount
                : rowCount + random.nextLong(rowCount));
      }
      long[] ids = distinctIds.stream().mapToLong(Long::longValue).toArray();
      long dueNanos = firstNanos + number * PERIOD_NANOS;
      TimeUnit.NANOSECONDS.sleep(dueNanos - System.nanoTime());
      long stamp = (long) stream * batchCount + number;
      ChangeBatchBuilder changes = ChangeBatch.builder(table.getDefinition());
      for (long id : ids) {
        changes.addUpsert(createRow(id, stamp), allColumns);
      }
      BatchId batch = BatchId.of("stream" + stream, number);
      long version = KeyedTable.of(table).commitBatch(changes.build(), batch, previous).version();
      outcomes.add(
          new Outcome(
              stamp, version, ids, System.nanoTime() - dueNanos, number >= WARM_UP_BATCH_COUNT));
      previous = PreviousBatch.of(batch);
    }
    return outcomes;
  }

  private static void printLatencies(String phase, List<Outcome> outcomes) {
    long[] nanos = outcomes.stream().mapToLong(Outcome::latencyNanos).sorted().toArray();
    System.out.printf(
        "%s: %d batches in %d commits; p50 %.3f s, p99 %.3f s, maximum %.3f s%n",
        phase,
        nanos.length,
        outcomes.stream().map(Outcome::version).distinct().count(),
        nanos[nanos.length / 2] / 1e9,
        nanos[nanos.length * 99 / 100] / 1e9,
        nanos[nanos.length - 1] / 1e9);
  }

  /** Every key must have one row, from a batch of the last version that changed the key. */
  private static void checkRows(Table table, int rowCount, List<Outcome> outcomes) {
    Map<Long, Long> versionsByStamp = new HashMap<>();
    Map<Long, Long> versionsById = new HashMap<>();
    for (Outcome outcome : outcomes) {
      versionsByStamp.put(outcome.stamp(), outcome.version());
      for (long id : outcome.ids()) {
        versionsById.merge(id, outcome.version(), Math::max);
      }
    }
    long expectedCount = rowCount + versionsById.keySet().stream().filter(id -> id >= rowCount).count();
    Snapshot head = table.getSnapshot();
    new TableReader(head.getDefinition(), table.getObjectStore(), new FileStores(Map.of()))
        .openFiles(head.scanFiles(Predicates.alwaysTrue()), head.getDefinition().getSchema().getFields())
        .forEachRemaining(
            reader ->
                reader.readRows(
                    (row, position) -> {
                      if (!Objects.equals(versionsById.remove(row[1]), versionsByStamp.get(row[4]))) {
                        throw new AssertionError("Wrong row " + Arrays.toString(row));
                      }
                    }));
    if (!versionsById.isEmpty() || head.getRowCount() != expectedCount) {
      throw new AssertionError("rowCount=" + head.getRowCount() + ", expected " + expectedCount);
    }
    System.out.printf("checked %d rows in %d files%n", expectedCount, head.getFileCount());
  }
}
