package io.tablelog.enginebench.spark;

import io.tablelog.enginebench.workload.Deployment;
import java.util.HashMap;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.StreamingQuery;

/**
 * Delta Lake with deletion vectors and its default, serializable isolation.
 *
 * @param location the directory or {@code s3://} prefix of its tables
 */
public record DeltaFormat(String location) implements PeerFormat {
  private static final String S3A = "spark.hadoop.fs.s3a.";

  @Override
  public String getName() {
    return "delta";
  }

  @Override
  public String qualifyName(String table) {
    return "delta.`" + getPath(table) + "`";
  }

  @Override
  public Map<String, String> getSparkSettings(Deployment deployment) {
    Map<String, String> settings = new HashMap<>();
    settings.put("spark.sql.extensions", "io.delta.sql.DeltaSparkSessionExtension");
    settings.put(
        "spark.sql.catalog.spark_catalog", "org.apache.spark.sql.delta.catalog.DeltaCatalog");
    settings.put("spark.databricks.delta.snapshotPartitions", "2");
    settings.put("spark.databricks.delta.optimize.minFileSize", "33554432");
    settings.put("spark.sql.parquet.compression.codec", "zstd");
    if (deployment.usesObjectStore()) {
      settings.put(S3A + "endpoint", deployment.getVariable("AWS_ENDPOINT_URL"));
      settings.put(S3A + "endpoint.region", deployment.getVariable("AWS_REGION"));
      settings.put(S3A + "access.key", deployment.getVariable("AWS_ACCESS_KEY_ID"));
      settings.put(S3A + "secret.key", deployment.getVariable("AWS_SECRET_ACCESS_KEY"));
      settings.put(S3A + "path.style.access", "true");
      settings.put(S3A + "change.detection.version.required", "false");
    }
    return settings;
  }

  @Override
  public String getTableProperties() {
    return "TBLPROPERTIES ('delta.enableDeletionVectors' = 'true')";
  }

  @Override
  public void runStatement(
      SparkSession session, String statement, String writerId, long batchNumber) {
    session
        .conf()
        .set(
            "spark.databricks.delta.commitInfo.userMetadata",
            PeerFormat.formatLabel(writerId, batchNumber));
    session.sql(statement);
  }

  @Override
  public StreamingQuery startSink(DataStreamWriter<Row> writer, String table, String writerId) {
    return writer.format("delta").option("userMetadata", writerId).start(getPath(table));
  }

  @Override
  public String formatCompaction(String table) {
    return "OPTIMIZE " + table;
  }

  @Override
  public Dataset<Row> queryHistory(SparkSession spark, String table) {
    spark.sql("DESCRIBE HISTORY " + table).createOrReplaceTempView("history");
    return spark.sql(
        """
        SELECT coalesce(userMetadata, ''), unix_millis(timestamp),
          bigint(coalesce(operationMetrics.numOutputRows, '0')),
          bigint(coalesce(operationMetrics.numFiles, operationMetrics.numAddedFiles,
              operationMetrics.numTargetFilesAdded, '0'))
            - bigint(coalesce(operationMetrics.numRemovedFiles,
              operationMetrics.numTargetFilesRemoved, '0'))
        FROM history ORDER BY version
        """);
  }

  private String getPath(String table) {
    return location.replace("s3://", "s3a://") + "/delta/" + table;
  }
}
