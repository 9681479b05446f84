package io.tablelog.enginebench.check;

import io.tablelog.enginebench.workload.Columns;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.XXH64;

/**
 * An order-independent summary of rows that covers all of their values.
 *
 * @param hashSum the sum of a 32-bit hash of each row's user id, day, revision and seed
 * @param wrongPayloadCount the number of rows whose payload is not that of their seed
 */
public record RowDigest(long rowCount, long hashSum, long wrongPayloadCount) {
  static final RowDigest EMPTY = new RowDigest(0, 0, 0);

  private static final long SPARK_HASH_SEED = 42;

  /** Reads every value of {@code table}. */
  public static RowDigest readDigest(SparkSession spark, String table) {
    Row sums =
        spark
            .table(table)
            .selectExpr(
                "count(*)",
                "sum(shiftright(xxhash64(user_id, day, revision, seed), 32))",
                "count_if(NOT (" + Columns.formatPayloadCheck() + "))")
            .first();
    return new RowDigest(sums.getLong(0), sums.getLong(1), sums.getLong(2));
  }

  RowDigest addDigest(RowDigest other) {
    return new RowDigest(
        rowCount + other.rowCount,
        hashSum + other.hashSum,
        wrongPayloadCount + other.wrongPayloadCount);
  }

  static long hashRow(long userId, int day, long revision, long seed) {
    long keyHash = XXH64.hashInt(day, XXH64.hashLong(userId, SPARK_HASH_SEED));
    return XXH64.hashLong(seed, XXH64.hashLong(revision, keyHash)) >> 32;
  }
}
