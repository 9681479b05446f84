import com.sun.management.OperatingSystemMXBean;
import io.tablelog.client.Append;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.SplittableRandom;

/**
 * Measures erasure on a new table of file descriptions. Arguments: the warehouse, the number of
 * files, and the number of small appends between the first two rounds.
 */
public final class ErasureCost {
  private static final int FILES_PER_PARTITION = 125;
  private static final int FILES_PER_COMMIT = 50_000;
  private static final CleanupOptions NO_RETENTION = CleanupOptions.DEFAULT.withRetention(Duration.ZERO);

  private final SplittableRandom random = new SplittableRandom(1);
  private final Table table;
  private int fileCount;

  private ErasureCost(Table table) {
    this.table = table;
  }

  public static void main(String[] arguments) {
    try (Catalog catalog = Catalog.openWarehouse(arguments[0])) {
      TableDefinition definition = TableDefinition.parseText("part bigint, a bigint, b bigint, c bigint, d bigint", "part");
      ErasureCost run = new ErasureCost(catalog.createTable("erasure", definition));
      while (run.fileCount < Integer.parseInt(arguments[1])) {
        run.appendFiles(FILES_PER_COMMIT);
      }
      run.measureRound("staged lists of all files", 0);
      for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
        run.appendFiles(4);
      }
      run.measureRound("small appends", 1);
      run.measureRound("one removal", 2);
    }
  }

  private void appendFiles(int count) {
    try (Append append = table.beginAppend()) {
      List<DataFile> files = new ArrayList<>();
      for (int index = 0; index < count; index++) {
        DataFile.Builder file = DataFile.builder().setPath(append.getFileAllocator().allocatePath());
        file.setByteCount(300 << 20).setRowCount(3_000_000).addPartitionValue(1, Value.ofLong(fileCount++ / FILES_PER_PARTITION));
        for (int fieldId = 2; fieldId <= 5; fieldId++) {
          long lower = random.nextLong(1L << 40);
          file.addStatistics(new ColumnStatistics(fieldId, 0, 0, Value.ofLong(lower), Value.ofLong(lower + random.nextInt(1 << 30))));
        }
        files.add(file.build());
      }
      append.addFiles(files);
      append.commitWithoutBatchId();
    }
  }

  private void measureRound(String label, long removedPartition) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.removeFiles(transaction.scanFiles(Predicates.equal("part", removedPartition)));
      transaction.commitWithoutBatchId();
    }
    table.runCleanup(NO_RETENTION);
    System.out.printf("%s%n  before: %s%n", label, describeObjects());
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startCpuNanos = system.getProcessCpuTime();
    long startNanos = System.nanoTime();
    table.runCleanup(NO_RETENTION.withErasesNow(true));
    System.out.printf(
        "  %.1f s, %.1f s of processor time%n  after: %s%n",
        (System.nanoTime() - startNanos) / 1e9, (system.getProcessCpuTime() - startCpuNanos) / 1e9, describeObjects());
  }

  private String describeObjects() {
    List<String> descriptions = new ArrayList<>();
    for (String prefix : List.of("log/", "metadata/", "baseline/")) {
      LongSummaryStatistics sizes = new LongSummaryStatistics();
      Listings.visitRange(table.getObjectStore(), prefix, "", null, page -> page.forEach(object -> sizes.accept(object.byteCount()))).join();
      descriptions.add("%s %d objects of %.1f MB".formatted(prefix, sizes.getCount(), sizes.getSum() / 1e6));
    }
    return String.join(", ", descriptions);
  }
}
