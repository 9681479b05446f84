package io.tablelog.enginebench.spark;

import io.tablelog.enginebench.workload.Deployment;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.apache.iceberg.spark.CommitMetadata;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.StreamingQuery;

/**
 * Iceberg format 3 with deletion vectors and its default, serializable isolation. Its catalog is a
 * local SQLite file, which has no latency, and its commit retries never run out.
 */
public record IcebergFormat() implements PeerFormat {
  private static final String CATALOG = "spark.sql.catalog.iceberg";

  @Override
  public String getName() {
    return "iceberg";
  }

  @Override
  public String qualifyName(String table) {
    return "iceberg.default." + table;
  }

  @Override
  public Map<String, String> getSparkSettings(Deployment deployment) {
    Map<String, String> settings = new HashMap<>();
    settings.put(CATALOG, "org.apache.iceberg.spark.SparkCatalog");
    settings.put(CATALOG + ".type", "jdbc");
    settings.put(
        CATALOG + ".uri",
        "jdbc:sqlite:" + deployment.directory() + "/iceberg.db?busy_timeout=60000");
    settings.put(CATALOG + ".warehouse", deployment.peerLocation() + "/iceberg");
    settings.put(CATALOG + ".io.manifest.cache-enabled", "true");
    deployment
        .getIcebergFileIoProperties()
        .forEach((name, value) -> settings.put(CATALOG + "." + name, value));
    return settings;
  }

  @Override
  public String getTableProperties() {
    return """
        TBLPROPERTIES ('format-version' = '3', 'commit.retry.num-retries' = '10000',
          'write.merge.mode' = 'merge-on-read', 'write.delete.mode' = 'merge-on-read')
        """;
  }

  @Override
  public void runStatement(
      SparkSession session, String statement, String writerId, long batchNumber) {
    CommitMetadata.withCommitProperties(
        Map.of("label", PeerFormat.formatLabel(writerId, batchNumber)),
        () -> session.sql(statement),
        RuntimeException.class);
  }

  @Override
  public StreamingQuery startSink(DataStreamWriter<Row> writer, String table, String writerId)
      throws TimeoutException {
    return writer
        .option("snapshot-property.label", writerId)
        .option("fanout-enabled", true)
        .toTable(qualifyName(table));
  }

  @Override
  public String formatCompaction(String table) {
    // The size limit leaves the loaded files alone.
    return """
        CALL iceberg.system.rewrite_data_files(table => '%s',
          options => map('min-file-size-bytes', '33554432', 'partial-progress.enabled', 'true'))
        """
        .formatted(table);
  }

  @Override
  public Dataset<Row> queryHistory(SparkSession spark, String table) {
    // Snapshots are listed in the order of their commits.
    return spark.sql(
        """
        SELECT coalesce(summary['label'], ''), unix_millis(committed_at),
          coalesce(bigint(summary['added-records']), 0),
          coalesce(bigint(summary['added-data-files']), 0)
            - coalesce(bigint(summary['deleted-data-files']), 0)
        FROM %s.snapshots
        """
            .formatted(table));
  }
}
