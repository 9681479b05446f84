package io.tablelog.promisecheck.workload;

import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.promisecheck.history.Row;
import io.tablelog.promisecheck.history.RowRange;
import java.time.Duration;
import java.util.List;
import java.util.Random;

/** The table and the timeouts of a run. They are short, so that faults outlast them. */
public final class Workload {
  public static final String TABLE_NAME = "audit";
  public static final TableDefinition DEFINITION =
      TableDefinition.parseText("part int, id bigint, val bigint", "part");
  public static final Duration RETENTION = Duration.ofSeconds(3);
  public static final Duration ERASURE_DEADLINE = Duration.ofSeconds(8);
  public static final Duration LEASE_TIMEOUT = Duration.ofSeconds(6);
  public static final CleanupOptions CLEANUP_OPTIONS =
      CleanupOptions.DEFAULT.withRetention(RETENTION);

  static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

  /** For the keyed clients that never commit directly, so that they outlast a failover. */
  static final Duration LONG_REQUEST_TIMEOUT = Duration.ofSeconds(20);

  public static final int PARTITION_COUNT = 8;
  static final int ID_COUNT = 100;

  private Workload() {}

  /** Returns a partition; low ones are much busier. */
  static int choosePartition(Random random) {
    return Math.min(random.nextInt(PARTITION_COUNT), random.nextInt(PARTITION_COUNT));
  }

  static RowRange chooseRange(Random random, int partition) {
    int minId = random.nextInt(ID_COUNT);
    return new RowRange(partition, minId, minId + random.nextInt(ID_COUNT / 2));
  }

  /** Returns 1 to 4 rows in {@code range}, with distinct ids. */
  static List<Row> createRows(Random random, RowRange range) {
    return random
        .longs(1 + random.nextInt(4), range.minId(), range.maxId() + 1)
        .distinct()
        .boxed()
        .toList()
        .stream()
        .map(id -> new Row(range.partition(), id, random.nextInt(1_000_000_000)))
        .toList();
  }

  static List<Row> createRows(Random random) {
    return createRows(random, chooseRange(random, choosePartition(random)));
  }
}
