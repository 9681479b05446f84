import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.storage.ObjectInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Runs merges with disjoint keys that all change one row of every file, and times them from the last
 * first round to the last commit. Arguments: FILE_COUNT MERGE_COUNT [CREATOR]. CREATOR is the
 * command of the release that creates the table, which then lacks the features of later ones.
 */
public final class MergeCosts {
  private static final String SCHEMA = "day int, id bigint, revision bigint, payload string";
  private static final int FILES_PER_DAY = 50;
  private static final int ROWS_PER_FILE = 100;
  private static final ExecutorService THREADS = Executors.newCachedThreadPool();

  public static void main(String[] arguments) throws Exception {
    int dayCount = Integer.parseInt(arguments[0]) / FILES_PER_DAY;
    int mergeCount = Integer.parseInt(arguments[1]);
    CountDownLatch firstRounds = new CountDownLatch(mergeCount);
    AtomicLong startNanos = new AtomicLong();
    try (Catalog catalog = Catalog.openWarehouse(System.getenv("TABLELOG_WAREHOUSE"));
        DataEngine engine =
            DataEngine.builder()
                .setProgressListener(
                    (phase, completedCount, totalCount) -> {
                      if (phase.equals("Finishing rounds") && totalCount == 1) {
                        awaitFirstRounds(firstRounds);
                        startNanos.compareAndSet(0, System.nanoTime());
                      }
                    })
                .build()) {
      Table table = createTable(catalog, arguments.length > 2 ? arguments[2] : null);
      loadFiles(engine, table, dayCount);
      List<CompletableFuture<Integer>> merges = new ArrayList<>();
      for (int merge = 0; merge < mergeCount; merge++) {
        RowSource source = createRows(dayCount, merge, ROWS_PER_FILE, FILES_PER_DAY, 1);
        merges.add(
            CompletableFuture.supplyAsync(
                () ->
                    engine
                        .mergeRows(table, source, List.of("day", "id"))
                        .commitWithoutBatchId()
                        .roundCount(),
                THREADS));
      }
      int roundCount = merges.stream().mapToInt(CompletableFuture::join).sum();
      double seconds = (System.nanoTime() - startNanos.get()) / 1e9;
      long fileCount = (long) dayCount * FILES_PER_DAY;
      try (var result = engine.runQuery(catalog, "SELECT count(*) || '/' || sum(revision) FROM t")) {
        System.out.printf(
            "files=%d merges=%d seconds=%.1f rounds=%d puffin_mb=%.1f metadata_mb=%.1f rows_right=%s%n",
            fileCount,
            mergeCount,
            seconds,
            roundCount,
            sumByteCounts(table, "data/", ".puffin") / 1e6,
            (sumByteCounts(table, "metadata/", "") + sumByteCounts(table, "log/0", "")) / 1e6,
            result
                .iterator()
                .next()
                .get(0)
                .equals(fileCount * ROWS_PER_FILE + "/" + fileCount * mergeCount));
      }
    }
    System.exit(0);
  }

  private static void awaitFirstRounds(CountDownLatch firstRounds) {
    firstRounds.countDown();
    try {
      firstRounds.await();
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }

  private static Table createTable(Catalog catalog, String creator) throws Exception {
    if (creator == null) {
      return catalog.createTable(
          "t",
          TableDefinition.parseText(SCHEMA, "day")
              .withProperties(Map.of("maintenance", "false", "combine-appends", "false")));
    }
    new ProcessBuilder(
            creator,
            "create",
            "t",
            "--schema=" + SCHEMA,
            "--partition-by=day",
            "--property=maintenance=false",
            "--property=combine-appends=false")
        .inheritIO()
        .start()
        .waitFor();
    return catalog.loadTable("t");
  }

  private static void loadFiles(DataEngine engine, Table table, int dayCount) {
    ExecutorService loaders = Executors.newFixedThreadPool(8);
    List<CompletableFuture<?>> loads = new ArrayList<>();
    for (int file = 0; file < FILES_PER_DAY; file++) {
      int firstId = file * ROWS_PER_FILE;
      loads.add(
          CompletableFuture.runAsync(
              () ->
                  engine
                      .appendRows(table, createRows(dayCount, firstId, 1, ROWS_PER_FILE, 0))
                      .commitWithoutBatchId(),
              loaders));
    }
    loads.forEach(CompletableFuture::join);
  }

  private static RowSource createRows(
      int dayCount, int firstId, int idStep, int idCount, long revision) {
    List<List<Object>> rows = new ArrayList<>();
    for (int day = 0; day < dayCount; day++) {
      for (long index = 0; index < idCount; index++) {
        long id = firstId + index * idStep;
        rows.add(List.of(day, id, revision, Long.toHexString(id * 0x9E3779B97F4A7C15L + day)));
      }
    }
    return RowSource.ofRows(rows);
  }

  private static long sumByteCounts(Table table, String prefix, String suffix) {
    long byteCount = 0;
    String lastKey = "";
    for (List<ObjectInfo> page;
        !(page = table.getObjectStore().listObjects(prefix, lastKey).join().objects()).isEmpty(); ) {
      for (ObjectInfo object : page) {
        byteCount += object.key().endsWith(suffix) ? object.byteCount() : 0;
        lastKey = object.key();
      }
    }
    return byteCount;
  }
}
