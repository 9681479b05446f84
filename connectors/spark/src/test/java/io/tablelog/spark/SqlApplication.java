package io.tablelog.spark;

import org.apache.spark.sql.SparkSession;

/** An application for {@code spark-submit} that runs each argument as a statement. */
public final class SqlApplication {
  private SqlApplication() {}

  public static void main(String[] statements) {
    SparkSession spark = SparkSession.builder().getOrCreate();
    for (String statement : statements) {
      spark.sql(statement).show();
    }
    spark.stop();
  }
}
