package io.tablelog.connectorfaults.spark;

import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.StreamingQuery;

/**
 * Upserts the running count of each key of {@code input} into {@code counts}. Its two streams write
 * different columns of the same rows: one through the sequencer, and one on the executors.
 */
public final class UpsertJob {
  private UpsertJob() {}

  public static void main(String[] arguments) throws Exception {
    int keyCount = Integer.parseInt(arguments[0]);
    SparkSession spark = SparkSession.builder().getOrCreate();
    String checkpointRoot = spark.conf().get("spark.sql.streaming.checkpointLocation");
    List<StreamingQuery> queries = new ArrayList<>();
    for (String writer : List.of("collected", "sharded")) {
      queries.add(
          spark
              .readStream()
              .table("input")
              .selectExpr("id % " + keyCount + " AS id")
              .groupBy("id")
              .count()
              .toDF("id", writer)
              .writeStream()
              .outputMode("update")
              .option("upsert", true)
              .option("writer-id", writer)
              .option("shard-size-bytes", writer.equals("sharded") ? "5k" : "32m")
              .option("checkpointLocation", checkpointRoot + "/" + writer)
              .toTable("counts"));
    }
    StreamJob.exitAfterInput(spark, queries);
  }
}
