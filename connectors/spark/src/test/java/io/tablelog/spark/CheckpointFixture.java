package io.tablelog.spark;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.Trigger;

/**
 * The streams of {@code fixtures/checkpoints-N.zip}. Each archive is the directory that {@link
 * #main} writes on the connector of release N (667468c, 9b1592aa, 6a28fa52 and 0b923a3e), without
 * Hadoop's checksums. The first one lacks the sink {@code seeded}.
 */
record CheckpointFixture(SparkSession spark, Path directory) {
  /** Each is the name of a sink table and of its checkpoint. */
  static final List<String> SINKS = List.of("default_id", "named", "each_batch", "seeded");

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    try (SparkSession spark =
        SparkSession.builder()
            .master("local[1]")
            .config("spark.sql.catalog.lake", TablelogCatalog.class.getName())
            .config("spark.sql.catalog.lake.warehouse", directory.resolve("warehouse").toString())
            .config("spark.sql.defaultCatalog", "lake")
            .getOrCreate()) {
      spark.sql("CREATE TABLE input (id BIGINT, p STRING) PARTITIONED BY (p)");
      spark.sql("INSERT INTO input VALUES (1, 'a'), (2, 'b'), (3, 'c')");
      for (String sink : SINKS) {
        new CheckpointFixture(spark, directory).runStream(sink, sink);
      }
    }
  }

  void runStream(String sink, String checkpoint) throws Exception {
    Dataset<Row> input =
        spark
            .readStream()
            .options(
                sink.equals("named")
                    ? Map.of("starting-version", "2")
                    : Map.of("max-files-per-trigger", "2"))
            .table("input");
    DataStreamWriter<Row> writer =
        (sink.equals("seeded")
                ? input
                    .where("rand(7) >= 0")
                    .join(spark.table("input").select("id"), "id")
                    .selectExpr("id", "upper(p) AS p")
                : input)
            .writeStream()
            .option("checkpointLocation", directory.resolve(checkpoint).toString())
            .trigger(Trigger.AvailableNow());
    spark.sql("CREATE TABLE IF NOT EXISTS " + sink + " (id BIGINT, p STRING)");
    VoidFunction2<Dataset<Row>, Long> append =
        (rows, epoch) ->
            rows.writeTo(sink).option("writer-id", "loader").option("batch-number", epoch).append();
    var query =
        switch (sink) {
          case "each_batch" -> writer.foreachBatch(append).start();
          case "named" -> writer.option("writer-id", "loader").toTable(sink);
          case "seeded" -> writer.queryName("seeded").toTable(sink);
          default -> writer.toTable(sink);
        };
    query.awaitTermination();
  }
}
