package io.tablelog.connectorfaults.spark;

import org.apache.spark.sql.SparkSession;

/**
 * Upserts the even ids of a range into {@code events}. The arguments are the syntax ({@code
 * procedure} or {@code sql}), the writers' names, the revision, and the range's start and end.
 */
public final class MergeJob {
  private MergeJob() {}

  public static void main(String[] arguments) {
    String revision = arguments[2];
    SparkSession spark = SparkSession.builder().getOrCreate();
    spark.sql(
        """
        CREATE TEMPORARY VIEW changes AS
        SELECT explode(split('%s', ',')) AS writer, id, int(id %% 3) AS p, %s AS revision
        FROM range(%s, %s, 2)"""
            .formatted(arguments[1], revision, arguments[3], arguments[4]));
    switch (arguments[0]) {
      case "procedure" -> callProcedure(spark, revision);
      case "sql" -> runStatement(spark, revision);
      default ->
          throw new IllegalArgumentException(
              "syntax=" + arguments[0] + "; expected procedure or sql");
    }
    spark.stop();
  }

  private static void callProcedure(SparkSession spark, String batchNumber) {
    String call =
        """
        CALL lake.system.merge(table => 'events', source => 'changes', key => 'p, writer, id',
          writer_id => 'merge', batch_number => %s)"""
            .formatted(batchNumber);
    System.out.println("version " + spark.sql(call).first().<Long>getAs("version"));
  }

  private static void runStatement(SparkSession spark, String batchNumber) {
    spark.conf().set("spark.tablelog.writerId", "merge");
    spark.conf().set("spark.tablelog.batchNumber", batchNumber);
    spark.sql(
        """
        MERGE INTO events e USING changes c ON e.p = c.p AND e.writer = c.writer AND e.id = c.id
        WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *""");
    System.out.println("version " + spark.conf().get("spark.tablelog.lastCommit.version"));
  }
}
