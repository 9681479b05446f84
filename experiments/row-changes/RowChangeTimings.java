import java.util.ArrayList;
import io.tablelog.client.Catalog;
import io.tablelog.data.DataEngine;
import java.sql.DriverManager;
import java.time.Duration;
import java.nio.file.Files;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.nio.file.Path;
import io.tablelog.data.query.QueryResult;
import java.sql.ResultSet;
import io.tablelog.data.input.RowSource;
import java.util.stream.Stream;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import java.sql.Statement;

/**
 * Times row changes through the Java API and the command line, and checks each result. It uses only
 * what release 0.1 has, so it also runs with that release's jars.
 *
 * <p>Arguments: a new directory, the path of bin/tablelog, the row count, whether deletion vectors are
 * allowed, the number of timed runs, and a regular expression that selects statements by name.
 */
public final class RowChangeTimings {
  private static final int PARTITION_COUNT = 20;
  private static final int APPEND_COUNT = 8;

  /** A merge of the rows that satisfy {@code condition}, with 10% new ids, or their deletion. */
  private record RowChange(String name, boolean merges, String condition) {}

  private static List<RowChange> listChanges(long rowCount) {
    return List.of(
          new RowChange("delete one user", false, "user_id = 4242"),
          new RowChange("delete 1%", false, "user_id % 100 = 7"),
          new RowChange("upsert 1,000 in one partition", true, "id % " + rowCount / 1000 + " = 3"),
          new RowChange("upsert 1,000 scattered", true, "id % " + (rowCount / 1000 + 1) + " = 3"),
          new RowChange("merge 1%", true, "id % 101 = 3"),
          new RowChange("merge 10%", true, "hash(id) % 10 = 3"),
          new RowChange("merge 40%", true, "hash(id) % 5 < 2"));
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    long rowCount = Long.parseLong(arguments[2]);
    int runCount = Integer.parseInt(arguments[4]);
    String warehouse = directory.resolve("warehouse").toString();
    Path input = directory.resolve("input.parquet");
    try (Catalog catalog = Catalog.openWarehouse(warehouse);
        DataEngine engine = DataEngine.openEngine();
        Statement duckdb = DriverManager.getConnection("jdbc:duckdb:;threads=" + Runtime.getRuntime().availableProcessors()).createStatement()) {
      Table table =
          catalog.createTable(
              "t",
              TableDefinition.parseText("id bigint, part int, user_id bigint, amount bigint, tag string, seen timestamp, note string", "part")
                  .withProperties(Map.of("deletion-vectors", arguments[3])));
      for (int append = 0; append < APPEND_COUNT; append++) {
        // Every file spans all ids, so that bounds prune nothing.
        duckdb.execute("COPY (%s WHERE hash(id + 1) %% %s = %s) TO '%s'".formatted(selectRows(rowCount, 1), APPEND_COUNT, append, input));
        engine.appendRows(table, RowSource.ofFiles(List.of(input))).commitWithoutBatchId();
      }
      long baseVersion = table.getSnapshot().getVersion();
      System.err.printf("%s files, %s MB%n", table.getSnapshot().getFileCount(), table.getSnapshot().getByteCount() / 1_000_000);
      // No statement can be faster than a scan of the columns by which it finds its rows.
      for (String columns : List.of("user_id", "user_id", "user_id", "id, part", "id, part", "id, part")) {
        long startNanos = System.nanoTime();
        duckdb.execute("SELECT max(hash(%s)) FROM '%s/t/data/**/*.parquet'".formatted(columns, warehouse));
        System.out.printf("scan %s\tduckdb\t%s ms%n", columns, (System.nanoTime() - startNanos) / 1_000_000);
      }
      for (RowChange change : listChanges(rowCount).stream().filter(candidate -> candidate.name().matches(arguments[5])).toList()) {
        duckdb.execute("COPY (%s WHERE %s) TO '%s'".formatted(selectRows(rowCount * 11 / 10, 2), change.condition(), input));
        ResultSet counts = duckdb.executeQuery("SELECT count(*) FILTER (id < %1$s), count(*) FILTER (id >= %1$s) FROM '%2$s'".formatted(rowCount, input));
        counts.next();
        long expectedSum = rowCount + (change.merges() ? counts.getLong(1) + 2 * counts.getLong(2) : -counts.getLong(1));
        List<String> command = new ArrayList<>(List.of(arguments[1], "--warehouse", warehouse));
        command.addAll(change.merges() ? List.of("merge", "t", input.toString(), "--on", "id,part") : List.of("delete", "t", "--where", change.condition()));
        command.add("--no-batch-id");
        // The first run warms this process up, and the last one starts a new process.
        for (int run = 0; run <= runCount + 1; run++) {
          long startNanos = System.nanoTime();
          Duration startCpu = ProcessHandle.current().info().totalCpuDuration().orElseThrow();
          if (run > runCount) {
            new ProcessBuilder(command).redirectOutput(ProcessBuilder.Redirect.DISCARD).redirectError(ProcessBuilder.Redirect.INHERIT).start().waitFor();
          } else if (change.merges()) {
            engine.mergeRows(table, RowSource.ofFiles(List.of(input)), List.of("id", "part")).commitWithoutBatchId();
          } else {
            engine.deleteRows(table, change.condition()).commitWithoutBatchId();
          }
          long millis = (System.nanoTime() - startNanos) / 1_000_000;
          long cpuMillis = ProcessHandle.current().info().totalCpuDuration().orElseThrow().minus(startCpu).toMillis();
          checkSum(engine, catalog, expectedSum);
          System.out.printf("%s\t%s\t%s ms\t%s ms of CPU\t%.1f MB%n", change.name(), run == 0 ? "warm-up" : run > runCount ? "command" : "java", millis, cpuMillis, undoChange(table, baseVersion, warehouse, input) / 1e6);
        }
      }
    }
  }

  private static String selectRows(long rowCount, int amount) {
    return """
        FROM (SELECT id, CAST(id %% %s AS INT) AS part, CAST(hash(id + 2) %% 1000000 AS BIGINT) AS user_id,
          CAST(%s AS BIGINT) AS amount, 'tag' || hash(id + 3) %% 500 AS tag,
          to_timestamp(1700000000 + hash(id + 4) %% 30000000) AS seen, hex(hash(id + 5)) AS note
        FROM range(%s) r(id))
        """.formatted(PARTITION_COUNT, amount, rowCount);
  }

  private static void checkSum(DataEngine engine, Catalog catalog, long expectedSum) {
    try (QueryResult result = engine.runQuery(catalog, "SELECT CAST(sum(amount) AS BIGINT) FROM t")) {
      Object sum = result.readAllRows().get(0).get(0);
      if (!sum.equals(expectedSum)) {
        throw new AssertionError("sum=%s, expected %s".formatted(sum, expectedSum));
      }
    }
  }

  /** Restores the table, deletes the objects that are newer than {@code input}, and returns their size. */
  private static long undoChange(Table table, long baseVersion, String warehouse, Path input) throws IOException {
    table.restoreVersion(baseVersion);
    long byteCount = 0;
    try (Stream<Path> paths = Files.walk(Path.of(warehouse, "t", "data"))) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        if (Files.getLastModifiedTime(path).compareTo(Files.getLastModifiedTime(input)) > 0) {
          byteCount += Files.size(path);
          Files.delete(path);
        }
      }
    }
    return byteCount;
  }
}
