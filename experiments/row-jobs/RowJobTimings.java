import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.engine.Database;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Times each job and the plain DuckDB statement that gives the same rows, alternately, and checks
 * that the rows agree. Arguments: ROW_COUNT THREAD_COUNT [NAME_PATTERN [MEMORY_LIMIT_MB]].
 */
public final class RowJobTimings {
  private static final String SCHEMA = "id bigint, tag string, seen timestamp, amount decimal(9, 2)";
  private static final String TYPES = "columns = {id: BIGINT, tag: VARCHAR, seen: TIMESTAMPTZ, amount: 'DECIMAL(9, 2)'}";
  private static final String CHECKSUM = "SELECT count(*) || ':' || coalesce(sum(hash(id, tag, seen, amount)), 0) FROM ";

  private static Path directory;
  private static Catalog catalog;
  private static DataEngine engine;
  private static Connection plain;
  private static String namePattern;

  public static void main(String[] arguments) throws Exception {
    long rowCount = Long.parseLong(arguments[0]);
    int threadCount = Integer.parseInt(arguments[1]);
    namePattern = arguments.length > 2 ? arguments[2] : ".*";
    long memoryLimit = (arguments.length > 3 ? Long.parseLong(arguments[3]) : 8000) * 1_000_000;
    directory = Files.createTempDirectory("row-jobs");
    try (Catalog openCatalog = Catalog.openWarehouse(directory.resolve("warehouse").toString());
        DataEngine openEngine = DataEngine.builder().setThreadCount(threadCount).setMemoryLimit(memoryLimit).build();
        Connection connection = DriverManager.getConnection("jdbc:duckdb:;threads=" + threadCount)) {
      catalog = openCatalog;
      engine = openEngine;
      plain = connection;
      runPlain("SET TimeZone = 'UTC'; SET memory_limit = '8GB'; SET temp_directory = '@/spill'");
      compareJobs(rowCount);
    } finally {
      ScratchDirectory.deleteDirectory(directory);
    }
  }

  private static void compareJobs(long rowCount) throws Exception {
    runPlain(
        """
        CREATE MACRO generate(first, last, step, salt) AS TABLE SELECT i AS id, 'tag' || hash(i) % 100 AS tag,
          make_timestamptz(1700000000000000 + i * 1000000) AS seen,
          (hash(i + salt) % 100000 / 100)::DECIMAL(9, 2) AS amount FROM range(first, last, step) r(i)
        """);
    runPlain("COPY (FROM generate(0, %s, 1, 1)) TO '@/all.parquet'".formatted(rowCount));
    runPlain("COPY (FROM generate(0, %s, 11, 2)) TO '@/updates.parquet'".formatted(rowCount * 11 / 10));
    for (String format : List.of("csv", "jsonl")) {
      runPlain("COPY (FROM generate(0, %s, 1, 3)) TO '@/tenth.%s'".formatted(rowCount / 10, format));
    }
    Table flat = catalog.createTable("flat", TableDefinition.parseText(SCHEMA));
    Table tagged = catalog.createTable("tagged", TableDefinition.parseText(SCHEMA, "tag"));
    compareAppend("append Parquet", flat, "all.parquet", "'@/all.parquet'");
    compareAppend("append Parquet, 100 partitions", tagged, "all.parquet", "'@/all.parquet'");
    compareAppend("append CSV, a tenth", flat, "tenth.csv", "read_csv('@/tenth.csv', " + TYPES + ")");
    compareAppend("append JSON Lines, a tenth", flat, "tenth.jsonl", "read_json('@/tenth.jsonl', " + TYPES + ")");
    for (Table table : List.of(flat, tagged)) {
      engine.appendRows(table, openFile("all.parquet")).commitWithoutBatchId();
      compareRewrites(table, rowCount, table == flat ? "" : ", 100 partitions");
    }
  }

