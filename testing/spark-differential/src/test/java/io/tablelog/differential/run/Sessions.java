package io.tablelog.differential.run;

import io.delta.sql.DeltaSparkSessionExtension;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.streaming.checkpointing.FileSystemBasedCheckpointFileManager;

/** The parents of all sessions. They share one local Spark application. */
final class Sessions {
  static final SparkSession PLAIN = createBuilder().create();

  static final SparkSession WITH_DELTA =
      createBuilder()
          .withExtensions(new DeltaSparkSessionExtension())
          .config(
              "spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog")
          .create();

  private Sessions() {}

  private static SparkSession.Builder createBuilder() {
    return SparkSession.builder()
        .master("local[4]")
        .config("spark.driver.host", "127.0.0.1")
        .config("spark.driver.bindAddress", "127.0.0.1")
        .config("spark.ui.enabled", false)
        // Spark skips a cached batch by bounds that ignore NaN, whatever the format.
        .config("spark.sql.inMemoryColumnarStorage.partitionPruning", false)
        .config("spark.sql.ui.explainMode", "simple")
        .config("spark.sql.ui.retainedExecutions", 10)
        .config("spark.sql.artifact.isolation.enabled", false)
        .config("spark.sql.codegen.cache.maxEntries", 2000)
        .config("spark.buffer.pageSize", "1m")
        .config("spark.hadoop.fs.file.impl", PlainLocalFileSystem.class.getName())
        .config("spark.delta.logStore.file.impl", "io.delta.storage.LocalLogStore")
        .config(
            "spark.sql.streaming.checkpointFileManagerClass",
            FileSystemBasedCheckpointFileManager.class.getName())
        .config("spark.sql.shuffle.partitions", 2)
        .config("spark.sql.leafNodeDefaultParallelism", 2)
        .config("spark.sql.session.timeZone", "UTC")
        .config("spark.sql.datetime.java8API.enabled", true)
        .config("spark.sql.warehouse.dir", "target/spark-warehouse");
  }
}
