import com.google.common.io.MoreFiles;
import com.sun.management.OperatingSystemMXBean;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.data.DataEngine;
import io.tablelog.parquet.copy.FileCopier;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;

/** Alternates the product's copier, DuckDB and {@link RowGroupCopier} on one local group of files. */
public final class CopierComparison {
  private static final OperatingSystemMXBean PROCESS = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
  private static final int WARM_UP_COUNT = 2;
  private static final int RUN_COUNT = 5;
  private static final String OUTPUT_KEY = "data/999/1/output.parquet";

  private static Statement duckDb;

  public static void main(String[] arguments) throws Exception {
    Path warehouse = Files.createTempDirectory("copier-");
    duckDb = DriverManager.getConnection("jdbc:duckdb:;autoinstall_known_extensions=false").createStatement();
    try (Catalog catalog = Catalog.openWarehouse(warehouse.toString());
        DataEngine engine = DataEngine.openEngine()) {
      Table large = createTable(catalog, engine, "large", 16, 250_000);
      compareCopiers(large, List.of());
      compareCopiers(large, List.of("id"));
      compareCopiers(createTable(catalog, engine, "tiny", 2000, 200), List.of());
    } finally {
      MoreFiles.deleteRecursively(warehouse);
    }
  }

  private static Table createTable(Catalog catalog, DataEngine engine, String name, int fileCount, int rowCount) {
    Table table = catalog.createTable(name, Events.DEFINITION);
    for (int index = 0; index < fileCount; index++) {
      engine.appendRows(table, Events.generateRows(0, rowCount)).commitWithoutBatchId();
    }
    return table;
  }

  private static void compareCopiers(Table table, List<String> sortColumns) throws Exception {
    List<DataFile> files = table.getSnapshot().scanFiles(Predicates.alwaysTrue());
    List<Path> paths = files.stream().map(file -> Path.of(table.getLocation(file))).toList();
    String source = "read_parquet(" + paths.stream().map(path -> "'" + path + "'").toList() + ")";
    Path output = Path.of(table.getLocation(), OUTPUT_KEY);
    FileCopier copier =
        new FileCopier(
            new TableReader(Events.DEFINITION, table.getObjectStore(), new FileStores(Map.of())),
            table.getObjectStore(),
            () -> OUTPUT_KEY,
            WriterOptions.DEFAULT.withMemoryByteCount(1 << 30).withTargetByteCount(1 << 30));
    Map<String, Callable<?>> copiers = new LinkedHashMap<>();
    for (int threadCount : new int[] {1, 4}) {
      String sql =
          "SET threads = %d; COPY (FROM %s %s) TO '%s' (COMPRESSION zstd, COMPRESSION_LEVEL 1)"
              .formatted(threadCount, source, sortColumns.isEmpty() ? "" : "ORDER BY id", output);
      copiers.put("copier, threads=" + threadCount, () -> copier.copyLiveRows(files, sortColumns, threadCount));
      copiers.put("DuckDB, threads=" + threadCount, () -> duckDb.execute(sql));
    }
    if (sortColumns.isEmpty()) {
      copiers.put("row groups", () -> {
        RowGroupCopier.copyFiles(paths, output);
        return null;
      });
    }
    String expected = queryValue("SELECT sum(hash(id, tag, email, amount, seen, score)) FROM " + source);
    Map<String, List<Long>> samples = new LinkedHashMap<>();
    for (int run = -WARM_UP_COUNT; run < RUN_COUNT; run++) {
      if (run == 0) {
        samples.clear();
      }
      for (var entry : copiers.entrySet()) {
        Files.deleteIfExists(output);
        measureTime(samples, entry.getKey(), entry.getValue());
        samples.put(entry.getKey() + ", kB", List.of(Files.size(output) / 1000));
        duckDb.execute("SET threads = 1");
        measureTime(samples, entry.getKey() + ", scan", () -> queryValue("SELECT sum(amount), max(tag) FROM '" + output + "'"));
        if (run == 0 && !queryValue("SELECT sum(hash(id, tag, email, amount, seen, score)) FROM '" + output + "'").equals(expected)) {
          throw new AssertionError(entry.getKey() + " changed the rows");
        }
      }
    }
    System.out.println(files.size() + " files, sorted by " + sortColumns);
    samples.forEach((name, values) -> System.out.println("  " + name + ": " + values.stream().sorted().toList()));
  }

  private static void measureTime(Map<String, List<Long>> samples, String name, Callable<?> action) throws Exception {
    long start = System.nanoTime();
    long processorStart = PROCESS.getProcessCpuTime();
    action.call();
    samples.computeIfAbsent(name + ", ms", key -> new ArrayList<>()).add((System.nanoTime() - start) / 1_000_000);
    samples.computeIfAbsent(name + ", processor ms", key -> new ArrayList<>()).add((PROCESS.getProcessCpuTime() - processorStart) / 1_000_000);
  }

  private static String queryValue(String sql) throws Exception {
    try (ResultSet result = duckDb.executeQuery(sql)) {
      result.next();
      return result.getString(1);
    }
  }
}
