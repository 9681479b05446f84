package io.tablelog.enginebench.check;

import io.tablelog.enginebench.workload.Columns;
import io.tablelog.enginebench.workload.KeyType;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.expressions.XXH64;
import org.apache.spark.unsafe.types.UTF8String;

/**
 * An order-independent summary of rows that covers all of their values.
 *
 * @param hashSum the sum of a 32-bit hash of each row's user id, day, revision and two seeds
 * @param wrongPayloadCount the number of rows whose payload is not that of their seeds
 */
public record RowDigest(long rowCount, long hashSum, long wrongPayloadCount) {
  public static final RowDigest EMPTY = new RowDigest(0, 0, 0);

  private static final long SPARK_HASH_SEED = 42;

  /** Reads every value of {@code rows}. */
  public static RowDigest readDigest(Dataset<Row> rows) {
    // xxhash64 skips a null, so a seed that is absent needs a value of its own.
    String hash =
        "xxhash64(user_id, day, revision, coalesce(seed, %1$dL), coalesce(second_seed, %1$dL))"
            .formatted(ModelRow.NULL_SEED);
    Row sums =
        rows.selectExpr("*", Columns.formatSecondSeed() + " AS second_seed")
            .selectExpr(
                "count(*)",
                "coalesce(sum(shiftright(" + hash + ", 32)), 0)",
                "count_if(NOT (" + Columns.formatPayloadCheck("second_seed") + "))")
            .first();
    return new RowDigest(sums.getLong(0), sums.getLong(1), sums.getLong(2));
  }

  public RowDigest addDigest(RowDigest other) {
    return new RowDigest(
        rowCount + other.rowCount,
        hashSum + other.hashSum,
        wrongPayloadCount + other.wrongPayloadCount);
  }

  static long hashKey(KeyType keyType, long userId) {
    return switch (keyType) {
      case BIGINT -> XXH64.hashLong(userId, SPARK_HASH_SEED);
      case UUID ->
          XXH64.hashUTF8String(
              UTF8String.fromString((String) keyType.createKey(userId)), SPARK_HASH_SEED);
    };
  }

  static long hashRow(long keyHash, ModelRow row) {
    long hash = XXH64.hashLong(row.revision(), XXH64.hashInt(row.day(), keyHash));
    return XXH64.hashLong(row.secondSeed(), XXH64.hashLong(row.firstSeed(), hash)) >> 32;
  }
}
