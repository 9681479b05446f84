package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;

/** The limits on the input of one job. Each check throws {@link IllegalArgumentException}. */
public final class WriteLimits {
  /** The limit on a table's fields, nested ones included. A writer allocates buffers for each. */
  private static final int MAX_FIELD_COUNT = 4096;

  /** The limit on the partitions of one input, each of which needs a file. */
  private static final int MAX_PARTITION_COUNT = 10_000;

  private WriteLimits() {}

  public static void checkFieldCount(Schema schema) {
    int fieldCount = schema.getFieldsById().size();
    checkArgument(
        fieldCount <= MAX_FIELD_COUNT,
        "The table has %s columns and nested fields, but the limit for a write is %s",
        fieldCount,
        MAX_FIELD_COUNT);
  }

  /** Checks the number of partitions that the input has had so far. */
  public static void checkPartitionCount(TableDefinition definition, long partitionCount) {
    if (partitionCount > MAX_PARTITION_COUNT) {
      throw new IllegalArgumentException(
          "The input has at least %s partitions of %s, but the limit for one write is %s; split the input, or partition by a column with fewer values"
              .formatted(
                  partitionCount,
                  definition.getPartitionSpec().formatTerms(definition.getSchema()),
                  MAX_PARTITION_COUNT));
    }
  }
}