  private static void compareRewrites(Table table, long rowCount, String suffix) throws Exception {
    String files = listFiles(table).stream().map(file -> "'" + table.getLocation(file) + "'").toList().toString();
    runPlain("CREATE OR REPLACE VIEW t AS FROM read_parquet(" + files + ")");
    compareQuery("query, full aggregate" + suffix, table, "SELECT max(s) FROM (SELECT sum(amount) AS s FROM %s GROUP BY tag)");
    compareQuery("query, one key" + suffix, table, "SELECT amount FROM %s WHERE id = " + rowCount / 2);
    compareWrite("delete 1%" + suffix, table, () -> engine.deleteRows(table, "id % 100 = 7").commitWithoutBatchId(), "FROM t WHERE id % 100 <> 7");
    compareWrite(
        "merge 10%" + suffix,
        table,
        () -> engine.mergeRows(table, openFile("updates.parquet"), List.of("id")).commitWithoutBatchId(),
        "FROM t ANTI JOIN '@/updates.parquet' USING (id) UNION ALL FROM '@/updates.parquet'");
    String range = "id < " + rowCount / 10;
    compareWrite(
        "overwrite a tenth from CSV" + suffix,
        table,
        () -> engine.overwriteRows(table, openFile("tenth.csv"), range).commitWithoutBatchId(),
        "FROM t WHERE NOT " + range + " UNION ALL FROM read_csv('@/tenth.csv', " + TYPES + ")");
    CompactionOptions sorted = CompactionOptions.DEFAULT.withRewriteAll(true).withSortColumns(List.of("amount"));
    compareWrite("compact and sort" + suffix, table, () -> engine.createCompactor(table, sorted).runPass(), "FROM t");
  }

  private static void compareAppend(String name, Table table, String fileName, String reader) throws Exception {
    compareWrite(name, table, () -> engine.appendRows(table, openFile(fileName)).commitWithoutBatchId(), "FROM " + reader);
  }

  private static void compareWrite(String name, Table table, Runnable job, String plainQuery) throws Exception {
    String options =
        (table.getName().equals("tagged") ? ", PARTITION_BY (tag), WRITE_PARTITION_COLUMNS" : "") + (name.contains("sort") ? ", ORDER_BY (amount)" : "");
    String copy = "COPY (%s) TO '@/output' (FORMAT parquet, COMPRESSION zstd, FILE_SIZE_BYTES '128MiB'%s)".formatted(plainQuery, options);
    long version = table.getSnapshot().getVersion();
    List<DataFile> originalFiles = listFiles(table);
    compareRuns(
        name,
        job::run,
        () -> runPlain(copy),
        () -> {
          checkEqual(runQuery(CHECKSUM + table.getName()), runPlain(CHECKSUM + "'@/output/**/*.parquet'"));
          List<DataFile> newFiles = new ArrayList<>(listFiles(table));
          newFiles.removeAll(originalFiles);
          table.restoreVersion(version);
          table.getObjectStore().deleteObjects(newFiles.stream().map(DataFile::getPath).toList()).join();
          ScratchDirectory.deleteDirectory(directory.resolve("output"));
        });
  }

  private static void compareQuery(String name, Table table, String template) throws Exception {
    String[] results = new String[2];
    compareRuns(
        name,
        () -> results[0] = runQuery(template.formatted(table.getName())),
        () -> results[1] = runPlain(template.formatted("t")),
        () -> checkEqual(results[0], results[1]));
  }

  private interface Step {
    void run() throws Exception;
  }

  private static void compareRuns(String name, Step tablelog, Step duckDb, Step check) throws Exception {
    if (!name.matches(namePattern)) {
      return;
    }
    List<Long> tablelogMillis = new ArrayList<>();
    List<Long> plainMillis = new ArrayList<>();
    for (int run = 0; run < 3; run++) {
      tablelogMillis.add(measureMillis(tablelog));
      plainMillis.add(measureMillis(duckDb));
      check.run();
    }
    Collections.sort(tablelogMillis);
    Collections.sort(plainMillis);
    System.out.printf(
        "%-45s Tablelog %-22s DuckDB %-22s ms, ratio of medians %.2f%n",
        name, tablelogMillis, plainMillis, (double) tablelogMillis.get(1) / plainMillis.get(1));
  }

  private static long measureMillis(Step step) throws Exception {
    long start = System.nanoTime();
    step.run();
    return (System.nanoTime() - start) / 1_000_000;
  }

  private static void checkEqual(String actual, String expected) {
    if (!actual.equals(expected)) {
      throw new AssertionError("Tablelog returned " + actual + ", expected " + expected);
    }
  }

  private static List<DataFile> listFiles(Table table) {
    return table.getSnapshot().scanFiles(Predicates.alwaysTrue());
  }

  private static RowSource openFile(String name) {
    return RowSource.ofFiles(List.of(directory.resolve(name)));
  }

  private static String runQuery(String sql) {
    return engine.runQuery(catalog, sql).readAllRows().get(0).get(0).toString();
  }

  /** Runs {@code sql}, in which "@" stands for the scratch directory, and returns its first value. */
  private static String runPlain(String sql) throws SQLException {
    try (Statement statement = plain.createStatement()) {
      if (!statement.execute(sql.replace("@", directory.toString()))) {
        return "";
      }
      ResultSet result = statement.getResultSet();
      return result.next() ? result.getString(1) : "";
    }
  }
}
