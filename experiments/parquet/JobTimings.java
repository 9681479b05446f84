import com.google.common.io.MoreFiles;
import com.sun.management.OperatingSystemMXBean;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import java.lang.management.ManagementFactory;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;

/** Prints the elapsed and processor times of appends, compactions and queries on a local warehouse. */
public final class JobTimings {
  private static final String SCHEMA = "id bigint, tag string, email string, amount decimal(12, 2), seen timestamp, score double";
  private static final OperatingSystemMXBean PROCESS = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final int WARM_UP_COUNT = Integer.parseInt(System.getenv().getOrDefault("WARM_UP_COUNT", "0"));
  private static final Random RANDOM = new Random(1);

  private static Catalog catalog;
  private static DataEngine engine;

  public static void main(String[] arguments) throws Exception {
    Path warehouse = Files.createTempDirectory("job-timings-");
    try (Catalog openedCatalog = Catalog.openWarehouse(warehouse.toString());
        DataEngine openedEngine = DataEngine.openEngine()) {
      catalog = openedCatalog;
      engine = openedEngine;
      Table small = catalog.createTable("small", TableDefinition.parseText(SCHEMA));
      measureTime("first 300 appends of 200 rows", () -> appendBatches(small, 300, 200));
      measureTime("next 300 appends of 200 rows", () -> appendBatches(small, 300, 200));
      measureCompaction("compact 600 files of 200 rows", small, CompactionOptions.DEFAULT);
      appendBatches(small, WARM_UP_COUNT, 200);
      measureTime("300 appends of 200 rows after " + WARM_UP_COUNT + " more", () -> appendBatches(small, 300, 200));
      Table large = catalog.createTable("large", TableDefinition.parseText(SCHEMA));
      measureTime("16 appends of 250,000 rows", () -> appendBatches(large, 16, 250_000));
      measureCompaction("compact 4 million rows", large, CompactionOptions.DEFAULT);
      measureTime("10 aggregates of 2 columns", () -> IntStream.range(0, 10).forEach(run -> engine.runQuery(catalog, "SELECT tag, sum(amount) FROM large GROUP BY tag").close()));
      measureCompaction("sort 4 million rows", large, CompactionOptions.DEFAULT.withSortColumns(List.of("id")).withRewriteAll(true));
    } finally {
      MoreFiles.deleteRecursively(warehouse);
    }
  }

  private static void appendBatches(Table table, int batchCount, int rowCount) {
    for (int batch = 0; batch < batchCount; batch++) {
      Iterable<List<Object>> rows = () -> IntStream.range(0, rowCount).mapToObj(JobTimings::createRow).iterator();
      engine.appendRows(table, RowSource.ofRows(rows)).commitWithoutBatchId();
    }
  }

  private static List<Object> createRow(int index) {
    long id = RANDOM.nextInt(500_000_000);
    return List.of(
        id,
        "segment-" + (int) (1000 * Math.pow(RANDOM.nextDouble(), 3)),
        "user" + id + "@example.com",
        BigDecimal.valueOf(RANDOM.nextInt(100_000), 2),
        Instant.ofEpochMilli(1_800_000_000_000L + index * 12L + RANDOM.nextInt(50_000)),
        RANDOM.nextDouble());
  }

  private static void measureCompaction(String name, Table table, CompactionOptions options) {
    String checksum = "SELECT count(*), sum(hash(t)) FROM " + table.getName() + " t";
    var expected = engine.runQuery(catalog, checksum).readAllRows();
    measureTime(name, () -> System.out.print(engine.createCompactor(table, options).runPass().added().byteCount() + " bytes from "));
    if (!engine.runQuery(catalog, checksum).readAllRows().equals(expected)) {
      throw new AssertionError(name + " changed the rows");
    }
  }

  private static void measureTime(String name, Runnable action) {
    long start = System.nanoTime();
    long processorStart = PROCESS.getProcessCpuTime();
    action.run();
    System.out.printf("%s: %.2f s, processor %.2f s%n", name, (System.nanoTime() - start) / 1e9, (PROCESS.getProcessCpuTime() - processorStart) / 1e9);
  }
}
