import io.tablelog.client.*;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.*;
import io.tablelog.core.schema.*;
import io.tablelog.parquet.deletion.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import org.roaringbitmap.RoaringBitmap;

/**
 * Commits file descriptions and real deletion vectors to the table "events", but no Parquet objects.
 * Day 1000 is hot, and days 1 to 999 are cold. The argument is "upserts" or "appends".
 */
public final class Writers {
  static final long HOT_DAY = 1000;
  private static final int GROUPS_PER_SECOND = 4;
  private static final int INITIAL_ROW_DIVISOR = 20;
  private static final int GROUP_ROW_DIVISOR = 4_000;
  private static final int APPENDS_PER_SECOND = 167;
  private static final int HOT_APPENDS_PER_SECOND = 7;
  private static io.tablelog.storage.ObjectStore store;

  public static void main(String[] arguments) throws Exception {
    StringBuilder schema = new StringBuilder("day bigint");
    for (int index = 1; index < 30; index++) {
      schema.append(", column_").append(index).append(index % 3 == 0 ? " string" : " bigint");
    }
    Table table = Catalog.openWarehouse(System.getenv("TABLELOG_WAREHOUSE"))
        .createTable("events", TableDefinition.parseText(schema.toString(), "day"));
    store = table.getObjectStore();
    if (arguments[0].equals("upserts")) {
      streamUpserts(table);
    } else {
      streamAppends(table);
    }
  }

  /** 100 million rows, 60% in the hot day. 100,000 a second are deleted, in every file of each group. */
  private static void streamUpserts(Table table) {
    Map<String, DataFile> described = new HashMap<>();
    try (Append append = table.beginAppend()) {
      for (long index = 1; index < HOT_DAY + 20; index++) {
        DataFile file = describeFile(append, Math.min(index, HOT_DAY), index < HOT_DAY ? 40_000 : 3_000_000);
        described.put(file.getPhysicalPath(), file);
        append.addFile(file);
      }
      append.commitWithoutBatchId();
    }
    // With their statistics, the files need no lookup in each commit.
    List<DataFile> files = new ArrayList<>();
    table.getSnapshot().scanFiles(Predicates.alwaysTrue()).forEach(file -> files.add(file.withStatisticsOf(described.get(file.getPhysicalPath()))));
    DeletedPositions[] positions = new DeletedPositions[files.size()];
    Arrays.fill(positions, DeletedPositions.NONE);
    commitGroup(table.beginTransaction(), 0, INITIAL_ROW_DIVISOR, files, positions, CompletableFuture.completedFuture(null)).join();
    System.out.println("ready");
    long startNanos = System.nanoTime();
    CompletableFuture<?> previous = CompletableFuture.completedFuture(null);
    CompletableFuture<Transaction> next = CompletableFuture.supplyAsync(table::beginTransaction);
    for (long group = 1; ; group++) {
      LockSupport.parkNanos(startNanos + group * 1_000_000_000L / GROUPS_PER_SECOND - System.nanoTime());
      Transaction transaction = next.join();
      next = CompletableFuture.supplyAsync(table::beginTransaction);
      previous = commitGroup(transaction, group, GROUP_ROW_DIVISOR, files, positions, previous);
    }
  }

