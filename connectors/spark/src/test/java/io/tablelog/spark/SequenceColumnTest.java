package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.RowCounts;
import org.apache.spark.sql.streaming.StreamingQuery;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Delete markers, sequence groups and row counts through Spark's statements and upserts. */
@Tag("slow")
class SequenceColumnTest extends SparkFixture {
  private static final String DEFINITION =
      "t (id INT, name STRING, seen INT) TBLPROPERTIES ('primary-key' = 'id', 'sequence-column' = 'seen')";

  @BeforeEach
  void createTable() {
    runSql("CREATE TABLE " + DEFINITION, "INSERT INTO t VALUES (1, 'a', 20), (2, 'b', 20)");
  }

  @Test
  void marksOnlyTheRowsThatAMergeDeletes() throws Exception {
    runSql(
        """
        MERGE INTO t USING (SELECT * FROM VALUES (1), (2), (3) v(id)) s ON t.id = s.id
        WHEN MATCHED AND t.id = 1 THEN DELETE
        WHEN MATCHED THEN UPDATE SET name = 'merged'
        WHEN NOT MATCHED THEN INSERT (id, name, seen) VALUES (s.id, 'new', 20)""");
    assertThat(readLastCounts()).isEqualTo(new RowCounts(1, 1, 1, 0));
    runSql("INSERT INTO t REPLACE WHERE id = 2 SELECT * FROM t WHERE false");
    runSql("DELETE FROM t WHERE name = 'new'");

    upsertRows("VALUES (1, 'late', 19), (2, 'late', 19), (3, 'late', 19) v(id, name, seen)");

    assertThat(queryRows("SELECT * FROM t")).containsExactly("2,late,19");
    assertThat(spark.conf().get("spark.tablelog.lastCommit.ignoredRowCount")).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TRUNCATE TABLE t",
        "DELETE FROM t",
        "INSERT OVERWRITE t SELECT 2, 'b', 1",
        "CREATE OR REPLACE TABLE " + DEFINITION
      })
  void acceptsAWholeReloadAfterAllRowsAreRemoved(String statement) throws Exception {
    runSql("DELETE FROM t WHERE id = 1", statement);

    upsertRows("VALUES (1, 'reloaded', 7), (2, 'reloaded', 8) v(id, name, seen)");

    assertThat(queryRows("SELECT id, seen FROM t")).containsExactlyInAnyOrder("1,7", "2,8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"32m", "40"})
  void replacesAHigherMarkerInADeleteByKey(String shardSize) throws Exception {
    runSql("DELETE FROM t WHERE id < 3", "INSERT INTO t VALUES (1, 'a', 1), (2, 'b', 1)");

    upsertRows(
        "VALUES ('d', 1, 2), ('d', 2, 2), ('d', 3, 2) v(op, id, seen)",
        "operation-column",
        "op",
        "shard-size-bytes",
        shardSize);
    assertThat(readLastCounts()).isEqualTo(new RowCounts(0, 0, 2, 0));
    upsertRows(
        "VALUES (1, 'late', 1), (2, 'new', 3) v(id, name, seen)", "shard-size-bytes", shardSize);

    assertThat(queryRows("SELECT * FROM t")).containsExactly("2,new,3");
    assertThat(spark.conf().get("spark.tablelog.lastCommit.ignoredRowCount")).isEqualTo("1");
  }

  @Test
  void refusesAPartialUpsertUnlessItsWriterAllowsIgnoredChanges() throws Exception {
    String rows = "VALUES (1, 30) v(id, seen)";

    assertThatThrownBy(() -> upsertRows(rows)).hasMessageContaining("allow-ignored-changes");
    upsertRows(rows, "allow-ignored-changes", "true");

    assertThat(queryRows("SELECT * FROM t")).containsExactlyInAnyOrder("1,a,30", "2,b,20");
  }

  @ParameterizedTest
  @ValueSource(strings = {"32m", "40"})
  void takesEachGroupFromItsNewestChange(String shardSize) throws Exception {
    runSql(
        "ALTER TABLE t ADD COLUMNS (tag STRING, tag_seen INT, city STRING, `city seen` INT)",
        "ALTER TABLE t SET TBLPROPERTIES ('sequence-group.tag_seen' = 'tag', 'sequence-group.`city seen`' = 'city')");
    String columns = " v(id, tag, tag_seen, city, `city seen`)";

    upsertRows(
        "VALUES (1, 'new', 2, 'old', 1), (1, 'old', 1, 'new', 2), (1, 'tie', 1, NULL, NULL), (3, 'new', 1, NULL, NULL)"
            + columns,
        "shard-size-bytes",
        shardSize);
    upsertRows("VALUES (1, 'renamed', 21) v(id, name, seen)");

    assertThat(queryRows("SELECT id, name, tag, city FROM t"))
        .containsExactlyInAnyOrder("1,renamed,new,new", "2,b,null,null", "3,null,new,null");
    assertThatThrownBy(
            () -> upsertRows("VALUES (1, 'x', 5, 'a', 5), (1, 'y', 5, 'b', 6)" + columns))
        .hasMessageContaining("order-column");
    runSql("ALTER TABLE t UNSET TBLPROPERTIES ('sequence-group.tag_seen')");
    assertThat(formatRows(spark.sql("SHOW TBLPROPERTIES t").where("key LIKE 'sequence%'")))
        .containsExactly("sequence-column,seen", "sequence-group.`city seen`,city");
  }

  @Test
  void continuesAStreamAfterItsTargetGainsAColumn() throws Exception {
    runSql("CREATE TABLE input AS SELECT 1 id, 'first' name, 21 seen");
    StreamingQuery stream =
        spark
            .readStream()
            .table("input")
            .writeStream()
            .option("upsert", true)
            .option("checkpointLocation", directory.resolve("checkpoint").toString())
            .toTable("t");
    try {
      stream.processAllAvailable();
      runSql("ALTER TABLE t ADD COLUMN tag STRING", "INSERT INTO input VALUES (1, 'second', 22)");
      stream.processAllAvailable();
    } finally {
      stream.stop();
    }

    assertThat(queryRows("SELECT name FROM t")).containsExactlyInAnyOrder("second", "b");
  }

  private void upsertRows(String relation, String... options) throws Exception {
    var writer = spark.sql("SELECT * FROM " + relation).writeTo("t").option("upsert", true);
    for (int index = 0; index < options.length; index += 2) {
      writer = writer.option(options[index], options[index + 1]);
    }
    writer.append();
  }

  private RowCounts readLastCounts() {
    long version = getVersion("t");
    return Iterables.getOnlyElement(catalog.loadTable("t").readHistory(version - 1, version))
        .rowCounts()
        .orElseThrow();
  }
}
