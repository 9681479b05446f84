package io.tablelog.flink;

import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableResult;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;

/** SQL jobs that upsert into the keyed table t. Stored savepoints depend on their plans. */
enum SqlUpsertJob {
  /** Counts the two rows of each id. */
  AGGREGATE("SELECT id, CAST(count(*) AS STRING), 'Rome' FROM source GROUP BY id"),
  /** Keeps the column city. */
  COLUMN_LIST("(id, tag) SELECT id, CAST(count(*) AS STRING) FROM source GROUP BY id"),
  /** Has no keyed state, and writes each id once. */
  INSERT_ONLY("SELECT n, '2', 'Rome' FROM source WHERE n < 100"),
  /** Copies the changelog of the table "origin", and never ends. */
  CHANGELOG("SELECT * FROM origin");

  static final int KEY_COUNT = 100;

  private final String query;

  SqlUpsertJob(String query) {
    this.query = query;
  }

  TableResult startJob(
      StreamExecutionEnvironment environment, String warehouse, int rowsPerSecond) {
    StreamTableEnvironment tables = StreamTableEnvironment.create(environment);
    tables.executeSql(
        "CREATE CATALOG lake WITH ('type' = 'tablelog', 'warehouse' = '%s')".formatted(warehouse));
    tables.useCatalog("lake");
    tables.executeSql(
        """
        CREATE TEMPORARY TABLE source (n BIGINT, id AS n %% 100) WITH (
          'connector' = 'datagen', 'rows-per-second' = '%d',
          'fields.n.kind' = 'sequence', 'fields.n.start' = '0', 'fields.n.end' = '199')
        """
            .formatted(rowsPerSecond));
    return tables.executeSql("INSERT INTO t " + query);
  }
}
