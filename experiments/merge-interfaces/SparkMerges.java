import java.io.IOException;
import java.util.List;
import org.apache.spark.sql.SparkSession;

/** Arguments: the directory; create, sql or call; the table's row count; and the tables. */
public final class SparkMerges {
  private static final int PARTITION_COUNT = 40;

  public static void main(String[] arguments) throws IOException {
    String directory = arguments[0];
    String mode = arguments[1];
    long rowCount = Long.parseLong(arguments[2]);
    List<String> tables = List.of(arguments).subList(3, arguments.length);
    try (SparkSession spark = startSpark(directory)) {
      if (mode.equals("create")) {
        createTable(spark, rowCount);
      }
      for (String table : tables) {
        long sourceRowCount = Long.parseLong(table.replaceAll(".*_", ""));
        String source = directory + "/source_" + sourceRowCount;
        if (mode.equals("create")) {
          spark.sql(formatRows(sourceRowCount, rowCount, 2)).write().mode("ignore").parquet(source);
        } else {
          spark.read().parquet(source).createOrReplaceTempView("source");
          long startNanos = System.nanoTime();
          spark.sql(formatMerge(mode, table));
          System.out.printf("%s %s %d ms%n", mode, table, (System.nanoTime() - startNanos) / 1_000_000);
        }
      }
    }
  }

  private static SparkSession startSpark(String directory) {
    return SparkSession.builder()
        .master("local[*]")
        .config("spark.ui.enabled", false)
        .config("spark.log.level", "WARN")
        .config("spark.sql.catalog.lake", "io.tablelog.spark.TablelogCatalog")
        .config("spark.sql.catalog.lake.warehouse", directory + "/warehouse")
        .config("spark.sql.defaultCatalog", "lake")
        .config("spark.sql.warehouse.dir", directory + "/spark-warehouse")
        .getOrCreate();
  }

  private static void createTable(SparkSession spark, long rowCount) {
    spark.sql("CREATE TABLE vectors (id BIGINT, part INT, amount BIGINT) PARTITIONED BY (part)");
    spark.sql("INSERT INTO vectors " + formatRows(rowCount, rowCount, 1));
  }

  /** Returns {@code count} evenly spaced rows. Their ids are unordered, so bounds prune nothing. */
  private static String formatRows(long count, long tableRowCount, int amount) {
    return """
        SELECT number * 2654435761 %% 4294967296 AS id, CAST(number * %d DIV %d AS INT) AS part, %dL AS amount
        FROM (SELECT id * %d DIV %d AS number FROM range(%d))
        """
        .formatted(PARTITION_COUNT, tableRowCount, amount, tableRowCount, count, count);
  }

  private static String formatMerge(String mode, String table) {
    return mode.equals("call")
        ? "CALL lake.system.merge(table => '%s', source => 'source', key => 'id, part')".formatted(table)
        : """
          MERGE INTO %s t USING source s ON t.id = s.id AND t.part = s.part
          WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *
          """.formatted(table);
  }
}
