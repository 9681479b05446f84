package io.tablelog.spark;

import java.nio.file.Path;
import java.util.List;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.Trigger;

/**
 * The streams of {@code fixtures/upsert-checkpoints-4.zip}, which is the directory that {@link
 * #main} writes on the connector of 0.2.0 (0b923a3e), without Hadoop's checksums. Each stream has
 * committed the micro-batches 0 and 1 to a table with a key.
 */
record UpsertCheckpointFixture(SparkSession spark, Path directory) {
  /** Each is the name of a sink table and of its checkpoint. */
  private static final List<String> SINKS =
      List.of("upserted", "function_upserted", "counted", "function_merged");

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    try (SparkSession spark =
        SparkSession.builder()
            .master("local[1]")
            .config("spark.sql.shuffle.partitions", 1)
            .config("spark.sql.catalog.lake", TablelogCatalog.class.getName())
            .config("spark.sql.catalog.lake.warehouse", directory.resolve("warehouse").toString())
            .config("spark.sql.defaultCatalog", "lake")
            .getOrCreate()) {
      spark.sql("CREATE TABLE input (op STRING, id BIGINT, n BIGINT)");
      for (String changes :
          List.of("('c', 1, 10), ('c', 2, 10), ('c', 3, 10)", "('u', 1, 20), ('d', 2, 30)")) {
        spark.sql("INSERT INTO input VALUES " + changes);
        for (String sink : SINKS) {
          spark.sql(
              "CREATE TABLE IF NOT EXISTS %s (id BIGINT, n BIGINT) TBLPROPERTIES ('primary-key' = 'id'%s)"
                  .formatted(sink, sink.endsWith("upserted") ? ", 'sequence-column' = 'n'" : ""));
          new UpsertCheckpointFixture(spark, directory).runStream(sink);
        }
      }
    }
  }

  /** The sinks "counted" and "function_merged" get each key's number of changes. */
  void runStream(String sink) throws Exception {
    Dataset<Row> input = spark.readStream().table("input");
    DataStreamWriter<Row> writer =
        (sink.equals("counted") ? input.groupBy("id").count().toDF("id", "n") : input)
            .writeStream()
            .option("checkpointLocation", directory.resolve(sink).toString())
            .trigger(Trigger.AvailableNow());
    VoidFunction2<Dataset<Row>, Long> upsert = UpsertCheckpointFixture::upsertChanges;
    VoidFunction2<Dataset<Row>, Long> merge = UpsertCheckpointFixture::mergeCounts;
    var query =
        switch (sink) {
          case "function_upserted" -> writer.foreachBatch(upsert).start();
          case "function_merged" -> writer.foreachBatch(merge).start();
          case "counted" -> writer.outputMode("update").option("upsert", true).toTable(sink);
          default -> writer.option("upsert", true).option("operation-column", "op").toTable(sink);
        };
    query.awaitTermination();
  }

  private static void upsertChanges(Dataset<Row> changes, long epoch) throws Exception {
    changes
        .writeTo("function_upserted")
        .option("upsert", true)
        .option("operation-column", "op")
        .option("writer-id", "loader")
        .option("batch-number", epoch)
        .append();
  }

  private static void mergeCounts(Dataset<Row> changes, long epoch) {
    SparkSession session = changes.sparkSession();
    changes.createOrReplaceTempView("changes");
    session.conf().set("spark.tablelog.writerId", "loader");
    session.conf().set("spark.tablelog.batchNumber", epoch);
    session.sql(
        """
        MERGE INTO function_merged t USING (SELECT id, count(*) AS n FROM changes GROUP BY id) s
        ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = t.n + s.n WHEN NOT MATCHED THEN INSERT *""");
  }
}
