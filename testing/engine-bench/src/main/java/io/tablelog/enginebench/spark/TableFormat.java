package io.tablelog.enginebench.spark;

import io.tablelog.enginebench.workload.Deployment;
import java.io.Serializable;
import java.util.Map;
import java.util.concurrent.TimeoutException;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.StreamingQuery;

/** How Spark uses one table format. */
public interface TableFormat extends Serializable {
  /** Returns the name in {@code USING}, and in reports. */
  String getName();

  /** Returns the full name of {@code table}. */
  String qualifyName(String table);

  /** Returns the Spark settings that define the format's catalog. */
  Map<String, String> getSparkSettings(Deployment deployment);

  /**
   * Returns the clause of {@code CREATE TABLE} that turns deletion vectors on, if one is needed.
   */
  String getTableProperties();

  /** Runs {@code statement}, so that the table's history names its writer and batch. */
  void runStatement(SparkSession session, String statement, String writerId, long batchNumber);

  /** Starts a stream into {@code table}, whose commits the history names {@code writerId}. */
  StreamingQuery startSink(DataStreamWriter<Row> writer, String table, String writerId)
      throws TimeoutException;
}
