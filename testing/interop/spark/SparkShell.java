import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.Trigger;

/**
 * Runs each line of stdin in a local Spark, and prints a line of JSON with its rows or its error.
 * System properties configure the catalogs. The line {@code STREAM SOURCE CHECKPOINT TABLE} appends
 * the new Parquet files of a directory, one in each epoch.
 */
public final class SparkShell {
  private static final String ROW_AS_JSON =
      """
      to_json(struct(*), map(
        'timestampFormat', "yyyy-MM-dd'T'HH:mm:ss.SSSSSSXXX",
        'timestampNTZFormat', "yyyy-MM-dd'T'HH:mm:ss.SSSSSS"))""";

  public static void main(String[] arguments) throws Exception {
    try (SparkSession spark = SparkSession.builder().master("local[2]").getOrCreate()) {
      BufferedReader input =
          new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
      for (String sql = input.readLine(); sql != null; sql = input.readLine()) {
        try {
          if (sql.startsWith("STREAM ")) {
            runStream(spark, sql.split(" "));
            System.out.println("{\"rows\": []}");
            continue;
          }
          System.out.println(
              "{\"rows\": %s}"
                  .formatted(
                      spark.sql(sql).selectExpr(ROW_AS_JSON).as(Encoders.STRING()).collectAsList()));
        } catch (Exception failure) {
          failure.printStackTrace();
          System.out.println(
              new ObjectMapper().writeValueAsString(Map.of("error", failure.toString())));
        }
      }
    }
  }

  private static void runStream(SparkSession spark, String[] words) throws Exception {
    spark
        .readStream()
        .schema(spark.table(words[3]).schema())
        .option("maxFilesPerTrigger", 1)
        .parquet(words[1])
        .writeStream()
        .format("iceberg")
        .option("checkpointLocation", words[2])
        .trigger(Trigger.AvailableNow())
        .toTable(words[3])
        .awaitTermination();
  }
}
