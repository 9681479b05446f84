import java.nio.file.Files;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.apache.spark.sql.streaming.StreamingQueryProgress;

/**
 * Times triggers of 1,000 rows. Each argument is one query, as CHECKPOINT:TRIGGER_COUNT, where
 * CHECKPOINT is "local", "store", or "stateful" for a deduplicating query on the store.
 */
public final class SparkTriggers {
  public static void main(String[] arguments) throws Exception {
    SparkSession spark =
        SparkSession.builder()
            .master("local[4]")
            .config("spark.ui.enabled", false)
            .config("spark.log.level", "ERROR")
            .config("spark.sql.shuffle.partitions", 4)
            .config("spark.sql.streaming.numRecentProgressUpdates", 10_000)
            .config("spark.sql.catalog.lake", "io.tablelog.spark.TablelogCatalog")
            .config("spark.sql.catalog.lake.warehouse", System.getenv("TABLELOG_WAREHOUSE"))
            .config("spark.hadoop.fs.s3a.endpoint", System.getenv("AWS_ENDPOINT_URL"))
            .config("spark.hadoop.fs.s3a.endpoint.region", System.getenv("AWS_REGION"))
            .config("spark.hadoop.fs.s3a.access.key", System.getenv("AWS_ACCESS_KEY_ID"))
            .config("spark.hadoop.fs.s3a.secret.key", System.getenv("AWS_SECRET_ACCESS_KEY"))
            .config("spark.hadoop.fs.s3a.path.style.access", true)
            .getOrCreate();
    for (String argument : arguments) {
      runQuery(spark, argument.split(":")[0], Integer.parseInt(argument.split(":")[1]));
    }
    spark.stop();
  }

  private static void runQuery(SparkSession spark, String kind, int triggerCount) throws Exception {
    String name = "t" + System.nanoTime();
    String table = "lake.default." + name;
    spark.sql("CREATE TABLE " + table + " (id BIGINT, day INT, tag STRING, score DOUBLE) PARTITIONED BY (day)");
    String checkpoint =
        kind.equals("local")
            ? Files.createTempDirectory(name).toString()
            : System.getenv("TABLELOG_WAREHOUSE").replace("s3:", "s3a:") + "-checkpoints/" + name;
    Dataset<Row> rows =
        spark
            .readStream()
            .format("rate-micro-batch")
            .option("rowsPerBatch", 1000)
            .option("numPartitions", 1)
            .load()
            .selectExpr("value id", "int(value / 1e6) day", "concat('tag-', hash(value) % 500) tag", "sqrt(value) score");
    long startNanos = System.nanoTime();
    StreamingQuery query =
        (kind.equals("stateful") ? rows.dropDuplicates("id") : rows)
            .writeStream()
            .option("checkpointLocation", checkpoint)
            .toTable(table);
    awaitTriggers(query, 1);
    System.out.printf("%s: start to end of first trigger %.0f ms;", kind, (System.nanoTime() - startNanos) / 1e6);
    awaitTriggers(query, triggerCount);
    List<StreamingQueryProgress> triggers = Arrays.asList(query.recentProgress());
    query.stop();
    for (String phase : List.of("triggerExecution", "addBatch", "walCommit", "commitOffsets")) {
      long[] millis = triggers.stream().skip(1).mapToLong(trigger -> trigger.durationMs().get(phase)).sorted().toArray();
      System.out.printf(
          " %s first %d, p50 %d, max %d;",
          phase, triggers.get(0).durationMs().get(phase), millis[millis.length / 2], millis[millis.length - 1]);
    }
    Row totals = spark.sql("SELECT count(*), count(DISTINCT id) FROM " + table).head();
    System.out.println(totals.getLong(0) == totals.getLong(1) && totals.getLong(0) >= 1000L * triggerCount ? "" : " WRONG ROWS");
  }

  private static void awaitTriggers(StreamingQuery query, int count) throws Exception {
    while (query.recentProgress().length < count) {
      query.awaitTermination(10);
    }
  }
}
