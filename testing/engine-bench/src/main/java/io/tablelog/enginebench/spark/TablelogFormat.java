package io.tablelog.enginebench.spark;

import io.tablelog.enginebench.workload.Deployment;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.StreamingQuery;

/** Tablelog with its default settings. */
public record TablelogFormat() implements TableFormat {
  private static final String CATALOG = "spark.sql.catalog.tablelog";

  @Override
  public String getName() {
    return "tablelog";
  }

  @Override
  public String qualifyName(String table) {
    return "tablelog.default." + table;
  }

  @Override
  public Map<String, String> getSparkSettings(Deployment deployment) {
    Map<String, String> settings = new HashMap<>();
    settings.put(CATALOG, "io.tablelog.spark.TablelogCatalog");
    settings.put(CATALOG + ".warehouse", deployment.getTablelogWarehouse());
    settings.put(CATALOG + ".servers", deployment.getServers());
    deployment
        .environment()
        .forEach((name, value) -> settings.put(CATALOG + ".environment." + name, value));
    return settings;
  }

  @Override
  public String getTableProperties() {
    return "";
  }

  @Override
  public void runStatement(
      SparkSession session, String statement, String writerId, long batchNumber) {
    session.conf().set("spark.tablelog.writerId", writerId);
    session.conf().set("spark.tablelog.batchNumber", batchNumber);
    session.sql(statement);
  }

  @Override
  public StreamingQuery startSink(DataStreamWriter<Row> writer, String table, String writerId)
      throws TimeoutException {
    return writer.option("writer-id", writerId).toTable(qualifyName(table));
  }
}
