package io.tablelog.connectorfaults.spark;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.StreamingQuery;

/**
 * Runs one stream from the table {@code input} to {@code events} for each argument, a writer's
 * name. It exits once the file {@code end-of-input} exists and the streams have caught up.
 */
public final class StreamJob {
  /** The one stream of the table that needs no writer id. */
  private static final String DEFAULT_WRITER = "spark-0";

  private StreamJob() {}

  public static void main(String[] writers) throws Exception {
    SparkSession spark = SparkSession.builder().getOrCreate();
    String checkpointRoot = spark.conf().get("spark.sql.streaming.checkpointLocation");
    List<StreamingQuery> queries = new ArrayList<>();
    for (String writer : writers) {
      queries.add(
          spark
              .readStream()
              .table("input")
              .selectExpr("'" + writer + "' AS writer", "id", "int(id % 3) AS p", "0 AS revision")
              .coalesce(2)
              .writeStream()
              .option("checkpointLocation", checkpointRoot + "/" + writer)
              .options(writer.equals(DEFAULT_WRITER) ? Map.of() : Map.of("writer-id", writer))
              .toTable("events"));
    }
    exitAfterInput(spark, queries);
  }

  static void exitAfterInput(SparkSession spark, List<StreamingQuery> queries) throws Exception {
    while (!Files.exists(Path.of("end-of-input"))) {
      spark.streams().awaitAnyTermination(200);
    }
    queries.forEach(StreamingQuery::processAllAvailable);
    System.exit(0);
  }
}
