package io.tablelog.flink;

import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;

/**
 * SQL jobs that write each id below {@link #ROW_COUNT} once. Stored savepoints depend on their
 * plans.
 */
enum SqlSequenceJob {
  /** The sink is chained to the source. */
  COPY("SELECT n, CAST(n % 3 AS INT) FROM source WHERE n < 200"),
  /** The sink is chained to an operator with keyed state. */
  DEDUPLICATE(
      """
      SELECT id, CAST(id % 3 AS INT) FROM (
        SELECT id, ROW_NUMBER() OVER (PARTITION BY id ORDER BY arrival) AS occurrence FROM source)
      WHERE occurrence = 1
      """);

  static final int ROW_COUNT = 200;

  private final String query;

  SqlSequenceJob(String query) {
    this.query = query;
  }

  TableResult startJob(
      StreamExecutionEnvironment environment,
      String warehouse,
      int rowsPerSecond,
      boolean assumesAlignedState) {
    StreamTableEnvironment tables = StreamTableEnvironment.create(environment);
    tables.executeSql(
        """
        CREATE TABLE source (n BIGINT, id AS n %% 200, arrival AS PROCTIME()) WITH (
          'connector' = 'datagen', 'rows-per-second' = '%d',
          'fields.n.kind' = 'sequence', 'fields.n.start' = '0', 'fields.n.end' = '399')
        """
            .formatted(rowsPerSecond));
    tables.executeSql(
        "CREATE TABLE t (id BIGINT, p INT) WITH ('connector' = 'tablelog', 'warehouse' = '%s', 'assume-aligned-state' = '%s')"
            .formatted(warehouse, assumesAlignedState));
    return tables.executeSql("INSERT INTO t " + query);
  }
}