  /** Uploads the group's positions while {@code previous} commits. */
  private static CompletableFuture<?> commitGroup(
      Transaction transaction, long group, int rowDivisor, List<DataFile> files, DeletedPositions[] positions, CompletableFuture<?> previous) {
    Random random = ThreadLocalRandom.current();
    var writer = new DeletionVectorWriter(store, transaction.getFileAllocator()::allocateVectorPath);
    List<DeletionVector> vectors = new ArrayList<>();
    for (DataFile file : files) {
      DeletedPositions current = positions[vectors.size()];
      RoaringBitmap added = new RoaringBitmap();
      for (long count = file.getPhysicalRowCount() / rowDivisor; count > 0; ) {
        int position = random.nextInt((int) file.getPhysicalRowCount());
        count -= !current.containsPosition(position) && added.checkedAdd(position) ? 1 : 0;
      }
      var extended = writer.extendVector(file, current, added, System.currentTimeMillis());
      positions[vectors.size()] = extended.positions();
      vectors.add(extended.vector());
    }
    CompletableFuture<Void> upload = writer.uploadVectors();
    previous.join();
    transaction.advanceReadVersion();
    for (int index = 0; index < files.size(); index++) {
      transaction.replaceVector(files.get(index), vectors.get(index));
      files.set(index, files.get(index).withDeletionVector(vectors.get(index)));
    }
    return upload.thenCompose(
        unused -> transaction.getAsync().commitGroup(List.of(GroupedBatch.of(BatchId.of("writer", group), "upsert"))));
  }

  /** 100,000 files. The hot day gets seven a second, and is compacted every three seconds. */
  private static void streamAppends(Table table) {
    try (Append append = table.beginAppend()) {
      for (int index = 0; index < 100_000; index++) {
        append.addFile(describeFile(append, index < 20_000 ? 1 + index / 20 : -(index / 125), 1_000));
      }
      append.commitWithoutBatchId();
    }
    ScheduledExecutorService threads = Executors.newScheduledThreadPool(3);
    threads.scheduleWithFixedDelay(() -> compactDay(table, HOT_DAY), 3, 3, TimeUnit.SECONDS);
    threads.scheduleWithFixedDelay(
        () -> compactDay(table, ThreadLocalRandom.current().nextLong(1, HOT_DAY)), 0, 500, TimeUnit.MILLISECONDS);
    System.out.println("ready");
    long startNanos = System.nanoTime();
    Random random = new Random();
    for (long index = 0; ; index++) {
      LockSupport.parkNanos(startNanos + index * 1_000_000_000L / APPENDS_PER_SECOND - System.nanoTime());
      boolean isHot = random.nextInt(APPENDS_PER_SECOND) < HOT_APPENDS_PER_SECOND;
      Append append = table.beginAppend();
      append.addFile(describeFile(append, isHot ? HOT_DAY : random.nextLong(1, HOT_DAY), isHot ? 85_000 : 2_500));
      append.commitWithoutBatchIdAsync().whenComplete((result, failure) -> threads.execute(append::close));
    }
  }

  private static void compactDay(Table table, long day) {
    try (Transaction compaction = table.beginTransaction()) {
      List<DataFile> files = compaction.scanFilesForCompaction(Predicates.equal("day", day));
      compaction.removeFiles(files);
      compaction.addFile(describeFile(compaction, day, files.stream().mapToLong(DataFile::getRowCount).sum()));
      compaction.commitWithoutBatchId();
    } catch (RuntimeException failure) {
      failure.printStackTrace();
    }
  }

  private static DataFile describeFile(TableWrite write, long day, long rowCount) {
    List<Field> fields = write.getDefinition().getSchema().getFields();
    DataFile.Builder file = DataFile.builder()
        .setPath(write.getFileAllocator().allocatePath().replace(".parquet", ".x.parquet"))
        .setByteCount(100_000).setRowCount(rowCount).addPartitionValue(fields.get(0).id(), Value.ofLong(day));
    Random random = ThreadLocalRandom.current();
    for (Field field : fields.subList(1, fields.size())) {
      long lower = random.nextInt(1_000_000);
      long upper = 1_000_000_000 + random.nextInt(1_000_000);
      file.addStatistics(field.type() == PrimitiveType.STRING
          ? new ColumnStatistics(field.id(), 0, 0, Value.ofString("a" + lower), Value.ofString("z" + upper))
          : new ColumnStatistics(field.id(), 0, 0, Value.ofLong(lower), Value.ofLong(upper)));
    }
    return file.build();
  }
}
